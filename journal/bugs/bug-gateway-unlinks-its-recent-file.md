# A gateway deleted its own unsynced file

**Found by:** an independent model tester that tried to break the clients' fixes.

**How it showed:** After the checkpoint file had been deleted once, a killed gateway lost the checkpoint of a later append. No
release had this.

**Cause:** Without a record, all unsynced files counted as obsolete, and the gateway kept writing to the unlinked one.

**Fix:** Creating the record empties only the files that no process has locked.

**Cost:** None.

**Test:** `test_a_gateway_keeps_its_own_file_if_the_checkpoint_file_is_deleted`.
