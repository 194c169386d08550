# An audit warns about epoch proofs although none exists

**Found by:** an independent model tester of [the fix that saves an audit's epochs](bug-audit-saves-no-epochs.md), which caused it.

**How it showed:** In epoch 0, each audit with a read-only cluster directory logged that it cannot save the epoch proofs. In a writable one it created an empty file.

**Cause:** An absent file is always written, even for a chain without proofs.

**Fix:** The audit saves its epochs only if it has a proof.

**Cost:** None.

**Test:** `test_an_audit_in_the_first_epoch_creates_no_epoch_file`.
