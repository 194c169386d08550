# One slow counter disk stopped all commits of five nodes

**Found by** an independent model tester who reviewed the design.

**Symptom.** With two nodes down and counter writes of 2 s on a third, nothing committed in 80 s.

**Cause.** A view needs sequential writes for the report, the view start and the votes. The backoff ended at 4 s, so every view failed before its first commit.

**Fix.** Each view that fails at the maximum gives later views 4 s more until their first commit, without a limit. The extension halves every 2 s while views commit.

**Rejected.** A higher maximum only moves the stop. Further doubling makes the timeout about as long as the outage so far, which a faulty leader could then use up.
Linear growth gives about 3 minutes after an hour of failing views. Views fail only while a quorum sends timeouts, so an outage without a quorum adds nothing.

**Cost.** After views have failed for a long time, a leader that sends timeouts and then stalls holds its view for that longer timeout. A disconnected or silent leader does not.

**Test.** `long_outages::a_quorum_commits_although_a_view_needs_longer_than_the_maximum_backoff` in the simulator.
