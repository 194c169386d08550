# The probes of new connections counted as a stall

**Found by** an independent review of [the probes](../quorum-response-time.md), on real processes. No release has this regression.

**Symptom.** With `min_view_timeout` at 2.5 s, a restarted node of a healthy, idle ledger resumed from its own counter in 3 of 3 starts, without waiting for its rejoin record. With the defaults it waited 200 ms too little.

**Cause.** R3 counts a stall while `f + 1` peers send probes. Every peer also probes a new connection, which was added afterward for another purpose.

**Fix.** That probe has a bit of its own, and R3 does not count it.

**Cost.** None.

**Test.** `the_probes_of_a_wait_show_a_failing_view_and_those_of_new_connections_do_not`.
