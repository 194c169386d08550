# A running audit leaves a readable archive for one that it cannot use

**Found by:** an independent model tester of [the audit of a moved archive](bug-audit-missed-a-new-archive.md), which caused it.

**How it showed:** A node's archive moved to a second S3 server during `audit --data-dir`. The audit exited 2 in 3 of 3 runs, although the first server had every object.

**Cause:** `Tiers::refresh_and_find_archive` uses the new URL for every file.

**Fix:** None in 0.6.0.

**Failed attempts:** A fallback after one failed probe [bound the audit to a deleted archive](bug-audit-kept-a-deleted-archive.md).

**Cost:** Not measured.

**Test:** `known_issue_a_reader_keeps_its_archive_if_it_cannot_reach_the_new_one` is expected to fail.
