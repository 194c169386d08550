# A command of root made a gateway's checkpoints unsavable

**Found by:** an independent model tester that tried to break the clients' fixes.

**How it showed:** After root had shared the checkpoint file of a service user's gateway, the next configuration change made that
gateway unready. No release had this.

**Cause:** Root had created the directory of the pending records with its own owner and mode.

**Fix:** The directory gets the owner, group and mode of its parent.

**Cost:** None.

**Test:** `test_a_checkpoint_from_before_the_first_record_is_loaded` checks the mode.
