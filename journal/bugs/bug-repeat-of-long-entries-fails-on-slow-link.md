# A repeat of long entries fails on a slow link

**Found by:** an independent model tester of the clients.

**How it showed:** At 2 Mbit/s, an unpinned `append --first-sequence 0` of 50 committed lines of 60 kB exits 3 with no entry matched. With `--node` it succeeds.

**Cause, from reading:** A query asks for at least `MIN_QUERY_ENTRIES`, which is 1 MB here. Hedges fetch that page from further nodes, and none completes within the timeout.

**Fix:** A query is limited in bytes, by the lengths of the queued entries. The limit starts at 80 KiB with the default timeout, and then follows what arrived in a quarter of the timeout.

**Rejected:** Postponing hedges while a page arrives would let one slow node use up the entries' timeout.

**Cost:** A long repeat needs three more pages to reach 2 MiB. Hedges still share a slow link.

**Test:** `a_repeat_of_long_entries_requests_only_what_the_link_carries_within_the_timeout`.

A later tester saw a gateway fail likewise at 1 to 1.5 Mbit/s, when it continued a bulk request behind one submission of 2,520 short entries that had committed late.
That did not happen with `--node`, so hedged pages probably share the link. The test does not cover that case.

**A remainder:** A tester of this fix repeated one short entry that long ones followed, and the query still asked for 16. Entries after the queued ones now count as `max_entry_bytes`.
`a_repeat_of_a_short_entry_does_not_request_the_long_ones_after_it` shows it. That [slowed sequential repeats](bug-sequential-repeats-are-slow.md), so it now applies only to a writer's first page.
