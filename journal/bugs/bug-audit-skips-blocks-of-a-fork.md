# The audit skipped the blocks that showed a fork

**Found by** the developers, from reading.

**Symptom.** In logs that tests wrote, three forks passed or were called `invalid`: a resumed copy that had discarded the earlier audit's last block,
an archived copy that ended before that block, and a joined part that differed from the blocks that it repeats.

**Cause.** A replay ignores every block up to its tip. Finding a block in a log was taken for its commit, and a shorter archive was left out unread.

**Fix.** A resumed audit starts again from genesis if a copy commits nothing and has records of another chain. A shorter archive is left out only
if another copy commits its last committed block, which a binary search over the segments finds. Consecutive archived parts are compared in the same
way, and become two copies if they differ. These searches verify nothing, and only select what is replayed.

**Cost.** A few segments are read for each shorter archive and each archived join. An invalid block directly after the checkpoint costs a full audit.

**Test.** `a_copy_that_has_discarded_the_last_block_of_the_earlier_audit_is_a_fork`, `a_resumed_audit_compares_a_shorter_archived_copy`,
`the_blocks_that_a_joined_part_repeats_are_compared`.
