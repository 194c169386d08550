# `submit` promoted a node whose enclave could not write

**Found by** the developers, from reading. An independent model tester of the operators' procedures then reproduced it.

**Symptom.** With two voters down, a change promoted a node whose next counter write failed. The new epoch lacked a quorum.

**Cause.** The check of C8 only read the counter, and a standby node never writes it.

**Fix.** For an operator's status request, a standby node has its enclave write the counter again. A voter does so if it has not written for 5 s,
so that no check delays the votes of a busy ledger. A call that failed also counted as an answer, and no longer does.

**What remains.** No check covers a node that fails after it. `submit` then exits with 3, because it waits for a commit in the new epoch (C9),
and appends resume when the node returns.

**Cost.** An operator's `status` causes up to one counter write per node.

**Test.** `a_node_whose_enclave_answers_and_cannot_write_is_not_promoted`, in `crates/cli/tests/processes/reconfiguration/counters.rs`.
