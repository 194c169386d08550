# The audit took one cut-off node for the cluster

**Found by** an independent model tester of backup and audit.

**Symptom.** An auditor who was cut off with one node got exit 0 for 1,240 of 10,000 entries, or `truncated` with a newer receipt.

**Cause.** The end of the audit was the size that `max_faulty + 1` nodes reported, and 0 if fewer answered. After a timeout, the
audit also read again with a minimum size of 0.

**Fix.** The audit takes its end from the SDK's quorum read, and never falls below it. A first version counted a quorum of
statuses. That repeated the SDK's logic without its read barrier, so it could miss an entry during a leader change.

**Cost.** Without a quorum, an audit needs `--node` or `--data-dir`.

**Test.** `a_minority_of_outdated_nodes_does_not_pass_as_the_cluster`.
