# A plan could remove the only intact copy of old history

**Found by:** the developers, as the remainder of [the same bug of a removal](bug-removal-left-the-last-intact-copy-outside.md).

**How it showed:** Two nodes survived with 90 MB of entries, and the first block was damaged on one. `recovery plan` removed the other, and exited 0.

**Cause:** An export reads the last 64 MiB and claims the rest. A report did not say whether it had read a block, so the plan counted claims as copies.

**Fix:** A report's tag says whether the export has read everything. `plan` refuses to remove a node that holds a block which the remaining nodes only claim. The operators keep that node as a standby node and remove it
after the recovery, under J5, or they export with `--verify-history`. A report of an earlier release counts as unread.

| Rejected | Why |
|---|---|
| Every export reads everything | Appends would wait for days on a large ledger, although most plans remove no survivor |
| The plan demotes the node by itself | Its keys may be the reason for the removal, and only the operators can replace them |
| `--accept-lost-history` permits the removal | Operators sign a known range with it, and this range is unknown |

**Cost:** Release 0.8.0 cannot read a report with the new tag, which includes that of every ledger below 64 MiB. A node whose report is left out is not protected: the plan takes it to be lost.

**Test:** `a_plan_removes_no_survivor_whose_history_the_remaining_nodes_have_not_read`.
