# After a fault near the cluster's capacity, the backlog did not drain

**Found by:** the developers, on separate machines before 0.3.0.

**How it showed:** In 55 s of faults, 74% of the appends were acknowledged. With 100 nodes at the peak, a pause of 3 s refused 3.8%, and after an equivocation p99 stayed at 5 s.

**Cause:** Recovery needs spare capacity, and five of seven nodes did not carry the peak. No cause is recorded for 100 nodes.

**Fix:** None. It did not recur in [single simulated runs](../not-reproduced-consensus.md#failures-under-load-in-the-timed-simulation), and was not repeated on separate machines.

**Failed attempts:** None recorded.

**Cost:** Not measured.

**Test:** None.
