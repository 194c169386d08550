# After a crash, new keys needed the archive

**Found by:** independent tests of storage and of recorded histories.

**How it showed:** All nodes were killed within 10 s of an eviction, and restarted without their archives. Numbered appends committed, and keyed ones timed out.

**Cause:** The evicted segment's keys were only in memory.

**Fix:** A node writes them before it evicts a segment. Each run also stores where the days start, whose search could need the archive too.

**Cost:** One short run and two syncs per round of evictions. If that write fails, the eviction proceeds, because it may have to free the space.

**Test:** `keys_need_no_archive_after_a_crash`, which was expected to fail before.
