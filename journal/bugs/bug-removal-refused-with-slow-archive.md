# A removal found no copy if the archives were slow

**Found by:** an independent model tester of the operator's tools.

**How it showed:** With 300 ms per S3 request, `configuration submit` refused a removal.

**Cause:** Each poll read the challenge's 32 samples before it reported progress. Each sample selects the next, so those reads are sequential.

**Fix:** The [pass](bug-verification-fails-on-slow-archive.md) reads the samples as its last step, and the node keeps that answer for the repeated challenge.

**Failed attempts:** At first [the repeated challenge read no sample](bug-removal-counted-copy-that-failed-after-its-pass.md).

**Cost:** A repeated challenge reads archived samples for only 1 s.

**Test:** `a_removal_passes_although_the_samples_of_its_challenge_outlast_the_timeout`, with MinIO behind a delaying proxy.
