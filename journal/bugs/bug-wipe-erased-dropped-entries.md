# `wipe` erased the only copy of entries that a recovery had dropped

**Found by** an independent test of the operators' tools.

**Symptom.** The ledger resumed from a backup with an unproved tail. A node returned with the dropped, acknowledged entries, and refused to start. `wipe`, the runbook's
remedy, exited 0 and erased them.

**Cause.** J5 proved that other nodes held the ledger, and assumed that the local log was a part of it. A dropped tail is no gap, so no peer reported anything.

**Fix.** If the ledger has had a recovery, `wipe` reads the local segments of every part. See [the design](../wipe-and-dropped-blocks.md). The manual no longer tells
operators to delete a replaced data directory after such a recovery.

**Cost.** On such a ledger a wipe also reads the local log once, while the node runs. It is refused for a log with an unacknowledged block in an unproved tail too.

**Tests.** `a_log_with_a_dropped_entry_is_not_wiped_and_that_of_the_survivor_is` and `a_log_with_only_blocks_of_a_dropped_epoch_is_not_wiped`.
