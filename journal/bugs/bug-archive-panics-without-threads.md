# The archive's runtime and the audit panicked without threads or descriptors

**Found by** a model that reviewed the code, and by an independent model tester of the core.

**Symptom.** `audit --archive` exited with a panic at 10 to 13 descriptors, and at 5 to 11 threads. In a node, such a panic ended the archiver for good.

**Cause.** The runtime's construction was unwrapped. Tokio also panics if it cannot start its first worker, or a blocking thread while it has none.

**Fix.** The construction first starts and joins as many threads as it needs, and a failure is an `unavailable` archive that the next request tries again.
The runtime keeps its blocking threads, so that a file operation waits for one. The audit runs on the command's own thread.

**Cost.** Up to 64 idle threads per archive in a directory.

**The remaining race.** An independent model tester saw a start exit with a panic, when another thread took the last one between the check and the construction.
That panic is now caught, and is the same failure (`a_start_with_an_archive_and_too_few_threads_ends_with_an_error`).

**Test.** `the_audit_of_an_archive_does_not_panic_without_descriptors`. The limits on threads were tried by hand, because they do not bind root.
