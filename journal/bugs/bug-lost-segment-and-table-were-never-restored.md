# An archived segment that was lost with its part of the blocks table was never restored

**Found by:** the developers, from reading. An independent model tester reproduced it.

**How it showed:** After the loss of both objects, the node restored neither.

**Cause:** A block's repair takes its offset and digest from its row, and a row's rebuild needed the block.

**Fix:** [As on a disk](bug-block-and-its-row-waited-for-each-other.md), the node derives the rows from the parent digests, through copies from its peers.

**Failed attempts:** None recorded.

**Cost:** Such blocks are fetched twice.

**Test:** `blocks_are_repaired_although_their_rows_are_damaged_too`, which damages local files.
