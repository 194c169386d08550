# One long run with an archive ended with a p99 of 5.2 s

**Found by:** the developers, in [a measurement](../earlier-figures.md#archiving) of 0.3.0.

**How it showed:** In the last second of 200 s at 40,000 appends/s with MinIO. No append failed. It did not recur in one run by an independent model tester.

**Cause:** Unknown.

**Fix:** None.

**Failed attempts:** None recorded.

**Cost:** Not measured.

**Test:** None.
