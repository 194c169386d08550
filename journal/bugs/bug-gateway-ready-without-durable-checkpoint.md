# A gateway was ready although it could not sync its checkpoint

**Found by:** an independent model tester of the connectors.

**How it showed:** On a full disk, `/readyz` stayed 200 while the synced checkpoint did not advance.

**Cause:** The probe only overwrote the unsynced file in place, and a failed sync was only logged.

**Fix:** The probe fails with the error of the last sync. A failed `replace_file` also removes its temporary file, of which the
gateway left one per second.

**Cost:** None.

**Test:** `test_a_gateway_is_not_ready_while_its_checkpoint_is_not_synced`.
