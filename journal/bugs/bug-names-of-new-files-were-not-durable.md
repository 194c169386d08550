# The names of new segments and directories were not always durable

**Found by** an independent model tester, from reading. It was not reproduced on real processes.

**How it showed.** In a test with a simulated failure, records counted as durable in a segment whose name was never synced. A power loss could remove such a file.

**Cause.** The preallocator ignores its failures, including that of the directory's `fsync` after it has created the next segment. The writer then found the file and synced
nothing. Likewise, `create_directory` synced only the parent of the last level, and nothing if the directory existed.

**Fix.** The log syncs its directory whenever it opens a segment for appends. `create_directory` creates and syncs one level at a time, and syncs the deepest existing one again.

**Cost.** One more `fsync` per segment, normally on the preallocator's thread, and a few per start.

**Tests.** `segment_name_is_durable_before_its_records_although_the_preallocator_failed_to_sync_it` in `crates/storage/tests/storage/failed_writes.rs`, and
`every_created_directory_is_synced_even_if_the_first_call_fails` in `crates/storage/src/file.rs`.
