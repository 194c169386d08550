# A restart forgot an archive outage that was found during a long round

**Found by:** an independent model tester of the [check of the archive during long rounds](bug-lost-archive-counts-during-long-upload.md).

**How it showed:** After a restart, a node whose archive had been deleted counted as a complete copy for another minute.

**Cause:** Only the end of a round wrote `archive.status`, and without that outage.

**Fix:** The check writes the file when the outage starts or ends.

**Cost:** Two small writes per outage.

**Test:** `a_restart_keeps_an_outage_that_was_found_while_the_archiver_was_busy`.
