# Followers with repeated short pauses never replaced a failed leader

**Found by** an independent model tester of consensus.

**Symptom.** Four followers were stopped for 80 ms after every 60 ms, and the leader's enclave hung. No leader change followed in 30 s.

**Cause.** A step that was over 50 ms late restarted all timers on the leader, so none reached the view timeout.

**Fix.** The timers skip the time by which the step was late, and keep what they had counted before it.

**Cost.** After a pause, a follower has only the rest of its view timeout to read the leader's queued messages.

**Test.** `long_outages::followers_that_pause_repeatedly_replace_a_silent_leader` in the simulator.
