# A restore starts the node although a command has failed

**Found by:** the developers, while they checked the manual's other commands after [a related bug](bug-wipe-check-passes-without-status.md).

**How it showed:** With a wrong `BACKUP`, the manual's commands moved the data directory away, and started the node on an empty one. With an earlier `$DATA.old`, they moved the directory into that one.

**Cause:** The commands were separate lines, and `mv` and `cp` treat an existing directory as a parent.

**Fix:** The commands are joined with `&&`, and use `-T`. An earlier `$DATA.old` is kept under a numbered name, so the restore can be repeated.

**Cost:** None.

**Test:** `test_a_restore_starts_the_node_only_with_the_backup`.
