# A plan refused equivocations that the survivors' votes decide

**Found by** a model reviewer of the threat model's arguments, by reading. The exhaustive test confirms it.

**How it showed.** A lost leader had proposed two blocks, and three honest survivors of seven had logged both. `recovery plan` refused the reports as ambiguous, and the ledger stayed stopped for good.
The threat model called every such refusal inevitable. A member's receipt of one block did not help either.

**Cause.** C6 needs a bound on a block's voters, and used the reports that hold it. An honest node logs both branches of a fork, and votes for one.

**Fix.** A report states the counter's last vote, and `plan --receipts` takes certificates. Both matter only where the earlier rule ends in the ambiguous refusal, so every plan that earlier releases
made is unchanged, and a leader among the survivors is still named. There, a holder counts only if it may have voted for the block, and a block that conflicts with a certificate is dropped.
`plan` also refuses a chain that lacks the block of a given receipt, which before only an audit after the installation showed.

## Argument

Only one step of [the argument for C6](disaster-recovery.md#argument) changes: that a block H of view `w` above `prepared` with `fast_quorum` votes is never dropped.

1. At most `quorum - 1` nodes are lost or faulty, so at least `fast_quorum - quorum + 1` of H's voters are honest survivors. Each holds H (S3).
2. The counter is durable before a vote leaves the enclave, so such a survivor's last vote is its vote for H or a later one. In view `w` a later vote extends H (S2), and its block is in the report (S3).
   A vote of a later view counts for every block that the survivor holds, and so does a report that states none. A counter of a later epoch than the log gives no report. So each of these survivors counts for H.
3. Committed blocks lie on one chain, so H conflicts with no certificate.
4. A survivor that counts for a block counts for its ancestors, and a block that conflicts with a certificate has only descendants that do. So the remaining candidates include their ancestors, and a fork still shows at one height.

A false last vote is one more way in which one of the `t` faulty survivors may lie, and step 1 counts none of them.

With three survivors of seven, a candidate needs two of three last votes, which two conflicting blocks cannot both have.

## Check

`crates/consensus/tests/rebuild/exhaustive.rs` plans each case without last votes, and with them if that is ambiguous. For each refusal that remains, it enumerates the choices of the faulty survivor and the votes of
the lost nodes, and asserts that no chain has every block that one of those executions acknowledges. It skips that while a tampered report remains, because no execution need give it to an honest node.
It then checks that a receipt of either branch gives a plan with all that the branch may have acknowledged.

| Nodes, faulty survivors | Ambiguous without last votes | With them |
|---|---|---|
| 4, none | 48 | 20 |
| 4, the leader | 2,439 | 1,099 |
| 7, none | 74 | 0 |
| 7, the leader | 2,840 | 0 |
| 7, a follower, or both | 3,651 | 314 |

The simulator's disasters pass the counters' votes too. The model in `crates/model` has no rebuild, and covers only the premise of step 3.

| Rejected | Why |
|---|---|
| Count voters in every fork | It changes plans that need no change, and makes them depend on the counters |
| An option that picks a branch if no member has a receipt | Not built. A reader may have seen either branch without keeping a proof, so the operators would confirm what they cannot check |

**Not covered.** A 2-against-2 split, or two survivors of four, without a receipt of either block. The same for reports that state no vote.

**Cost.** A survivor whose counter came from a copy, undeclared and undetected, can understate its votes, and so is now faulty in a recovery. In a case that was refused before, that can drop an acknowledged block.
Release 0.4.0 cannot read the new reports.

**Tests.** The exhaustive test, and `crates/cli/tests/processes/reconfiguration/equivocation.rs`.
