# An installed plan hid the proof of a commit

**Found by:** an independent model tester of [the fix for saved proofs](bug-plan-ignored-a-survivors-epoch-proof.md).

**How it showed:** After the first plan of `--confirm-empty-epoch` was installed, the second got a further report with the commit proof of that change. It exited 0, and voided 30 acknowledged entries.

**Cause:** Both proofs start the same epoch, and a chain of epochs keeps only the first.

**Fix:** `plan` keeps the reports' commit proofs apart, and `export` reads each of the node's two files into its own chain.

**Cost:** None.

**Test:** `a_proof_that_only_a_survivor_has_refutes_the_confirmation_of_an_empty_epoch`.
