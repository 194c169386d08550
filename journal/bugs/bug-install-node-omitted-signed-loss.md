# `install-node` omitted a recovery's signed loss

**Found by** an independent model tester of the operators' tools.

**Symptom.** `cluster.recovery-EPOCH.loss.json` was missing from `/etc/nuvale`. From reading, the node could then get the signed loss only from a peer.

**Cause.** The script names each kind of recovery file, and lacked this one.

**Fix.** It installs that file too, at no cost.

**Test.** `test_installation_includes_the_files_of_a_recovery_plan`.
