# The check before a restart never passes if all nodes share an archive

**Found by:** the developers, while they checked the manual's other commands after [a related bug](bug-wipe-check-passes-without-status.md).

**How it showed:** Four healthy nodes archived to one directory. The runbook's check failed for 60 s, so neither a rolling restart nor a rolling upgrade could begin.

**Cause:** Since [a shared archive counts once](bug-shared-archive-counts-as-copies.md), such a cluster has no spare copy, and so `tolerated_failure_count` is 0. A restart erases no copy.

**Fix:** The check also passes if nodes share an archive, all are ready and complete, and there is no evidence. The check before a wipe still fails.

**Cost:** None.

**Test:** `test_a_shared_archive_permits_a_restart_but_no_wipe`.
