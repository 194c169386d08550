# Received epochs blocked a start after a recovery had dropped them

**Found by** an independent test of the operators' tools.

**How it showed.** The only survivor had saved the proofs of missed changes, and had not caught up. The plan dropped those epochs. After the manual's steps, each start exited 1 with "conflicts with a known epoch".

**Cause.** The manual renamed only `cluster.epochs.json`, and the error had no advice.

**Fix.** The step also renames `recovery.epochs.json` in each data directory, and the error says so.

**Rejected.** The node could ignore that file if the installed chain has a signed tail below it. Retired operators can sign such a plan, and the file may be the node's only sign of that, so a person must decide.

**Test.** `received_epochs_that_a_recovery_has_dropped_stay_and_the_error_names_the_remedy`.
