# A backup could not be audited after its archive had moved

**Found by** an independent model tester of backup and audit.

**Symptom.** The audit exited 3, although the backup still restored its node.

**Cause.** The reader knew only the URL in the backup's manifest.

**Fix.** If that URL lacks the log's prefix, the reader looks for it at each `--archive` of the same audit. The manifest's tags still authenticate every byte.

**Cost.** That archive is audited as a copy too.

**Test.** `a_backup_is_audited_after_its_archive_has_moved`.

**See also:** [Empty directories counted as an archive](bug-empty-directories-counted-as-an-archive.md).
