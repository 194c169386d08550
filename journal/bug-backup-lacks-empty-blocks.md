# A backup with every entry does not complete the history (open)

**Found by** a model that read the code, and reproduced on four real nodes.

**Symptom.** All four disks were wiped in turn, before any node had fetched the history. A backup with all 1,200 entries was restored, as step 5 of "Incomplete copies"
says. The others fetched every entry, and then stayed at "lacks 0 entries of the history". No node became ready, and the audit exited 3.

**Cause.** The rejoins had committed empty blocks after the backup, which no disk has any longer. A history is complete only with every block.

**Open.** No fix was attempted. A join snapshot has the last 192 blocks without batches, so it could supply a gap of that many empty blocks.

**Test.** `a_backup_that_lacks_only_empty_blocks_completes_the_history` is expected to fail.
