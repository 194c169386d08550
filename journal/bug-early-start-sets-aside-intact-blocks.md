# A node that started before its peers set intact blocks aside

**Found by** a developer, from reading the [repair of a replay's gap](bug-mixed-backups-and-rebuilds-past-damage.md).

**Symptom.** Two of four nodes had the same damaged block and no index, and started before the others. After 10 s they moved all later blocks to `damaged/`.

**Cause.** The stall timeout ran as soon as any peer was connected, even one that lacked the block.

**Fix.** It runs only while the node and its connected peers include a quorum of the newest epoch's voters. With fewer, giving up gains nothing: catch-up needs the
same block, and a snapshot needs a quorum (J2). The node logs that it waits.

**Rejected.** Waiting for all voters. With one node down for good and the block in unreachable archives, the quorum would lack this node although it could join.

**Cost.** None in availability, by the argument above.

**What remains.** If a whole quorum lacks the block and its holder starts over 10 s later, the blocks are still moved and fetched again.

**Tests.** `nodes_that_start_before_a_quorum_keep_the_blocks_after_a_damaged_one`, and for the timeout `a_node_stops_waiting_for_a_block_that_a_quorum_lacks`.
