# A recovery plan was refused although standby nodes could end the epoch

**Found by** an independent model tester of the operators' tools, who tried to break [an earlier fix](bug-plan-removes-the-only-current-survivor.md).

**Symptom.** A pending change replaced the three surviving voters with three current standby nodes. `plan` demanded that one of the voters be kept,
which no option can do while a change is pending. Release 0.3.0 recovered that ledger.

**Cause.** The check counted only voters as holders of the chain. The plan also carried blocks only for voters, so a standby node that was one block behind
counted as lacking the last entries.

**Fix.** The plan carries blocks for each standby node that has a report, and both checks treat it like a survivor. Its report still has no effect on the rebuilt chain.

**Cost.** A plan may carry more blocks, at most those of the voters' reports.

**Test.** `standby_nodes_end_the_epoch_with_the_blocks_of_the_plan`, in `crates/cli/tests/processes/reconfiguration/plans.rs`.
