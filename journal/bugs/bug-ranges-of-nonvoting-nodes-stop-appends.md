# The ranges of nodes that could not vote stopped all appends

**Found by:** an independent review of the [fix for split clocks](bug-split-clock-median-stops-appends.md), on real processes.

**How it showed:** Three of seven clocks were 60 s behind. One of those nodes was remote, and had no links to two others, whose enclaves then hung. Nothing committed for 120 s, although five nodes communicated and could vote.

**Cause:** A leader kept the median if any quorum of ranges accepted it, and the two hung nodes still announced theirs. The remote node refused that time. Only its own time suited all five, and it handed its views over.

**Fix:** After a view without a certificate, a node selects the next time that further voters accept: see [clock-ranges.md](../clock-ranges.md#nodes-that-announce-a-range-and-cannot-vote).

**Cost:** None with at most `f` wrong clocks. With more, and a partial partition, each leader change can take further views. A view that fails for another reason can then lead to a wrong time until the next leader change or the end of the partition.

**Test:** `the_ranges_of_nodes_that_cannot_vote_stop_no_append` and `failed_views_cycle_through_the_offsets_that_further_voters_accept`.
