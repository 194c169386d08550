# A resumed audit of an archive started at genesis

**Found by** an independent model tester of the audit's fixes.

**Symptom.** For some last segments, each `audit --archive --resume` downloaded the whole archive again. The verdict was correct.

**Cause.** A node that catches up logs a two-round certificate before the block whose header it has. With no commit after the checkpoint, the audit took that
unknown header for a record of another chain, and checked everything.

**Fix.** A certificate is on the checkpoint's chain if its header or its `prepared` is, wherever the block was logged.

**Failed attempt.** The first guess was that the comparison of headers misses commits of fast justifications. A fix for that changed nothing: a justification always has
exactly a quorum of votes.

**Cost.** Not measured.

**Test.** `an_archive_that_ends_with_the_certificate_of_a_later_block_resumes_its_own_audit`.
