# A plan refused equivocations that the survivors' votes decide

**Found by** a model reviewer of the threat model's arguments, by reading. The exhaustive test confirms it.

**How it showed.** A lost leader had proposed two blocks, and three honest survivors of seven had logged both. `recovery plan` refused the reports as ambiguous, and the ledger stayed stopped for good.
The threat model called every such refusal inevitable. A member's receipt of one block did not help either.

**Cause.** C6 needs a bound on a block's voters, and used the reports that hold it. An honest node logs both branches of a fork, and votes for one.

**Partial fix.** `plan --receipts` takes certificates. Where the earlier rule ends in the ambiguous refusal and the leader has no report, a block that conflicts with a certificate is dropped, and
a warning names the leader. Every plan that earlier releases made is unchanged. A leader with a report gets the error of release 0.4.0, because a plan could keep its keys.
`plan` also refuses a chain that lacks the block of a given receipt, which before only an audit after the installation showed. Without a receipt, the bug is open.

## Argument

Only one step of [the argument for C6](../disaster-recovery.md#argument) changes: that a committed block above `prepared` is never dropped. Committed blocks lie on one chain, so it conflicts with no certificate.
A block that conflicts with a certificate has only descendants that do. So the remaining candidates include their ancestors, and a fork still shows at one height. No assumption about the survivors is added.

## Failed attempt: stated last votes

In commit 14267cb, a report stated its counter's last vote, and a holder counted only if it may have voted for the block. It was never released. An independent model reviewer of the recovery showed two
regressions on real processes, in both of which release 0.4.0 refuses:

- A survivor with a complete log and an earlier copy of its counter understated its vote. `plan` dropped two acknowledged entries without a message. The attempt had declared such a survivor faulty, which weakened the promise.
- With `t` = 0, the rule counted the vote of a surviving leader that had proposed both blocks. `plan` named nobody, and kept that leader's keys.

| Repair, rejected by argument | Why |
|---|---|
| State no vote if the log has a later vote of the node | A copy from just before the last vote passes, because the log need not have that vote. The disk then equals that of a node that has logged the block without a vote |
| Exclude a holder only if its stated vote conflicts with the block | A node that has run with such a copy can have voted for both blocks. Its log is complete, so the holder count is right, and its last vote hides the first |
| An option that picks a branch if no member has a receipt | A reader may have seen either branch without keeping a proof, so the operators would confirm what they cannot check |

The exhaustive test passed, because it gave every honest survivor its true last vote. It counted these ambiguous cases:

| Nodes, faulty survivors | Ambiguous without last votes | With them |
|---|---|---|
| 4, none | 48 | 20 |
| 4, the leader | 2,439 | 1,099 |
| 7, none | 74 | 0 |
| 7, the leader | 2,840 | 0 |
| 7, a follower, or both | 3,651 | 314 |

## Check

For each ambiguous refusal, `crates/consensus/tests/rebuild/exhaustive.rs` enumerates the choices of the faulty survivor, the votes that give the same reports and the votes of the lost nodes. It asserts that no chain
has every block that one of those executions acknowledges, so that no rule can decide from the reports alone. It skips that while a tampered report remains, because no execution need give it to an honest node.
It then checks that a receipt of either branch gives a plan with all that the branch may have acknowledged, and names the leader.

**Cost.** Every case of the table's middle column stays refused unless a member has a receipt.

**Tests.** The exhaustive test, and `crates/cli/tests/processes/reconfiguration/equivocation.rs`. The open part is
`a_plan_accepts_an_equivocation_that_the_votes_of_the_survivors_decide` in `crates/cli/tests/processes/known_issues/operations.rs`, which is expected to fail.
So is `three_survivors_of_seven_that_have_logged_both_blocks_of_a_fork_give_a_plan` in `crates/consensus/tests/rebuild/known_issues.rs`.
