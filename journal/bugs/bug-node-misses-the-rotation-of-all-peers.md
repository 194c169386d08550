# A node that missed the rotation of all its peers' keys never reconnected

**Found by** the developers, from reading. An independent model tester of the operators' procedures then reproduced it.

**Symptom.** The node refused every peer until an operator gave it a newer `cluster.epochs.json`.

**Cause.** Epoch proofs came only over connections whose keys those proofs introduce.

**Fix (C10).** A node that lacks connections to a quorum for 2 s asks its peers' addresses for the next proofs. The peer authenticates the node
as usual. The node accepts any server key on that connection, which carries one proof and nothing else. It verifies each proof from its
newest epoch, saves them, and executes itself again.

**Rejected.** Applying the proofs to the running node would update its links, but not its replica, its joiner or its listeners. A start
already gives saved epochs to all of them.

**Cost.** Up to four handshakes every 2 s while a node has no quorum, and one restart. As before, a node whose peers have all moved needs the file.

**Test.** `a_node_that_has_missed_the_rotation_of_all_its_peers_reconnects`, in `crates/cli/tests/processes/reconfiguration/nodes.rs`.
