# An export truncated the log, and needed free space

**Found by** an independent model tester of durability, who tried to break [an earlier fix](bug-refused-export-erased-the-sign-of-a-loss.md).

**How it showed.** An export that the counter refused had already deleted a partial record with 49 acknowledged payloads, and had written `log.end` at the shortened end.
On a full disk, an export refused an intact survivor because it could not write `log.end`.

**Cause.** The export prepared the log for appends, like a start. It can check the counter only afterward, because that needs the replayed state.

**Fix.** The export neither truncates the log nor records its end, whatever its outcome. It still writes the last write's records again, with the same bytes, but
tolerates a lack of space for that, as on a copy-on-write file system. An earlier check of the counter would have left every later failure, such as an unwritable report.

**What remains.** An export that must rebuild a large `index/` needs space for it.

**Cost.** None. The next start truncates a torn write.

**Tests.** `opening_for_an_export_keeps_a_partial_record_and_records_no_end` in `crates/storage/tests/storage/lost_files.rs`, and `opening_for_an_export_needs_no_space`
in `full_disk.rs`, which simulates the full disk.
