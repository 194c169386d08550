# A deleted marker excluded a readable archive during a long round

**Found by:** an independent model tester of the [check of the archive during long rounds](bug-lost-archive-counts-during-long-upload.md), which caused it.

**How it showed:** After 68 s, `status` reported missing history on a node that served position 0.

**Cause:** Unlike the start of a round, that check did not fall back to the segments.

**Fix:** Without the marker, it reads the oldest or the newest segment.

**Cost:** Up to three more requests every 10 s while the marker is unreadable.

**Test:** `a_readable_archive_without_its_marker_is_reachable_while_the_archiver_is_busy`.
