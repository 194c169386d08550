# The activation of an enclave service forgot a restore

**Found by:** a developer, who tried [an earlier fix](bug-activation-forgot-a-restore.md) with a separate enclave service.

**How it showed:** A node was started as restored between `keygen rotate` and `activate`. With the enclave in an unrelated state directory, the new keys got a fresh counter, and the export accepted the node.

**Cause:** `activate` repeats the declaration in the data directory, which it finds only beside the counter or in the layout of `install-node`.

**Fix:** The start and the export, which know the data directory, check too. An unused counter has lost state if `restored.last` is not older than the host key.

**Cost:** None. A key file that is copied without its modification time counts as new.

**Test:** `an_activation_that_finds_no_data_directory_does_not_hide_a_restore`.
