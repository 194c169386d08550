# A long uncommitted chain stopped the ledger permanently

**Found by** an independent model tester of consensus.

**Symptom.** Three of seven disks were full for 70 s under load. After space was freed, no view committed again. After a restart, all nodes refused reads.

**Cause.** S2 bounds the uncommitted blocks of one view, and each base resets that bound. Nodes with blocked logs still signed view starts, so each
view started and added up to 64 blocks with four votes: enough for V4 to keep them, too few to commit. Two limits assumed a bounded chain:

- Votes were dropped beyond 1,024 heights above the committed tip.
- At most 1,024 blocks waited for their parents. A chain is fetched from its top, so a longer fetch evicted its own goal.

**Fix.** Votes are collected up to 1,024 heights above the highest validated block. The ancestors of a verified report's vote and of a base are exempt
from eviction, also across views. A faulty node gains little from that: a quorum has certified the `prepared` block of a verified report, so an honest node has
validated all but its last 64 blocks. To limit the growth, a node signs a view start only once its log has the base durably. That only delays a
message, so the safety argument is unchanged. A ledger that has stopped resumes after the upgrade.

**Rejected.** Widening only the vote window still stalls once the nodes with the full disks restart. Truncating the base can discard a commit of one round.
Capping proposals deadlocks, because V5 commits old blocks only through a new one.

**Cost.** A leader change can wait for one more write of the log. The uncommitted chain stays in memory, and validating it takes time quadratic in its length.

**Tests.** `long_outages::a_long_uncommitted_chain_commits` and `restarted_nodes_fetch_a_long_uncommitted_chain` in the simulator, and
`a_view_start_waits_until_its_base_is_durable_in_the_log`.
