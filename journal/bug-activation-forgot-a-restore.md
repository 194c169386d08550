# An activation gave keys that had voted a fresh counter

**Found by** an independent model tester of the operators' tools.

**Symptom.** A machine was restored to a snapshot from between `keygen rotate` and `activate`, started with `restored`, and then activated again. Its export passed, and the plan kept 101 of 1,101 entries.

**Cause.** The start recorded the restore in the old key's counter, and deleted the file. `activate` replaced that counter.

**Fix.** A start renames the file to `restored.last`, or creates that after `--restored`. `activate` makes it the declaration again if it is newer than the next key.

**Rejected.** Inheriting the old counter's lost state: a recovery gives new keys to nodes with lost counters, and its epoch could never commit.

**A defect of the first fix.** Another independent model tester restored a node during a rotation and let it vote. Its unused keys still got lost state, and appends stopped with one other node of four down.
A vote now removes the file: the node's rejoin record has then committed in an epoch with the old keys, so the next ones cannot have voted.

**What remains.** A wipe between the start and the activation deletes the declaration, as it does before the start.

**Tests.** `a_start_with_the_old_keys_does_not_hide_a_restore_from_the_activation` and `a_vote_with_the_old_keys_after_a_restore_shows_that_the_next_keys_are_unused`.
