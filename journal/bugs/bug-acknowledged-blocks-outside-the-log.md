# Acknowledged blocks existed only in the counter files

**Found by** the developers, from reading. Independent model testers of durability and of backups then reproduced it.

**Symptom.** Nodes that crashed and then lost their counter files had logs without acknowledged entries. With full disks, nodes kept
acknowledging, could not serve those receipts, and exited with 0 without logging them. The audit omitted such blocks, or reported
`truncated`, if the data directory was a symbolic link or the counter was elsewhere.

**Cause.** [One write per vote](../one-write.md) stored a block with the counter, and let the log trail. The counter file is in no backup, and
belongs to another user. Two tests had been weakened to fit: one stopped the nodes that it used to kill, and the simulator counted a lost
counter as a lost log.

**Fix.** A node votes only for blocks that are durable in its log (S3). The enclave accepts no attachment, no new log is marked as dirty,
and `max_attachment_bytes` has no effect. Both tests are restored.

What release 0.3.0 left is still read. A start appends the attached blocks, and removes `log.dirty` once they are durable. With a lost
counter, the marker stays until the next vote. The audit looks for the counter beside both ends of a symbolic link. If a dirty log has
no readable counter, the audit says that the copy may be incomplete, and does not condemn it.

**Rejected.** Making 0 the default of `max_attachment_bytes` would leave a setting that loses data. Erasing the ring after the first start would
need a request with which a host destroys what may be the only copy.

**Cost.** Each vote waits for two synchronous writes again. [one-write.md](../one-write.md) has the measurements of both designs. The enclave
protocol is now 5.

**Tests,** in `crates/cli/tests/processes`: `no_entry_is_acknowledged_before_it_is_in_the_logs`,
`intact_logs_recover_a_ledger_whose_nodes_have_all_lost_their_counters`, `a_dirty_log_stays_incomplete_after_a_crash_and_the_loss_of_the_counter`,
and with release 0.3.0 `blocks_that_only_counter_files_have_reach_the_audit_a_report_and_the_log`.

**See also:** [The audit omitted the blocks that only a counter file had](bug-audit-omitted-blocks-of-the-counter-file.md).
