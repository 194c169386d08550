# The manual's nginx configuration kept a stream on a hung gateway

**Found by:** an independent model tester of the clients.

**How it showed:** With one gateway paused, the Java example had no receipt after 100 s.

**Cause:** The followers' read timeout of one hour applied to appends too.

**Fix:** Only `/v1/entries` has it. Other requests go to the second gateway after 25 s.

**Cost:** nginx has no health checks, so each such request waits that long.

**Test:** None in the repository, whose tests do not install nginx.
