# An invalid vote displaced the valid one in its slot

**Found by:** a review of the manual's arguments, from reading.

**How it showed:** In a unit test, a signer sent a vote, an invalid one for that slot, and a conflicting one. Only the store found the pair, so a crash lost it.

**Cause:** The witness kept the last vote per slot, unverified, and the invalid one used up the peer's one check.

**Fix:** A vote for an occupied slot is verified, and replaces the other only if it is valid. After 8 such checks per peer and store request, a message with
a further one is queued for the store and refused. Consensus never sees it, so a crash before the write equals its loss in transit.

**Rejected:** Verifying without a limit, because one message can have 33,000 votes.

**Cost:** None for honest peers, which never send two different votes or signatures for one slot.

**Tests:** `an_invalid_vote_between_two_votes_of_a_slot_delays_no_evidence` and `a_vote_that_is_not_checked_at_once_is_refused_and_stored`.
