# A truncation after a crash was invisible, and a plan dropped acknowledged entries

**Found by** an independent model tester of the operators' tools, as what remained of [an earlier fix](bug-refused-export-erased-the-sign-of-a-loss.md).

**How it showed.** A node crashed, and its last segment was shortened. `recovery export --ignore-counter` accepted it, so a plan could drop entries that it had voted for.

**Cause.** Only a clean stop records the log's end. After a crash, a file could end anywhere: preallocation is optional, and a start truncated the file at its last record.

**Fix.** Before each write, the file durably has room for that write and one more record header. No crash shortens a file. So if the valid records end at `e`, an untruncated file has
16 bytes after `e`, and if those are a valid header, 16 bytes after that record. A truncation that removes a byte of a durable record breaks one of the two. A torn write breaks neither.

An export then refuses the log. A start writes `damaged/lost-records.txt` first, so a later export refuses it too. It does not declare lost records to consensus, because the counter
already shows a lost vote. The empty file `log.trailer` says that the rule holds, because earlier releases did not keep it. A start removes it while it cuts off a torn write.

| Rejected | Why |
|---|---|
| A length that is no multiple of a page is a truncation | Misses a truncation at a page boundary |
| An end record in each write | A torn write destroys it too |
| The preallocator syncs the new length | Without direct I/O, its sync could consume the error of the appender's write |

**What remains.** A segment whose last writes are zeroed, or that is replaced with an earlier copy, has exactly the bytes that an earlier crash leaves. [`log.end` shows that](bug-zeroed-tail-hid-hours-of-records.md) for all but
the last second. For that second, only a second durable write per vote, to another file, tells them apart. The counter is that write, and `--ignore-counter` is for a node that has lost it. The rule also does not cover a crash of release 0.4.0 or earlier.

**Cost.** One `fdatasync` in the log's thread per preallocation, which covers at least 256 KiB or about 0.15 s of appends, and two per segment. On a file system without `fallocate`, one for each write that enters a new page.
Not measured.

**Tests.** `truncation_after_a_crash_is_visible_at_every_record` and `log_of_an_earlier_release_needs_no_trailer` in `crates/storage/tests/storage/lost_files.rs`, and
`an_export_without_the_counter_refuses_a_log_that_was_truncated_after_a_crash` in `crates/cli/tests/processes/storage.rs`.
