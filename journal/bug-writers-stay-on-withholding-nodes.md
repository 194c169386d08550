# Writers stay for seconds on nodes that withhold batches

**Found by** the developers, in the timed simulator. It is not fixed. [flow-control.md](flow-control.md) has earlier attempts.

**Cause.** The faulty node answers each hedged submission before the standby does, so the standby never wins, and the backlog drains one hedge at a time.

**Failed attempt.** A writer left its node after several receipts in a row that each followed a hedge closely and committed nothing beyond it. That passed the test below,
but not other profiles. The table has the simulated p99 in seconds at 20,000 appends/s, for two seeds:

| Rule | `lan` | `three-sites` | `measured` |
|---|---|---|---|
| Unchanged | 0.13, 0.19 | 3.8, 3.9 | 4.7, 4.7 |
| Three receipts, each within 25 ms | 0.20, 0.06 | 4.6, 3.8 | 4.7, 4.7 |
| Three, each within the hedge delay | 0.20, 0.06 | 4.1, 3.8 | 6.0, 4.5 |
| Two, each within the hedge delay | 0.11, 0.03 | 2.3, 3.0 | 4.8, 4.5 |

The likely cause, not confirmed: a busy writer's hedge debt delays each of those hedges by up to 2 s.

**Test.** `known_issue_writers_leave_two_nodes_that_withhold_batches_within_two_seconds` is expected to fail.
