# Empty directories counted as an archive

**Found by:** an independent model tester of [the audit after an archive's move](bug-backup-unauditable-after-archive-moves.md).

**How it showed:** An archive's files were moved, and their directories were left. The audit called an intact backup `damaged`.

**Cause:** The old URL seemed to have the log's prefix.

**Fix:** A directory has a prefix only if there is a file below it.

**Failed attempts:** None recorded.

**Cost:** Not measured.

**Test:** `a_prefix_with_only_empty_directories_is_no_archive`.
