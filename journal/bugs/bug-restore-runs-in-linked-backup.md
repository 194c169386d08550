# A restore from a symbolic link runs the node inside the backup

**Found by:** an independent model tester of the manual's restore.

**How it showed:** With `BACKUP` as a link, the data directory became a link to the backup. The backup grew from 1,000 to 2,000 entries, and the node exited once it was deleted. `systemctl` was simulated.

**Cause:** `cp -r` copies a link, and not its target.

**Fix:** `cp -L` follows every link.

**Cost:** None.

**Test:** `test_a_restore_starts_the_node_only_with_the_backup`.
