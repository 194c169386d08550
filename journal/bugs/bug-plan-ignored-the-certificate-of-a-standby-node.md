# A plan dropped an entry that a standby node's report certified

**Found by** a model reviewer of the threat model's arguments, by reading. The process test below reproduces it.

**How it showed.** Of four voters, 0, 2 and 3 committed an entry. Nodes 2 and 3 were lost, and node 0 returned to an earlier copy of its log and counter, which is one faulty survivor more than
two survivors tolerate. A standby node had the entry and its certificate, and `recovery plan` had that node's report. It wrote a plan without the entry, and exited 0.

**Cause.** A standby node's report does not count toward the survivors, so `plan` used only its height and its epochs. The argument that no rule can keep such a block assumes that no report has it.

**Fix.** `plan` compares the certificate of every report with the chain that it is about to end, and refuses if that chain lacks the block. This adds only a refusal to C6, and none under its assumptions, since the
rebuilt chain then has every committed block. A faulty standby node cannot cause one, because it cannot make a certificate. The survivors fetch the blocks from the standby node, and the next plan has them.

An epoch may end at any block after its configuration record (C2), so there the checkpoints are compared. A certificate of a later epoch is left to the check that the plan starts the known successor.

| Rejected | Why |
|---|---|
| Take the standby node's blocks into the chain | Its report has at most 192 committed blocks, and the stream heads at its tip would need witnesses that do not exist. Catching up has neither limit |

**Not covered.** A certificate below the headers that the survivors report is not compared. Only a fork, and so more than `f` broken enclaves, can make it conflict.

**Cost.** One more round of starts and exports in that case.

**Tests.** `crates/consensus/tests/rebuild/certificates.rs`, and `a_plan_keeps_an_entry_that_only_a_standby_node_certifies` in `crates/cli/tests/processes/reconfiguration/plans.rs`.
