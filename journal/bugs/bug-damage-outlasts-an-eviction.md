# Blocks stayed marked as damaged after their file's eviction

**Found by** a run of `.ci/run`, in which `objects_that_return_are_read_again_without_a_peer` timed out. With 32 copies in parallel, it
failed 3 of 191 runs.

**Symptom.** A missing object returns while the node restores it. Every block is readable again, but some stay marked as damaged until a
peer sends them, so the node does not count as a complete copy.

**Cause.** From reading: the archiver withdrew the marks that it had listed before it removed the local file. A check of that file can add
marks after the listing, and nothing examined the marks of an evicted file again.

**Fix.** Each round of the archiver reads the marked blocks of evicted files from the archive, and withdraws the marks of intact ones. A lock
between the checks and the eviction was not tried: every read would need it.

**Cost.** One read of the archive per such mark.

**Test.** `damage_that_is_reported_during_an_eviction_is_withdrawn_without_a_peer` creates that state, and times out without the fix. With
the fix, both tests passed 400 of 400 runs, 32 in parallel.
