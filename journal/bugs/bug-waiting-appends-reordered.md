# Pipelined `append_when_ready` committed entries out of order

**Found by:** an independent model tester of the clients.

**How it showed:** With 10,000 calls in progress on one task and no fault, about half of 20,000 entries got another sequence
number.

**Cause:** The wait for space was no queue. A new call passed as soon as there was space, before the woken ones ran.

**Fix:** Waiting calls take turns through a fair lock, which they join at their first poll, regardless of Tokio's task budget.
Python uses the same lock in place of its own ordering. A caller that stops polling while it has the turn delays the others only
until their timeout.

**What failed or was rejected:** Letting the writer's task admit the waiting entries needs no lock, but a call that is cancelled
just after its admission would then be appended without an outcome.

**Cost:** One uncontended lock per call.

**Test:** `a_new_call_does_not_overtake_one_that_waits_for_space`.
