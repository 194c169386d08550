# The audit found "no defect elsewhere" in a truncated copy with a gap

**Found by:** an independent model tester of [the audit after a gap](bug-audit-verified-nothing-after-a-gap.md), which caused it.

**How it showed:** After an accepted loss, a backup without most of its later entries got the same verdict as an intact one, even with receipts of those entries.

**Cause:** The gap was reported before the comparison with the receipts and the check for missing segments.

**Fix:** Receipts and missing segments come first, and the message names the verified size.

**Failed attempts:** None recorded.

**Cost:** None.

**Test:** `the_audit_of_a_data_directory_verifies_the_entries_after_lost_ones`.
