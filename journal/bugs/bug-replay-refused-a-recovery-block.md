# A replay moved the log aside after a gap at the end of a recovered epoch

**Found by:** an independent model tester of [the repair of a replay's gap](bug-mixed-backups-and-rebuilds-past-damage.md).

**How it showed:** After a recovery, a node lost segment 0 and `index/`. It moved its later blocks to `damaged/`, although three running peers had every block. No entry was lost.

**Cause:** A recovery block has no signature, and was accepted only with its epoch proof, which the replay had not reached.

**Fix:** Its certified digest suffices.

**Failed attempts:** None recorded.

**Cost:** None.

**Test:** `a_replay_keeps_the_blocks_after_a_damaged_recovery_block`.
