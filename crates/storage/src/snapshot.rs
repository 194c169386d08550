//! The snapshot, from which a restart replays only the end of the log.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_execution::{Commit, CommittedState};
use nuvale_types::{Committee, VoteProof};

use crate::file_id::FileId;
use crate::index::{IndexFiles, IndexState, TableId};
use crate::log::{LogId, SegmentDirectory};
use crate::{LogOffset, StorageError, file};

const SNAPSHOT_MAGIC: [u8; 8] = *b"NUVALSNP";
/// Replay verifies a certificate per block, which takes as long as hashing this many bytes.
const BLOCK_COST_BYTES: usize = 128 << 10;
/// The same for the salt, the Merkle nodes and the index rows of an entry.
const ENTRY_COST_BYTES: usize = 512;

/// The work of replaying `commit`, in the unit of `snapshot_interval_bytes`.
pub(crate) fn estimate_replay_cost(commit: &Commit) -> u64 {
    let costs = commit.blocks.iter().map(|block| {
        let entry_count: usize =
            block.iter_appended().map(|(_, submission)| submission.leaf_hashes().len()).sum();
        BLOCK_COST_BYTES + block.full_block.get_batch_bytes() + ENTRY_COST_BYTES * entry_count
    });
    costs.sum::<usize>() as u64
}

/// `State` is a [`CommittedState`] or its encoding.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Snapshot<State = CommittedState> {
    /// At or before the first record that `Replay::new` needs for `state`.
    pub replay_offset: LogOffset,
    /// The end of the log when the snapshot was captured. It was durable before this was written.
    pub log_end: LogOffset,
    pub last_vote: Option<Arc<VoteProof>>,
    pub index: IndexState,
    pub state: State,
}

impl<State> Snapshot<State> {
    fn with_state<Other>(self, state: Other) -> Snapshot<Other> {
        let Self { replay_offset, log_end, last_vote, index, .. } = self;
        Snapshot { replay_offset, log_end, last_vote, index, state }
    }
}

impl Snapshot {
    /// The snapshot from which the whole log is replayed.
    pub fn from_initial_state(state: &CommittedState) -> Self {
        Self {
            replay_offset: LogOffset::START,
            log_end: LogOffset::START,
            last_vote: None,
            index: IndexState::new(state),
            state: state.clone(),
        }
    }

    /// Returns `None` if the snapshot is missing, damaged or of another log.
    pub fn read(
        files: &IndexFiles,
        log_id: LogId,
        genesis: &Committee,
    ) -> Result<Option<Self>, StorageError> {
        let path = get_path(files);
        match file::read_envelope_file(&path) {
            Err(error) if error.is_not_found() => Ok(None),
            bytes => Self::decode(&bytes?, &path, log_id, genesis),
        }
    }

    /// The newest intact snapshot in the archive that `is_early_enough`, a monotonic predicate.
    pub fn find_archived(
        segments: &SegmentDirectory,
        genesis: &Committee,
        is_early_enough: impl Fn(&Self) -> bool,
    ) -> Result<Option<Self>, StorageError> {
        let Some(archive) = &segments.tiers.archive else { return Ok(None) };
        let is_snapshot = |file: &FileId| matches!(file, FileId::Snapshot(_));
        let mut candidates: Vec<_> = archive.get_files().iter_files().filter(is_snapshot).collect();
        let mut newest = None;
        while !candidates.is_empty() {
            let middle = candidates.len() / 2;
            let file = candidates.remove(middle);
            let bytes = match archive.open_file(file).read(0, usize::MAX) {
                Err(error) if error.fault.is_damage() => continue,
                bytes => bytes?,
            };
            match Self::decode(&bytes, &segments.tiers.get_path(file), segments.log_id, genesis)? {
                Some(snapshot) if is_early_enough(&snapshot) => {
                    newest = Some(snapshot);
                    candidates.drain(..middle);
                }
                _ => candidates.truncate(middle),
            }
        }
        Ok(newest)
    }

    fn decode(
        bytes: &[u8],
        path: &Path,
        log_id: LogId,
        genesis: &Committee,
    ) -> Result<Option<Self>, StorageError> {
        let decoded =
            file::decode_envelope::<(LogId, Snapshot<Vec<u8>>)>(SNAPSHOT_MAGIC, bytes, path)?;
        Ok(decoded.filter(|(actual, _)| *actual == log_id).and_then(|(_, snapshot)| {
            let state = CommittedState::decode(genesis.clone(), &snapshot.state).ok()?;
            Some(snapshot.with_state(state))
        }))
    }

    pub fn encode(self, log_id: LogId) -> Vec<u8> {
        let state = self.state.encode();
        file::encode_envelope(SNAPSHOT_MAGIC, &(log_id, self.with_state(state)))
    }

    pub fn get_bounds(&self) -> SnapshotBounds {
        SnapshotBounds {
            replay_segment: self.replay_offset.segment,
            last_segment: self.log_end.segment,
            page_counts: TableId::iter_all().map(|id| self.index.get_page_count(id)).collect(),
        }
    }

    /// The log and the table files must be durable as far as the snapshot refers to them.
    pub fn write(files: &IndexFiles, encoded: &[u8]) -> Result<(), StorageError> {
        file::write_atomically(&get_path(files), encoded)
    }

    pub fn remove(files: &IndexFiles) -> Result<(), StorageError> {
        file::remove_file(&get_path(files))
    }
}

/// How much of the log and the tables a snapshot covers.
#[derive(Clone, PartialEq)]
pub(crate) struct SnapshotBounds {
    /// A restart reads no earlier segment.
    pub replay_segment: u32,
    /// No row refers to a later segment.
    pub last_segment: u32,
    /// The full pages of each table.
    pub page_counts: Vec<u64>,
}

fn get_path(files: &IndexFiles) -> PathBuf {
    files.directory.join("snapshot")
}
