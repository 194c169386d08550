# A plan counted an earlier copy of a log as a survivor

**Found by** a developer, from reading the argument that only the counter shows an earlier copy of a data directory.

**Symptom.** Such a copy, exported with `--ignore-counter`, counted toward the required survivors, so a plan could drop acknowledged entries.

**Cause.** The argument holds for `export`, which sees one disk. `plan` also has the other reports' certificates, and ignored that they have votes of that node above its log's end.

**Fix.** A node logs a block before it votes (S3). A report that lacks the height which a verified certificate with its vote commits does not count, and `plan` refuses if too few others remain.

A model reviewer saw that S3 also covers the voted block itself, which is higher in a certificate of two rounds. The check now uses that height, unless the log has a later view, which
may have discarded the block. With spare survivors `plan` was silent, and overstated the reports that may be false. It now names the nodes and subtracts them.

**What remains.** If no report or receipt has such a certificate, the inputs equal those of a run in which the node stopped when the copy was taken, so no rule can refuse only this case.
The same holds for [a lost last second before a crash](bug-export-accepted-a-crashed-log-without-its-counter.md).
A copy from between a join and its first certificate is not checked either: C6 counts it if another report has its snapshot's block, and that rule's test builds such a log from a node that has voted.

**Tests.** `a_log_is_outdated_without_a_voted_block_unless_it_has_a_later_view`, `a_plan_does_not_count_a_log_that_lacks_a_certified_vote_of_its_node`, and the expected failure `an_earlier_copy_of_a_data_directory_is_refused_without_its_counter`.
