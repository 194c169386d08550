# An audit saves no epochs, and loses the cluster

**Found by:** an independent model tester of the operator's tools.

**How it showed:** An auditor ran `audit --resume` after each of seven replacements. The last one exited 3, because no node of the genesis remained.

**Cause:** The audit's clients have no epoch file, so that one side of a fork is never saved. Nothing saved the epochs afterward.

**Fix:** An audit that has read only running nodes, and has no finding, adds its epochs to `cluster.epochs.json`. An audit of a directory or an archive adds none, because such a copy may end in an epoch that a recovery has dropped.

**Cost:** One write per new epoch.

**Test:** `test_an_audit_of_running_nodes_saves_their_epochs`.
