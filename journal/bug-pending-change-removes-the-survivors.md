# A recovery completed a change that left too few survivors

**Found by** an independent model tester of the operators' tools.

**Symptom.** Four survivors of seven had logged a change that removes three of them. `plan` completed it, and advised a second recovery,
which then refused with one survivor. The three removed nodes could no longer start.

**Cause.** Survivors were counted only in the epoch that the plan ends.

**Fix.** `plan` also counts them among the voters of a pending change, and refuses before anyone signs. All nodes can then still start, and
the ledger continues if a lost node returns.

**Why no plan can recover that ledger.** The survivors' disks are the same in two runs. In one, the change never committed. In the other, the
three lost nodes received the survivors' votes, committed the change, and acknowledged entries as a quorum of the new epoch. A plan for the first run
forks the second.

**Test.** `a_plan_completes_no_change_whose_voters_have_too_few_survivors`, in `crates/cli/tests/processes/reconfiguration/plans.rs`.
