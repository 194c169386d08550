# A node stayed ready after a storage thread had panicked

**Found by** the developers, from reading, after an independent model tester of the core had ended the archiver with a thread limit.

**Symptom.** After such a panic nothing archived, scrubbed, repaired or flushed any more, and the node reported no fault.

**Cause.** A worker's panic was noticed only when its owner joined it, at the node's stop.

**Fix.** Every storage worker reports its panic, and the node then exits with an error that names the thread.

**Rejected.** Restarting the thread, because a panic may leave shared state half updated, and a start derives all of it again.

**Cost.** Not measured.

**Test.** `a_panic_is_reported_before_its_worker_is_dropped`. No known input makes a worker panic, so no process test covers the node's exit.
