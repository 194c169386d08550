# A backup without its last segment passed as complete

**Found by** an independent model tester of backup and audit.

**Symptom.** A copy with the segments 0, 1 and 3, of which 3 was only preallocated, passed with 55 of 60 entries and
`may_be_incomplete` false.

**Cause.** A seal counted as the sign of a missing continuation only in the highest file.

**Fix.** A seal counts so wherever the next segment is in neither tier.

**Cost.** One more listing of `log/` per part.

**Test.** `a_missing_segment_before_a_preallocated_one_does_not_pass_as_complete`.
