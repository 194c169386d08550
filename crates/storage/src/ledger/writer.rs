//! Adds commits to the ledger, and writes index pages and snapshots in the background.

use std::convert::Infallible;
use std::iter::successors;
use std::sync::Arc;
use std::time::Duration;

use crossbeam_channel::{Receiver, RecvTimeoutError, bounded};
use nuvale_execution::{Commit, CommittedState, ExecutedBlock};
use parking_lot::Mutex;

use super::Ledger;
use super::archiver::{ArchivedPart, start_archiver};
use super::envelope_indexer::EnvelopeIndexer;
use super::pending_snapshots::PendingSnapshots;
use super::repairer::start_repairer;
use super::scrubber::{start_archive_scrubbers, start_scrubbers};
use super::splitter::start_splitter;
use super::time_indexer::start_time_indexer;
use crate::archive::ArchiveWriter;
use crate::log::{Catalog, locate_batches};
use crate::snapshot::{Snapshot, SnapshotWriter, estimate_replay_cost};
use crate::store::StoreRole;
use crate::worker::Worker;
use crate::{Extent, LogOffset, StorageError, StorageOptions};

/// 128 MiB, which is the index of 3.5 million entries, however short they are.
const MAX_UNWRITTEN_PAGE_COUNT: u64 = 32_768;
const FLUSHER_POLL_INTERVAL: Duration = Duration::from_millis(1);
const POSTPONED_SNAPSHOT_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Makes commits readable. Dropping it stops the ledger's background threads.
pub struct LedgerWriter {
    ledger: Arc<Ledger>,
    role: StoreRole,
    state: CommittedState,
    /// Of the commits since the last snapshot.
    replay_cost: u64,
    /// The segment at which the replay of the last captured snapshot starts.
    replay_segment: u32,
    snapshot_interval_bytes: u64,
    pending_snapshots: Arc<Mutex<PendingSnapshots>>,
    /// Writes the full index pages and `pending_snapshots`.
    flusher: Worker<()>,
    flusher_error: Receiver<StorageError>,
    _scrubbers: Vec<Worker<Infallible>>,
    _repairer: Option<Worker<Infallible>>,
    _splitter: Option<Worker<Infallible>>,
    _time_indexer: Option<Worker<Infallible>>,
    envelope_indexer: Option<EnvelopeIndexer>,
    is_archiving: bool,
    /// Set until [`LedgerWriter::start_archive_threads`].
    archived_part: Option<ArchivedPart>,
    archive_workers: Vec<Worker<Infallible>>,
}

impl LedgerWriter {
    pub(crate) fn start(
        ledger: Arc<Ledger>,
        state: CommittedState,
        (snapshot_writer, replay_cost): (SnapshotWriter, u64),
        archive_writer: Option<ArchiveWriter>,
        role: StoreRole,
        options: &StorageOptions,
    ) -> Result<Self, StorageError> {
        let (error_sender, flusher_error) = bounded(1);
        let pending_snapshots = Arc::default();
        let (flusher_ledger, snapshots) = (ledger.clone(), Arc::clone(&pending_snapshots));
        let flusher = Worker::spawn("index-flush", bounded(1), move |requests| {
            if let Err(error) = run_flusher(&flusher_ledger, snapshot_writer, &snapshots, &requests)
            {
                error_sender.send(error).ok();
            }
        })?;
        let replay_segment = ledger.snapshot_bounds.lock().replay_segment;
        let checked_stores: Vec<_> = match role {
            StoreRole::Current => vec![ledger.clone()],
            StoreRole::LastHistory => successors(Some(ledger.clone()), |store| {
                Some(store.history.as_ref()?.ledger.clone())
            })
            .collect(),
            StoreRole::EarlierHistory => Vec::new(),
        };
        let mut writer = Self {
            _scrubbers: start_scrubbers(checked_stores.clone(), options)?,
            is_archiving: archive_writer.is_some(),
            archived_part: ledger.tiers().archive.clone().map(|archive| ArchivedPart {
                ledger: ledger.clone(),
                archive,
                writer: archive_writer,
                options: options.clone(),
            }),
            archive_workers: Vec::new(),
            _repairer: (!checked_stores.is_empty())
                .then(|| start_repairer(checked_stores))
                .transpose()?,
            _splitter: start_splitter(ledger.clone()).transpose()?,
            _time_indexer: (role == StoreRole::Current)
                .then(|| {
                    start_time_indexer(ledger.clone(), &state, options.time_index_save_interval)
                })
                .transpose()?,
            envelope_indexer: (role == StoreRole::Current)
                .then(|| EnvelopeIndexer::start(ledger.clone(), options.time_index_save_interval))
                .transpose()?,
            role,
            replay_segment,
            ledger,
            state,
            replay_cost,
            snapshot_interval_bytes: options.snapshot_interval_bytes,
            pending_snapshots,
            flusher,
            flusher_error,
        };
        if role == StoreRole::Current {
            Self::start_archive_threads(&mut [&mut writer])?;
        }
        writer.request_flush(false);
        Ok(writer)
    }

    /// Starts one set of threads for the archives of all `writers`. Dropping the last writer stops them.
    pub(crate) fn start_archive_threads(writers: &mut [&mut Self]) -> Result<(), StorageError> {
        let parts = Vec::from_iter(writers.iter_mut().filter_map(|it| it.archived_part.take()));
        let Some((owner, first)) = writers.last_mut().zip(parts.first()) else { return Ok(()) };
        let archives = parts.iter().map(|part| part.archive.clone()).collect();
        owner.archive_workers = start_archive_scrubbers(archives, &first.options)?;
        owner.archive_workers.push(start_archiver(parts)?);
        Ok(())
    }

    /// Makes `commit` readable, without I/O. Its blocks must have been appended or recovered, and
    /// need not be durable yet. An error is that of an earlier background write, and is fatal (R5).
    /// It first waits while the unwritten index pages exceed their limit.
    pub fn apply_commit(&mut self, commit: &Commit) -> Result<(), StorageError> {
        if let Ok(error) = self.flusher_error.try_recv() {
            return Err(error);
        }
        self.wait_for_flusher()?;
        self.state.apply_commit(commit);
        let extents = self.ledger.log.catalog.lock().apply_commit(commit, &self.state);
        if self.role == StoreRole::Current {
            self.retain_batches(commit, &extents);
            self.ledger.record_commit_times(commit, &self.state);
        }
        self.envelope_indexer.iter().for_each(|it| it.queue_commit(commit, &self.state));
        let mut index = self.ledger.index.write();
        index.apply_commit(commit, &extents, &self.state);
        let is_flush_due = index.is_flush_due();
        self.ledger.space().set_unwritten_page_count(index.count_unwritten_pages());
        drop(index);
        self.replay_cost += estimate_replay_cost(commit);
        self.request_flush(is_flush_due);
        Ok(())
    }

    /// A full disk ends the wait, because the node must keep serving, and its log bounds the commits.
    fn wait_for_flusher(&self) -> Result<(), StorageError> {
        while self.ledger.index.read().count_unwritten_pages() > MAX_UNWRITTEN_PAGE_COUNT
            && !self.ledger.space().is_exhausted()
        {
            self.flusher.sender.try_send(()).ok();
            match self.flusher_error.recv_timeout(FLUSHER_POLL_INTERVAL) {
                Ok(error) => return Err(error),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => break,
            }
        }
        Ok(())
    }

    pub(crate) fn state(&self) -> &CommittedState {
        &self.state
    }

    /// J7: makes the logged `blocks` of a part of the history readable. A snapshot needs a certificate, so
    /// none is captured before the next commit.
    pub(crate) fn apply_uncertified(&mut self, blocks: &[Arc<ExecutedBlock>]) {
        self.state = self.state.clone().apply_uncertified(blocks);
        let catalog = self.ledger.log.catalog.lock();
        let extents = blocks.iter().map(|block| catalog.find_extent(&block.full_block));
        let extents: Vec<_> = extents.collect::<Option<_>>().expect("the blocks are in the log");
        drop(catalog);
        self.ledger.index.write().apply_uncertified(blocks, &extents, &self.state);
    }

    /// Writes a snapshot whose replay starts at `log_end`, for a log that gets no more blocks.
    pub(crate) fn release_segments(&mut self, log_end: LogOffset) {
        *self.ledger.log.catalog.lock() = Catalog::new(Default::default());
        self.ledger.index.write().committed_end = log_end;
        self.capture_snapshot();
        self.request_flush(true);
        self.flusher.close_channel();
    }

    fn retain_batches(&self, commit: &Commit, extents: &[Extent]) {
        let durable_end = self.ledger.log.get_durable_end();
        for (block, extent) in commit.blocks.iter().zip(extents) {
            let offsets = locate_batches(&block.full_block, extent.offset);
            for (batch, offset) in block.full_block.batches.iter().zip(offsets) {
                let encoded = batch.encoded().clone();
                self.ledger.recent_batches.write().push(offset, encoded, durable_end);
            }
        }
    }

    fn request_flush(&mut self, is_flush_due: bool) {
        let is_snapshot_due =
            self.replay_cost > self.snapshot_interval_bytes || self.can_release_segment();
        if is_snapshot_due {
            self.capture_snapshot();
        }
        if is_flush_due || is_snapshot_due {
            // A queued request covers this one. The next commit reports a flusher that has failed.
            self.flusher.sender.try_send(()).ok();
        }
    }

    /// Whether a new snapshot would let the archiver take another segment.
    fn can_release_segment(&self) -> bool {
        self.is_archiving
            && self.ledger.index.read().committed_end.segment > self.replay_segment
            && self.ledger.log.catalog.lock().is_after_segment(self.replay_segment)
    }

    fn capture_snapshot(&mut self) {
        self.replay_cost = 0;
        let (index, state) = (self.ledger.index.read().capture_state(), self.state.clone());
        let catalog = self.ledger.log.catalog.lock();
        let mut snapshot = Snapshot::new(index, &catalog, state);
        let releases_segment =
            self.is_archiving && snapshot.replay_offset.segment > self.replay_segment;
        if releases_segment {
            snapshot.exclude_uncommitted_segments(&catalog);
        }
        drop(catalog);
        self.replay_segment = snapshot.replay_offset.segment;
        self.pending_snapshots.lock().push_snapshot(snapshot, releases_segment);
    }
}

impl Drop for LedgerWriter {
    fn drop(&mut self) {
        self.ledger.space().cancel_waits();
    }
}

fn run_flusher(
    ledger: &Ledger,
    mut snapshot_writer: SnapshotWriter,
    snapshots: &Mutex<PendingSnapshots>,
    requests: &Receiver<()>,
) -> Result<(), StorageError> {
    while wait_for_flush_request(ledger, snapshots, requests) {
        write_index_pages(ledger)?;
        let Some(log_end) = snapshots.lock().find_first_log_end() else { continue };
        if let Err(error) = ledger.log.wait_until_durable(log_end) {
            tracing::warn!(%error, "postponing a snapshot");
        }
        let durable_end = ledger.log.get_durable_end();
        let Some(snapshot) = snapshots.lock().take_durable_snapshot(durable_end) else { continue };
        // It may have been captured during the wait.
        write_index_pages(ledger)?;
        // A failed sync may have dropped pages from the cache, so it is never repeated.
        ledger.files.sync()?;
        ledger.space().retry_write(|| snapshot_writer.write_snapshot(&ledger.files, &snapshot))?;
        *ledger.snapshot_bounds.lock() = snapshot.get_bounds();
    }
    Ok(())
}

/// A snapshot whose log has become durable counts as a request, because a full disk stops the commits.
/// Returns false if there is none and `requests` is closed.
fn wait_for_flush_request(
    ledger: &Ledger,
    snapshots: &Mutex<PendingSnapshots>,
    requests: &Receiver<()>,
) -> bool {
    loop {
        let Some(log_end) = snapshots.lock().find_first_log_end() else {
            return requests.recv().is_ok();
        };
        if log_end <= ledger.log.get_durable_end() {
            return true;
        }
        match requests.recv_timeout(POSTPONED_SNAPSHOT_POLL_INTERVAL) {
            Ok(()) => return true,
            Err(RecvTimeoutError::Timeout) => {}
            // The last request may have covered several snapshots.
            Err(RecvTimeoutError::Disconnected) => {
                return ledger.log.wait_until_durable(log_end).is_ok();
            }
        }
    }
}

fn write_index_pages(ledger: &Ledger) -> Result<(), StorageError> {
    let runs = ledger.index.read().get_unwritten_pages();
    for run in runs {
        ledger.space().retry_write(|| {
            if ledger.tiers().archive.is_some() && !run.pages.is_empty() {
                ledger.space().check_archiver_share(run.pages.len())?;
            }
            ledger.files.write_run(&run)
        })?;
        let mut index = ledger.index.write();
        index.mark_written(&run);
        ledger.space().set_unwritten_page_count(index.count_unwritten_pages());
    }
    Ok(())
}
