# One node chose the end of an audit, or hid a fork

**Found by** an independent test of the operator's tools. The single search for a fork was found by reading.

**How it showed.** A faulty node showed a certificate that a recovery had dropped, and then an early one. `audit --key` exited 0 with 5 of 111 entries, and without the unproved tail.

**Cause.** The audit pinned itself to the first node with a conflict, discarded the conflicting certificate, and asked that node for the target again. The search for the sides of a fork without a quorum did the same.
That search also ran only once, and only the node with the highest certificate had to prove the fork.

**Fix.** A certificate that a known unproved tail covers selects no node, unless `--node` names it. Any other conflict is a proof, so it is a finding whatever the node sends afterward. The search repeats until
the audit has connected or timed out, and asks the `max_faulty + 1` highest nodes.

**Cost.** If the voters' keys answer only on a branch that the auditor knows as dropped, the audit exits 3 in place of `lost_tail`. `--node` still gives the finding.

**Tests.** In `crates/client/tests/sdk/audit.rs`: `a_certificate_that_a_known_recovery_has_dropped_does_not_select_the_audited_node`,
`a_node_cannot_withdraw_its_proof_of_a_fork_at_the_end_of_an_epoch` and `a_side_of_a_fork_that_answers_late_is_found_and_cannot_be_withdrawn`.
