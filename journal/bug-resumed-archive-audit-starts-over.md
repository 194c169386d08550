# A resumed audit of an archive started at genesis

**Found by** an independent model tester of the audit's fixes.

**Symptom.** For some last segments, each `audit --archive --resume` downloaded the whole archive again. The verdict was correct.

**Cause.** The comparison of headers does not know the committee, so it misses the commit of a fast justification (S4). The archive that had
produced the checkpoint then seemed to end before it, and was left out.

**Fix.** An archive stays if it has the chain from its last known commit to the checkpoint's block.

**Test.** `an_archive_that_ends_with_a_fast_justification_resumes_its_own_audit`.
