# A removal could leave the only intact copy outside the cluster

**Found by:** a review of the threat model's limits.

**How it showed:** One payload was altered on every node but the departing one, and nothing had read it. `configuration submit` removed that node and exited 0. Only its disk then had the entry.

**Cause:** To [save time](../history-operations.md), a removal read only the challenge's 32 samples. They miss one damaged entry among 3,000 in 99% of the draws.

**Fix:** A removal has the remaining nodes read their whole copies, as a wipe does. They repair what they find from the departing node, which is still a peer, or the removal is refused.
A node no longer has a pass that reads only samples, so the command of release 0.8.0 gets the full read too.

**Cost:** A removal takes as long as the full read: days for a year of the peak. `--demote` still takes a node's vote at once, and `--rekey` its keys.

**Tests:** `a_removal_is_refused_until_the_last_intact_copy_has_repaired_the_others` and `altered_bytes_that_nothing_has_read_are_repaired_before_a_removal`. The second replaces a test that required the unchecked removal.
