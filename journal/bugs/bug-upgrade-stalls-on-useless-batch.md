# An upgrade from 0.1.0 stalled with two nodes down

**Found by** an independent model tester of operations.

**Symptom.** Five upgraded nodes committed nothing and refused reads. Three logged that a block "appends less than a quarter of its bytes".

**Cause.** Release 0.1.0 had no rule on useless batches. Two nodes had voted for a block with a repeated batch, so V4 made it the base. The other three
refused it, and two holders are too few for a waiver.

**Fix.** The rule yields for the chain of a valid report or base, until the process first commits in a view whose base it has computed. After that commit, V4
ignores every vote from before the upgrade. Faulty nodes can use the exemption to get such a block certified by starting nodes, which the others would
refuse forever. So the rule also yields, at any time, for the chain of a report's `prepared` block. More than `f` honest nodes have logged that already.

With these two, useless batches need no waiver. They no longer make a node a holder, and a waiver no longer lifts their rule. Otherwise one exempt node
and two Byzantine requests would waive B3. No safety rule reads the logging rules: they only refuse valid blocks.

**Rejected.** Skipping the block can lose a commit. Exempting bases from B3 too would let two faulty reports misdate the ledger.

**Cost.** Between a node's start and that commit, a faulty node can make it log up to 64 useless blocks per view.

**Tests.** `a_base_with_a_useless_batch_is_logged_after_a_start_or_if_a_quorum_has_certified_it` and `only_a_commit_after_a_leader_change_ends_the_exemption_of_reported_blocks`.
