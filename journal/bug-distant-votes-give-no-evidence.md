# Conflicting votes over 1,024 heights apart give no evidence

**Found by:** the developers, from reading.

**How it showed:** In a test, such a pair names nobody.

**Cause:** That distance is the bound on the linking headers of a proof.

**Fix:** None.

**Failed attempts:** None was built. A longer proof needs a new version of the evidence format in every verifier.

**Cost:** Not measured.

**Test:** `votes_that_are_over_1024_heights_apart_become_evidence` is expected to fail.
