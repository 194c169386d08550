# A later Python `append` aborted an earlier `append_many`

**Found by:** an independent model tester that tried to break the clients' fixes.

**How it showed:** On a writer with `first_sequence`, the later call timed out while it waited, and the earlier call's remaining
entries were rejected. No release had this.

**Cause:** Since [the wait has a timeout](bug-wait-for-space-exceeds-timeout.md), a rejection can happen out of turn. It set one
flag for the whole writer.

**Fix:** Calls are numbered, and a rejection affects only its own call and later ones.

**Cost:** None.

**Test:** `a_later_call_that_times_out_does_not_fail_an_earlier_chain`.
