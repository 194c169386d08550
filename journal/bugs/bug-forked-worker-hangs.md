# A forked Python worker could block forever

**Found by:** an independent model tester of the clients.

**How it showed:** About 1% of the workers that were forked during a process's first appends never returned.

**Cause:** The signature tables were statics. The child waited for an initialization or a lock whose thread it lacked.

**Fix:** Each process has tables of its own, in one of eight slots, and a deeper descendant verifies without tables.
`ProcessLocal` is in a crate that depends on this one. The other lazy statics became a constant and a thread-local value, and a
client starts the clock while Python's GIL is held.

**Cost:** One `getpid` per batch of signatures. A child builds its tables again.

**Test:** `test_workers_that_are_forked_during_the_first_requests_finish`, which depends on timing, and
`a_child_does_not_wait_for_the_initialization_of_its_parent`.
