# A signed loss outlived the recovery that dropped its blocks

**Found by** an independent test of the operator's tools.

**How it showed.** Operators declared a loss, and later resumed from an earlier backup. The loss's file remained. A joining node inserted the dropped snapshot into its log and exited at every start.
If the epoch was dropped too, every audit reported a `fork`, and nodes without any history were ready.

**Cause.** A declaration names its epoch by number, and the same operators sign in the new epoch with that number. Nothing compared a range with the end of its epoch.

**Fix.** The signed `resume` snapshot has the epoch proofs of its own branch. A range is left out if those conflict with the known epochs, or if it ends beyond the last block that a recovery has kept. That applies to
nodes, audits, exports and the split of a log, and again whenever a running node learns of an epoch. A node neither saves nor sends a loss without a remaining range. The format is unchanged.

**Not covered.** A `resume` below the last kept block and within the plan's uncertified blocks counts as kept. A node that has already inserted a dropped snapshot still refuses to start, and needs an empty directory.

**Cost.** Each loss's snapshots are decoded twice when it is loaded. Not measured.

**Tests.** `a_recovery_ends_the_losses_of_the_blocks_and_epochs_that_it_drops` and `a_replay_does_not_split_the_log_at_a_loss_that_a_recovery_has_dropped`.
