# One object that hung limited uploads to 8 segments per 30 s

**Found by** an independent model tester of the newest fixes. [An earlier fix](bug-verification-passed-unreadable-object.md) had made it permanent.

**Symptom.** With `max_local_bytes` of 8 MB, the local segments grew steadily to 54 MB in 80 s.

**Cause.** The object stayed listed, and each round of the archiver read it again, for three timeouts. A round uploads at most 8 segments.

**Fix.** After a check that times out, rounds that have uploaded or evicted a file start no check for ten times its duration. So a backlog is uploaded at the full rate.

**Rejected.** Pausing an idle archiver too would keep the node incomplete for minutes after the object returns.

**Cost.** A check still pauses uploads for three timeouts, whenever the archiver has caught up. Under a lasting backlog, another object's restoration starts up to 5 minutes later, with the default timeout.

**Test.** `an_object_that_hangs_does_not_delay_each_round_of_uploads`, with a simulated store.
