# A damaged epoch file looked like an unusable survivor

**Found by:** an independent model tester of [the fix for saved proofs](bug-plan-ignored-a-survivors-epoch-proof.md). No release had it.

**How it showed:** With a truncated `cluster.epochs.json`, `recovery export` exited 1, as for a node that cannot count, and named no remedy.

**Cause:** The export had begun to read that file, and passed its error on.

**Fix:** It exits 2 and says to replace the file. Ignoring the file was rejected, because it may have held the only proof of a commit.

**Cost:** Release 0.6.0 exported such a node without that step.

**Test:** `a_proof_that_only_a_survivor_has_refutes_the_confirmation_of_an_empty_epoch`.
