# Appends went to a deleted segment

**Found by** an independent model tester of durability.

**How it showed.** The tester deleted the last segment of a running node. A read found the damage, the node repaired it from its peers, and the
audit passed. After the same on each node in turn, 100 later acknowledged entries vanished at a clean restart.

**Cause.** The repair created a new file by its path, while the log's writer kept the descriptor of the unlinked one. A segment that was replaced by a
rename, or a deleted preallocated one, had the same result.

**Fix.** After each write, and before it counts as durable, the writer compares the inode of its descriptor with that of the path. If they differ, it copies
the open file back to the path. A repair, the scrubber and a clean stop make the same check. A file that had taken the path is kept in `damaged/`. If `log/` itself
is gone, the write fails and the node stops.

Stopping the node in every case would be simpler, but it closes the only descriptor of up to 256 MiB of intact records. A cleanup job that ran on all nodes
would then lose them everywhere.

**Cost.** Two `stat` calls per write of the log. A restoration delays that node's votes for one copy of a segment.

**Tests.** `appends_are_durable_after_the_last_segment_is_deleted_or_replaced` and `appends_are_durable_after_the_preallocated_segment_is_deleted`
in `crates/storage/tests/storage/lost_files.rs`.
