# Keys that had never signed got lost state after a restore

**Found by:** an independent model tester of [the activation after a restore](bug-activation-forgot-a-restore.md), which caused it.

**How it showed:** A node was restored during a key rotation, and voted again. After the activation it stayed `recovering`, and appends stopped with one other node of four down.

**Cause:** `activate` compared only the modification times of `restored.last` and the next key.

**Fix:** A vote removes that file. The node's rejoin record has then committed in an epoch with the old keys, so the next ones cannot have voted.

**Failed attempts:** None recorded.

**Cost:** Not measured.

**Test:** `a_vote_with_the_old_keys_after_a_restore_shows_that_the_next_keys_are_unused`.
