//! The data directory of a node that has joined from a snapshot (J3).
//!
//! Each join starts another part of the log, with the blocks after its snapshot. The node appends to the
//! last part. The others are the *history*: the first starts at genesis, and each grows up to the next
//! part's snapshot.

mod archived_copies;
mod boundary_blocks;
mod copies;
mod deferred_replay;
mod snapshot_file;
mod split;

use std::cmp::Ordering;
use std::path::Path;
use std::sync::Arc;
use std::thread;

use crossbeam_channel::Receiver;
use nuvale_execution::{
    Commit, CommittedState, JoinSnapshot, LogRecord, Recovered, SnapshotId, have_conflicting_epochs,
};
use nuvale_types::{BlockRef, Committee, Epoch};

pub use copies::OpenedLogPart;
pub use deferred_replay::{DeferrableParts, DeferredReplay};
use deferred_replay::{remove_placeholders, replay_or_defer};
pub use snapshot_file::install_join_snapshot;
pub(crate) use snapshot_file::{encode_snapshot_file, list_snapshot_paths};
use snapshot_file::{load_join_snapshots, write_join_snapshot};
pub(crate) use split::FailedReplay;
use split::finish_splits;
pub use split::{LOSS_FILE_EXTENSION, list_loss_files, read_loss_file};

use crate::file_id::{INDEX_DIRECTORY, LOG_DIRECTORY};
use crate::layout::LogPart;
use crate::ledger::History;
use crate::recovery::Recovery;
use crate::store::{ReplayedStore, Store, StoreRole};
use crate::{LedgerWriter, StorageError, StorageOptions, file};

/// The history gets one part in this many of the archive's `max_local_bytes`.
const HISTORY_SHARE_DIVISOR: u64 = 4;
/// The history leaves this many times the log's reserve of disk space.
const HISTORY_RESERVE_COUNT: u64 = 4;

/// Returns the store that the node appends to, a writer for each part of its history, and the replay of
/// each part that a placeholder replaces.
pub(crate) fn open_stores(
    data_directory: &Path,
    lock: Arc<file::DirectoryLock>,
    genesis: Committee,
    options: StorageOptions,
    on_durable: impl FnMut(Result<u64, StorageError>) + Send + 'static,
) -> Result<(Store, Vec<HistoryWriter>, Vec<DeferredReplay>), StorageError> {
    remove_placeholders(data_directory)?;
    finish_splits(data_directory)?;
    let snapshots = load_join_snapshots(data_directory, &genesis)?;
    let (mut stores, deferred): (Vec<_>, Vec<_>) =
        replay_parts(data_directory, &lock, &genesis, &snapshots, &options)?.into_iter().unzip();
    if finish_splits(data_directory)? {
        drop((stores, deferred));
        return open_stores(data_directory, lock, genesis, options, on_durable);
    }
    let last_store = stores.pop().expect("a log has a first part");
    // J6: the state of an inserted part lacks `closed_until`, so no node may vote from it.
    let parts = [LogPart::First].into_iter().chain(snapshots.iter().map(|(part, _)| *part));
    if let Some(&(last_part, _)) = snapshots.last()
        && matches!(deferred.last(), Some(None))
        && (stores.iter().zip(parts))
            .filter(|(_, part)| !part.is_inserted())
            .any(|(it, _)| has_overtaken(&it.recovery, &last_store.recovery.recovered))
    {
        tracing::warn!(?last_part, "the history is newer than the log's last part: removing that");
        drop((stores, last_store, deferred));
        remove_joined_part(data_directory, last_part)?;
        return open_stores(data_directory, lock, genesis, options, on_durable);
    }
    let (mut history, mut writers) = (None, Vec::new());
    let (mut part, history_count) = (LogPart::First, stores.len());
    for (replayed, (next_part, snapshot)) in stores.into_iter().zip(snapshots) {
        let (sender, durable_counts) = crossbeam_channel::unbounded();
        let send_count = move |count| drop(sender.send(count));
        let role = match writers.len() + 1 == history_count {
            true => StoreRole::LastHistory,
            false => StoreRole::EarlierHistory,
        };
        let store = replayed.start_threads(lock.clone(), history, role, send_count)?;
        let (target, target_block) =
            (snapshot.state().compute_history_id(), snapshot.state().tip());
        // J6: the stream heads of a `resume` may be false.
        let state = snapshot.state();
        let is_keyless =
            !next_part.is_inserted() && !state.streams().may_have_keys(state.committee());
        let keyless_size = if is_keyless { target.size } else { 0 };
        history = Some(History { ledger: store.ledger.clone(), snapshot, keyless_size });
        let record_count = 0;
        writers.push(HistoryWriter {
            store,
            part,
            next_part,
            target,
            target_block,
            durable_counts,
            record_count,
            durable_count: 0,
            queued_commits: Vec::new(),
        });
        part = next_part;
    }
    let ledger_writers = writers.iter_mut().map(|writer| &mut writer.store.ledger_writer);
    LedgerWriter::start_archive_threads(&mut Vec::from_iter(ledger_writers))?;
    let store = last_store.start_threads(lock, history, StoreRole::Current, on_durable)?;
    Ok((store, writers, deferred.into_iter().flatten().collect()))
}

/// Replays the first part and that of each of `snapshots`, in parallel.
fn replay_parts(
    data_directory: &Path,
    lock: &Arc<file::DirectoryLock>,
    genesis: &Committee,
    snapshots: &[(LogPart, JoinSnapshot)],
    options: &StorageOptions,
) -> Result<Vec<(ReplayedStore, Option<DeferredReplay>)>, StorageError> {
    let empty_state = CommittedState::new(genesis.clone());
    let joined = snapshots.iter().map(|(part, snapshot)| (*part, snapshot.state()));
    let parts = [(LogPart::First, &empty_state)].into_iter().chain(joined);
    thread::scope(|scope| {
        let start_replay = |(index, (part, state))| {
            let options = divide_options(options, part, index, snapshots.len());
            let is_last = index == snapshots.len();
            let replay =
                move || replay_or_defer(data_directory, lock, (part, is_last), state, options);
            thread::Builder::new().spawn_scoped(scope, replay).map_err(StorageError::ThreadSpawn)
        };
        let threads: Vec<_> = parts.enumerate().map(start_replay).collect();
        threads.into_iter().map(|thread| thread?.join().expect("a replay has panicked")).collect()
    })
}

/// Returns the options of `part`, which is history if its `index` is below `join_count`.
fn divide_options(
    options: &StorageOptions,
    part: LogPart,
    index: usize,
    join_count: usize,
) -> StorageOptions {
    let mut options = options.clone();
    if let Some(archive) = options.archive.as_mut().filter(|_| join_count > 0) {
        let history_bytes = archive.max_local_bytes / HISTORY_SHARE_DIVISOR;
        archive.max_local_bytes = match index < join_count {
            true => history_bytes / join_count as u64,
            false => archive.max_local_bytes - history_bytes,
        };
        archive.node_name = part.extend_node_name(&archive.node_name);
    }
    options
}

/// Whether `history` has every commit of `joined`, and a later block than any of it. An older version
/// ignores later parts, so if it has run on this directory, `history` has the node's last vote.
fn has_overtaken(history: &Recovery, joined: &Recovered) -> bool {
    let find_last_slot = |log: &Recovered| {
        let blocks = log.uncommitted_blocks.iter().map(|it| &it.block).chain(&log.recent_blocks);
        let slots = blocks.map(|block| (block.header.view, block.header.height));
        (log.state.committee().epoch(), slots.max())
    };
    !history.log_end.is_history_end()
        && !have_conflicting_epochs(history.recovered.state.epochs(), joined.state.epochs())
        && !contradicts_block(
            &history.recovered,
            joined.state.committee().epoch(),
            joined.state.tip(),
        )
        && history.recovered.state.get_epoch_and_height() >= joined.state.get_epoch_and_height()
        && find_last_slot(&history.recovered) > find_last_slot(joined)
}

/// Whether the last committed blocks of `log` cannot be on one chain with `expected`, which is of `epoch`.
fn contradicts_block(log: &Recovered, epoch: Epoch, expected: BlockRef) -> bool {
    let blocks = log.list_committed_blocks();
    let mut refs = blocks.iter().map(|block| block.header.compute_ref()).chain([log.state.tip()]);
    log.state.committee().epoch() == epoch
        && refs.any(|BlockRef { height, digest, checkpoint }| match height.cmp(&expected.height) {
            Ordering::Equal => digest != expected.digest,
            _ if checkpoint.size == expected.checkpoint.size => checkpoint != expected.checkpoint,
            order => order != checkpoint.size.cmp(&expected.checkpoint.size),
        })
}

/// The snapshot goes last, so that the next start repeats an interrupted removal.
fn remove_joined_part(data_directory: &Path, part: LogPart) -> Result<(), StorageError> {
    file::remove_directory(&part.get_path(data_directory, INDEX_DIRECTORY))?;
    for directory in ["", LOG_DIRECTORY] {
        let prefix = part.get_name_prefix(directory);
        let mut paths = file::list_directory(&data_directory.join(directory))?;
        paths.retain(|it| {
            it.file_name().is_some_and(|it| it.to_string_lossy().starts_with(&prefix))
        });
        paths.sort();
        paths.iter().rev().try_for_each(|path| file::remove_file(path))?;
    }
    list_snapshot_paths(data_directory, part).iter().try_for_each(|path| file::remove_file(path))
}

/// Extends one part of the history. Dropping the last one stops the history's archiver, scrubbers
/// and repairer.
pub struct HistoryWriter {
    store: Store,
    part: LogPart,
    /// The part that continues `target`.
    next_part: LogPart,
    target: SnapshotId,
    target_block: BlockRef,
    durable_counts: Receiver<Result<u64, StorageError>>,
    record_count: u64,
    durable_count: u64,
    /// Appended, and not yet readable.
    queued_commits: Vec<Commit>,
}

impl HistoryWriter {
    /// The history when the directory was opened.
    pub fn recovered(&self) -> &Recovered {
        &self.store.recovered
    }

    /// Names the snapshot that the history must reach.
    pub fn target(&self) -> SnapshotId {
        self.target
    }

    /// Whether the part ended below its target when the directory was opened.
    pub fn has_gap(&self) -> bool {
        self.recovered().state.get_epoch_and_height() < (self.target.epoch, self.target.height)
    }

    /// J4: whether the part had other blocks than those of its target when the directory was opened. The
    /// transfer compares only the blocks that it adds.
    pub fn contradicts_target(&self) -> bool {
        // J6: the height and the digest of a `resume` may be false.
        !self.is_target_inserted()
            && !self.is_part_inserted()
            && contradicts_block(self.recovered(), self.target.epoch, self.target_block)
    }

    /// Whether the target is from [`HistoryWriter::insert_part`], so that no quorum has attested it.
    pub fn is_target_inserted(&self) -> bool {
        self.next_part.is_inserted()
    }

    /// The same for the snapshot that this part continues.
    pub fn is_part_inserted(&self) -> bool {
        self.part.is_inserted()
    }

    /// After the part's last committed block.
    pub fn state(&self) -> &CommittedState {
        self.store.ledger_writer.state()
    }

    /// J6: makes the next [`crate::open`] add a part that continues `snapshot`, which must lie between
    /// this part's last block and its target.
    pub fn insert_part(
        &self,
        data_directory: &Path,
        snapshot: &JoinSnapshot,
    ) -> Result<(), StorageError> {
        let (epoch, height) = snapshot.state().get_epoch_and_height();
        let part = LogPart::Inserted { join_number: self.part.get_join_number(), epoch, height };
        write_join_snapshot(data_directory, part, snapshot)
    }

    /// Seals the last segment of the complete history, so that an archive gets every block, and ends the
    /// threads that write the part.
    pub fn seal(&mut self) -> Result<(), StorageError> {
        self.flush_commits()?;
        let end = self.store.log.seal_segment();
        while self.store.ledger.get_log_end() < end {
            self.receive_durable_count()?;
        }
        self.store.log.stop_threads();
        self.store.ledger_writer.release_segments(end);
        Ok(())
    }

    fn receive_durable_count(&self) -> Result<u64, StorageError> {
        self.durable_counts.recv().expect("the log's thread reports its end")
    }

    /// False while more history would take the space that the node needs in order to vote.
    pub fn has_space(&self) -> bool {
        self.store.ledger.space().measure_shortfall_bytes(HISTORY_RESERVE_COUNT) == 0
    }

    /// Returns once `commits` are durable and readable. An error is fatal (R5).
    pub fn append_commits(&mut self, commits: &[Commit]) -> Result<(), StorageError> {
        self.queue_commits(commits.to_vec())?;
        self.flush_commits()
    }

    /// Starts to write `commits`, and returns once those of the previous call are durable and readable. The
    /// caller's work on the next ones then overlaps this write.
    pub fn queue_commits(&mut self, commits: Vec<Commit>) -> Result<(), StorageError> {
        let (previous_count, records) =
            (self.record_count, Vec::from_iter(commits.iter().flat_map(Commit::iter_records)));
        self.record_count += records.len() as u64;
        self.store.log.append(records);
        self.wait_for_records(previous_count)?;
        let previous = std::mem::replace(&mut self.queued_commits, commits);
        previous.iter().try_for_each(|commit| self.store.ledger_writer.apply_commit(commit))
    }

    /// Returns once all queued commits are durable and readable.
    pub fn flush_commits(&mut self) -> Result<(), StorageError> {
        if self.queued_commits.is_empty() { Ok(()) } else { self.queue_commits(Vec::new()) }
    }

    /// Returns once `records` are durable.
    fn append_records(&mut self, records: Vec<LogRecord>) -> Result<(), StorageError> {
        self.flush_commits()?;
        self.record_count += records.len() as u64;
        self.store.log.append(records);
        self.wait_for_records(self.record_count)
    }

    fn wait_for_records(&mut self, record_count: u64) -> Result<(), StorageError> {
        while self.durable_count < record_count {
            self.durable_count = self.receive_durable_count()?;
        }
        Ok(())
    }
}
