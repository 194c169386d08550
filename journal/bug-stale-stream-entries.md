# Saved stream entries outlive their checkpoint

**Found by:** an independent model tester of the clients' fixes.

**How it shows:** The ledger loses entries. The user restores an older checkpoint file, or deletes it and lets 0.4.0 create the next. Once the ledger
has grown, `read --node` and `list --node` exit 3 and accuse an honest node of hiding an entry. Deleting the directory `*.streams` ends that.

**Cause:** A file in that directory has a sequence number and a position, and no hash that ties it to a checkpoint.

**Fix:** Every command removes the entries beyond the checkpoint that it has loaded, before it can save a higher one. Before, only pinned commands
looked at them, and ignored them until the checkpoint had grown.

**What remains:** Version 0.4.0 removes none, and a checkpoint file that is copied from another client can cover them at once. A marker in the checkpoint file
would not survive a write by 0.4.0. A leaf hash in the file's name would cover both, and is untried.

**Cost:** Each command lists the directory.

**Tests:** `test_a_restored_checkpoint_file_forgets_later_entries`. `test_a_copied_checkpoint_file_forgets_lost_entries` is expected to fail.
