# An audit took a dirty log for complete beside another key's counter

**Found by** the developers, from reading.

**Symptom.** After a crash of release 0.3.0, the last blocks may be only in the counter file. With any other counter beside the data directory, the audit did not report that the copy may be incomplete.

**Cause.** It did not check the counter's owner.

**Fix.** It ignores a counter unless an enclave of the log's last epoch would accept it.

**What remains.** A data directory does not name its node, so the counter of another node of that epoch is accepted.

**Test.** `the_counter_of_another_key_does_not_complete_a_dirty_log`.
