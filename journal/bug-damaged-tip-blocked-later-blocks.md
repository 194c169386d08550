# After damage to its last committed block, a node refused every later block

**Found by** an independent model tester of durability.

**How it showed.** Three pages around the end of a stopped node's snapshot were zeroed. The node repaired them, and then logged "the ancestor at height N is unknown" for good. With
`[join] enabled = false` it never caught up.

**Cause.** The replay skips a damaged block that the snapshot covers, so the replica started without it. A block is validated against its committed ancestors, and the repair changed only the log.

**Fix.** The node passes each repaired block to the replica, which adds it to its recent blocks. A logged block whose ancestor is unknown stays pending until then, because the node may have voted for it.

Skipping the comparison for fetched blocks would also end the stall. It would let a faulty peer strip a justification from the logged block, and would not help while no block can commit without this node.

**Cost.** One read of a header per repaired block.

**Test.** `a_node_votes_again_after_the_repair_of_the_tip_of_its_snapshot` in `crates/cli/tests/processes/storage.rs`.

## The logged block did not stay pending

An independent model tester of the core found that five nodes still stalled after such a repair, until another restart. The start took every replayed block that it could not
validate for one of a losing fork, so it was neither validated nor fetched again. Only a block that does not continue the committed tip is discarded now.
`a_replayed_block_that_continues_the_tip_is_not_discarded` shows that.

An independent model tester of consensus saw, from reading, that a commit of another fork then dropped such a pending block, although a report may need it (V2).
A commit now keeps it with the other discarded blocks. `replayed_blocks_that_lose_to_a_fork_while_pending_still_prove_their_votes` shows that. It was not reproduced on processes.
