# A starting quorum with the same damaged block still moved one log aside

**Found by:** an independent model tester of [the wait for an absent voter](bug-early-start-sets-aside-intact-blocks.md).

**How it showed:** In 6 of 108 runs, the replays of three nodes ended at different sizes. A node with the lowest moved its later blocks to `damaged/`. No entry was lost.

**Cause:** A node waited only for peers whose size was at most its own. A peer with a higher size can lack the same block.

**Fix:** It waits while a voter is absent, and every connected peer reports damage and has not passed the gap.

**Failed attempts:** None recorded.

**Cost:** None.

**Test:** `a_quorum_that_lacks_a_damaged_block_keeps_the_later_blocks`.
