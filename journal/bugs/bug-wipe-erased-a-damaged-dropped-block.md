# `wipe` erased a dropped block that was damaged, or in a file of another name

**Found by:** the developers, as the limits of [the previous fix](bug-wipe-erased-unscanned-segments.md).

**How it showed:** A node had the only copy of an entry that an unproved tail had dropped. `wipe` exited 0 and erased it if one bit of its block's header had changed, or if the segment was inside `log/backup.tar`.

**Cause:** The scan skipped the bytes between intact records without a report, and it selected files by their names.

**Fix:** It reads every file in `log/`, and reports nonzero bytes outside the records. After an unproved tail they are a refusal, unless the neighboring blocks of their segment exclude the tail:

- A block of a later epoch precedes them. The node was then on the ledger's branch, because that epoch's first block in the file must have the signature of the ledger's leader.
- A block below the certified position follows them. A dropped block descends from that one, so the node logged it later.

| Rejected | Why |
|---|---|
| Refuse all damage after an unproved tail | Damage is the usual reason for a wipe, and the mark stays for the ledger's life |
| Decode the header of a damaged block | The damaged byte may be its size or its epoch |
| Accept damage before any kept block of the recovered epoch | A node that has not committed its dropped block logs the plan's fork after it |

**Cost:** After an unproved tail, damage to the first block of a later segment is a refusal too, and so is a foreign file in `log/`. The operator moves the directory aside.

**Limits:** A payload that ends with a copy of an old block's record could bound the damage of its own block, if it is stored uncompressed. That takes a member who loses only entries of that block.

**Tests:** `a_log_whose_only_dropped_block_is_damaged_is_not_wiped` and `a_file_with_any_name_in_the_log_directory_is_compared` failed before. `damage_after_a_block_of_the_new_epoch_prevents_no_wipe` shows that wipes still work.
