# A recovery plan removed the only survivor that could end the epoch

**Found by** an independent model tester of the operators' tools.

**Symptom.** Two survivors lagged by more blocks than a plan carries, and the plan replaced the third. That node could not start, so the
new epoch never began, and the operators could sign no second plan.

**Cause.** `plan` counted every survivor as a source of blocks, also those that it removes.

**Fix.** It refuses unless the new configuration keeps a survivor that reaches the end of the chain with the plan's blocks.

**Cost.** One plan can no longer replace all survivors. A later change can remove the last one.

**Test.** `a_plan_keeps_a_survivor_that_can_end_the_epoch`, in `crates/cli/tests/processes/reconfiguration/plans.rs`.
