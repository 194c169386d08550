# A recovery completed a change that left too few survivors

**Found by** an independent model tester of the operators' tools.

**Symptom.** Four survivors of seven had logged a change that removes three of them. `plan` completed it, and advised a second recovery,
which then refused with one survivor. The three removed nodes could no longer start.

**Cause.** Survivors were counted only in the epoch that the plan ends.

**First fix.** `plan` also counted them among the voters of a pending change, and refused. That left a ledger with four honest survivors unrecoverable.

**Why the reports cannot decide.** The survivors' disks are the same in two runs. In one, the new epoch acknowledged nothing. In the other, the three lost nodes
received the survivors' votes, committed the change, and acknowledged entries as a quorum of the new epoch. Those entries are on no surviving disk, so the second
run is outside the assumptions, and a plan for the first run forks it. The runs differ in one thing that survives: in the second, a member has a receipt of the new epoch.

**Fix.** The operators confirm with `--confirm-empty-epoch` that no such receipt exists. The first plan completes the change. The second takes the same reports,
commits the first plan's recovery block on the rebuilt chain, and ends the new epoch at its genesis block. It can list the removed survivors again (C7).

**Argument.** By C6 the rebuilt chain has every committed block of the old epoch, and by C2 and C3 the first plan starts the only possible next epoch. That epoch
has acknowledged nothing, and cannot later: fewer than `n - quorum + 1 <= quorum` of its voters have reports, and the second plan must retire the keys of all others. So
its genesis block extends every acknowledged entry. The stream heads are those that C6 confirmed for the old epoch. Each plan ends another epoch, so C5 holds.

**Rejected.** Dropping the record's block loses the entries before the record, which may be acknowledged. Recovering without the confirmation forks the second
run silently. A new epoch could wait until a quorum of the old one has logged its certificate. That would need no confirmation, but adds a round to every change,
makes it depend on both quorums, and does not bind nodes of earlier releases.

**Cost.** Such a recovery needs an answer from every member, and two rounds of signatures.

**Tests.** `survivors_that_a_pending_change_removes_recover_the_ledger` and `a_plan_completes_no_change_whose_voters_have_too_few_survivors`, in
`crates/cli/tests/processes/reconfiguration/plans.rs`.

## Two gaps in that fix

**Found by** an independent model tester of the fix.

**Later epochs.** The confirmation asked only for receipts of the new epoch. The lost nodes could commit a second change, which has no receipt, and acknowledge entries
after it. The members then truthfully said no, and the plans forked the ledger. The question now covers all later epochs, and everyone's saved epoch proofs.
`a_plan_completes_no_change_whose_voters_have_too_few_survivors` checks its text.

**No survivor remains.** The first plan was refused if the change removed every survivor, or the only holder of some history, although no node starts in its epoch.
Only the second plan is checked for those now. The test is `a_plan_completes_a_pending_change_that_removes_every_survivor`.

**The proof of the commit could be replaced.** `plan` refuses on a machine that has it, but `install` of a first plan from elsewhere overwrote it. It now refuses too.
The question also covers readers, since an entry can be read without being acknowledged.
