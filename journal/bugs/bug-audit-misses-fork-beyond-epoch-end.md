# The audit gave no finding for a fork beyond the end of a known epoch

**Found by** an independent model tester of the audit.

**Symptom.** With the epochs of one side saved, the audit of the other side's nodes exited 3, and its receipts were called invalid. A node that
ended before the epoch of a resumed audit passed with that audit's size.

**Cause.** The saved epochs decided which certificates were valid, and were compared with no copy. At the start of an epoch, they also
answered whether a node had the earlier audit's last block.

**Fix.** The end of each known epoch is an expectation that binds a copy once it reaches that size. A receipt that the saved epochs refuse is
verified with each earlier prefix of them. The audit first asks the nodes for their own epochs, and reads one whose valid proof or
certificate contradicts the saved ones. Only a node's certificate or first block shows that it has the start of an epoch.
Retrying from genesis after an error would have doubled every timeout, and the nodes of genesis may be gone.

**Cost.** One request for epoch proofs per voter. The copy of a node with entries that a recovery dropped is now a `fork`, if the saved epochs have that recovery.

**Test.** `a_fork_beyond_the_saved_end_of_an_epoch_is_a_finding`, `a_node_that_ends_before_the_epoch_of_the_earlier_audit_is_a_finding`,
`a_receipt_beyond_the_end_of_its_epoch_is_a_fork_although_the_copy_is_shorter`, `the_known_end_of_an_epoch_binds_only_a_copy_that_reaches_it`.

**See also:** [The audit passed an epoch that ended before its saved end](bug-audit-passed-an-epoch-that-ended-early.md).

A receipt of that side's next epoch, without epoch proofs, was called invalid. The audit now reads the copies' epochs for it, as for an unknown epoch
(`a_receipt_of_an_epoch_that_starts_before_its_saved_start_shows_a_fork`).
