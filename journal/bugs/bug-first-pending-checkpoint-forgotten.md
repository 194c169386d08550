# Checkpoints from before a ledger's first record were forgotten

**Found by:** an independent model tester that tried to break the clients' fixes.

**How it showed:** A suspended process held the lock before the ledger's first save. A later read from a node that was cut off
omitted three appends. No release had this.

**Cause:** A missing record counted as a deleted file, which discards the [pending
records](bug-suspended-process-holds-checkpoint-lock.md).

**Fix:** The name of a pending record shows whether it was saved before any record existed. Those are always loaded.

**Cost:** None.

**Test:** `test_a_checkpoint_from_before_the_first_record_is_loaded`.
