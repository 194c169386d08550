# At a thread limit, a lagging peer panicked every node that it asked for blocks

**Found by** an independent model tester of the core.

**How it showed.** Six nodes ran at their `RLIMIT_NPROC`, and appends continued. When the seventh restarted, all six exited 1 with "OS can't spawn worker thread".

**Cause.** Pages of blocks, snapshots and missed epochs go through `spawn_blocking`. Tokio ends a blocking thread after 10 idle seconds, and panics if it has none and cannot start one.
The [first fix of this kind](bug-exhausted-threads-panic.md) covered the explicit spawns, and the [second](bug-archive-panics-without-threads.md) only the archive's runtime.

**Fix.** The node's main runtime, which runs all three, is now built like the archive's: it starts one blocking thread and keeps idle ones.
A fallible thread per read was rejected, because a node at its limit could then help no peer to catch up.

**Cost.** Idle threads, up to the most reads for peers that have run at once. At the limit, reads wait for those threads, also behind a slow archive.

**Test.** `nodes_at_their_thread_limit_serve_a_lagging_peer` in `crates/cli/tests/processes/system_faults.rs`, which simulates the limit. Without the fix, the three serving nodes panic.
