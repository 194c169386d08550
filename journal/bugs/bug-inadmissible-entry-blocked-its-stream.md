# A numbered entry that became inadmissible in flight blocked its stream

**Found by:** a review of the verdicts.

**How it showed:** After its recipient was revoked or the limit was lowered, the entry and all later ones waited for its timeout.

**Cause:** The writer no longer sent the submission, and kept asking whether it had committed.

**Fix:** Once a quorum has confirmed the epoch, and a lookup has not found the submission, the signed entries end at once, as they would at their timeout. Their outcome stays unknown, because a faulty node can still commit them.
Signing the admissible ones again would append them twice in that case.

**Test:** `a_numbered_entry_that_becomes_inadmissible_in_flight_ends_before_its_timeout`, which was expected to fail.
