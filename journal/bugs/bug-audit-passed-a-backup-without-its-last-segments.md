# The audit of a backup without its last segments exited 0

**Found by** a model reviewer, who compared the manual with its promise that missing files give exit code 3.

**Symptom.** A copy of only the first segment passed with `may_be_incomplete`. Most backups of a running node have that flag, so no script could act on it.

**Cause.** One flag covered a tail that is merely uncertified, and a seal or a `log.end` that proves missing records.

**Fix.** The latter gives exit code 3 for a data directory, also beside a longer copy. A running node must not trigger that: the audit lists the segments again when it meets a seal in the last listed one,
and reads `log.end` before the listing. The end of a complete history counts only if no joined part follows.

**Cost.** A backup during which the node starts a segment must be repeated. A backup that is [cut between two records](bug-audit-passes-cut-data-directory.md) still equals an older one.

**Test.** `the_audit_of_a_backup_without_its_last_segments_exits_3`.
