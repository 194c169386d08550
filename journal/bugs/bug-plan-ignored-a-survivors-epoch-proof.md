# A plan ignored the epoch proof that a survivor had received

**Found by:** a developer, who checked the argument that [no report can refute `--confirm-empty-epoch`](bug-pending-change-removes-the-survivors.md).

**How it showed:** With the proof of the change in a survivor's `recovery.epochs.json`, `plan` accepted the confirmation that the change's epoch was empty. The test puts the file there.

**Cause:** The argument assumes that the survivors' disks are equal whether or not the change committed. A node can save the proof before its log has the blocks (C10), and a report had only the log's proofs.

**Fix:** The report has the saved proofs too, and `plan` treats them like those of the operator's machine.

**Cost:** As with any saved proof, such a ledger cannot be recovered even if the epoch was empty.

**Test:** `a_proof_that_only_a_survivor_has_refutes_the_confirmation_of_an_empty_epoch`.
