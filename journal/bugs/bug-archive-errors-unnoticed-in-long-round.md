# A failing archive counted as a complete copy during a long round

**Found by:** an independent model tester of the [check of the archive during long rounds](bug-lost-archive-counts-during-long-upload.md).

**How it showed:** The archive's path gave ENOTDIR. After 102 s, `status` still counted the node, whose reads failed. `status --verify` failed.

**Cause:** That check ignored every error but an absent marker.

**Fix:** It ignores only timeouts, which an upload that fills the link can cause.

**Cost:** None.

**Test:** `an_archive_that_fails_requests_is_unreachable_while_the_archiver_is_busy`.
