# The auditor's full disk hid a finding, or damaged its evidence

**Found by:** an independent model tester of the operator's tools.

**How it showed:** With standard output on a full disk, the audit of a fork exited 3 and saved no evidence. With the evidence file on one, a partial line remained, and the next audit appended its first proof to it.

**Cause:** The error of the summary returned before the finding was handled. The evidence was appended without regard to the file's end.

**Fix:** A finding takes precedence over an error of standard output. A failed append restores the file's length, and each append starts on a new line.
A kill during the write can still leave one partial line, which affects no other.

**Cost:** None.

**Test:** `a_failed_stdout_hides_neither_the_finding_nor_its_evidence`, `a_failed_write_leaves_no_partial_proof` (a limit on the file size simulates the full disk) and `new_proofs_start_on_a_new_line`.
