# A power loss could empty a backup that had passed its audit

**Found by** an independent model tester of the core, from reading.

**How it showed.** The manual's commands copied files to ext4 on a loop device. A copy of that device, which simulates a power loss, lacked them. The same held for a restore.

**Cause.** Neither procedure synced its copy, and the audit reads the page cache.

**Fix.** Both sync every file, every directory and the parent. The backup does so in its second step, because `cp` may fail on a file that was archived meanwhile, and a later command would hide its exit code.

**Cost.** The commands wait for the device.

**Test.** `test_a_copy_survives_a_power_loss`, which runs the manual's commands without `systemctl`, `chown` and the audit.
