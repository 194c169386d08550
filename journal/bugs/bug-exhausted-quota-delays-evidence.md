# A signer that fills its quota delays the evidence against it

**Found by:** the developers, from reading.

**How it showed:** In the simulator, evidence for a pair that two nodes received is late. In a test with an unreachable archive too, the store drops a vote at an archived height.

**Cause:** Nodes share statements in order. Archived heights count as not reached while the node cannot read their view.

**Fix:** None.

**Failed attempts:** None was built. Reserving those slots would allow a statement per view and height. A vote in a pending search is replaced by another view's.

**Cost:** Not measured.

**Test:** `known_issue_an_exhausted_quota_delays_no_evidence` and `a_vote_beyond_the_quota_is_kept_during_an_archive_outage` are expected to fail.
