# After lost blocks, no audit verified the rest of the ledger

**Found by** the developers, as what remained of [an accepted loss](bug-accepted-loss-left-no-node-ready.md).

**Symptom.** Every audit exited 3 at the gap, so altered later entries gave no finding. No backup passed any more, even if the lost blocks had no entry.

**Cause.** The audit had a state only at genesis.

**Fix.** A data directory has the snapshot after each gap. The audit verifies its epoch proofs, blocks and frontier, and replays the next part from it, with all checks and comparisons.
It then exits 3, names the missing positions, and saves no checkpoint. It passes a gap only if the snapshot has the verified checkpoint, epoch and stream heads, so that no entry is taken on trust.

**A defect of the first fix.** An independent model tester got "no defect elsewhere" for a truncated backup, even with receipts, because the gap was reported first. Receipts and missing segments now come first,
and the message names the verified size.

**Cost.** The audit of a node that is still fetching its history reads its whole copy before it exits 3. Such a copy is never resumed.

**What remains.** The client API and an archive have no snapshot, so those audits still end at the gap. For a gap without entries they could search for the next block. That was not attempted.

**Tests.** `the_audit_of_a_data_directory_verifies_the_entries_after_lost_ones` and `a_backup_that_lacks_only_empty_blocks_completes_the_history`.
`an_audit_continues_after_lost_blocks_without_entries` is expected to fail.
