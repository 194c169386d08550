# A leader that cannot send to two followers delays appends on overloaded machines

**Found by:** an independent model tester of the core.

**How it showed:** At 2,000 appends/s from 32 members, the leader's packets to two followers were dropped. On a machine with a load average of 100 to 240, p99.9 was 0.5 to 4.0 s in 7 of 7 runs.
With the leader cut off from all followers, it was 47 to 178 ms. No append failed.

**Cause, from reading:** Two timeouts cannot end the view, so those followers learn commits by polling. Their late receipts raise the SDK's hedge delay.

**Not fixed, and not attempted.** One run at a load average of about 12 had a p99 of 33 ms and a p99.9 of 53 ms after the fault, which meets the target.

**Test:** `known_issue_a_leader_without_two_links_delays_no_receipt` shows the late receipts in the simulator, and is expected to fail. The seconds have shown only on an overloaded machine.
