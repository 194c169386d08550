# A verification passed a copy whose last commits were only in memory

**Found by:** an independent model tester of the storage fixes.

**How it showed:** A node with a full disk passed a removal's challenge.

**Cause:** A pass ended at the log's durable end.

**Fix:** A pass first waits until everything that has committed is durable, and fails after 8 s.

**Failed attempts:** None recorded.

**Cost:** Not measured.

**Test:** `a_copy_is_not_verified_while_its_log_lacks_committed_entries`.
