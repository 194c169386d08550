# A report claimed a history of a dropped branch

**Found by:** a review of [the fix](bug-dropped-backup-became-history.md) that makes such a node refuse to start.

**How it showed:** A node had joined on top of a backup of a dropped epoch, while its archive was unreachable. Its report then listed no missing block, so a plan would have counted it as a copy of the history.

**Cause:** `recovery export` must open such a directory, which may have the only copy of the newest votes, and compared no part of it with the epochs.

**Fix:** It applies the comparison of a start, warns, and lists every block up to the end of that part as missing. That includes the part's valid prefix, which the node cannot serve either.

**Test:** The end of `a_backup_of_a_dropped_epoch_does_not_become_the_history_of_a_join_without_the_archive`.
