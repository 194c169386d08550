# Conflicting votes over 1,024 heights apart give no evidence

**Found by:** the developers, from reading.

**How it showed:** In a test, such a pair names nobody.

**Cause:** That distance is the bound on the linking headers of a proof.

**Fix:** At first none. Proofs now [continue on further lines](../evidence.md#one-vote-per-view-replaces-the-samples).

**Failed attempts:** None was built. A longer proof needs a new version of the evidence format in every verifier.

**Cost:** Not measured.

**Test:** `votes_that_are_over_1024_heights_apart_become_a_proof_of_several_lines`.
