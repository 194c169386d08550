# A restored node with wrong credentials exited at every start

**Found by** the developers, from reading. Reproduced on real processes with MinIO.

**Symptom.** The node exited 1 with "access is denied", and so did not vote. With an unreachable archive it would have joined, and a node that has its index starts with any credentials.

**Cause.** A start deferred the replay of a part only after a transient fault.

**Fix.** It also defers it after `denied`. A missing bucket and a foreign archive still give exit code 2, because the URL is then likely wrong.

**Cost.** A mistyped secret makes a restored node join. `recovery export` treats a denied part of the history like an unreachable one, and warns of its positions.

**Test.** `a_restored_node_with_wrong_credentials_votes_and_later_completes_its_history`.
