# Keyed appends outlasted their timeout

**Found by:** three independent tests of the gateway in an outage.

**How it showed:** Concurrent `POST /v1/records` requests of 30 MiB each took a further timeout per 32 MiB, far above the documented 22 s.

**Cause:** An entry's timeout started once it had space in the writer's queue, and a bulk request queued its entries one after another, whatever became of the earlier ones.

**Fix:** The timeout starts at the call. The gateway checks and queues a request within one timeout, so the response takes at most two. Python's `append_many_once` queues nothing more once its latest outcome is unknown.

**Cost:** A request whose entries take over a timeout to enter the queue gets 503 although the cluster commits. Its repeat continues where it ended.

**Test:** `concurrent_keyed_appends_end_at_their_timeout_in_an_outage`, which was expected to fail before.
