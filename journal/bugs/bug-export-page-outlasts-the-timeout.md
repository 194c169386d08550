# An export failed on a link that carries no whole page within the timeout

**Found by:** an independent model tester of the [first fix for slow links](bug-export-fails-on-slow-link.md).

**How it showed:** At 2 Mbit/s, `export` of 3 streams of 2.2 MB exited 3 with no output.

**Cause:** A page of 2 MiB took over 8 s, and shared the link with its hedge. With one request at a time, the reader had no further fallback.

**Fix:** If a single request times out although data was arriving, the reader continues with pages of 256 KiB.

**Cost:** Another timeout of transfers is discarded on such a link. An outage that starts during a transfer can be reported one timeout later.

**Test:** `a_member_reader_shortens_a_page_that_the_link_cannot_carry_within_the_timeout`.
