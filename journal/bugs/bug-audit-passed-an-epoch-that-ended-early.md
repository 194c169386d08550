# The audit passed an epoch that ended before its saved end

**Found by:** an independent model tester of [the comparison with saved epochs](bug-audit-misses-fork-beyond-epoch-end.md), which caused it.

**How it showed:** A rolled-back cluster had ended the epoch earlier, and was still shorter. Its audit exited 0 instead of 3.

**Cause:** A saved end bound only a copy that reached its size.

**Fix:** The block that seals an epoch is also compared with that epoch's saved end. A resumed audit that starts after a different end begins again at genesis.

**Failed attempts:** None recorded.

**Cost:** Not measured.

**Test:** `an_epoch_that_ends_before_its_known_end_is_a_fork`.
