# An audit took a dirty log for complete beside another key's counter

**Found by** the developers, from reading.

**Symptom.** After a crash of release 0.3.0, the last blocks may be only in the counter file. With any other counter beside the data directory, the audit did not report that the copy may be incomplete.

**Cause.** It did not check the counter's owner.

**Fix.** It ignores a counter unless an enclave of the log's last epoch would accept it.

**Another listed node's counter** was still accepted, because a data directory does not name its node. With real nodes of release 0.3.0 and such a counter, the audit called an intact log `truncated`.
It now uses the counter's blocks, and treats every copy with `log.dirty` as possibly incomplete.

**Cost.** A dirty log that is really truncated gives exit code 3 in place of 1, also beside its own counter.

**Review.** A model reviewer read the change of the first test. Its old expectation, a complete log beside any listed counter, was the bug. The new one no longer checked that an unlisted key's
counter is ignored, so the test now asserts that on `read_unlogged_blocks`.

**Tests.** `the_counter_of_another_key_does_not_complete_a_dirty_log`, `blocks_that_only_counter_files_have_reach_the_audit_a_report_and_the_log`.
