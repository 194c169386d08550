# A crash after an eviction deleted the keys of evicted entries

**Found by:** an independent test of the core.

**How it showed:** Nodes that were killed just after an eviction, and restarted without their archives, lacked part of their key index.

**Cause:** A run ended at the newest commit, whose certificate reaches the log only with the next block. A start deletes a run that ends after its log.

**Fix:** The log tracks the highest size that its records commit. A run of the key index or of the envelope index is written only once that covers it durably.

**Rejected:** Cutting the run at the log's end. It has only the last use of each key, so an earlier use could be missing. The first attempt waited only for the appended records, which need not include the certificate.

**What remains:** An eviction continues if the certificate is not logged within 1 s, or is not durable 2 s later, because a full disk needs it to.

**Cost:** A flush waits for about one block.

**Test:** `no_run_ends_after_the_durable_log`.
