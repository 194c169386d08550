# Saved stream entries outlive their checkpoint

**Found by:** an independent model tester of the clients' fixes.

**How it shows:** The ledger loses entries. The user restores an older checkpoint file, or deletes it and lets 0.4.0 create the next. Once the ledger
has grown, `read --node` and `list --node` exit 3 and accuse an honest node of hiding an entry. Deleting the directory `*.streams` ends that.

**Cause:** A file in that directory has a sequence number and a position, and no hash that ties it to a checkpoint.

**Open.** A marker in the checkpoint file would not survive a write by 0.4.0. A leaf hash in the file's name, checked with an inclusion proof before
the client reports a hidden entry, should work, and is untried.

**Test:** `test_a_restored_checkpoint_file_forgets_later_entries`, which is expected to fail.
