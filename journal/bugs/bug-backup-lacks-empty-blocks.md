# A backup with every entry did not complete the history

**Found by** a model that read the code, and reproduced on four real nodes.

**Symptom.** All four disks were wiped in turn, before any node had fetched the history. A backup with all 1,200 entries was restored, as step 5 of "Incomplete copies"
says. The others fetched every entry, and then stayed at "lacks 0 entries of the history". No node became ready, and the audit exited 3.

**Cause.** The rejoins had committed empty blocks after the backup, which no disk has any longer. A history is complete only with every block.

**Fix.** J7: a gap without entries does not make a copy incomplete once a quorum of the voters lacks its first block. J6 also applies to such a gap without a recovery, so that the restored
node fetches the entries after it.

**Rejected.** A join snapshot has the last 192 blocks without batches. It cannot supply the gap, because a rejoin record is in a batch.

**Cost.** Each start waits 5 s for those refusals. If the only node with such blocks is down, readiness no longer protects them.

**Open.** An audit of running nodes exits 3 at the gap. That of [a data directory](bug-audit-verified-nothing-after-a-gap.md) passes it.

**Tests.** `a_backup_that_lacks_only_empty_blocks_completes_the_history`. `an_audit_continues_after_lost_blocks_without_entries` is expected to fail.
