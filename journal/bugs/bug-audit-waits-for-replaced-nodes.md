# An audit waited for its whole timeout after nodes were replaced

**Found by** an independent model tester of the audit's fixes.

**Symptom.** Once three voters of the auditor's saved epoch were gone, every audit took as long as its `--timeout`.

**Cause.** The search for a node that contradicts the saved epochs waited for a quorum of the saved voters.

**Fix.** It ends once the audit's target is certified in a later epoch, whose proofs extend the saved ones.

**Cost.** Not measured.

**Test.** `an_audit_does_not_wait_for_the_removed_voters_of_its_saved_epoch`.
