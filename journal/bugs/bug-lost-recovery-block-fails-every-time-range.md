# No selection by time worked after the loss of a recovery block

**Found by** a model reviewer of J7, on seven processes.

**Symptom.** A second recovery accepted the loss of blocks that ended with the first recovery's block. From then on every selection by time exited 3, even two epochs later.

**Cause.** The upper bound of lost blocks' times is the header after them, and a recovery block has no time. Without a bound, each search needed the last lost header, at whose time the next epoch starts.

**Fix.** Such blocks count as earlier than the next proposed block that remains.

**Rejected.** Signing that time with the loss: the second plan's survivors had started from the first plan's snapshot, which has no header.

**Cost.** If the lost headers were dated ahead, which takes more than `f` wrong clocks, the next epoch's entries get their own headers' times in place of that one. Nothing that remains shows the difference.

**Test.** `a_search_by_time_works_after_lost_blocks_that_end_with_a_recovery`.
