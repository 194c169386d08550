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
