# A node with a retired enclave key counted as ready

**Found by** an independent model tester of the operators' tools.

**Symptom.** A change replaced only a node's enclave key. The node reported ready, and `status` promised to survive two failures, after which appends stopped.
Release 0.3.0 did that until the node's restart. Once retired keys could start (C9), it lasted beyond that.

**Cause.** The replica and the health check recognized their node by its host key alone, so the node kept voting with a key that no peer accepts.

**Fix.** Both compare the two keys. The node no longer votes, and reports the cause `removed`. The fix costs nothing.

**Test.** `a_node_with_only_its_enclave_key_retired_is_removed`, in `crates/cli/tests/processes/reconfiguration/retirement.rs`.
