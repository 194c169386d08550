# Votes on a long uncommitted chain could be dropped

**Found by** a model's review of the design, from the code.

**Symptom.** In a unit test, a signer had used its quota, and its vote on a logged block 995 above the committed tip was not stored. A
later conflicting vote gave no evidence. It was not tried on real processes.

**Cause.** Reserved slots ended 256 heights above the committed tip, and a node that saw higher votes took itself for behind. Failed
views can make the uncommitted chain longer.

**Fix.** Both distances count from the highest block in the node's log, so the reserve still grows only with the log.

**Cost.** None.

**Test.** `slots_are_reserved_along_a_long_uncommitted_chain`.
