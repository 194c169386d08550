# Index pages were never rebuilt without the scrubber, or without the last certificate

**Found by** independent model testers of durability and of backups. A later model tester found the second case.

**How it showed.** With `scrub_bytes_per_second = 0`, reads of a damaged index page failed for good. So did those of the last page of a joined node's history, once its last segment had been repaired.

**Cause.** Only the scrubber's thread rebuilt pages, and that setting did not start it. In the second case the repair had replaced the last certificate with padding, so the replay never committed the last blocks.

**Fix.** A thread that always runs rebuilds pages. It lists each damaged segment that its replay meets, which only the scrubber used to find. The replay ends with the certificate that the node has in memory.

**Cost.** One thread per part of the log.

**Tests.** `index_page_and_the_blocks_that_its_rebuild_needs_are_repaired_without_the_scrubber` and `last_index_page_is_rebuilt_although_the_log_lacks_the_last_certificate` in
`crates/storage/tests/storage/known_damage.rs`.
