# A restart changed block times after a disaster recovery

**Found by** an independent model tester of the clients.

**How it showed.** After a recovery and a restart, the recovery record was in no time range, and restarted nodes disagreed with the others. If clocks had been ahead before the recovery, the restart also moved
later entries by an hour.

**Cause.** A commit added the recovery header, whose time is 0, to the time index. A start dropped it, because the index ends each epoch at its last proposed block.

**Fix.** The index never has a recovery header. Block times continue from the last proposed header, as they did after any restart. The record belongs to the next proposed block, whose time `get_block_times` already gave it.

**Rejected.** Keeping the header would restart block times at 0, so that complete ranges could gain entries, and would change the times on every node that has restarted since a recovery.

**Cost.** None. If clocks were ahead, it takes a configuration change after the recovery to lower block times.

**Test.** `a_recovery_record_has_the_next_block_time_before_and_after_a_restart` in `crates/storage/tests/storage/times.rs`.
