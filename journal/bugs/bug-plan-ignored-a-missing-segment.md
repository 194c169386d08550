# A recovery plan counted a missing segment as held

**Found by** an independent model tester of the operators' tools.

**Symptom.** Two survivors were still fetching their history, and the third had lost an old segment. `plan` named no loss, although no node could serve those entries.

**Cause.** A report listed only the gaps of a join. An export replays the log from the last index snapshot, so it never opened older segments.

**First fix.** The export checked the seal of each unarchived segment, and scanned those that lacked one or had known damage. Archived objects still counted as
held, and so did altered bytes that nothing had read. An independent model tester of the operators' tools reported that remainder.

**Fix.** The export reads every segment: a local file with its record checksums, and an object with its tags if no intact local file exists. The index maps the
unreadable bytes to positions, which the report lists as missing. Where index rows are unreadable too, the range extends to the next readable row. After a failure
of the whole archive, and with `--skip-archive`, every evicted segment counts as missing. A report thus never claims bytes that the export has not read.

**Rejected.** A refusal of the export would have cost a survivor whose last blocks are intact. A listing of the archive misses altered objects.

**Not a bug.** `keygen activate` was suspected of dropping the blocks that a crash of release 0.3.0 left in the counter file. It rewrites only the slots, and
`the_activation_of_new_keys_keeps_the_attachments` passes without a change.

**Cost.** An export takes as long as a read of the node's history. A damaged object counts as missing as a whole, so `plan` can overstate a loss.

**Tests.** `missing_positions_include_lost_segments_and_known_damage` and `missing_positions_include_damage_that_nothing_has_read` in
`crates/storage/tests/storage/known_damage.rs`, and `positions_of_lost_or_unread_objects_count_as_missing` in `archive/missing_positions.rs` beside it.
