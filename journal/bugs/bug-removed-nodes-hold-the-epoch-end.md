# Removed nodes held the only copy of an epoch's end, and refused to start

**Found by** an independent model tester of the operators' procedures.

**Symptom.** One change replaced three voters, and all nodes lost power while only those three had its certificate. They then
exited with code 2 at each start, and the others stayed in the old epoch with 4 of 5 votes. In a second case all voters were
replaced while their successors were down. `submit` exited with 0, and an acknowledged entry was only on nodes that could not start.

**Cause.** Three parts assumed that a node is dispensable once a proof of its removal exists. A start refused retired keys. A node
that knew the proof linked only to the new epoch's nodes, although its log was still in the old one. `submit` succeeded on the
proof alone, after which the manual said to stop the removed nodes.

**Fix (C9).** The keys that the newest change has retired may start. Such a node behaves like one that kept running through the change: it
has no vote, and gives clients only its status and the epoch proofs. A node whose log has not reached the newest epoch also links to the
nodes that this epoch removed. `submit` waits for a certificate of the new epoch, whose voters have all logged the old one (C3).

One epoch back is enough, because a later change commits only with a quorum that has logged the earlier end. Recoveries are excluded:
a plan carries its blocks, and its lost nodes must never run again.

**Rejected.** Distributing the proof alone leaves the blocks on the removed nodes. Waiting for statuses that name the new epoch would
rest on claims, and on a commit that may not be durable yet.

**A mistake in the first fix.** With two nodes down and no load, `submit` timed out: the new epoch's first block is empty, and without a fast quorum it
commits nothing. An operator who repeats the record now makes the node request a block (B7). `a_node_that_has_missed_the_rotation_of_all_its_peers_reconnects` showed it.

**Cost.** `submit` also waits for the new epoch's first view. A node with keys that were just retired no longer exits, and reports the cause `removed`.

**Tests.** `removed_nodes_restart_and_serve_the_end_of_their_epoch` and
`nodes_with_the_epoch_proof_fetch_its_blocks_from_removed_nodes`, in `crates/cli/tests/processes/reconfiguration/retirement.rs`.
