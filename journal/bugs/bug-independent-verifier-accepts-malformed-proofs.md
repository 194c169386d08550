# The independent verifier accepted `epoch_proofs` that were no list

**Found by** an independent model tester of the clients, from reading.

**How it showed.** A valid receipt with `"epoch_proofs": ""` or `{}` passed. No signed field was affected.

**Cause.** Python iterates an empty string or object like an empty list.

**Fix.** The verifier requires a list. **Cost:** none.

**Test.** `test_epoch_proofs_must_be_a_list`.
