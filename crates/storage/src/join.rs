//! The data directory of a node that has joined from a snapshot (J3).
//!
//! It holds two stores of the same format. `joined/` has the blocks after the snapshot. The directory
//! itself keeps the *history*, which starts at genesis like any other log, and grows up to the snapshot.

use std::path::{Path, PathBuf};

use crossbeam_channel::Receiver;
use nuvale_execution::{Commit, JoinSnapshot, Recovered, SnapshotId};
use nuvale_types::{Committee, Header, Height};

use crate::file_id::{FileId, LOG_DIRECTORY};
use crate::ledger::History;
use crate::store::Store;
use crate::{
    LogItem, LogOffset, LogReader, RecordKind, StorageError, StorageOptions, StoredBlock, file,
};

const JOINED_DIRECTORY: &str = "joined";
/// Ends the node's name in the archive's prefix for the blocks after the snapshot.
const JOINED_NAME_SUFFIX: &str = "-joined";
const SNAPSHOT_MAGIC: [u8; 8] = *b"NUVALJOI";
/// Two copies, because the log of `joined/` cannot be replayed without one.
const SNAPSHOT_PATHS: [&str; 2] = ["join.snapshot", "log/join.snapshot"];
/// The history gets one part in this many of the archive's `max_local_bytes`.
const HISTORY_SHARE_DIVISOR: u64 = 4;
/// The history leaves this many times the log's reserve of disk space.
const HISTORY_RESERVE_COUNT: u64 = 4;

fn list_snapshot_paths(data_directory: &Path) -> [PathBuf; 2] {
    SNAPSHOT_PATHS.map(|name| data_directory.join(JOINED_DIRECTORY).join(name))
}

/// Makes the next [`crate::open`] start from `snapshot`, which must be above the committed tip. The
/// node must log nothing more until then. One rename decides it, and no file is removed.
pub fn install_join_snapshot(
    data_directory: &Path,
    snapshot: &JoinSnapshot,
) -> Result<(), StorageError> {
    let directory = data_directory.join(JOINED_DIRECTORY);
    file::create_directory(&directory)?;
    file::create_directory(&directory.join(LOG_DIRECTORY))?;
    let bytes = file::encode_envelope(SNAPSHOT_MAGIC, &snapshot.encode());
    let paths = list_snapshot_paths(data_directory).into_iter();
    paths
        .filter(|path| file::read_envelope_file(path).ok().as_ref() != Some(&bytes))
        .try_for_each(|path| file::write_atomically(&path, &bytes))
}

/// Returns `None` if the node has not joined from a snapshot.
pub(crate) fn read_join_snapshot(
    data_directory: &Path,
    genesis: &Committee,
) -> Result<Option<JoinSnapshot>, StorageError> {
    for path in list_snapshot_paths(data_directory).iter().filter(|path| path.exists()) {
        let bytes = file::read_envelope_file(path)?;
        if let Some(encoded) = file::decode_envelope::<Vec<u8>>(SNAPSHOT_MAGIC, &bytes, path)?
            && let Ok(snapshot) = JoinSnapshot::decode(genesis.clone(), &encoded)
        {
            return Ok(Some(snapshot));
        }
    }
    let directory = data_directory.join(JOINED_DIRECTORY);
    match FileId::list_local(&directory, LOG_DIRECTORY) {
        Ok(segments) if !segments.is_empty() => Err(StorageError::UnusableJoinSnapshot(directory)),
        Err(error) if !error.is_not_found() => Err(error),
        _ => Ok(None),
    }
}

pub(crate) fn open_stores(
    data_directory: &Path,
    lock: file::DirectoryLock,
    genesis: &Committee,
    snapshot: JoinSnapshot,
    mut options: StorageOptions,
    on_durable: impl FnMut(Result<u64, StorageError>) + Send + 'static,
) -> Result<(Store, HistoryWriter), StorageError> {
    // This replaces a damaged copy.
    install_join_snapshot(data_directory, &snapshot)?;
    let mut history_options = options.clone();
    if let Some((history, joined)) = history_options.archive.as_mut().zip(options.archive.as_mut())
    {
        history.max_local_bytes /= HISTORY_SHARE_DIVISOR;
        joined.max_local_bytes -= history.max_local_bytes;
        joined.node_name += JOINED_NAME_SUFFIX;
    }
    let (sender, durable_counts) = crossbeam_channel::unbounded();
    let send_count = move |count| drop(sender.send(count));
    let store = Store::open(data_directory, lock, genesis, None, &history_options, send_count)?;
    let target = snapshot.state().compute_snapshot_id();
    let history = History { ledger: store.ledger.clone(), snapshot };

    let directory = data_directory.join(JOINED_DIRECTORY);
    let lock = file::DirectoryLock::acquire(&directory)?;
    let joined = Store::open(&directory, lock, genesis, Some(history), &options, on_durable)?;
    Ok((joined, HistoryWriter { store, target, durable_counts, record_count: 0 }))
}

impl LogReader {
    /// Opens the logs of a data directory in the order of their blocks. The second, if the node has
    /// joined, may repeat the last blocks of the first. Fails if there is a gap between them.
    pub fn open_all(data_directory: &Path) -> Result<Vec<Self>, StorageError> {
        let history = Self::open(data_directory)?;
        let joined = match Self::open(&data_directory.join(JOINED_DIRECTORY)) {
            Err(StorageError::NoLog(_)) => return Ok(vec![history]),
            joined => joined?,
        };
        let is_complete = history.is_continued_by(&joined)?;
        is_complete.then(|| vec![history, joined]).ok_or(StorageError::MissingHistory)
    }

    /// Like [`LogReader::open_all`] for each copy in the archive at `url`. A copy ends at a gap.
    pub fn open_archived_copies(url: &str) -> Result<Vec<(String, Vec<Self>)>, StorageError> {
        let get_name = |url: &str| url.rsplit_once('-').unwrap_or_default().0.to_owned();
        let (mut joined, histories): (Vec<_>, Vec<_>) = (Self::open_archive(url)?.into_iter())
            .partition(|(url, _)| get_name(url).ends_with(JOINED_NAME_SUFFIX));
        if histories.is_empty() {
            return Err(StorageError::MissingHistory);
        }
        let mut copies = Vec::new();
        for (url, history) in histories {
            let copy_count = copies.len();
            for (joined_url, log) in std::mem::take(&mut joined) {
                let is_continued = get_name(&joined_url) == get_name(&url) + JOINED_NAME_SUFFIX
                    && history.is_continued_by(&log)?;
                match is_continued {
                    true => {
                        copies.push((format!("{url} and {joined_url}"), vec![history.clone(), log]))
                    }
                    false => joined.push((joined_url, log)),
                }
            }
            if copies.len() == copy_count {
                copies.push((url, vec![history]));
            }
        }
        Ok(copies)
    }

    /// Whether this log reaches the height of the parent of the first block of `joined`.
    fn is_continued_by(&self, joined: &Self) -> Result<bool, StorageError> {
        let decode_header = |item| match item {
            Ok(LogItem::Record(record)) if record.kind == RecordKind::Block => {
                StoredBlock::decode(record.body).ok().map(|stored| Ok(stored.block.header))
            }
            item => item.err().map(Err::<Header, _>),
        };
        let first = joined.scan(LogOffset::START).find_map(decode_header).transpose()?;
        let find_last = |index| self.scan_segment(index).filter_map(decode_header).last();
        let last = self.get_segment_range()?.rev().find_map(find_last).transpose()?;
        Ok(first.zip(last).is_some_and(|(first, last)| {
            let ends_epoch =
                first.height == Height(1) && last.checkpoint == first.prepared.checkpoint;
            ends_epoch || (last.epoch, last.height.next()) >= (first.epoch, first.height)
        }))
    }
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
