# Mixed backups were not repaired, and a rebuild discarded the log after a damaged block

**Found by** the developers, from reading.

## Segments of two backups are mixed

**Symptom.** The blocks of the foreign segment stayed damaged until `index/` was deleted. Its checksums are valid, so the scrubber, `status --verify` and the archiver accepted it.

**Cause.** A restored backup keeps its log ID, and gets later blocks at other offsets. Checks did not compare records with the index, and a repair overwrites no intact record.

**Fix.** A check of a sealed segment compares each record with `blocks.table`. After a mismatch the node fills a new file with the blocks that the index locates there, copies the old
segment to `damaged/`, and renames the new one. The ordinary repair then pads and seals it.

**Rejected.** Removing the segment first, or rebuilding the index: the index may be the wrong side, and the node may have the last copy.

**Cost.** A check reads 32 bytes of the table and hashes one header per block.

**The newest segment** has uncommitted blocks that no row locates, so a rename would lose them. Once all blocks have arrived, the node writes them in place. It zeroes the bytes up to the adjacent logged blocks, and
those after the log's end, because a replay would otherwise meet the other backup's blocks and its seal.

**An archived segment** of another backup has valid tags, because backups share the key. The first test of it showed that the evictor also deleted intact local segments in favor of such objects.
The read-back and a verification now look for each row's header. After a mismatch, the segment is downloaded if it is not local, replaced as above, and uploaded to a new branch. The object stays, because its backup may need it.
The manifest changes only after that upload. Changing it first would have needed less code, but loses the reference to an intact object if the index is the wrong side.
Each read-back now reads the segment's rows, and hashes one header per block.

**What remains.** A check skips the comparison while the table is unreadable. The archive's scrubber checks only tags.

**Tests.** `a_verification_finds_a_segment_of_another_backup_which_is_then_replaced`, `a_repair_overwrites_no_intact_record`,
`a_foreign_segment_in_place_of_the_newest_is_replaced`, and `archive::foreign_objects`.

## A replay meets a damaged block

**Symptom.** After `index/` was deleted, or with damage after the snapshot, the start moved all later segments to `damaged/`, and the node fetched them again.

**Cause.** Without that block's leaves there is no Merkle frontier, and a repair needed the block's row.

**Fix.** The start opens that part of the log read-only, up to the record that failed. That record names a descendant of the missing blocks, so parent digests identify the peers' copies.
The node writes them to the damaged bytes and restarts. Its replica is idle until then.

**Rejected.** An empty placeholder store, as for an unreachable archive: nodes with damage at different heights could not repair each other.

**Cost.** One restart per damaged range. If no peer has the block, the node catches up 10 s later than before.

**An epoch's end.** No record of the next epoch names a block of the damaged one. The node requests a height beyond the end, which peers of every release answer with their last certificate of that epoch.
It verifies that certificate, fetches its chain, and writes both. If the chain has no configuration record, the peer lags, and the node waits for a higher certificate.

An independent model tester found that this failed for an epoch that a recovery had ended. A recovery block has no signature, and was accepted only with its epoch proof, which the replay had not reached.
Its certified digest now suffices (`a_replay_keeps_the_blocks_after_a_damaged_recovery_block`).

**Long ranges.** The limit of 512 MiB bounded the memory. Further blocks now wait in an unlinked file. The first ones stay in memory, so that a short repair needs no free space for them.

**Records that do not fit.** A peer may have ended the epoch later (C3), and mixed segments lack blocks without any damaged bytes. Offsets are per segment, and a segment has no fixed length. So the node rewrites only the segment
of the record that failed, with the chain inserted before that record, and installs it with one rename. No index locates a record from there on, and no such segment is archived.

The first version, commit 20536b67, was reverted. An independent test with 16 writers made the node panic at every later start, in 2 of 6 repairs. A block whose `prepared` is missing replays without an error,
so pipelined successors were already in the log before the failing record, and their rows got lower offsets than their parent's.
The insertion now repeats those successors too. A replay also [indexes no block before its parent](bug-repeated-block-misordered-the-index.md), so a further mistake of this kind only moves the later blocks aside.
That test and its variants then passed 207 mixes, 185 of them with a repair and none with moved blocks. Some had crashes, a full disk or an archive.

**What remains.** The rest of the log still moves above 2²⁰ blocks, if the segment would exceed 3 GiB, and if [no peer supplies the blocks](bug-early-start-sets-aside-intact-blocks.md).

A design that moves nothing was examined too: the node joins, and the part with the gap stays in its history. The transfer of history, the split at a later signed loss and `recovery export` all refuse a part with a gap, and would have to change together.

**Tests.** `log_gaps` in the storage tests and in the process tests, and `a_rebuild_of_the_index_fetches_only_the_damaged_blocks`.
The insertion has `an_inserted_block_precedes_its_logged_descendants`, and two tests that were expected to fail before.
