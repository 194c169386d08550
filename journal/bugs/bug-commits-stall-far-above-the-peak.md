# Commits stall at rates far above the peak

**Found by:** the developers, in [measurements](../../docs/reference/performance.md#the-main-job) of 0.2.0 and 0.3.0 on one machine.

**How it showed:** At 400,000 appends/s, every run stalled for seconds and changed its leader. With a slower disk, 112,018 appends timed out in one run. With 850,000/s offered, commits of 0.2.0 fell to 115,000/s after 13 GB.

**Cause:** Not confirmed. One comparison points to the machine's disk.

**Fix:** None.

**Failed attempts:** None recorded.

**Cost:** Not measured.

**Test:** None.
