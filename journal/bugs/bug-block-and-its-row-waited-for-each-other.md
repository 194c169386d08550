# A damaged block and its damaged row waited for each other

**Found by** the developers. Independent model testers reproduced it on a disk and in an archive.

**How it showed.** With a page of `blocks.table` and one of its blocks damaged, neither was repaired after 50 passes of the scrubber. The same followed the loss of an archived segment and its file of that table.

**Cause.** A block's repair takes its offset and digest from its row. A row's rebuild replayed the log, which needs the block.

**Fix.** If the replay fails, the node derives the rows without executing anything. It follows the parent digests down from the next intact row, through the intact records and through copies
from its peers. The row of a block's last submission gives the block's offset. Nothing refers into a block without submissions, so it takes the first damaged range that fits. The usual repair follows.

Deleting `index/` automatically would be less code. It sets aside everything after the damaged block, which is unsafe if several nodes do it, and it cannot get past an archived segment.

**Limits.** If the tables of submissions, positions or leaves lack those rows too, only a block between intact records can be located. The archiver restores four segments at a time, and the rows need all of theirs.

**Cost.** Such blocks are fetched twice. The rebuild keeps about 200 bytes per row in memory.

**Test.** `blocks_are_repaired_although_their_rows_are_damaged_too` in `crates/storage/tests/storage/known_damage.rs`.

## Adjacent blocks, and a second table

That first limit left adjacent blocks damaged for good. But a block's offset matters only to intact rows: damaged ones are derived again from wherever it is written. So the node now searches for the last intact
submission up to the block's checkpoint, without the table of positions. If the block has that submission, its row gives the offset. Otherwise no intact row refers to the block, and it takes the first range that fits.
The leaves are read only if two submissions of the block have one member, sequence number, entry count and length. The test has two more faults.

**See also:** [An archived segment that was lost with its part of the blocks table was never restored](bug-lost-segment-and-table-were-never-restored.md).
