# Appends stop if every proposal takes over 10 s

**Found by:** the developers, as a limit of [the fix for slow links and disks](bug-capped-view-timeout-stops-commits.md).

**How it showed:** In the simulator, blocks that arrive 9 s late commit, and those that arrive 11 s late do not.

**Cause:** B4 takes each such proposal for a backdated one.

**Fix:** None. A receipt's time rests on that bound.

**Failed attempts:** None recorded.

**Cost:** Not measured.

**Test:** `known_issue_blocks_that_take_11_s_to_arrive_commit` is expected to fail.
