# A node lags at times after its link has been slower than the appends

**Found by:** the developers, from [a test that failed with 1 of 9 seeds](bug-tests-were-weakened.md).

**How it showed:** In 8 of 8 simulated runs, the lag exceeded 3 entries for 15% to 55% of the last 3 s. It reached at most 63 entries, or 250 ms.

**Cause:** Not traced. The padding of the link's probes is the likely one.

**Fix:** None.

**Failed attempts:** None recorded.

**Cost:** Not measured.

**Test:** `known_issue_a_node_whose_link_is_twice_as_fast_as_the_appends_never_lags` is expected to fail.
