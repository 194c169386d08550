# A crash lost the time index of evicted blocks

**Found by:** an independent model tester of the core.

**How it showed:** Nodes that were killed together with their archives refused every time range until the archives returned.

**Cause:** `index/times` was saved every 10 s, and eviction did not wait for that. The start then needed the headers of evicted segments.

**Fix:** Each round of eviction saves the index before it deletes a file. From reading, headers that the index has yet to read, as of a history that is being fetched, can still be evicted first.

**Failed attempts:** None recorded.

**Cost:** One small durable write per round, on the evictor's thread. If that write fails, as on a full disk, eviction continues.

**Test:** `the_time_index_needs_no_archive_after_a_crash`.
