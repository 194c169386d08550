# Copies counted as complete while they verified restored blocks

**Found by:** an independent model tester of [the copying of restored blocks](bug-lost-blocks-outranked-a-restored-copy.md).

**How it showed:** After an accepted loss, one restored node had the only copy of 900 entries. For the 18 s in which the others verified them, `status` said "No action is needed".

**Cause:** Only the first block of a gap cleared the peers' refusals, and the backup lacked that block.

**Fix:** The first commit of the verification clears them too.

**Failed attempts:** None recorded.

**Cost:** At first, [a failing verification toggled readiness](bug-failed-verification-toggled-readiness.md).

**Test:** `running_nodes_copy_the_later_lost_blocks_of_a_restored_log`.
