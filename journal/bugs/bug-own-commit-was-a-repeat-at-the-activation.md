# A payment that was sent once was reported as a repeat at the activation of version 3

**Found by:** an independent test of payments, which reset the gateways' connections during the activation.

**How it showed:** 6 and 19 requests in two runs got `Idempotent-Replayed: true`, although each key was sent once.

**Cause:** The writer of version 2 gives up its submissions when it learns of the activation, and the new writer looks the keys up.
That recognizes an own entry by its leaf hash, and the handover passed none. The old writer's caller did not have them either: its outcome was only "unknown".
Version 2 had the same fault without an activation. It also gives up a submission whose recipient a new epoch has revoked, and called every key that it then found a repeat.

**Fix:** Both cases go through `Machine::abandon_entries`, which reports the leaf hash of each sent entry. The request keeps these in place of a flag,
compares them with the entry that a lookup of version 2 finds, and passes them to `KeyQueue::adopt_request`. A request that waits there behind another with its key compares them too.
The sequence number would not do, because another process can commit equal bytes at it.

**A wrong guess:** We expected a false "sent nothing" too, if the new epoch rejects the entry. The caller's future has kept the flag across the handover, and turned such a rejection into an unknown outcome.
`an_entry_that_was_sent_before_the_activation_is_not_reported_as_unsent` passes with and without the fix.

**Rerun:** The same script found 13 false repeats before the fix, and none in two runs after it.

**Tests:** `an_own_commit_whose_receipt_is_lost_is_no_repeat` failed in all three of its cases without the fix. `another_writers_equal_entry_at_the_signed_sequence_is_a_repeat` checks the opposite direction.
