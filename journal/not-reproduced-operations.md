# Suspected bugs of the operators' commands that are none

All were tried on real processes.

**A voter fails after the checks of `submit`, while others are down.** With 4 nodes, one voter and the promoted node were killed before the record committed. The new
epoch has two of four voters down, so P4 applies, as it would had the node failed just after the commit. No check can exclude that. `submit` exits 3, and the ledger
continues when one voter returns: `an_epoch_that_lost_its_quorum_after_the_checks_commits_once_a_voter_returns`. That test replaces an expected failure, which demanded
appends without a quorum.

**A plan refuses and names nobody.** One true and one false report of the stream heads are each consistent, so the refusal is what the
[threat model](../docs/reference/threat-model.md#disaster-recovery) allows. The documented remedy works without a quorum and without the faulty survivor. Once the two lagging
survivors have caught up, the plan names the false report: `a_dispute_over_stream_heads_ends_once_the_survivors_catch_up`. The refusal for unconfirmed heads of a new
epoch was not tried on processes. `stream_heads.rs` enumerates it.

**Two operators who submit one change at once get "not submitted".** In six changes, six operators each submitted 60 ms apart, and all exited 0 with release 0.4.0.

**Exports of joined nodes.** Two wiped nodes joined and fetched their history. Their reports gave a plan. With altered bytes in that history, they had the
[bug of every other node](bugs/bug-plan-ignored-a-missing-segment.md), and its fix names the positions.

**The export of "Site lost" lacks the archive's credentials.** With the runbook's lines, `runuser` kept the variables of the `environment` file, and the export read
the whole history from MinIO. With wrong credentials it warned of the missing positions. The user was root in place of `nuvale`.

**A node joins again while it lacks history.** A standby node joined three times, twice because its peers' archives were unreachable, and had three gaps. It was then killed eight times
while it fetched them. It served the same 7,501 entries as its peers, and passed `status --verify` and an audit with all receipts. This ran once. A voter caught up instead, because peers keep its blocks.

**Survivors run between their export and `install`.** With three of seven, the recovery worked. With five, which are a quorum, they committed blocks beyond the plan, and no node became ready.
Such survivors are faulty by the [threat model](../docs/reference/threat-model.md#disaster-recovery), and following the plan could drop acknowledged entries. Their start now logs that cause.
