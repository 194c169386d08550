# A node closed a connection that it had paused itself

**Found by** a model reviewer of the tests, from a test comment that accepted the disconnect. The developers had seen it on an overloaded machine.

**Symptom.** In 2 of 56 runs of `a_vote_that_arrives_while_its_sender_is_paused_becomes_evidence`, the node disconnected the flooding peer.
The evidence formed both times, but a disconnect discards unread frames, and one of them can be a conflicting vote (P5).

**Cause.** From reading: a node stops reading a connection while 2 MiB of its inputs wait for the consensus thread. The idle timer kept running,
and closed the connection after 2.5 s although the peer was sending. The two failures were not traced.

**Fix.** The count of idle intervals restarts while the connection's queue is full.

**Cost.** If a peer dies while its queue is full, the node detects that only after it has resumed reading.

**What remains.** The timer still runs while the reading thread is not scheduled. The simulator's links keep the unconditional timer.

**Failed attempt.** Repeating the process test after a disconnect only hid the defect.

**Tests.** `idle_intervals_are_not_counted_while_reading_is_paused`. The process test fails on any disconnect.
