# After lost blocks, no audit verified the rest of the ledger

**Found by** the developers, as what remained of [an accepted loss](bug-accepted-loss-left-no-node-ready.md).

**Symptom.** Every audit exited 3 at the gap, so altered later entries gave no finding. No backup passed any more, even if the lost blocks had no entry.

**Cause.** The audit had a state only at genesis.

**Fix.** A data directory has the snapshot after each gap. The audit verifies its epoch proofs, blocks and frontier, and replays the next part from it, with all checks and comparisons.
It then exits 3, names the missing positions, and saves no checkpoint. It passes a gap only if the snapshot has the verified checkpoint, epoch and stream heads, so that no entry is taken on trust.

**A defect of the first fix.** An independent model tester got "no defect elsewhere" for a truncated backup, even with receipts, because the gap was reported first. Receipts and missing segments now come first,
and the message names the verified size.

**Cost.** The audit of a node that is still fetching its history reads its whole copy before it exits 3. Such a copy is never resumed.

**What remains.** The client API and an archive have no snapshot, so those audits still end at the gap. Two designs were examined, and neither was built:

- After a gap with entries, a replay needs the stream heads, which decide whether a submission is appended or skipped. No block or certificate has them. The API would have to serve join snapshots, and the archiver would have to upload them.
- After a gap without entries, the verified state would do, once the next block is found. Nodes report missing positions and not heights, and only its message tells a missing block from an outage, so the search needs a new call without retries.
  No digest links the blocks across the gap either. The replay would need a state without a certificate, and must not report a mismatch after it as a finding, because the gap may have had entries. That is possible, but no small change of the verifier.

Those audits exit 3 and claim nothing about the later entries.

**Tests.** `the_audit_of_a_data_directory_verifies_the_entries_after_lost_ones` and `a_backup_that_lacks_only_empty_blocks_completes_the_history`.
`an_audit_continues_after_lost_blocks_without_entries` is expected to fail.
