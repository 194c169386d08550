# A node could not report after its enclave had hung

**Found by** independent model testers of consensus and of durability.

**Symptom.** An enclave was paused for 1,300 blocks, and two other nodes crashed. The five remaining nodes never started a view, even after restarts.

**Cause.** A report needs the headers of the counter's last vote. The node logged them only for the last answered vote. The request in flight
completed after its block had left memory, and the leader change dropped the newer queued votes.

**Fix.** Rule S7. Between a request and its answer the counter holds one of two votes, so the log keeps the proofs of both.

**Why S7 holds.** Take a durable prefix of the log, and a vote that the counter may hold. The voted block and its ancestors are in the prefix (S3).

1. If the prefix has no block over 64 heights above the vote, its committed tip is no higher. A proof spans at most 64 heights, so it lies within the 192 that a start restores.
2. If such a block was appended after the vote was selected, the proof was appended before that block.
3. If it was appended earlier, the request waited until the proof was durable.

A start keeps the two newest distinct proofs. At most one other proof is needed when a new one is appended, and the node first appends that one again unless it
is the newest. So no prefix drops it. S7 only adds records and delays requests: what a node may sign, and what a report says, are unchanged.

**Rejected.** Reporting the tip breaks E2, and omitting the proof breaks V2. Declaring lost state deadlocks under R3. Keeping one proof fails, because the request may be lost.

**Cost.** A storage snapshot can now hold two proofs. Its count has the byte of the former optional value, so older snapshots decode unchanged.

**Test.** `long_outages::a_node_reports_a_vote_that_its_enclave_answered_late` in the simulator.

**See also:** [An old vote cancelled a node's request for a new view](bug-old-vote-cancelled-a-view-request.md).
