# A node that started before its peers set intact blocks aside

**Found by** a developer, from reading the [repair of a replay's gap](bug-mixed-backups-and-rebuilds-past-damage.md).

**Symptom.** Two of four nodes had the same damaged block and no index, and started before the others. After 10 s they moved all later blocks to `damaged/`.

**Cause.** The stall timeout ran as soon as any peer was connected, even one that lacked the block.

**Fix.** It runs only while the node and its connected peers include a quorum of the newest epoch's voters. With fewer, giving up gains nothing: catch-up needs the
same block, and a snapshot needs a quorum (J2). The node logs that it waits.

**Rejected.** Waiting for all voters. With one node down for good and the block in unreachable archives, the quorum would lack this node although it could join.

**Cost.** None in availability, by the argument above.

**A whole quorum** with the same gap still moved its later blocks if the holder started over 10 s later. A node now also waits while a voter is absent and every connected peer reports damage and has not passed the gap.
At first it compared their sizes with its own. A model tester saw that fail in 6 of 108 runs, in which a peer's replay ended one entry later.
A false report only ends that wait, as before. Excluding each such peer from the quorum was rejected: a remaining peer may have the block uncommitted, and need this node to commit it.

**What remains.** If running peers lack the block, the node moves its later blocks and joins, because they may need its vote. `a_node_whose_running_peers_lack_a_damaged_block_keeps_the_later_blocks` is expected to fail.

**Tests.** `nodes_that_start_before_a_quorum_keep_the_blocks_after_a_damaged_one`, `a_quorum_that_lacks_a_damaged_block_keeps_the_later_blocks`, and for the timeout `a_node_stops_waiting_for_a_block_that_a_quorum_lacks`.
The last one asserted the move in a whole quorum, and now has running peers.
