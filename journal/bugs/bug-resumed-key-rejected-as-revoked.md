# A timeout was reported as a revoked key after `--resume`

**Found by:** an independent check of recorded histories.

**How it showed:** A gateway that had been refused once answered 403 in a later outage, also for a committed payment.

**Cause:** The last failure of a round was the verdict on any entry that timed out, until the next commit.

**Fix:** It only explains an unknown outcome, and a successful lookup clears it.

**Cost:** None.

**Test:** `test_an_earlier_refusal_of_the_key_is_no_verdict_in_an_outage`.
