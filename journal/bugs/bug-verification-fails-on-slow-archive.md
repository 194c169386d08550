# A slow archive or a short outage failed a verification, whatever its timeout

**Found by** an independent model tester of the operator's tools.

**Symptoms.** After 15 s of HTTP 503, `status --verify --timeout 40s` kept getting that error. With 300 ms per request, a removal found no copy.

**Causes.** A pass ended after three retries of one file. Each poll read the challenge's 32 samples before it reported progress, and each sample selects the next, so those reads are sequential.

**Fix.** A pass repeats a failed step for as long as it is polled, and reports the error meanwhile. Bytes that it reads again are no progress, or a permanent fault would never time out.
The pass also reads the samples, as its last step. The node keeps that answer for the repeated challenge, which still checks the known damage and reads two segments of each archive.

**See also:** [A removal counted a copy that had failed after its pass](bug-removal-counted-copy-that-failed-after-its-pass.md).

**Cost.** A repeated challenge reads all local samples, and archived ones for only 1 s.

**Tests.** `a_repeated_challenge_finds_damage_that_followed_its_pass`, `a_verification_reports_no_progress_during_an_outage_and_continues_after_it`, and `a_removal_passes_although_the_samples_of_its_challenge_outlast_the_timeout` with MinIO behind a delaying proxy.

**See also:** [A removal found no copy if the archives were slow](bug-removal-refused-with-slow-archive.md).
