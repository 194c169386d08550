# After damage to its last committed block, a node refused every later block

**Found by** an independent model tester of durability.

**How it showed.** Three pages around the end of a stopped node's snapshot were zeroed. The node repaired them, and then logged "the ancestor at height N is unknown" for good. With
`[join] enabled = false` it never caught up.

**Cause.** The replay skips a damaged block that the snapshot covers, so the replica started without it. A block is validated against its committed ancestors, and the repair changed only the log.

**Fix.** The node passes each repaired block to the replica, which adds it to its recent blocks. A logged block whose ancestor is unknown stays pending until then, because the node may have voted for it.

Skipping the comparison for fetched blocks would also end the stall. It would let a faulty peer strip a justification from the logged block, and would not help while no block can commit without this node.

**Cost.** One read of a header per repaired block.

**Test.** `a_node_votes_again_after_the_repair_of_the_tip_of_its_snapshot` in `crates/cli/tests/processes/storage.rs`.

**See also:** [A start discarded a logged block that awaited its ancestor's repair](bug-start-discarded-a-pending-block.md).

**See also:** [A commit dropped a pending block that a report could need](bug-commit-dropped-a-pending-voted-block.md).
