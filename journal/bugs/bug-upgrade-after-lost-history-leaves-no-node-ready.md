# After 0.4.0 had recovered with lost history, the upgrade made no node ready

**Found by** an independent model tester, on seven processes of 0.4.0 and 0.5.0.

**Symptom.** Appends committed, but every node stayed unready with "it lacks 5000 entries of the history", and `status` exited 1. The advisory's remedy was "Upgrade". The upgrade lost no entry.

**Cause.** A gap with entries counts as lost only within a [signed loss](bug-accepted-loss-left-no-node-ready.md) (J7), and a plan of 0.4.0 has none.

**No fix.** Both options were rejected from reading, and neither was built. The old plan's signatures cover no list of lost blocks, and the refusals of peers must not make entries count as lost,
because their only holder may be down. A command that signs a loss later would be a feature, and would change J7, which ties the signature to the reports of a plan.

**Remedy.** A [second recovery](../../docs/operate/reconfiguration.md#lost-history) with 0.5.0, all reports and no change of the configuration. `plan` finds the old gap in the reports, and operators sign it.
In three runs on seven real processes, stopped during appends, all nodes became ready and `status --verify` passed. Every node returned the payload of each of the 1,283 to 1,363 receipts after the gap, which all still verified.

**Cost.** A new epoch, a quorum of operators, and an outage of 5.4 to 5.6 s with scripted signing and about 1,300 remaining entries. The export reads the whole history, so the outage grows with it.
An audit still exits 3 at the gap.

**Tests.** `nodes_become_ready_after_a_recovery_without_a_signed_loss` is expected to fail, and `a_second_recovery_signs_the_loss_of_a_plan_without_a_signed_loss` checks the remedy.
Both simulate the plan of 0.4.0 by deleting the installed signed loss.
