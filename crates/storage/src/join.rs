//! The data directory of a node that has joined from a snapshot (J3).
//!
//! Its log has two parts of the same format. The joined part has the blocks after the snapshot. The
//! first part keeps the *history*, which starts at genesis like any log, and grows up to the snapshot.

mod copies;
mod snapshot_file;

use std::path::Path;
use std::sync::Arc;
use std::thread;

use crossbeam_channel::Receiver;
use nuvale_execution::{Commit, CommittedState, Recovered, SnapshotId};
use nuvale_types::Committee;

pub use snapshot_file::install_join_snapshot;
use snapshot_file::{list_snapshot_paths, read_join_snapshot};

use crate::file_id::{INDEX_DIRECTORY, LOG_DIRECTORY};
use crate::layout::{JOINED_NAME_SUFFIX, LogPart};
use crate::ledger::History;
use crate::recovery::Recovery;
use crate::store::{ReplayedStore, Store};
use crate::{StorageError, StorageOptions, file};

/// The history gets one part in this many of the archive's `max_local_bytes`.
const HISTORY_SHARE_DIVISOR: u64 = 4;
/// The history leaves this many times the log's reserve of disk space.
const HISTORY_RESERVE_COUNT: u64 = 4;

/// Returns the store that the node appends to, and the writer of its history if it has joined.
pub(crate) fn open_stores(
    data_directory: &Path,
    lock: Arc<file::DirectoryLock>,
    genesis: Committee,
    options: StorageOptions,
    on_durable: impl FnMut(Result<u64, StorageError>) + Send + 'static,
) -> Result<(Store, Option<HistoryWriter>), StorageError> {
    let replay_log = |part, state: &CommittedState, options| {
        ReplayedStore::replay_log(data_directory, part, state, options)
    };
    let empty_state = CommittedState::new(genesis.clone());
    if let Some(snapshot) = read_join_snapshot(data_directory, &genesis)? {
        // This replaces a damaged copy.
        install_join_snapshot(data_directory, &snapshot)?;
        let [history_options, joined_options] = divide_options(&options);
        let (history, joined) = thread::scope(|scope| {
            let history = scope.spawn(|| replay_log(LogPart::First, &empty_state, history_options));
            let joined = replay_log(LogPart::Joined, snapshot.state(), joined_options);
            (history.join().expect("the history's replay has panicked"), joined)
        });
        let (history, joined) = (history?, joined?);
        if !has_overtaken(&history.recovery, &joined.recovery.recovered) {
            let (sender, durable_counts) = crossbeam_channel::unbounded();
            let send_count = move |count| drop(sender.send(count));
            let store = history.start_threads(lock.clone(), None, send_count)?;
            let target = snapshot.state().compute_snapshot_id();
            let history = History { ledger: store.ledger.clone(), snapshot };
            let writer = HistoryWriter { store, target, durable_counts, record_count: 0 };
            return Ok((joined.start_threads(lock, Some(history), on_durable)?, Some(writer)));
        }
        tracing::warn!("the log from genesis is newer than log/joined-*: removing those files");
        remove_joined_part(data_directory)?;
    }
    let store = replay_log(LogPart::First, &empty_state, options)?;
    Ok((store.start_threads(lock, None, on_durable)?, None))
}

/// Returns the options of the history and of the joined part.
fn divide_options(options: &StorageOptions) -> [StorageOptions; 2] {
    let mut parts = [options.clone(), options.clone()];
    if let [Some(history), Some(joined)] = parts.each_mut().map(|part| part.archive.as_mut()) {
        history.max_local_bytes /= HISTORY_SHARE_DIVISOR;
        joined.max_local_bytes -= history.max_local_bytes;
        joined.node_name += JOINED_NAME_SUFFIX;
    }
    parts
}

/// Whether `history` has every commit of `joined`, and a later block than any of it. Version 0.1.0
/// ignores the joined part, so if it has run on this directory, `history` has the node's last vote.
fn has_overtaken(history: &Recovery, joined: &Recovered) -> bool {
    let find_last_slot = |log: &Recovered| {
        let blocks = log.uncommitted_blocks.iter().map(|it| &it.block).chain(&log.recent_blocks);
        let slots = blocks.map(|block| (block.header.view, block.header.height));
        (log.state.committee().epoch(), slots.max())
    };
    !history.log_end.is_history_end()
        && history.recovered.state.get_epoch_and_height() >= joined.state.get_epoch_and_height()
        && find_last_slot(&history.recovered) > find_last_slot(joined)
}

/// The snapshot goes last, so that the next start repeats an interrupted removal.
fn remove_joined_part(data_directory: &Path) -> Result<(), StorageError> {
    file::remove_directory(&LogPart::Joined.get_path(data_directory, INDEX_DIRECTORY))?;
    for directory in ["", LOG_DIRECTORY] {
        let prefix = LogPart::Joined.get_name_prefix(directory);
        let mut paths = file::list_directory(&data_directory.join(directory))?;
        paths
            .retain(|it| it.file_name().is_some_and(|it| it.to_string_lossy().starts_with(prefix)));
        paths.sort();
        paths.iter().rev().try_for_each(|path| file::remove_file(path))?;
    }
    list_snapshot_paths(data_directory).iter().try_for_each(|path| file::remove_file(path))
}

/// Extends the history. Dropping it stops the history's scrubber and archiver.
pub struct HistoryWriter {
    store: Store,
    target: SnapshotId,
    durable_counts: Receiver<Result<u64, StorageError>>,
    record_count: u64,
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

    /// Seals the last segment of the complete history, so that an archive gets every block.
    pub fn seal(&mut self) -> Result<(), StorageError> {
        let end = self.store.log.seal_segment();
        while self.store.ledger.get_log_end() < end {
            self.receive_durable_count()?;
        }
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
        let records: Vec<_> = commits.iter().flat_map(Commit::iter_records).collect();
        let mut durable_count = self.record_count;
        self.record_count += records.len() as u64;
        self.store.log.append(records);
        while durable_count < self.record_count {
            durable_count = self.receive_durable_count()?;
        }
        commits.iter().try_for_each(|commit| self.store.ledger_writer.apply_commit(commit))
    }
}
