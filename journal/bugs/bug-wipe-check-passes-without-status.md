# The runbooks' checks pass if `status` prints nothing

**Found by:** an independent model tester of the operator's tools.

**How it showed:** After the manual's backup, the check before a wipe exited 0 seven times in a row, and all 12,000 acknowledged entries were lost. The check before a restart passed with two nodes down. A throttled transfer simulated a large ledger.

**Cause:** Both checks were `nuvale status --json | jq -e`, and jq 1.6 exits 0 on empty input. The manual also led there: its key had a relative path, and the backup changed the shell's working directory.

**Fix:** `jq -en 'input | …'` fails without input. The key's path is absolute, and the backup runs in a subshell. `pipefail` was rejected, because `sh` may lack it. The manual has no other `jq -e`.

**Cost:** None. Operators must update scripts that copied the old commands.

**Test:** `test_a_check_fails_without_a_status_or_with_a_node_down` and `test_a_backup_keeps_the_working_directory` run the manual's own commands.
