# One invalid TLS record ended a node

**Found by** an independent model tester, who compared the code with the documentation of its libraries.

**Symptom.** A member sent a wrongly signed submission, and behind it a TLS record with one inverted bit. All seven nodes
exited within 2 s. Bit errors on the links of one node ended its peers. In the SDK, the writer's thread panicked, and every
later append of that writer waited forever.

**Cause.** `TlsSocket::queue_bytes` asserted that rustls accepts every write, because its buffer has no limit. After a fatal
error of a read, rustls returns that error from each write. The reading thread only queues the connection's removal, so any thread
that wrote before the removal panicked. The export of the origin tags' keys made the same assumption.

The hang had a second cause. The writers' event loop dropped a task that had panicked, and its inbox kept accepting entries.

**Fix.** Both calls return the error, which ends only that connection. A writer that panics, for example in its completion callback,
gives each of its entries an outcome, wakes the callers that wait for space, and rejects later entries at once.

**Cost.** None.

**Tests.** `a_write_after_an_invalid_record_returns_an_error`, `every_append_ends_after_a_panic_in_the_writer`.
