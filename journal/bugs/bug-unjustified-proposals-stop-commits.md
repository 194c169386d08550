# One faulty node stopped all commits with 100 kB/s

**Found by:** an independent test of the consensus core, with a program that speaks the peer protocol in place of one node.

**How it showed:** A node that never led sent short proposals for its own distant views. Each named useless batches of 1.6 million entries, and cost every node 0.3 s. 14 of 15 appends failed.

**Cause:** A node admitted a proposal of any later view, and executed it before it verified the view certificate. The execution ran in the replica's step, for which no connection is charged.

**Fix:** [authorized-work.md](../authorized-work.md) lists each message and its change.

**Cost:** A node that has missed a whole leader change, and also the view's first block, follows only with the view's first certificate or justification. If the quorum needs it, that view times out.

**Test:** `a_proposal_of_a_later_view_without_a_valid_justification_causes_no_work`, the core's `validation_tests`, and `offers_of_a_useless_batch_exhaust_only_their_senders_budget`.
