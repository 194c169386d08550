# A leader could keep its followers from timing a batch

**Found by** reviews, from reading. Neither case was run against a cluster.

**Symptom.** A lag of over 64 blocks restarted a follower's timers for omitted batches, so a leader that withheld blocks from the followers in turn could censor. Above 12 nodes, a node also offered a proposed batch only while it had
no other offer. A leader could name the batch in a block that never commits, and keep other offers open.

**Fix.** A lag pauses all timers, as a pause of the process does. That replaces both the restart and the offers' own pause. Of the proposed batches, a node always offers the oldest.

**Cost.** A node of a large cluster can have one more offer open.

**Tests.** `a_lag_pauses_the_timer_of_an_offer_and_does_not_restart_it` and `another_offer_does_not_suppress_that_of_a_proposed_batch`.
