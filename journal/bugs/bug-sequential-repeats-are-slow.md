# Repeats of one entry at a time were 7 to 14 times slower

**Found by:** an independent model tester of [the limit on a query's bytes](bug-repeat-of-long-entries-fails-on-slow-link.md).

**How it showed:** With a simulated delay of 30 ms, a gateway repeated 200 short entries in 10 to 11 s. Release 0.5.0 took 1.5 s.

**Cause:** A query counted every entry after the queued ones as `max_entry_bytes`, so it requested one or two.

**Fix:** After the first page, they count as the longest entry of the last page. If longer ones follow, the node ends the page at the request's
[`max_payload_bytes`](bug-short-conflict-with-long-entries-times-out.md).

**Cost:** A node before 0.7.0 ignores that limit, so on a slow link its later pages can time out. The first page of the next writer still arrives.
A tester confirmed both at 0.5 Mbit/s, so the upgrade steps put the nodes first.

**Test:** `sequential_repeats_of_short_entries_need_few_queries`.
