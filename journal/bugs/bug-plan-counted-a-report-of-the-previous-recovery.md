# A plan counted a report of the previous recovery

**Found by:** an independent model tester of the operators' tools.

**How it showed:** The reports of a first recovery stayed in the operator's directory, and the second plan took `*.report`, as in the manual. It counted a lost node as a survivor, and kept 1,101 of 2,101 positions.

**Cause:** A report of an earlier epoch is legitimate if its node has been down since, and nothing distinguished the two.

**Fix:** A report has the epoch proofs that its machine has saved. `plan` refuses one that lacks a recovery which another report's log has passed. A survivor that was down has that proof from `install`.

**Rejected:** An export time, because no age separates a slow recovery from an old report.

**What remains:** A report of an abandoned recovery, whose node ran again, equals one of a node that stayed down. The threat model counts it as faulty, `--receipts` shows it, and the manual now says to delete it.

**Cost:** Earlier releases cannot read a report with such proofs.

**Test:** `a_report_of_the_previous_recovery_is_refused`.
