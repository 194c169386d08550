# A client that lacked CPU time kept signing short groups

**Found by:** the timed simulation of an outage, once one seed gave a generator the profile's most contended host.

**How it showed:** At 127,500 appends a second, that generator fell behind its schedule by 1.6 s within 4 s, while the cluster was healthy.

**Cause:** Only the nodes chose the group interval, and they do not see a client's load.

**Fix:** A writer whose timer is over 25 ms late groups for four times the excess. The lag was then 0.2 s, and p99 fell from 2,118 to 668 ms, simulated. No other constants were tried.

**Cost:** After a pause of its process, a busy writer's next group waits up to 250 ms. It was not run on real machines.

**Test:** `writer_whose_timers_are_late_signs_longer_groups`.
