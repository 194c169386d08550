# The leader of a stalled cluster was busy with answers to its own queries

**Found by** the developers, on 100 machines of which 33 were killed at the peak.

**Symptom.** Commits resumed 3 s after the last needed node had caught up. The leader's consensus thread was over 90% busy, with 4,500 answers a second.

**Cause.** The leader asked who holds the waiting batches every two block intervals, also while its pipeline was full, and also for batches that it had proposed or that a quorum had confirmed.

**Fix.** It asks only while it could propose, and only for the batches that still wait. The gain was not measured.

**Cost.** A late source can wait one round trip longer after a stall.

**Test.** `a_late_source_waits_for_a_quorum_of_holders` covers the confirmed batches. None covers the full pipeline.
