//! Moves sealed files to the archive.
//!
//! A file is uploaded, then recorded in the manifest, and much later read back and deleted. A crash
//! between any two steps only repeats one of them.

mod evict;
mod foreign_objects;
mod part;
mod restore;
mod slow_objects;
mod unlinked;
mod verify;

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use self::evict::Evictor;
pub(super) use self::part::ArchivedPart;
pub(super) use self::verify::verify_archived_file;
use super::Ledger;
use super::pacer::{Interruption, Pacer, StopSignal};
use crate::archive::{Archive, ArchiveWriter, Branch, EvictionGate};
use crate::file_id::{FileId, INDEX_DIRECTORY, LOG_DIRECTORY, get_file_pages};
use crate::index::TableId;
use crate::snapshot::{SEGMENTS_PER_SNAPSHOT, Snapshot, SnapshotBounds};
use crate::worker::{Worker, lower_thread_priority};
use crate::{ArchiveFault, StorageError};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const ARCHIVE_ID_INTERVAL: Duration = Duration::from_secs(10);
const OUTAGE_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Of each kind. A round evicts what the one before has uploaded, so a backlog frees space early.
const MAX_FILES_PER_ROUND: usize = 8;
const BYTES_PER_SECOND_PER_WAITING_SEGMENT: u64 = 32_000_000;
/// The backlog at which uploads keep up with the peak rate.
const PEAK_BACKLOG_SEGMENT_COUNT: u64 = 3;

/// A transfer at the full rate delays appends while it lasts, so the rate follows the backlog.
#[derive(Clone, Copy)]
struct RateLimit {
    max_bytes_per_second: u64,
    segment_bytes: u64,
}

impl RateLimit {
    fn compute_rate(self, backlog_bytes: u64) -> u64 {
        let segment_count = (backlog_bytes / self.segment_bytes).max(1);
        let rate = segment_count.saturating_mul(BYTES_PER_SECOND_PER_WAITING_SEGMENT);
        rate.min(self.max_bytes_per_second)
    }
}

/// A step whose success ends the report of its failure, because the rest of a round can take hours.
#[derive(Clone, Copy, PartialEq)]
enum RoundStep {
    OwnerCheck,
    Upload,
}

pub(super) struct Archiver {
    ledger: Arc<Ledger>,
    archive: Arc<Archive>,
    writer: ArchiveWriter,
    stop: StopSignal,
    pacer: Pacer,
    rate_limit: RateLimit,
    retry_interval: Duration,
    /// Of a snapshot whose rows all refer to archived segments. Later rows would get other offsets
    /// if the end of the log were lost and fetched again.
    final_bounds: Option<SnapshotBounds>,
    /// Replaces `final_bounds` once its last segment is archived.
    next_bounds: SnapshotBounds,
    /// Is uploaded once its last segment is archived, for the same reason.
    pending_snapshot: Option<(FileId, Snapshot)>,
    /// The restoration continues after this file, so that none holds up the others.
    last_checked_file: Option<FileId>,
    slow_objects: slow_objects::SlowObjects,
    /// Set if only this step has failed in the last round.
    failed_step: Option<RoundStep>,
    /// The start of the pause before the next round, and the replay segment whose change ends it early.
    pause: Option<(Instant, Option<u32>)>,
}

impl Drop for Archiver {
    /// After a panic of its thread, monitoring must not show a working archiver.
    fn drop(&mut self) {
        self.archive.status.lock().is_failing = true;
    }
}

/// Starts one thread for all `parts`, of which all or none have a writer.
pub(super) fn start_archiver(parts: Vec<ArchivedPart>) -> Result<Worker<Infallible>, StorageError> {
    if parts.iter().all(|part| part.writer.is_none()) {
        return start_archive_identifier(parts);
    }
    let outage_monitor = start_outage_monitor(&parts)?;
    Worker::spawn("archiver", crossbeam_channel::bounded(0), move |stop| {
        let _outage_monitor = outage_monitor;
        lower_thread_priority();
        let stop = StopSignal(stop);
        let mut archivers = Vec::from_iter(parts.into_iter().map(|it| Archiver::new(it, &stop)));
        while run_due_rounds(&mut archivers, &stop).is_ok() {}
    })
}

/// Notices an outage while a round is busy with one request or file.
fn start_outage_monitor(parts: &[ArchivedPart]) -> Result<Worker<Infallible>, StorageError> {
    let archives = Vec::from_iter(parts.iter().map(|part| part.archive.clone()));
    Worker::spawn("archive-check", crossbeam_channel::bounded(0), move |stop| {
        let stop = StopSignal(stop);
        while stop.sleep(OUTAGE_POLL_INTERVAL).is_ok() {
            archives.iter().for_each(|archive| archive.check_during_round(&stop.0));
        }
    })
}

/// Sleeps if no round is due. Fails only with [`Interruption::Stopped`].
fn run_due_rounds(
    archivers: &mut [(Archiver, Evictor)],
    stop: &StopSignal,
) -> Result<(), Interruption> {
    let mut pause = POLL_INTERVAL;
    for (archiver, evictor) in archivers.iter_mut().filter(|(it, _)| it.is_round_due()) {
        archiver.run_and_report_round(evictor)?;
        pause = Duration::ZERO;
    }
    stop.sleep(pause)
}

/// Takes the place of the archiver on a node that only reads its archive.
fn start_archive_identifier(parts: Vec<ArchivedPart>) -> Result<Worker<Infallible>, StorageError> {
    let mut archives = Vec::new();
    for ArchivedPart { ledger, archive, options, .. } in parts {
        // An export needs no status, and its stop must not wait for a request.
        let status_writer = match options.refuses_lost_records {
            true => None,
            false => ArchiveWriter::open_for_status(&ledger.space().directory, &archive)?,
        };
        archives.push((archive, status_writer, ledger));
    }
    Worker::spawn("archive-id", crossbeam_channel::bounded(0), move |stop| {
        archives.iter_mut().flat_map(|it| &mut it.1).for_each(|writer| writer.stop = stop.clone());
        let (stop, mut pause) = (StopSignal(stop), Duration::ZERO);
        while stop.sleep(std::mem::replace(&mut pause, ARCHIVE_ID_INTERVAL)).is_ok() {
            for (archive, status_writer, ledger) in &mut archives {
                if let Some(Err(error)) =
                    status_writer.as_mut().map(ArchiveWriter::update_outage_status)
                {
                    tracing::warn!(%error, "cannot save the archive's status");
                }
                if let Err(Interruption::Failed(error)) =
                    unlist_intact_files(ledger, archive, status_writer.as_mut(), &stop)
                {
                    tracing::warn!(%error, "cannot check the damaged objects again");
                }
            }
        }
    })
}

/// The fault may have been an unmounted directory, or the operator has restored the object.
fn unlist_intact_files(
    ledger: &Ledger,
    archive: &Arc<Archive>,
    mut writer: Option<&mut ArchiveWriter>,
    stop: &StopSignal,
) -> Result<(), Interruption> {
    let mut pacer = Pacer::new(BYTES_PER_SECOND_PER_WAITING_SEGMENT, Instant::now());
    let files: Vec<_> = archive.damaged_files.lock().keys().copied().collect();
    for file in files {
        stop.sleep(Duration::ZERO)?;
        let limit_rate = |byte_count| pacer.limit_rate(byte_count, stop);
        match (ledger.verify_object(archive, file, stop, limit_rate)?, file, &mut writer) {
            (None, ..) => {}
            // A copy is complete without a snapshot, so the manifest drops it, as in a restoration.
            (Some(fault), FileId::Snapshot(_), Some(writer)) if fault.is_damage() => {
                archive.check_owner().map(drop).or_else(|_| archive.check_readable())?;
                writer.update_manifest(|manifest| manifest.files.remove_file(file))?;
            }
            _ => continue,
        }
        archive.damaged_files.lock().remove(&file);
    }
    Ok(())
}

impl Archiver {
    fn new(part: ArchivedPart, stop: &StopSignal) -> (Self, Evictor) {
        let ArchivedPart { ledger, archive, writer, options } = part;
        let segment_bytes = options.segment_bytes.into();
        let (mut writer, options) = writer.zip(options.archive).expect("archiving is on");
        let rate_limit =
            RateLimit { max_bytes_per_second: options.max_bytes_per_second, segment_bytes };
        let next_bounds = ledger.snapshot_bounds.lock().clone();
        writer.stop = stop.0.clone();
        let gate = EvictionGate::new(archive.clone(), &ledger.space().directory);
        let evictor = Evictor::new(archive.clone(), gate, stop.clone(), &options, rate_limit);
        let mut archiver = Self {
            ledger,
            archive,
            writer,
            stop: stop.clone(),
            pacer: Pacer::new(options.max_bytes_per_second, Instant::now()),
            rate_limit,
            retry_interval: options.retry_interval,
            final_bounds: None,
            next_bounds,
            pending_snapshot: None,
            last_checked_file: None,
            slow_objects: Default::default(),
            failed_step: None,
            pause: None,
        };
        archiver.writer.rewrite_manifest();
        (archiver, evictor)
    }

    fn is_round_due(&self) -> bool {
        self.pause.is_none_or(|(start, replay_segment)| {
            start.elapsed() >= self.retry_interval
                || replay_segment
                    .is_some_and(|it| it != self.ledger.snapshot_bounds.lock().replay_segment)
        })
    }

    /// Fails only with [`Interruption::Stopped`].
    fn run_and_report_round(&mut self, evictor: &mut Evictor) -> Result<(), Interruption> {
        let bounds = self.ledger.snapshot_bounds.lock().clone();
        let mut failed_step = None;
        let result = self.run_round(&bounds, evictor, &mut failed_step);
        self.stop.sleep(Duration::ZERO)?;
        if let Err(error) = self.archive.save_status() {
            tracing::warn!(%error, "cannot save the archive's status");
        }
        let mut status = self.archive.status.lock();
        (status.is_failing, status.is_retrying_write) = (result.is_err(), false);
        drop(status);
        self.failed_step = match &result {
            // Every step checks the owner.
            Err(Interruption::Failed(StorageError::Archive(error)))
                if error.fault == ArchiveFault::Foreign =>
            {
                Some(RoundStep::OwnerCheck)
            }
            _ => failed_step,
        };
        self.pause = match result {
            Ok(true) => None,
            Ok(false) => Some((Instant::now(), Some(bounds.replay_segment))),
            Err(Interruption::Stopped) => return Err(Interruption::Stopped),
            Err(Interruption::Failed(error)) => {
                tracing::error!(%error, "archiving failed: the files stay local until a retry");
                Some((Instant::now(), None))
            }
        };
        Ok(())
    }

    /// Returns whether it has moved a file, so that more may be due. Sets `failed_step` if only that fails.
    fn run_round(
        &mut self,
        bounds: &SnapshotBounds,
        evictor: &mut Evictor,
        failed_step: &mut Option<RoundStep>,
    ) -> Result<bool, Interruption> {
        if self.archive.contains(FileId::Segment(self.next_bounds.last_segment)) {
            self.final_bounds = Some(std::mem::replace(&mut self.next_bounds, bounds.clone()));
        }
        let local_files = self.list_local_files(bounds)?;
        let local_bytes = local_files.iter().map(|(_, bytes)| bytes).sum::<u64>()
            + self.ledger.envelopes.count_run_bytes()
            + self.ledger.keys.count_run_bytes();
        let (archived, mut backlog): (Vec<_>, Vec<_>) =
            local_files.into_iter().partition(|(file, _)| self.archive.contains(*file));
        backlog.retain(|(file, _)| self.is_final(*file, bounds));
        let backlog_bytes = backlog.iter().map(|(_, bytes)| bytes).sum();
        let mut status = self.archive.status.lock();
        (status.local_bytes, status.backlog_bytes) = (local_bytes, backlog_bytes);
        drop(status);
        self.pacer.bytes_per_second = self.rate_limit.compute_rate(backlog_bytes);
        // The log grows during this round by about as much as during the last.
        let local_bytes = local_bytes
            + backlog_bytes.min(PEAK_BACKLOG_SEGMENT_COUNT * self.rate_limit.segment_bytes);

        self.confirm_ownership(&archived)
            .inspect_err(|_| *failed_step = Some(RoundStep::OwnerCheck))?;
        self.clear_failure(RoundStep::OwnerCheck);
        // The two concern different files. A restoration may concern any, so it follows both.
        let ledger = self.ledger.clone();
        let (has_uploaded, has_evicted) = thread::scope(|scope| {
            let evict_files = || evictor.evict_files(&ledger, &archived, local_bytes);
            let eviction = thread::Builder::new().spawn_scoped(scope, evict_files);
            let has_uploaded = self.upload_files(backlog);
            let has_evicted = match eviction {
                Ok(thread) => thread.join().expect("the eviction has panicked"),
                Err(error) => Err(StorageError::ThreadSpawn(error).into()),
            };
            (has_uploaded, has_evicted)
        });
        // A step that fails on one object must not keep the others from running.
        let snapshot_result = self.upload_snapshot(bounds);
        // A restoration is urgent.
        self.pacer.bytes_per_second = self.rate_limit.max_bytes_per_second;
        evictor.pacer.bytes_per_second = self.rate_limit.max_bytes_per_second;
        let has_restored = self.restore_files(evictor, &archived);
        if snapshot_result.is_ok() && has_evicted.is_ok() && has_restored.is_ok() {
            *failed_step = has_uploaded.is_err().then_some(RoundStep::Upload);
        }
        snapshot_result.and(Ok(has_uploaded? | has_evicted? | has_restored?))
    }

    fn clear_failure(&mut self, successful_step: RoundStep) {
        if self.failed_step.take_if(|step| *step == successful_step).is_some() {
            self.archive.status.lock().is_failing = false;
        }
    }

    /// `archived` has the local files that are in the archive.
    fn confirm_ownership(&mut self, archived: &[(FileId, u64)]) -> Result<(), StorageError> {
        let local_indexes = BTreeSet::from_iter(archived.iter().filter_map(|it| it.0.as_segment()));
        let mut indexes = 0..self.archive.get_files().get_segment_end();
        let evicted_index = indexes.rfind(|index| !local_indexes.contains(index));
        let (start, result) = (Instant::now(), self.writer.confirm_ownership(evicted_index));
        let mut status = self.archive.status.lock();
        let start = status.round_outage_start.take().unwrap_or(start);
        let is_unreachable = result.is_err() && status.archived_bytes > 0;
        status.unreachable_since =
            is_unreachable.then(|| status.unreachable_since.unwrap_or(start));
        result
    }

    /// Returns whether it has uploaded any.
    fn upload_files(&mut self, backlog: Vec<(FileId, u64)>) -> Result<bool, Interruption> {
        // A damaged table file must not hold up the segments.
        let (segments, tables): (Vec<_>, Vec<_>) =
            backlog.into_iter().partition(|(file, _)| file.as_segment().is_some());
        let mut has_uploaded = false;
        for files in [segments, tables] {
            for (file, _) in files.into_iter().take(MAX_FILES_PER_ROUND) {
                // Skipping a segment would leave a gap, which an auditor could not tell from a loss.
                if !self.upload_file(file, None)? {
                    break;
                }
                self.clear_failure(RoundStep::Upload);
                has_uploaded = true;
            }
        }
        Ok(has_uploaded)
    }

    /// With their lengths, oldest first. A file's age is the share of its series that precedes it.
    fn list_local_files(
        &self,
        bounds: &SnapshotBounds,
    ) -> Result<Vec<(FileId, u64)>, StorageError> {
        let tiers = self.ledger.tiers();
        let mut files = tiers.list_local(LOG_DIRECTORY)?;
        // The upload of a missing segment starts its repair.
        let unarchived = self.archive.get_files().get_segment_end()..bounds.replay_segment;
        let missing = unarchived.map(FileId::Segment).filter(|it| files.binary_search(it).is_err());
        files.extend(missing.collect::<Vec<_>>());
        files.extend(tiers.list_local(INDEX_DIRECTORY)?);
        let get_share = |file: &FileId| match *file {
            FileId::Table { id, first_page } => {
                get_file_pages(first_page).end as f64 / bounds.page_counts[id.get_index()] as f64
            }
            FileId::Segment(index) | FileId::Snapshot(index) => {
                f64::from(index) / f64::from(bounds.last_segment.max(1))
            }
        };
        files.sort_by(|left, right| get_share(left).total_cmp(&get_share(right)));
        let add_length = |file| Ok((file, tiers.find_local_bytes(file)?.unwrap_or(0)));
        files.into_iter().map(add_length).collect()
    }

    /// Whether only a repair can change `file`, and a restart does not read it.
    fn is_final(&self, file: FileId, bounds: &SnapshotBounds) -> bool {
        match (file, &self.final_bounds) {
            (FileId::Segment(index), _) => index < bounds.replay_segment,
            (FileId::Table { id, first_page }, Some(bounds)) => {
                // Proofs of the entries after the bounds read up to 15 earlier rows of the tree.
                get_file_pages(first_page).end < bounds.page_counts[id.get_index()]
            }
            _ => false,
        }
    }

    /// Uploads exactly the bytes whose checksums it has verified. Returns false if the local file
    /// has to be repaired first. With `new_branch`, an archived file moves there, and its object stays.
    fn upload_file(
        &mut self,
        file: FileId,
        new_branch: Option<Branch>,
    ) -> Result<bool, Interruption> {
        let file_bytes = match self.transfer_file(file, new_branch) {
            Ok(Some(file_bytes)) => file_bytes,
            Ok(None) => return Ok(false),
            // Locating the damage needs a table file, which is repaired first.
            Err(Interruption::Failed(StorageError::DamagedIndex { .. })) => return Ok(false),
            Err(Interruption::Failed(error)) if error.is_archive_damage() => return Ok(false),
            Err(interruption) => return Err(interruption),
        };
        if let Some(branch) = new_branch {
            self.writer.record_branch_change(file, branch)?;
        } else if !self.archive.contains(file) {
            self.record_upload(file, file_bytes)?;
        }
        Ok(true)
    }

    fn transfer_file(
        &mut self,
        file: FileId,
        new_branch: Option<Branch>,
    ) -> Result<Option<u64>, Interruption> {
        if self.ledger.is_repair_pending(file)? {
            return Ok(None);
        }
        // The second iteration, if there is one, uploads to a new branch.
        for _ in 0..2 {
            let mut upload = self.writer.start_upload(file, new_branch)?;
            let is_intact = self.ledger.check_file(file, &mut |bytes| {
                upload.write(bytes)?;
                self.pacer.limit_rate(bytes.len(), &self.stop)
            })?;
            if !is_intact {
                return Ok(None);
            }
            if let Some(file_bytes) = upload.finish()? {
                return Ok(Some(file_bytes));
            }
        }
        Ok(None)
    }

    fn record_upload(&mut self, file: FileId, file_bytes: u64) -> Result<(), StorageError> {
        let first_block_rows = self.ledger.index.read().first_block_rows.clone();
        tracing::debug!(%file, file_bytes, "archived a file");
        self.writer.update_manifest(|manifest| {
            manifest.files.insert(file, manifest.branch);
            manifest.archived_bytes += file_bytes;
            if let FileId::Table { id: id @ TableId::Blocks, first_page } = file {
                let row_count = self.ledger.get_rows(id).start
                    + get_file_pages(first_page).end * id.get_rows_per_page();
                manifest.first_block_rows = first_block_rows;
                manifest.first_block_rows.retain(|row| *row < row_count);
            }
        })
    }

    fn upload_snapshot(&mut self, bounds: &SnapshotBounds) -> Result<(), Interruption> {
        let file = FileId::Snapshot(bounds.replay_segment / SEGMENTS_PER_SNAPSHOT);
        let (epochs, log_id) = (self.ledger.get_epochs(), self.ledger.log.segments.log_id);
        if self.pending_snapshot.is_none()
            && file != FileId::Snapshot(0)
            && !self.archive.contains(file)
        {
            self.pending_snapshot =
                Snapshot::read(&self.ledger.files, log_id, &epochs)?.map(|(it, _)| (file, it));
        }
        let Some((file, mut snapshot)) = (self.pending_snapshot)
            .take_if(|(_, it)| self.archive.contains(FileId::Segment(it.log_end.segment)))
        else {
            return Ok(());
        };
        snapshot.index.add_entry_ends(snapshot.state.frontier().size());
        let mut upload = self.writer.start_upload(file, None)?;
        upload.write(&snapshot.encode(log_id))?;
        let Some(file_bytes) = upload.finish()? else { return Ok(()) };
        Ok(self.record_upload(file, file_bytes)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_rate_follows_the_backlog_up_to_the_setting() {
        let limit = RateLimit { max_bytes_per_second: 250_000_000, segment_bytes: 100 };
        let rates = [0, 199, 300, u64::MAX].map(|bytes| limit.compute_rate(bytes) / 1_000_000);
        assert_eq!(rates, [32, 32, 96, 250]);
    }
}
