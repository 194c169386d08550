# Appends time out after all nodes were down for 5 s at the peak

**Found by:** the developers, with 0.2.0. An independent model tester of load reproduced it.

**How it showed:** With 4,000 connections, 4 to 1,308 appends failed. The tester saw 56 in one run, and none in another.

**Cause:** Not confirmed. In [simulations](../not-reproduced-consensus.md#failures-under-load-in-the-timed-simulation), it appears where the machines are near their capacity.

**Fix:** None.

**Attempts:** No code was tried. In the failing simulation, the longest append takes 3.6 s without the fault, so the outage and the restart leave about 1 s of the timeout. Commits would have to become faster, and refusing new appends would only fail others.

**Cost:** Not measured.

**Test:** `known_issue_no_append_times_out_after_all_nodes_are_down_for_five_seconds` is expected to fail. Its precondition, p99 under 1 s for the appends of
second 2, no longer holds with seeds 1 and 5, and is a second expected failure. The change that caused that is not identified.

**Fixed in 0.8.0:** see [hedging.md](../hedging.md#one-latency-limit) and [outage-recovery.md](../outage-recovery.md#stragglers). The test is now `no_append_times_out_after_all_nodes_are_down_for_five_seconds`.
