# Replacing nodes failed an unpinned read

**Found by:** an independent model tester of the clients, without a fault.

**How it showed:** While voters were replaced, `read` and `follow` sometimes failed at once with "node N is not in the ledger's configuration".

**Cause:** The confirmation of a page listed its nodes once. After the client had adopted the new epoch, each removed one failed, and the last failure was the result.

**Fix:** After a failure in which the epoch has changed, the confirmation starts again. The search for a stream's head asks the new quorum instead. **Cost:** none.

**Test:** `new_voters_confirm_a_page_whose_confirming_nodes_were_removed`.
