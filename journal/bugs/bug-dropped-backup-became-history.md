# A backup of a dropped branch became a node's history

**Found by** an independent test of the operator's tools.

**How it showed.** A recovery with an unproved tail dropped an epoch. A node was restored from a backup of that epoch while its archive was unreachable. It joined, logged that the history
was complete, and passed `status --verify`. With three such nodes, `wipe` erased all true copies.

**Cause.** A deferred replay skips the comparison of the log with the saved epochs. After the join, a start compared an earlier part only if its epoch number was below the snapshot's, and the
transfer compares only the blocks that it adds. The part had the snapshot's epoch number and a greater height, so it was sealed unchecked.

**Fix.** Each start compares every part with the known epochs, and with the block of the next snapshot. Two more checks had the same mistake:

- A first part that is "newer" than the joined part replaces that. A longer dropped epoch would have deleted the true entries and the last vote.
- `wipe`, a removal and `status --verify` accepted any node whose ledger was long enough. They now verify the certificate in its answer.

[The design](../branch-identity.md) has the rejected options.

**Cost.** A start hashes up to 200 headers per part. Not measured. Such a node now stops when its archive returns, and must be restored again.

**Tests.** `a_backup_of_a_dropped_epoch_does_not_become_the_history_of_a_join_without_the_archive`, `a_history_of_another_branch_contradicts_its_target_at_any_length` and
`a_longer_history_of_a_dropped_epoch_does_not_replace_the_joined_part`. The check of the certificate has no test of its own.
