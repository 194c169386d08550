# `status` named a failing archive long after it worked again

**Found by** an independent model tester, who saw it three times after a remount on a rate-limited node.

**Cause.** Only the end of a round cleared the flag, and a round uploads up to 16 files. One repeated write set the flag for the rest of its round too.

**Fix.** A failed check of the archive's identity is cleared by the next successful one, a failed upload by the next complete upload, and a repeated write by the next successful write.

**Rejected.** Clearing the flag after any success: an eviction that always fails would then never last long enough for its alert. So a failed eviction or restoration counts until a round ends.

**Cost.** None.

**Tests.** `an_archive_that_returns_is_not_failing_during_a_rate_limited_upload`, `a_failed_write_is_not_reported_after_a_successful_upload_in_a_long_round`.
