# `wipe` erased dropped entries in segments that it had not scanned

**Found by** an independent review of [the fix for dropped entries](bug-wipe-erased-dropped-entries.md).

**Symptom.** A node had the only copy of an acknowledged entry that a recovery had dropped. `wipe` erased it if the segment's first 8 KiB were zeroed and `log.end` was missing,
or if the segments were in `log/log/`, where `cp -r BACKUP/log DATA/log` puts them.

**Cause.** The comparison read the log as a node does, which needs the log ID and the canonical paths. It skipped everything else, while the erasure took whole directories.

**Fix.** `wipe` lists every file with `.segment` in its name in the directories that it erases, at any depth. It finds their records by the checksum of the body, which depends on neither
the log ID nor the offset. That also reads a segment of another node's log, one with a wrong name, and a record whose header checksum is damaged. After a recovery with an
unproved tail, a file with an unreadable page, or with data and no record, is a refusal. A ledger without a recovery is still not scanned.

**Rejected.** A refusal of every file without a header would block the wipe of a damaged node whose blocks can be compared. Deriving the log ID from a record's checksum
fails for a file with records of two logs.

**Cost.** A payload in a damaged or torn block can imitate a record, and so cause a refusal or a slow scan. A segment whose only record is torn is refused too. The operator then moves the directory aside.

**Limits.** Damaged blocks and files with other names needed [a further fix](bug-wipe-erased-a-damaged-dropped-block.md).

**Tests.** `a_segment_is_compared_without_its_header_and_at_any_path` and `records_across_and_after_the_end_of_a_read_are_found_once`.
