# A writer with `first_sequence` hung after an outage

**Found by:** an independent model tester of the clients.

**How it showed:** After an outage longer than the timeout, `append --first-sequence` and `append_many` of short entries never
ended.

**Cause:** Such a writer keeps its unknown entries, to resend them before a later one. They counted toward the queue's limit, so
no later one was admitted, and without an entry the writer had no deadline.

**Fix:** Entries that have an outcome no longer count. They are all in flight, which bounds them.

**Cost:** A queue can exceed `max_queued_bytes` by what is in flight.

**Test:** `unknown_entries_do_not_fill_the_queue`.
