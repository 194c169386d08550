# A refused export erased the sign of a loss

**Found by** an independent model tester, in a review of the design.

**How it showed.** A survivor had lost its counter and its last segments. `recovery export --ignore-counter` refused it once, and accepted it the second time. The plan kept
345,000 of 851,000 entries. Without a snapshot beyond the cut, even the first export succeeded.

**Cause.** The export recovered the log like a start. That deleted the snapshot, which was the only record of the log's length, and remembered the loss only in memory.

**Fix.**

- The export fails at the first sign of a loss, before it changes the log or the snapshot. It succeeds once the missing files are back.
- A start writes `damaged/lost-records.txt` before it changes either, and the export refuses a node that has it. A `damaged/` that cannot be listed is an error.
- The next segment is created before a seal is written, so a log that ends with a seal has lost a segment.
- `log.end` records the log's end at each start and clean stop, and that of a snapshot which is removed because its tables are lost.

After a crash, a truncation within the last segment and beyond the snapshot still looks like a shorter log. Only the counter shows it. Recording the end with each
write would double the writes per vote.

**Cost.** One small file per part of the log, written at a start and at a stop.

**Tests.** `start_leaves_a_durable_sign_of_a_truncated_log`, `refusal_of_a_truncated_log_is_repeatable_and_changes_no_segment` and
`snapshot_shows_a_truncated_log_although_its_tables_are_lost` in `crates/storage/tests/storage/lost_files.rs`. Two tests in `crashes.rs` imitate a crash by cutting a
cleanly closed log, so they now delete `log.end` too.
