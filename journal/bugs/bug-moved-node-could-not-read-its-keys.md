# The runbook for a node's stolen keys left the new keys to root

**Found by** an independent test that followed the manual.

**Symptom.** On the clean machine, the node and its enclave exited 2 with "Permission denied".

**Cause.** The runbook created the keys and the counter in their final directories as root, and no step changed their owner.

**Fix.** It creates them in a temporary cluster directory, and runs `install-node`, as a first installation does.

**Cost.** None.

**Tests.** None in the repository, because only the manual has changed.
