# A gateway that could not save its checkpoint exited 1

**Found by:** an independent model tester of the clients.

**How it showed:** With its checkpoint file on a full disk, `nuvale gateway` exited 1. The manual gives 3.

**Cause:** The start saved the checkpoint without classifying the error.

**Fix:** It exits 3, as the other commands do.

**Cost:** None.

**Test:** `test_a_failed_save_of_the_checkpoint_is_no_verdict`.
