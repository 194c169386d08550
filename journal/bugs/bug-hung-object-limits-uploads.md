# One object that hung limited uploads to 8 segments per 30 s

**Found by** an independent model tester of the newest fixes. [An earlier fix](bug-verification-passed-unreadable-object.md) had made it permanent.

**Symptom.** With `max_local_bytes` of 8 MB, the local segments grew steadily to 54 MB in 80 s.

**Cause.** The object stayed listed, and each round of the archiver read it again, for three timeouts. A round uploads at most 8 segments.

**Fix.** After a check has timed out, another thread probes the object, and the archiver skips it until a probe gets a response.

**Failed attempt.** Skipping the check only while there is a backlog removed the limit on the rate. But each round that had caught up paused for 30 s again, and the tester's script still failed, with 24 MB.

**Cost.** Each such object still pauses uploads once. One thread probes them in turn, at most one per round.

**Test.** `an_object_that_hangs_does_not_delay_each_round_of_the_archiver`, with a simulated store.
