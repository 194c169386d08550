# `verify` rejected the evidence of a fork

**Found by:** an independent model tester of the operator's tools.

**How it showed:** After a fork, each side committed a configuration change. With the epochs of one side, `verify` called every proof of the audit invalid.

**Cause:** Each line carried all epoch proofs of one copy, including the end of the forked epoch, which conflicts with the other side's.

**Fix:** `audit` and `evidence` attach only the proofs that lead to the epoch of the evidence. Receipts keep all proofs: there, a conflict shows a fork to the holder.
Evidence that an earlier release has saved still verifies without `cluster.epochs.json`.

**Cost:** None.

**Test:** `evidence_verifies_with_the_epochs_of_either_side_or_none`, on logs that the test signs itself.
