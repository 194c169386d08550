# A repeat of long entries fails on a slow link

**Found by:** an independent model tester of the clients.

**How it showed:** At 2 Mbit/s, an unpinned `append --first-sequence 0` of 50 committed lines of 60 kB exits 3 with no entry matched. With `--node` it succeeds.

**Cause, from reading:** A query asks for at least `MIN_QUERY_ENTRIES`, which is 1 MB here. Hedges fetch that page from further nodes, and none completes within the timeout.

**Fix:** None, and none was tried. The minimum could shrink with the length of the queued entries.

**Test:** `a_repeat_of_long_entries_requests_only_what_the_link_carries_within_the_timeout`, expected to fail.

A later tester saw a gateway fail likewise at 1 to 1.5 Mbit/s, when it continued a bulk request behind one submission of 2,520 short entries that had committed late.
That did not happen with `--node`, so hedged pages probably share the link. The test does not cover that case.
