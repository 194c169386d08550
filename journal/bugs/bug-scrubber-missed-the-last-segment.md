# The scrubber missed a deleted last segment

**Found by** an independent model tester of durability.

**How it showed.** A node whose only segment was deleted completed ten passes, found nothing, and counted as a complete copy.

**Cause.** The scanner took a missing segment without a successor for the end of the log, even below the offset that it knew to be durable.

**Fix.** A missing segment below that offset is damage. The node restores the last one from its open descriptor: see
[the related bug](bug-appends-to-a-deleted-segment.md).

**Cost.** None.

**Test.** `deleted_last_segment_of_an_idle_node_is_found_and_restored` in `crates/storage/tests/storage/lost_files.rs`.
