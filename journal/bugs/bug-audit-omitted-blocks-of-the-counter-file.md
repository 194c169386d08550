# The audit omitted the blocks that only a counter file had

**Found by:** the developers, from reading. An independent model tester of backups reproduced it.

**How it showed:** `audit --data-dir` of a crashed node omitted its last blocks, or reported `truncated`, if the directory was a symbolic link or the counter was elsewhere.

**Cause:** It looked for the counter only in `../enclave`.

**Fix:** [Every voted block is in the log](bug-acknowledged-blocks-outside-the-log.md). For a log of 0.3.0, the audit looks beside both ends of a link, and says that a dirty copy may be incomplete.

**Failed attempts:** At first it [trusted another node's counter](bug-audit-trusted-a-foreign-counter.md).

**Cost:** Each vote waits for two synchronous writes.

**Test:** `blocks_that_only_counter_files_have_reach_the_audit_a_report_and_the_log`.
