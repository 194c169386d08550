# The first start on data of 0.3.0 erased the sign of lost segments

**Found by** an independent model tester of durability, who tried to break [an earlier fix](bug-refused-export-erased-the-sign-of-a-loss.md).

**How it showed.** `recovery export --ignore-counter` refused a survivor of 0.3.0 that had lost its last segments. After one start of that node it succeeded, and the plan
kept 900 of 2,000 acknowledged entries.

**Cause.** Without `log.end`, a start took a log that ends with a seal for a restored backup. It created the next segment and left no marker.

**Fix.** Such a start writes `damaged/lost-records.txt` first. It need not tell the two cases apart, because a restored backup is no survivor either. The first attempt
also set `has_lost_records`, which `backup_of_the_sealed_segments_restores_a_prefix` rules out for a backup.

**Cost.** After the restore of a backup that has only sealed segments, the operator deletes the marker once the node is ready.

**Test.** `first_start_without_an_end_file_leaves_a_sign_of_lost_segments` in `crates/storage/tests/storage/lost_files.rs`.
