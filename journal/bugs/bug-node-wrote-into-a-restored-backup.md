# A running node wrote into a restored backup

**Found by** the developers, and by an independent test of the operators' tools.

**How it showed.** The restore was run without its first command, which stops the node. The process kept writing into the new directory, and 4 of 19 next starts refused the mixture.

**Cause.** Threads open their files by path. The log even copied its open segment back, because it took the replacement for damage.

**Fix.** The node keeps its data directory open, and compares that inode with the path before it opens, renames or removes a file of the storage, and five times a second. After a mismatch it exits at once with code 2.
That is a crash for the earlier directory, and systemd does not restart a node after that code.

| Rejected | Why |
|---|---|
| Return an error from the check | Errors start repairs, and a clean stop writes `log.end` |
| Exit with code 1 | The service manager would start the node on a half-copied directory without the file `restored` |
| Open every file through the directory's descriptor | It has no window, but changes each file access, and the node would keep running on a directory that is about to be deleted |

**Cost.** Two calls of `statx` for each opened file, which was not timed. A node whose data directory is deleted or unmounted now waits for its operator, and earlier restarted with an empty one.

**What remains.** A thread can be suspended between its check and its access. A signed loss or an epoch proof that arrives within 200 ms is written unchecked.
A copy over the files of the same directory is damage, which the node [repairs](bug-mixed-backups-and-rebuilds-past-damage.md).

**Test.** `a_node_exits_and_writes_nothing_into_a_backup_that_is_restored_while_it_runs`.
