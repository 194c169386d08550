# An activation gave keys that had voted a fresh counter

**Found by** an independent model tester of the operators' tools.

**Symptom.** A machine was restored to a snapshot from between `keygen rotate` and `activate`, started with `restored`, and then activated again. Its export passed, and the plan kept 101 of 1,101 entries.

**Cause.** The start recorded the restore in the old key's counter, and deleted the file. `activate` replaced that counter.

**Fix.** A start renames the file to `restored.last`, or creates that after `--restored`. `activate` makes it the declaration again if it is newer than the next key.

**Rejected.** Inheriting the old counter's lost state: a recovery gives new keys to nodes with lost counters, and its epoch could never commit.

**See also:** [Keys that had never signed got lost state after a restore](bug-unused-next-keys-got-lost-state.md).

**What remains.** A wipe between the start and the activation deletes the declaration, as it does before the start.

**Cost.** Not measured.

**Tests.** `a_start_with_the_old_keys_does_not_hide_a_restore_from_the_activation` and `a_vote_with_the_old_keys_after_a_restore_shows_that_the_next_keys_are_unused`.
