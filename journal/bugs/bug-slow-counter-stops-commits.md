# One slow counter disk stopped all commits of five nodes

**Found by** an independent model tester who reviewed the design.

**Symptom.** With two nodes down and counter writes of 2 s on a third, nothing committed in 80 s.

**Cause.** A view needs sequential writes for the report, the view start and the votes. The backoff ended at 4 s, so every view failed before its first commit.

**Fix.** Each view that fails at the maximum gives later views 4 s more until their first commit, without a limit. The extension halves every 2 s while views commit.

**Rejected.** A higher maximum only moves the stop. Further doubling makes the timeout about as long as the outage so far, which a faulty leader could then use up.
Linear growth gives about 3 minutes after an hour of failing views. Views fail only while a quorum sends timeouts, so an outage without a quorum adds nothing.

**Cost.** After views have failed for a long time, a leader that sends timeouts and then stalls holds its view for that longer timeout. A disconnected or silent leader does not.

**Test.** `long_outages::a_quorum_commits_although_a_view_needs_longer_than_the_maximum_backoff` in the simulator.

## Appends still took a minute

The backoff had to climb to the needed timeout through about ten views, each of which cost several slow writes, and it fell again between appends. The round delay
did not help: it shows a write only afterward, for 1 s, and only to origins.

A node now announces a slow write while it lasts, as an acknowledgement of no batch, which 0.4.0 ignores. A view gets eight such writes of the fastest connected quorum, and a commit two. The append of the original case now takes 10 s.
Faulty nodes cannot raise that while the honest ones are a quorum, and it ends a second after the write.

A view's first certificate also ended the extension without renewing the timer, so a view that had started slowly could time out at its first commit. It renews the timer now.

The same change capped the extension, which was [wrong](bug-capped-view-timeout-stops-commits.md).

| Rejected | Why |
|---|---|
| Measure how late the last timeout of a quorum arrives | It needs a failed view first, and an outage looks the same |
| Stop the timers during a slow write | A leader could censor for as long as three disks are busy |

**Cost.** While a quorum's disks are slow, a leader that censors, or fails before its first commit, is replaced after eight of their writes. An append still needs two to three writes, and a leader change three more.

**Tests.** `a_slow_counter_that_the_quorum_needs_ends_no_view` and `two_slow_counters_do_not_keep_a_failed_leader`.
