# Origins stayed on silent relays, and appends timed out

**Found by** a developer, on 100 machines with release 0.2.0. All figures below are simulated: 31 nodes on `measured` at 150,000 appends/s, of which
6, 7, 8, 12, 16, 18, 19, 22, 24 and 28 run `silent-relay` from second 3 of 12.

**Symptom.** Appends took up to 10 s or timed out, and honest leaders were replaced. With a fault of only 3 s, appends that were sent 9 s after its end still failed.

**Cause.** A busy origin took turns among half of each group, although five of one group's eight nodes were silent. Any fetch demoted a relay, so slow
recipients also moved origins from honest relays back to silent ones.

**Partial fix.** An origin keeps a decaying count per relay of the batches that the whole group has fetched, and avoids relays well above the group's lowest.

| Seed | Before: p99, appends failed | After |
|---|---|---|
| 0 | 9.6 s, none | 3.4 s, none |
| 1 | 10 s, 6% | 9.7 s, none |
| 2 | 10 s, 6% | 10 s, 3% |
| 3 | 10 s, 3% | 7.3 s, none |
| 0, with a fault of 3 s in a run of 17 s | 10 s, 2% | 3.0 s, none |

**Failed attempts,** with seed 0. Counting every fetch failed 2% of the appends, because one slow recipient made an honest relay look as bad as a silent one.
A direct copy for a leader that has fetched failed 10% alone, and raised the latency together with the fix.

**Open.** The backlog still takes seconds to drain, also after the fault's end, and each run has 3 to 7 leader changes. Not confirmed: the remaining relays are
overloaded, and a batch that the leader defers causes no fetch, so its origin learns nothing.

**Cost.** Fewer relays share the copies. With seed 2, p50 rose from 444 to 745 ms.

**Tests.** `a_busy_origin_leaves_silent_relays_that_are_most_of_their_group`. The open part is
`known_issue_silent_relays_replace_no_honest_leader_on_slow_machines`, which is expected to fail.

**Later.** With [roles](../large-cluster-roles.md#relays), 33 silent relays of 100 failed no append on 8-core machines. That test, on 4 cores, still fails.

## Another attempt, for 0.9.0

The suspected cause was a loop: slow relays lengthen the round, the leader's uncapped pacing follows it, and the followers' static limit blames the leader. The pacing now has a cap of four block intervals, which the limit includes.
The wait before a loss is reported and an origin's batch interval have caps too. **That did not fix it.** The same nodes fall silent at second 1.5 of 4, with seed 0 and one run each:

| Variant | Rate | p50 in the last second, ms | Leader changes |
|---|---|---|---|
| No fault | Peak | 58 | 0 |
| The capped pacing | Peak | 807 | 2 |
| Also fetch after at most 25 ms, and report a loss after 50 | Peak | 725 | 1 |
| The same, and no source is ever late | Peak | 897 | 3 |
| The same, and half of the nodes may be suspended | Peak | 795 | 3 |
| The same, and a gap waits at most 15 ms | Peak | 905 | 3 |
| Fetch after 10 ms, also under congestion | Peak | 1,344 | 2 |
| A slow node replaces each suspended relay | Peak | 1,155 | 2 |
| **Every origin knows the silent relays from the start** | Peak | 934 | 1 |
| The same, and a slow node replaces each | Peak | 287 | 0 |
| Before the cap | 75% | 848 | 3 |
| The capped pacing, with seeds 0 and 1 | 75% | 397, 225 | 2, 0 |
| A slow node replaces each suspended relay, with seeds 0 and 1 | 75% | 74, 350 | 0, 1 |

So detection is not the main problem. Even without one lost batch, the remaining relays of these machines carry only 49 to 69 MB/s of the 75, because origins give each an equal share whatever its capacity.
Writers then move, their submissions reach the leader with gaps, and origins time out after 400 to 550 ms while a quorum responds within 25. Probes bypass the relays, so they do not excuse the leader.
A fix needs relays that get load by their backlog, which no message reports to an origin.
