# Commits resume late after a needed node restarts on a slow link

**Found by:** the developers, in the simulator.

**How it showed:** At 15 MB/s and 60 ms, with silent peers, commits resumed after 2.2 s, against a target of 2 s.

**Cause:** Not confirmed. The passing test allows 400 ms more for a leader change.

**Fix:** None.

**Failed attempts:** None recorded.

**Cost:** Not measured.

**Test:** `a_restarted_node_commits_a_whole_burst_within_the_target` is expected to fail.

**Fixed in 0.8.0,** and the expected failure is now a normal test: see [judging-the-leader.md](../judging-the-leader.md).
