# A time index that was ahead of the log dated new entries like dropped ones

**How it showed:** In a storage test, a node with an old log and a newer `index/times` computed a cutoff of size 8 instead of 6. It was found by reading, and not on a cluster, where other nodes would outvote that one.

**Cause:** The file may be ahead of the log after a crash. Within an epoch, the next header or the epoch's end shows that a recovery has replaced blocks. If the index had already
entered the next epoch, it ignored that epoch's first blocks as known, and answered from the runs of the dropped ones.

**Fix:** A start discards an index whose epoch is after the log's.

**Cost:** After a crash just at the end of an epoch, the node may read every header again.

**Test:** `an_index_that_is_ahead_of_the_log_gives_no_time_of_a_block_that_a_recovery_has_dropped`.
