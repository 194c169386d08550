# A data directory that was cut between two records passed as complete

**Found by** the developers, from reading.

**Symptom.** The audit exited 0 with fewer entries, and `may_be_incomplete` was false.

**Cause.** It did not read `log.end`, from which the node detects the same loss.

**Fix.** A log that ends before that offset may be incomplete. No fix can reach further: a backup that is cut at a record has the bytes of
an intact earlier backup, and so has the copy of a node that lags. Only a receipt, an earlier audit or another copy tells them apart.

**Cost.** None.

**Test.** `a_data_directory_that_is_cut_between_two_records_does_not_pass_as_complete`.
