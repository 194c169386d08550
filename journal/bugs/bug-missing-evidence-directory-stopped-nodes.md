# The first evidence stopped nodes without `evidence/`

**Found by:** an independent model tester of the core.

**How it showed:** After a cleanup of empty directories, an equivocation made all seven nodes exit.

**Cause:** Only a start and the scrubber created the directory.

**Fix:** Each write of evidence creates it.

**Cost:** One more sync per proof.

**Test:** `evidence_is_stored_after_its_empty_directory_was_removed`.
