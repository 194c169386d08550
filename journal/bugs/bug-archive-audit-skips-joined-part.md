# The audit of an archive skipped a joined part after a gap

**Found by** an independent model tester of backup and audit.

**Symptom.** With one lost object before a node's joined part, `audit --archive` read 22% of the entries and exited 0.

**Cause.** A part that continued no chain of prefixes was dropped. A test even required that, for a node that is still fetching
its history.

**Fix.** Such a part is an error that names it. Names alone cannot tell a lost object from history that is not archived yet, so
the exit code is 3 and there is no finding. The old test now expects the error.

**Cost.** The audit of a whole shared archive exits 3 while one of its nodes fetches its history. The other nodes' prefixes can
still be audited. The prefix of its earlier disk needed a [later fix](bug-new-disk-blocked-the-audit-of-the-old-prefix.md).

**Test.** `a_joined_part_after_a_gap_is_an_error_that_names_it`.
