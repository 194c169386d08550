# `status --verify` reported verified copies as too few

**Found by:** one failure of `one_altered_byte_at_the_end_of_an_epoch_is_corrected_without_a_peer` in CI.

**How it showed:** Every node repaired and verified its copy, and the command exited 1 with "too few nodes have the whole ledger".

**Cause, from reading:** Nodes sample their health. The statuses that followed the verification were from before the repair.

**Fix:** If every node has verified its copy, the command asks again for up to 3 s while the history is at risk.

**Test:** That one, which does not force the race.
