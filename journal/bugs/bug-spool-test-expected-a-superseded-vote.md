# The spool's test expected a vote that a higher one had replaced

**Found by:** CI, twice in a row. It is the last test of a run, so the machine was idle. It passed on a loaded one in all of 42 runs.

**How it showed:** `received_votes_reach_the_statement_store_after_a_crash` timed out, which looked like the loss of a spooled vote.

**Cause:** The test, and no loss. It took the highest spooled vote of a peer, and searched the store for its signature. On a fast machine the crash falls into the spool's pause, so the log has a certificate of a higher block.
A start passes that certificate to the store, which keeps only a signer's highest committed vote of a view, because whatever conflicts with a lower one conflicts with it too. On an idle machine the old test failed in 8 of 24 runs,
each with a spool below the certificate's height. The test could also pass without a spool, whenever the vote was in that certificate.

**Fix:** The node's log hangs too, so the expected vote is for a block that only the spool knows, and nothing can replace it.

**Test:** The same. With the spool's files deleted after the crash, the vote was missing in five of five runs.
