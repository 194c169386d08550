# A node lags at times after its link has been slower than the appends

**Found by:** the developers, from [a test that failed with 1 of 9 seeds](bug-tests-were-weakened.md).

**How it showed:** In 8 of 8 simulated runs, the lag exceeded 3 entries for 15% to 55% of the last 3 s. It reached at most 63 entries, or 250 ms.

**Cause:** The padding of the link's probes, which the node requested although it lacked no batch.

**Fix:** A long probe [waits until a fetch is deferred](../catch-up.md#which-probes-are-sent).

**Failed attempts:** None recorded.

**Cost:** Not measured.

**Test:** `a_node_whose_link_is_slower_than_the_appends_stores_what_it_receives` now bounds every sample of the lag.
