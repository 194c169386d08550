# Saved stream entries outlive their checkpoint

**Found by:** an independent model tester of the clients' fixes.

**How it shows:** The ledger loses entries. The user restores an older checkpoint file, or deletes it and lets 0.4.0 create the next. Once the ledger
has grown, `read --node` and `list --node` exit 3 and accuse an honest node of hiding an entry. Deleting the directory `*.streams` ends that.

**Cause:** A file in that directory has a sequence number and a position, and no hash that ties it to a checkpoint.

**Fix:** Every command removes the entries beyond the checkpoint that it has loaded, before it can save a higher one. Before, only pinned commands
looked at them, and ignored them until the checkpoint had grown.

Version 0.4.0 removes none, and a checkpoint file that is copied from another client can cover them at once. So before it blames its node for a saved entry, a client now asks `max_faulty + 1` nodes for
the stream's length on both sides of that position. If they deny the entry, its file is removed. A lost entry also no longer supersedes the file of a later one with a lower sequence number.

**Rejected:** A marker in the checkpoint file would not survive a write by 0.4.0 or 0.5.0, so a shared file would lose its protection. A leaf hash in the name helps no existing file, and 0.5.0 would ignore such names.

**A third fix:** A client that reached only its pinned node still blamed it. The file now contains the leaf hash, which earlier releases ignore. The pinned node's proof of
another leaf at that position shows that the entry is lost. That holds however the checkpoint file was replaced, by a copy or by 0.4.0. The content repeats the location,
because an earlier gateway renames the file without writing it. It costs one write per saved entry, and no flush: a file without the hash is treated as before.

**No fix is possible** for the empty files of 0.5.0 and 0.6.0. They give only a position, at which an honest node after a rollback and a hiding node both prove a bare hash.

**Cost:** Each command lists the directory. If the other nodes are unreachable, a node that hides a saved entry is reported half a timeout later.

**Tests:** `test_a_restored_checkpoint_file_forgets_later_entries`, `append_saves_its_newest_entry_for_pinned_reads` and `test_a_copied_checkpoint_file_forgets_lost_entries`, which is expected to fail for an empty file while the other nodes are down.
