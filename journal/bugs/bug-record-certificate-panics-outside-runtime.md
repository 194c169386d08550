# `record_certificate` panicked outside a Tokio runtime

**Found by:** an independent model tester of the clients.

**How it showed:** The synchronous call panicked with "there is no reactor running" if the client had a different checkpoint.

**Cause:** It spawned the task that proves checkpoints consistent.

**Fix:** Without a runtime, the checkpoint stays unlinked, and the next verified response starts the task.

**Cost:** Not measured.

**Test:** `a_certificate_is_recorded_outside_a_runtime`.
