//! Restart: replays the log from the snapshot, and decides what to do about invalid bytes (R5).

use std::collections::HashSet;

use nuvale_execution::{BlockKey, CommittedState, Recovered, Replay};
use nuvale_types::BlockRef;

use crate::archive::ArchiveWriter;
use crate::file::{remove_file, write_atomically};
use crate::file_id::FileId;
use crate::index::{Index, IndexFiles};
use crate::join::FailedReplay;
use crate::log::{Catalog, RecordedEnd, SegmentDirectory, read_end_file, write_end_file};
use crate::log_gap::LogGap;
use crate::replay_progress::ReplayShare;
use crate::replayer::Replayer;
use crate::snapshot::{Snapshot, SnapshotBounds, SnapshotParts, SnapshotWriter};
use crate::space::ignore_full_disk;
use crate::{
    Damage, DiskSpace, LogItem, LogOffset, LogScanner, RawRecord, StorageError, StorageOptions,
};

/// On a full disk, a replay keeps the index pages of this many snapshot intervals in memory.
const MAX_UNWRITTEN_INTERVALS: u64 = 3;

pub(crate) struct Recovery {
    pub recovered: Recovered,
    pub has_lost_records: bool,
    /// Damage that the replay could skip.
    pub damage: Vec<Damage>,
    /// If set, the files continue after `log_end`.
    pub gap: Option<LogGap>,
    pub log_end: LogOffset,
    pub catalog: Catalog,
    pub index: Index,
    pub index_files: IndexFiles,
    pub replay_cost: u64,
    /// Of the snapshot at which the next start would replay.
    pub snapshot_bounds: SnapshotBounds,
    pub snapshot_writer: SnapshotWriter,
    /// The archived segments whose reads are corrected in memory.
    pub corrected_indexes: Vec<u32>,
}

/// A replay that reached the end of the log.
struct CompleteReplay {
    replayer: Replayer,
    damage: Vec<Damage>,
    log_end: LogOffset,
    snapshot_bounds: SnapshotBounds,
    snapshot_writer: SnapshotWriter,
    /// The records of the last write. Each earlier write had succeeded before it started.
    last_write: Vec<RawRecord>,
}

/// What a failed replay leaves for the next attempt.
#[derive(Default)]
struct ReplayEnd {
    /// If set, the next replay ends there.
    gap: Option<LogGap>,
    /// The last committed block.
    tip: BlockKey,
}

/// The log continues `initial_state`.
pub(crate) fn recover(
    segments: &SegmentDirectory,
    mut archive_writer: Option<&mut ArchiveWriter>,
    initial_state: &CommittedState,
    options: &StorageOptions,
) -> Result<Recovery, StorageError> {
    let index_files = IndexFiles::open(segments)?;
    let (mut has_lost_records, mut end) = (false, ReplayEnd::default());
    let mut corrected_indexes = Vec::new();
    let CompleteReplay {
        replayer,
        mut damage,
        log_end,
        snapshot_bounds,
        snapshot_writer,
        last_write,
    } = loop {
        let mut snapshot = load_snapshot(&index_files, segments, initial_state)?;
        if let Some((loaded, _)) = &snapshot
            && !loaded.matches_log(segments)?
        {
            record_loss(
                segments,
                options,
                "the snapshot describes another continuation of this log",
            )?;
            (snapshot, has_lost_records) = (None, true);
        }
        let snapshot = snapshot.map_or_else(
            || clear_index(&index_files, initial_state).map(|it| (it, SnapshotParts::default())),
            Ok,
        )?;
        let total_bytes = segments.estimate_bytes_from(snapshot.0.replay_offset)?;
        let (mut share, tip) =
            (options.replay_progress.start_replay(total_bytes), initial_state.tip());
        let result =
            replay_log(snapshot, tip, segments, &index_files, options, &mut share, &mut end);
        match (result, &mut archive_writer) {
            (Ok(Some(replay)), _) => {
                share.finish_replay();
                break replay;
            }
            (Ok(None), _) => {}
            (Err(error), Some(writer)) if error.is_archive_damage() => {
                let Some(index) = writer.confirm_damaged_segment(&corrected_indexes)? else {
                    return Err(error);
                };
                // The object stays listed as damaged, so the archiver uploads it again.
                if !options.refuses_lost_records && writer.correct_segment(FileId::Segment(index)) {
                    corrected_indexes.push(index);
                    tracing::warn!(index, "corrected one altered byte of an archived segment");
                    share.cancel_replay();
                    continue;
                }
                let (epochs, offset) = (initial_state.epochs(), LogOffset::from_segment(index));
                let (tip, failed_offset, scan_offset) = (end.tip, offset, offset);
                let failed = FailedReplay { segments, epochs, tip, failed_offset, scan_offset };
                let cause = format!("cannot replay segment {index}: {error}");
                let is_split = failed.copy_records_after_loss(options)?;
                match is_split {
                    true => segments.write_loss_marker(&cause)?,
                    false => record_loss(segments, options, &cause)?,
                }
                truncate_archived_log(index, writer, segments, &index_files, initial_state)?;
                if is_split {
                    write_end_file(segments, offset)?;
                }
                end.gap = None;
            }
            (Err(error), _) => return Err(error),
        }
        share.cancel_replay();
        has_lost_records = true;
    };
    let gap = end.gap;
    if let Some(gap) = &gap {
        damage.retain(|damage| !gap.contains_damage(damage));
    } else if let Some(cause) = find_truncation(segments, log_end)? {
        record_loss(segments, options, &cause)?;
        segments.save_damaged_bytes(log_end, None)?;
        // A log without a recorded end may be a restored backup, which is no survivor either.
        has_lost_records |= read_end_file(&segments.tiers)?.is_some();
    } else if let Some(cause) = segments.find_missing_trailer(log_end)? {
        // The removed bytes may not have been durable, and the counter shows whether a vote covers them.
        record_loss(segments, options, &cause)?;
    }
    match segments.rewrite_records(&last_write) {
        // No vote or append follows, and the next start repeats the write.
        result if options.refuses_lost_records => ignore_full_disk(result)?,
        result => result?,
    }
    let Replayer { replay, index, catalog, replay_cost } = replayer;
    let mut recovered = replay.finish();
    // An export indexes no further commit, so its report keeps these blocks.
    if !options.refuses_lost_records {
        remove_misordered_blocks(&mut recovered, &catalog);
    }
    remove_orphans(&mut recovered);
    Ok(Recovery {
        recovered,
        has_lost_records: has_lost_records || !damage.is_empty(),
        damage,
        gap,
        log_end,
        catalog,
        index,
        index_files,
        replay_cost,
        snapshot_bounds,
        snapshot_writer,
        corrected_indexes,
    })
}

/// Writes the corrected segments as local files, which outlast a restart, as far as `space` allows.
pub(crate) fn save_corrected_segments(
    segments: &SegmentDirectory,
    indexes: &[u32],
    space: &DiskSpace,
) -> Result<(), StorageError> {
    for file in indexes.iter().copied().map(FileId::Segment) {
        let Some(archive) = segments.tiers.find_archive(file) else { continue };
        let Ok(bytes) = archive.open_file(file).read(0, usize::MAX) else { break };
        // The log resumes at twice the reserve.
        if space.measure_spare_bytes(2) < bytes.len() as i64 {
            break;
        }
        write_atomically(&segments.tiers.get_path(file), &bytes)?;
    }
    Ok(())
}

/// Must precede any change that removes a sign of the loss.
fn record_loss(
    segments: &SegmentDirectory,
    options: &StorageOptions,
    cause: &str,
) -> Result<(), StorageError> {
    if options.refuses_lost_records {
        return Err(StorageError::LostRecords(cause.into()));
    }
    tracing::error!("{cause}");
    segments.write_loss_marker(cause)
}

/// Describes what shows, apart from the snapshot, that the log once continued after `log_end`.
fn find_truncation(
    segments: &SegmentDirectory,
    log_end: LogOffset,
) -> Result<Option<String>, StorageError> {
    let recorded = read_end_file(&segments.tiers)?;
    // Only a new log, which has no recorded end, lacks the segment in which it ends.
    if (recorded.is_some() || log_end != LogOffset::START) && !segments.is_local(log_end.segment)? {
        return Ok(Some(format!("{} is missing", segments.get_path(log_end.segment).display())));
    }
    Ok(recorded.and_then(|RecordedEnd { log_id, offset }| match log_id == segments.log_id {
        true => (log_end < offset).then(|| format!("the log ends at {log_end}, expected {offset}")),
        false => Some("the log has another log ID than at the last start".into()),
    }))
}

/// Returns a snapshot that the table files match: the local one, or else an archived one.
fn load_snapshot(
    files: &IndexFiles,
    segments: &SegmentDirectory,
    initial_state: &CommittedState,
) -> Result<Option<(Snapshot, SnapshotParts)>, StorageError> {
    let epochs = initial_state.epochs();
    if let Some((mut snapshot, parts)) = Snapshot::read(files, segments.log_id, epochs)? {
        if snapshot.index.add_entry_ends(snapshot.state.frontier().size()) {
            files.clear_entry_ends(&snapshot.index)?;
        }
        if files.truncate_to(&snapshot.index)? {
            return Ok(Some((snapshot, parts)));
        }
        // The snapshot may be the only sign that the log has lost its end.
        let recorded = read_end_file(&segments.tiers)?;
        if recorded.is_none_or(|it| it.log_id == segments.log_id && it.offset < snapshot.log_end) {
            write_end_file(segments, snapshot.log_end)?;
        }
    }
    Snapshot::remove(files)?;
    let segment_end = segments.tiers.get_archived_files().get_segment_end();
    let is_log_archived = |snapshot: &Snapshot| snapshot.log_end.segment < segment_end;
    if let Some(snapshot) = Snapshot::find_archived(segments, epochs, is_log_archived)?
        && snapshot.is_confirmed_by_log(segments)?
        && files.truncate_to(&snapshot.index)?
    {
        tracing::info!(offset = %snapshot.replay_offset, "replaying from an archived snapshot");
        return Ok(Some((snapshot, SnapshotParts::default())));
    }
    Ok(None)
}

/// Returns the snapshot from which the whole log is replayed.
fn clear_index(files: &IndexFiles, state: &CommittedState) -> Result<Snapshot, StorageError> {
    tracing::info!("there is no usable snapshot: building the indexes from the whole log");
    files.remove_local_tables()?;
    Snapshot::remove(files).map(|()| Snapshot::from_initial_state(state))
}

/// Returns `None` after removing what made the replay fail: a segment, the end of the log, or the
/// snapshot. It may set `end.gap` instead.
fn replay_log(
    (snapshot, parts): (Snapshot, SnapshotParts),
    initial_tip: BlockRef,
    segments: &SegmentDirectory,
    files: &IndexFiles,
    options: &StorageOptions,
    progress: &mut ReplayShare<'_>,
    end: &mut ReplayEnd,
) -> Result<Option<CompleteReplay>, StorageError> {
    let (expected_end, mut snapshot_bounds) = (snapshot.log_end, snapshot.get_bounds());
    let mut snapshot_writer = SnapshotWriter::new(segments.log_id, parts);
    let mut scanner = LogScanner::new(segments.clone(), snapshot.replay_offset);
    if let Some(gap) = &end.gap {
        scanner = scanner.stop_at(gap.replay_end);
    }
    let mut replayer = Replayer::new(snapshot, initial_tip);
    let (mut damage, mut last_write) = (Vec::new(), Vec::<RawRecord>::new());
    let (mut is_disk_full, mut last_commit_end) = (false, LogOffset::START);
    for item in &mut scanner {
        // The index of a short replay fits in memory, so the node can serve reads and evict files.
        let is_short =
            replayer.replay_cost / MAX_UNWRITTEN_INTERVALS <= options.snapshot_interval_bytes;
        let mut write_index = |write: &mut dyn FnMut() -> Result<(), StorageError>| {
            if is_short && is_disk_full {
                return Ok(());
            }
            let result = write().inspect_err(|_| is_disk_full = true);
            if is_short { ignore_full_disk(result) } else { result }
        };
        end.tip = replayer.replay.state().get_epoch_and_height();
        match item? {
            LogItem::Record(record) => {
                // A start that is killed continues from here. A later segment shows that the earlier
                // ones are durable, and the next start must find any damage or short log again.
                if replayer.replay_cost > options.snapshot_interval_bytes
                    && record.extent.offset.segment > replayer.catalog.log_end.segment
                    && replayer.catalog.log_end >= expected_end
                    && damage.is_empty()
                {
                    write_index(&mut || replayer.flush_pages(|run| files.write_run(run)))?;
                    // A failed sync may have dropped pages from the cache, so it fails this replay.
                    files.sync()?;
                    write_index(&mut || {
                        snapshot_bounds = replayer.write_snapshot(files, &mut snapshot_writer)?;
                        Ok(())
                    })?;
                }
                progress.add_bytes(record.extent.length.into());
                if let Err(error) = replayer.push_record(&record) {
                    let offset = record.extent.offset;
                    if offset.segment < segments.tiers.get_archived_files().get_segment_end() {
                        return Err(StorageError::UnusableArchive(format!("{offset}: {error}")));
                    }
                    let cause = format!("cannot replay {offset}: {error}");
                    let failed = FailedReplay {
                        segments,
                        epochs: replayer.replay.state().epochs(),
                        tip: end.tip,
                        failed_offset: offset,
                        scan_offset: replayer.index.committed_end,
                    };
                    if Replay::is_missing_record(&error)
                        && failed.copy_records_after_loss(options)?
                    {
                        segments.write_loss_marker(&cause)?;
                        let part_end = find_part_end(replayer, last_commit_end, &damage);
                        if part_end.unwrap_or(offset) < expected_end {
                            Snapshot::remove(files)?;
                        }
                        segments.end_log_at(part_end.unwrap_or(offset))?;
                        return Ok(None);
                    }
                    record_loss(segments, options, &cause)?;
                    let may_lack_blocks = Replay::is_missing_record(&error) || !damage.is_empty();
                    end.gap = (options.repairs_log_gaps && may_lack_blocks)
                        .then(|| LogGap::from_failed_replay(replayer, &record, &damage))
                        .flatten();
                    if end.gap.is_none() {
                        tracing::error!(%offset, "moving the rest of the log to damaged/");
                        segments.set_aside_from(offset)?;
                    }
                    return Ok(None);
                }
                if replayer.replay.state().get_epoch_and_height() > end.tip {
                    last_commit_end = record.extent.get_end();
                }
                let get_write_start = |it: &RawRecord| (it.extent.offset.segment, it.write_start);
                if last_write.last().map(get_write_start) != Some(get_write_start(&record)) {
                    last_write.clear();
                }
                last_write.push(record);
            }
            LogItem::Damage(found) if evict_damaged_segment(segments, &found)? => return Ok(None),
            LogItem::Damage(found) => {
                // A refusal waits for the end of the replay, because the damage may be a signed loss.
                if damage.is_empty() && !options.refuses_lost_records {
                    record_loss(segments, options, &found.to_string())?;
                }
                damage.push(found);
            }
            LogItem::TornTail(offset) => tracing::info!(%offset, "discarding a torn last write"),
        }
        if replayer.index.is_flush_due() {
            write_index(&mut || replayer.flush_pages(|run| files.write_run(run)))?;
        }
    }
    if let Some(found) = damage.first().filter(|_| options.refuses_lost_records) {
        return Err(StorageError::LostRecords(found.to_string()));
    }
    let log_end = scanner.offset();
    if log_end < expected_end || !segments.contains(expected_end)? {
        let cause = format!(
            "the log is shorter than at the last snapshot: it ends at {log_end}, expected {expected_end}"
        );
        record_loss(segments, options, &cause)?;
        segments.save_damaged_bytes(log_end, None)?;
        Snapshot::remove(files)?;
        return Ok(None);
    }
    Ok(Some(CompleteReplay {
        replayer,
        damage,
        log_end,
        snapshot_bounds,
        snapshot_writer,
        last_write,
    }))
}

/// J7: the start of the first damage after all records that lead to a commit or extend the committed chain.
fn find_part_end(
    replayer: Replayer,
    last_commit_end: LogOffset,
    damage: &[Damage],
) -> Option<LogOffset> {
    let mut recovered = replayer.replay.finish();
    remove_orphans(&mut recovered);
    let extents =
        recovered.uncommitted_blocks.iter().filter_map(|it| replayer.catalog.find_extent(it));
    let used_end = (extents.map(|extent| extent.get_end()))
        .fold(last_commit_end.max(replayer.index.committed_end), LogOffset::max);
    let mut starts =
        damage.iter().map(|it| it.start.max(LogOffset::from_segment(it.start.segment)));
    starts.find(|start| *start >= used_end)
}

/// Removes the local segment with `damage` if the archive has it intact, and returns whether so.
fn evict_damaged_segment(
    segments: &SegmentDirectory,
    damage: &Damage,
) -> Result<bool, StorageError> {
    let (tiers, file) = (&segments.tiers, FileId::Segment(damage.start.segment));
    let Some(archive) = tiers.find_archive(file).filter(|_| !tiers.is_evicted(file)) else {
        return Ok(false);
    };
    archive.open_file(file).visit_parts(|_| Ok::<_, StorageError>(()))?;
    tracing::warn!(%damage, "using the archived copy of the segment");
    remove_file(&tiers.get_path(file)).map(|()| true)
}

/// Ends the log before the archived segment `index`. The objects stay.
fn truncate_archived_log(
    index: u32,
    writer: &mut ArchiveWriter,
    segments: &SegmentDirectory,
    files: &IndexFiles,
    initial_state: &CommittedState,
) -> Result<(), StorageError> {
    let offset = LogOffset::from_segment(index);
    tracing::error!(%offset, "ending the log before a damaged object, and moving the rest to damaged/");
    let epochs = initial_state.epochs();
    let snapshot = Snapshot::find_archived(segments, epochs, |it| it.log_end.segment < index)?;
    Snapshot::remove(files)?;
    files.remove_local_tables()?;
    writer.truncate_manifest(index, snapshot.as_ref())?;
    segments.set_aside_from(offset)
}

/// Removes the uncommitted blocks whose ancestors were lost.
fn remove_orphans(recovered: &mut Recovered) {
    let recent_digests = recovered.recent_blocks.iter().map(|block| block.header.compute_digest());
    let mut known: HashSet<_> = recent_digests.chain([recovered.state.tip().digest]).collect();
    recovered.uncommitted_blocks.retain(|block| {
        known.contains(&block.block.header.parent) && known.insert(block.id.digest)
    });
}

/// Removes the blocks that could commit, and precede their parents. An earlier start has removed them as orphans,
/// and has ended before the node logged them again. A discarded fork stays, because it may have the last vote (V2).
fn remove_misordered_blocks(recovered: &mut Recovered, catalog: &Catalog) {
    let mut extendable_digests = HashSet::from([recovered.state.tip().digest]);
    recovered.uncommitted_blocks.retain(|block| {
        !extendable_digests.contains(&block.block.header.parent)
            || !catalog.precedes_parent(block) && extendable_digests.insert(block.id.digest)
    });
}
