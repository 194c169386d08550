//! The snapshot, from which a restart replays only the end of the log.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_execution::{Commit, CommittedState};
use nuvale_types::{Committee, VoteProof};

use crate::error::IoContext;
use crate::index::{IndexFiles, IndexState};
use crate::log::LogId;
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
    /// The snapshot of the empty ledger, from which the whole log is replayed.
    pub fn from_genesis(genesis: &Committee) -> Self {
        Self {
            replay_offset: LogOffset::START,
            log_end: LogOffset::START,
            last_vote: None,
            index: IndexState::default(),
            state: CommittedState::new(genesis.clone()),
        }
    }

    /// Returns `None` if the snapshot is missing, damaged or of another log.
    pub fn read(
        files: &IndexFiles,
        log_id: LogId,
        genesis: &Committee,
    ) -> Result<Option<Self>, StorageError> {
        let path = get_path(files);
        let bytes = match file::read_envelope_file(&path) {
            Err(error) if error.is_not_found() => return Ok(None),
            bytes => bytes?,
        };
        let decoded =
            file::decode_envelope::<(LogId, Snapshot<Vec<u8>>)>(SNAPSHOT_MAGIC, &bytes, &path)?;
        Ok(decoded.filter(|(actual, _)| *actual == log_id).and_then(|(_, snapshot)| {
            let state = CommittedState::decode(genesis.clone(), &snapshot.state).ok()?;
            Some(snapshot.with_state(state))
        }))
    }

    /// The log and the table files must be durable as far as the snapshot refers to them.
    pub fn write(self, files: &IndexFiles, log_id: LogId) -> Result<(), StorageError> {
        let state = self.state.encode();
        let bytes = file::encode_envelope(SNAPSHOT_MAGIC, &(log_id, self.with_state(state)));
        file::write_atomically(&get_path(files), &bytes)
    }

    pub fn remove(files: &IndexFiles) -> Result<(), StorageError> {
        let path = get_path(files);
        match fs::remove_file(&path).context("remove", &path) {
            Err(error) if error.is_not_found() => Ok(()),
            result => result.and_then(|()| file::sync_parent(&path)),
        }
    }
}

fn get_path(files: &IndexFiles) -> PathBuf {
    files.directory.join("snapshot")
}
