# An export ignored a damaged file of received epoch proofs

**Found by:** an independent model tester of [the export's check of saved epochs](bug-export-refused-a-damaged-epoch-file.md).

**How it showed:** With a truncated `recovery.epochs.json`, the export warned once and exited 0. A wrong `--confirm-empty-epoch` then voided 30 acknowledged entries. A rollback simulated the survivor's partition.

**Cause:** The export used the loader of a node's start, which renames a damaged file because peers send the proofs again. After a disaster they do not.

**Fix:** The export refuses either file if it is damaged.

**Cost:** The operator must replace that file.

**Test:** `a_proof_that_only_a_survivor_has_refutes_the_confirmation_of_an_empty_epoch`.
