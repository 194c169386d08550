# Each join added threads and memory for good

**Found by** an independent model tester of load.

**Symptom.** Each join of one data directory added 6 threads and several MB, also after a restart.

**Cause.** Each part of the log was opened like the current one: with a writer, a preallocator, a flusher, a time indexer, a scrubber, a repairer, and three caches.

**Fix.** A complete part ends its three writing threads. Only the current part has a time index and recent batches, which no read of the history used. One scrubber and one repairer
serve the whole history, and all parts share the caches of pages and headers.

**Cost.** A long repair in one part of the history delays those in the others. The history's parts are scrubbed in turn, so `scrub_bytes_per_second` applies to all of them together.

**With an archive,** each part at first kept its own archiver, archive scrubber, lister and runtime, which are at least 8 threads. The history now has one of each of the first three, and
the process has one runtime. The history's parts take turns, so the archive's rates apply to all of them together, and a part whose whole prefix is lost holds up the scrubbing of the others.

**What remains.** Each part keeps its snapshot, and up to 256 pages per table that it has written since the start.

**Tests.** `test_thread_count_does_not_grow_with_joins`, `test_archive_thread_count_does_not_grow_with_joins`.
