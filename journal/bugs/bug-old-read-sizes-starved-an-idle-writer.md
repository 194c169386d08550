# One node starved an idle writer with old read sizes

**Found by:** an independent test of payments, with a lying node and generations of 64 keys.

**How it showed:** The node raised its stated size by one generation per lookup. Each submission of a writer with an old checkpoint expired, over 400 times, and the append timed out.

**Cause:** I1 demands a quorum's size after every refusal for a key. To save that query, the writer skipped it whenever a lookup explained the refusal, and a size one generation above the signed one counted as an explanation.
A used key is progress, but a later size that has expired too is not.

**Fix:** Only a lookup at a quorum's size explains an expiry.

**Cost:** An expiry takes two more lookups and a query of a quorum.

**Test:** `an_expired_submission_is_signed_again_only_at_a_confirmed_size`.
