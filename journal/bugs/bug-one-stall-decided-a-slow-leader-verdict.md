# One stall decided whether a leader was slow

**Found by** a timed simulation, in which every disk of seven nodes becomes 100 times slower. No release has this regression. All figures are simulated.

**Symptom.** The honest leader was replaced 2 s after the fault. Two nodes found its proposals slow, and later a third its commits.

**Cause.** Once delays have been over their limit for 400 ms, a node compares them with [the quorum's response time](../quorum-response-time.md). It used only the delay that completed the 400 ms.
A delay that ends a stall has the most weight, so it is often that one, and the probe comes after the stall. One node compared 309 ms with a response time of 55 ms, while its mean was 121 ms.
Three of 24 seeds failed, so any change of the schedule could expose the bug. The commit that did so for the test's seed was not identified.

**Fix.** The node compares the weighted mean of those delays. A slow leader can then no longer escape with one short delay at the right moment either.

| Option | Failed seeds | False verdicts in the first 8 seeds | Cost |
|---|---|---|---|
| Before | 3 of 24 | 9 | |
| **The mean** | 0 of 24 | 6 | None |
| Three response times for a proposal | 0 of 8 | 7 | A faulty leader may add half as much again |
| Both | 0 of 24 | 3 | The same |
| The round delay as the least response time | 0 of 8 | 4 | By reading, slow disks would excuse late proposals |
| The mean, and the allowance on top of the response times | 0 of 24 | Not counted | A leader of 31 slow machines that adds 60 ms stayed |

**What remains.** Single nodes still reach false verdicts on such disks, at most two in one of the first 8 seeds, and a leader change takes three. A probe waits for the log and the counter in parallel, and a vote in sequence.

**Tests.** `late_proposals_are_judged_by_their_mean_and_not_by_the_last_one` and `an_overloaded_cluster_keeps_its_honest_leader`.
