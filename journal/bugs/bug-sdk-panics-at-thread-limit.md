# The SDKs panicked or hung at the limit of threads

- **Found by** the developers, from reading.
- **Symptom.** Python raised `PanicException` when it started its runtime or its thread pool. A client that learned a new epoch timed out.
- **Cause.** Both starts treated a failure as impossible. Tokio's `spawn_blocking` panics without a thread, or queues the task forever.
- **Fix.** Python raises `OSError`, and a later call tries again. The epoch file has threads of its own, and is saved inline without one.
- **Not changed.** The wake-up in `operation.rs` writes one byte to an empty socket that it owns, which needs no thread or descriptor.
- **Rust.** `verify_lines` and `format_receipts_in_parallel` panicked if Rayon's global pool could not start. They now start it themselves, and
  run on the caller's thread if that fails. Rayon cannot retry that start, nor report that the application's own attempt has failed earlier.
- **Cost.** A client in use starts a short thread every 250 ms.
- **Test.** `test_a_client_at_the_thread_limit_neither_panics_nor_hangs`, `verify_lines_needs_no_thread`.
