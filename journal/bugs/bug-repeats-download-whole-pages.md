# Repeated appends downloaded far more than they compared

**Found by:** an independent model tester of the clients.

**How it showed:** At 50 Mbit/s, 100 concurrent repeats of 1 kB entries made the gateway download 70 MB, and most got 503.

**Cause:** A writer's range query always asked for 16,384 entries.

**Fix:** It asks for as many entries as are queued, and at least 16.

**See also:** [A pinned writer repeated its query](bug-pinned-writer-repeats-query.md).

**Cost:** A caller that repeats entries one at a time needs a query for every 16.

**Test:** `a_range_query_is_limited_to_the_queued_entries`.
