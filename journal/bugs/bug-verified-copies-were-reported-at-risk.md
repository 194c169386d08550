# `status --verify` reported verified copies as too few

**Found by:** one failure of `one_altered_byte_at_the_end_of_an_epoch_is_corrected_without_a_peer` in CI.

**How it showed:** Every node repaired and verified its copy, and the command exited 1 with "too few nodes have the whole ledger".

**Cause, from reading:** Nodes sample their health. The statuses that followed the verification were from before the repair.

**Fix:** If every node has verified its copy, the command asks again for up to 3 s while the history is at risk.

**Review:** The wait hides no lasting risk, and is skipped if a node has failed, where the command exits 1 anyway. A health report that takes over 3 s still gives a false alarm, and never a false success.
If too few nodes were damaged for a risk, the summary can name a repaired node for one more sample.

**Tests:** That one, which does not force the race, and `a_verification_of_all_copies_waits_for_the_health_but_hides_no_lasting_risk`, which does so with a simulated clock and scripted reports.
