# A moved node did not rejoin after the loss of its disk

**Found by** an independent model tester of the operators' procedures.

**Symptom.** After `--set-address` and a later wipe, the node listened on its genesis ports for good.

**Cause.** A node binds once, from the epochs that it knows at its start, and only the lost log had the move.

**Fix (C10).** A node that learns of other listening addresses while it catches up saves the epoch proofs, and executes itself again.
The node with the lowest ID dials nobody, so it learns them by [asking for the proofs](bug-node-misses-the-rotation-of-all-peers.md).
A move of a running node still waits for the operator's restart, because its new ports may be free only on another machine.

**Cost.** One restart.

**Test.** `a_moved_node_with_an_empty_disk_finds_its_addresses`, in `crates/cli/tests/processes/reconfiguration/nodes.rs`.
