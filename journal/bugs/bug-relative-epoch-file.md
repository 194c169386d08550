# After `chdir`, a `Cluster` stopped saving epochs

**Found by:** an independent model tester of the clients.

**How it showed:** `nuvale verify` refused a valid receipt, because `cluster.epochs.json` was missing.

**Cause:** The cluster kept the relative path.

**Fix:** It makes the path absolute when it opens.

**Cost:** None.

**Test:** `test_epochs_are_saved_after_chdir`.
