# Writers stay for seconds on nodes that withhold batches

**Found by** the developers, in the timed simulator. It is not fixed. [flow-control.md](../flow-control.md) has earlier attempts.

**Cause.** The faulty node answers each hedged submission before the standby does, so the standby never wins, and the backlog drains one receipt at a time.
Those receipts did not count as late, because their submissions preceded the last change of the hedge delay.

**Reverted fix.** A writer leaves its node once the latency of consecutive late receipts has grown by four hedge delays. One receipt counts for at most one, so an outage moves no writer.
The receipt of a submission of 64 KiB or more causes no move: the first version, with which the costs below were measured, resent 11 of 12 long entries while every node was slow.

**Cost.** None in 11 of 12 simulated runs with overload, outages, partitions and slower links, and under 1% of p99 in the last. With a saturated link that the quorum needs, one of two runs had a p99 of 2.4 s instead of 2.2 s.

**Why it was reverted.** An independent model tester limited a client's downlink to 256 kbit/s, with healthy nodes. Receipts then queued, so the writer moved, discarded them, and downloaded its own payloads as proofs.
A burst of 60 entries of 10 kB took 17 s instead of 1 to 2 s, and 5 of 7 timed out. Keeping the old call open for its receipts might avoid that, and was not tried.

**Failed attempt.** A writer left its node after several receipts in a row that each followed a hedge closely and committed nothing beyond it. That passed the test below,
but not other profiles. The table has the simulated p99 in seconds at 20,000 appends/s, for two seeds:

| Rule | `lan` | `three-sites` | `measured` |
|---|---|---|---|
| Unchanged | 0.13, 0.19 | 3.8, 3.9 | 4.7, 4.7 |
| The reverted fix | 0.12, 0.11 | 0.27, 0.39 | 3.5, 1.4 |
| Three receipts, each within 25 ms | 0.20, 0.06 | 4.6, 3.8 | 4.7, 4.7 |
| Three, each within the hedge delay | 0.20, 0.06 | 4.1, 3.8 | 6.0, 4.5 |
| Two, each within the hedge delay | 0.11, 0.03 | 2.3, 3.0 | 4.8, 4.5 |

Ignoring the hedge debt after such a receipt changed none of those figures.

**Test.** `known_issue_writers_leave_two_nodes_that_withhold_batches_within_two_seconds` is expected to fail.

**Fixed in 0.8.0,** and the expected failure is now a normal test: see [hedging.md](../hedging.md).
