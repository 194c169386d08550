# At a thread limit, the death of its enclave stopped a node

**Found by** an independent model tester of the operator's tools.

**How it showed.** A node was at its `RLIMIT_NPROC` for 3 s, and its child enclave was killed in that time. The node exited 1 with "cannot start a thread to reconnect to the enclave".

**Cause.** Reconnecting takes a thread of the node, a process, and that process's threads. The failure of any of the three was fatal.

**Fix.** The thread that reconnects starts with the node. It retries every second if the process cannot start (`EAGAIN`), or if it exits with the new code 4, for a thread that it could not start.
A retry after every exit code 1 was rejected, because a counter that cannot be written must stop the node (R5). The node's own start still fails without enough threads.

**The first fix was incomplete.** A second model tester left one to four tasks free. The node's child is `nuvale enclave`, which took `EAGAIN` for a missing `nuvale-enclave`, and exited 1 without a thread of its own.
It now exits 4 at each such step: `the_enclave_command_exits_4_at_each_step_that_lacks_a_thread_or_a_process`.

**Cost.** One idle thread per node. An enclave that cannot start a thread exits 4 instead of 1.

**Test.** `a_node_at_its_thread_limit_outlives_its_enclave` in `crates/cli/tests/processes/system_faults.rs` simulates the limit, first for processes and threads, and then for threads alone. Without the fix, the node exits.
