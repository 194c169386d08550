# An audit of an intact ledger exits 1 if it cannot save its checkpoint

**Found by:** an independent model tester of the operator's tools.

**How it showed:** With a full disk under the file of `--resume`, the audit printed `"finding":null` and exited 1, the code of a finding.

**Cause:** The error was not classified, and 1 is the default.

**Fix:** It exits 3, as the reads do. `--data-dir` of a directory without a log still exits 1, because a copy that has lost its log looks the same.

**Cost:** None.

**Test:** `test_an_audit_that_cannot_save_its_checkpoint_reports_no_failed_check`.
