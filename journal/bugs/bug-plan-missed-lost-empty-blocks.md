# A recovery plan missed lost blocks without entries

- **Found by** an independent model tester of the operators' tools.
- **Symptom.** One survivor had stopped a few empty blocks below the snapshots from which the other two had joined. `plan` named no loss, and afterward no copy
  became complete, and audits and selections by time failed.
- **Cause.** Reports and the plan compared only positions, and those blocks have none. Catch-up and the fetch of history need every block.
- **Fix.** A report also lists its missing blocks, and `plan` refuses without `--accept-lost-history` if no remaining node holds one.
- **What remains.** After `--accept-lost-history`, audits and selections by time needed [a later fix](bug-accepted-loss-left-no-node-ready.md).
- **Cost.** Earlier releases cannot read the report of a node that lacks blocks.
- **Tests.** `a_plan_names_lost_blocks_without_entries`, and `a_search_by_time_fails_only_within_lost_blocks`.
