# A recovery lost history without saying so

**Found by** the developers, from reading. An independent model tester of the operators' procedures then reproduced it.

**Symptom.** All survivors had joined from snapshots, and were still fetching their history. `recovery plan` succeeded, and acknowledged
entries were unreadable afterward.

**Cause.** Only `export` knew of a gap, and it only warned. No report stated it.

**Fix.** A report lists its node's missing positions, under its signature. `plan` names the positions that no node of the new epoch holds,
and refuses without `--accept-lost-history`. A survivor that the plan removes does not count, and one that lags beyond the plan's blocks
counts only up to its tip.

**What remains.** No plan can restore entries that no surviving disk has. A false report can claim history that its node lacks.

**Cost.** Earlier releases cannot read the report of a node with a gap. Other reports keep their format.

**Test.** `a_plan_names_the_history_that_no_survivor_has_fetched`, in `crates/cli/tests/processes/reconfiguration/join.rs`.
