# One failed write to the enclave's socket ended a node's votes

**Found by** an independent model tester of publicly known kinds of faults.

**Symptom.** After one injected error, the node never voted again until its restart.

**Cause.** The channel discarded the request, and assumed that a failed write ends the connection. After an error such as `ENOMEM` the connection
stays open, so the replica waited for a response forever.

**Fix.** After a failed write, or a failed change of its registration, which used to panic, the channel shuts its socket down. The node then opens a new session and
reads the counter, as after a restart of the enclave. A failed call on the control connection does the same. That costs one rejoin (R1) per error.

**Test.** `a_failed_write_ends_the_connection`, in `crates/node/src/enclave/channel.rs`.
