# An honest node's waiver request let two faulty nodes misdate the ledger

**Found by** an independent model tester of consensus. The developers had recorded the second cause from reading.

**Symptom.** After one honest enclave had paused for 1,300 blocks, two Byzantine nodes committed a block that was dated 30 days ahead.

**Cause.** Three requests waive B3, on the assumption that only a faulty node sends one. An honest node with intact disks did in two cases:

1. It lacked the proof of its last vote, as in [bug-hung-enclave-cannot-report.md](bug-hung-enclave-cannot-report.md).
2. The logging rules yielded for every block at or below the certified height, so a lagging node could log a misdated block of a losing fork. After a restart it was a holder.

**Fix.** Rule S7 removes the first. For the second, the rules yield only for a block that the digests of pending blocks link to the certificate.
A committed block without that link arrives by transfer.

**Cost.** None within the fault model, where no committed block breaks the rules.

**Tests.** `long_outages::a_node_reports_a_vote_that_its_enclave_answered_late` in the simulator fails on any waiver request.
`a_certificate_exempts_only_its_own_chain_from_the_logging_rules` shows the second case, which was not tried on real processes.

**See also:** [A block of a losing fork bypassed the logging rules](bug-losing-fork-bypassed-the-logging-rules.md).
