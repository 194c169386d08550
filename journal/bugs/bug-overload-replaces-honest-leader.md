# Followers replace an honest leader more often on an overloaded machine

**Found by** the developers: a process test lost its leader early in 19 of 44 runs with 0.4.0, and in 5 of 43 with 0.3.0. This is not fixed.

**Cause.** The log write before each vote (S3). Seven nodes and the load shared four cores of a busy machine, with `min_view_timeout` at 750 ms, 500 appends/s and four
bursts of 3,000/s. The table counts the `SlowCommits` timeouts of all nodes, in alternating runs of release builds. A steady light load caused none in any version.

| Version | Timeouts per run |
|---|---|
| 0.3.0 | 6, 7, 6, 6, 3, 6 |
| 0.3.0 with `max_attachment_bytes = 0`, which writes the log first | 14, 13, 11, 12, 10, 9 |
| 0.4.0 | 13, 10, 9, 11, 12, 13 |

So the handling of pauses, which was the first guess, is not the cause. The write must stay, because it keeps acknowledged entries in the log.

**Failed attempts**, in debug builds on six cores, each beside a control:

| Attempt | Mean timeouts, and the control's | Outcome |
|---|---|---|
| Measure the vote latency from a request's lowest block | 8.4 and 9.0, in 8 runs each | No gain |
| A commit may take eight [announced slow writes](bug-slow-counter-stops-commits.md) | 0.5 and 13.8, in 8 runs each | `a_slow_leader_is_replaced_although_every_disk_is_slow` fails |
| Four, and only writes above the node's vote latency | 3.8 and 11.0, in 4 runs each | That test fails, also with three |
| Four, and only writes that overlap the commit | Not measured | That test fails |
| Two | 10.0 and 9.5, in 4 runs each | Kept for very slow disks. No gain here |

A limit that tolerates such writes thus also tolerates a leader that adds 60 ms on slow disks. A needless leader change costs latency and loses nothing, so the stricter limit stays.

**Test.** `known_issue_an_overloaded_cluster_keeps_its_honest_leader` makes all disks 100 times slower in the timed simulator, and is expected to fail. It shows the needless leader change, and does not compare releases.

**Fixed in 0.8.0,** and the expected failure is now a normal test: see [judging-the-leader.md](../judging-the-leader.md).
