# A node panicked, hung or lost a task when it could start no thread

**Found by** an independent model reviewer, from reading.

**How it showed.** With `pthread_create` failing, a start panicked in the storage, or waited forever for a thread of the blocking pool. In a running node, the archiver ended for good, and the consensus thread
panicked when it reconnected to the enclave. The enclave's listener panicked and left a process that accepted no connection. Without descriptors, that listener spun.

**Cause.** `thread::spawn`, `Scope::spawn` and Tokio's `Builder::build` panic, and `spawn_blocking` queues its task without a thread.

**Fix.** Each spawn of a node or an enclave returns an error. A start, or a reconnection to the enclave, then ends with code 1 and that cause. The archiver repeats its round. The enclave closes the one connection, and waits 50 ms.
Tokio has no fallible build, so its panic is caught. The log still has its message.

**Cost.** None.

**Test.** `a_start_without_enough_threads_ends_with_an_error` in `crates/cli/tests/processes/system_faults.rs`, which simulates the limit. The archiver and the enclave of a running node have no test.
