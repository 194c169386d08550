# The blocks after a loss, and between two, were not copied

**Found by:** the developers, as the remainder of [an earlier fix](bug-history-after-lost-blocks-was-not-copied.md).

**How it showed:** After the accepted loss of a block that was damaged on every survivor, new nodes omitted the next 192 blocks, so none became ready. They copied nothing between two losses, nothing from a
backup that had neither end of a gap, and nothing at all if the survivors' tables were lost too.

**Causes and fixes:**

| Cause | Fix |
|---|---|
| A snapshot had its last 192 blocks | Only a voter needs them. A snapshot for the history can have none, and takes its tip from the next block's header and the tree |
| Only the node's own snapshot could confirm the stream heads | Blocks that reach another signed loss pass too. The node then refuses to count a stream that has no entry in them, and never reports its entries as absent |
| The probe of a lost gap asked for its last block | It asks for any snapshot in the gap |
| The heads came from the rows of the lost blocks | They also come from each stream's next submission, which names its predecessor |
| A loss takes the certificates of the last blocks before it, so the gap exceeded the signed loss | Blocks that arrive without a certificate just before a signed loss count as part of it. The operators' checks still compare positions |

**Rejected:**
- Widening each report's damaged range over the uncertified blocks. Two survivors with neighboring damage, which they can repair, would then show a loss.
- Storing the uncertified blocks. Nothing proves that they committed, and a replay would not index them.
- Counting a survivor as complete if its known damage is signed as lost. A listed segment can hide other damage behind one queued block, its archiver cannot upload that segment, and its answer to a challenge would
  differ from the new nodes'. This was rejected from reading, and not built. The survivor is [wiped](../../docs/operate/reconfiguration.md#lost-history) instead.

**What remains:** Those uncertified blocks, and the survivors' state. The frontier needs up to 15 hashes before the block on every fourth level of the tree, and hashes cannot be computed backward. If those are lost,
the copy continues at the first block whose frontier is readable, and no node becomes ready.

**Cost:** One restart for each range. Earlier releases cannot open a data directory with a snapshot without blocks. A faulty peer can give a range between two losses false heads, which the node
notices only if the lost blocks return.

**Tests:** `damaged_history.rs`, `running_nodes_copy_restored_blocks_between_two_gaps`, and `derived_snapshots.rs` of the storage tests, which simulates the lost tables.
`intact_blocks_whose_certificates_are_lost_are_copied` and `a_survivor_verifies_its_copy_after_the_loss_of_its_damaged_block_is_accepted` are expected to fail.
