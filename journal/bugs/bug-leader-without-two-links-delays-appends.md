# A leader that cannot send to two followers delays appends on overloaded machines

**Found by:** an independent model tester of the core.

**How it showed:** At 2,000 appends/s from 32 members, the leader's packets to two followers were dropped. On a machine with a load average of 100 to 240, p99.9 was 0.5 to 4.0 s in 7 of 7 runs.
With the leader cut off from all followers, it was 47 to 178 ms. No append failed.

**Cause, from reading:** Two timeouts cannot end the view, so those followers learn commits by polling. Their late receipts raise the SDK's hedge delay.
TCP stalls in both directions, so their batches also reach the leader only through the other nodes' offers, one at a time.

**Not fixed.** Two attempts ran on seven processes in debug builds, each beside a control, at load averages of 40 to 90. No append failed.

| Attempt | p99.9 in ms | The control's |
|---|---|---|
| Such a follower fetches a block for which more than `f` nodes vote | 1,457, 306, 4,131, 3,308 | 1,141, 143, 1,246, 75 |
| It also offers each new batch to its peers, which offer it to the leader | 2,519, 115, 71, 3,027 | 2,304, 160, 85, 1,479 |

In the simulator, the first brought receipts under 50 ms while only one direction was cut. With the second, `a_leader_that_delays_certificates_is_replaced_at_a_low_rate` failed.
Neither removed the seconds, so neither was kept.

**Tests:** `known_issue_a_leader_without_two_links_delays_no_receipt` and `known_issue_a_leader_without_two_links_delays_no_append_by_a_second` are expected to fail. They use the simulator and pinned writers.

**Fixed in 0.8.0,** and the expected failure is now a normal test: see [judging-the-leader.md](../judging-the-leader.md).
