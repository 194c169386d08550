//! The stored snapshot, which the joined part of the log continues.

use std::path::{Path, PathBuf};

use nuvale_execution::{CommittedState, JoinSnapshot, RECENT_BLOCK_COUNT, Replay};
use nuvale_types::Committee;

use crate::archive::Manifest;
use crate::file_id::{FileId, LOG_DIRECTORY};
use crate::layout::{JOIN_SNAPSHOT_NAME, LogPart};
use crate::{LogItem, LogOffset, LogReader, StorageError, file};

const SNAPSHOT_MAGIC: [u8; 8] = *b"NUVALJOI";

/// Two copies, because the joined part cannot be replayed without one.
pub(super) fn list_snapshot_paths(data_directory: &Path) -> [PathBuf; 2] {
    ["", LOG_DIRECTORY].map(|directory| data_directory.join(directory).join(JOIN_SNAPSHOT_NAME))
}

/// Makes the next [`crate::open`] start from `snapshot`, which must be above the committed tip. The
/// node must log nothing more until then. One rename decides it, and no file is removed.
pub fn install_join_snapshot(
    data_directory: &Path,
    snapshot: &JoinSnapshot,
) -> Result<(), StorageError> {
    file::create_directory(&data_directory.join(LOG_DIRECTORY))?;
    let bytes = file::encode_envelope(SNAPSHOT_MAGIC, &snapshot.encode());
    let paths = list_snapshot_paths(data_directory).into_iter();
    paths
        .filter(|path| file::read_envelope_file(path).ok().as_ref() != Some(&bytes))
        .try_for_each(|path| file::write_atomically(&path, &bytes))
}

/// Returns `None` if the node has not joined from a snapshot.
pub(super) fn read_join_snapshot(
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
    let get_path = |name: &str| LogPart::Joined.get_path(data_directory, name);
    let has_joined_part = get_path(&FileId::Segment(0).to_string()).exists()
        || Manifest::read(data_directory, LogPart::Joined)?.is_some();
    let derive_snapshot = || {
        derive_join_snapshot(data_directory, genesis)?
            .ok_or_else(|| StorageError::UnusableJoinSnapshot(get_path(LOG_DIRECTORY)))
    };
    has_joined_part.then(derive_snapshot).transpose()
}

/// Replays the history up to the parent of the first joined block, so that segments alone restore a
/// node. Returns `None` if the history lacks that block.
fn derive_join_snapshot(
    data_directory: &Path,
    genesis: &Committee,
) -> Result<Option<JoinSnapshot>, StorageError> {
    tracing::warn!("there is no intact join.snapshot: deriving it from the whole history");
    let first = LogReader::open_part(data_directory, LogPart::Joined)?.find_first_header()?;
    let Some(tip_digest) = first.map(|header| header.parent) else { return Ok(None) };
    let mut state = CommittedState::new(genesis.clone());
    let (mut replay, mut chain) = (Replay::new(state.clone()), Vec::new());
    for item in LogReader::open(data_directory)?.scan(LogOffset::START) {
        let LogItem::Record(raw_record) = item? else { continue };
        let Ok(Some(record)) = raw_record.decode() else { continue };
        let Ok(commit) = replay.push_record(record) else { break };
        let Some(commit) = commit else { continue };
        chain.drain(..chain.len().saturating_sub(RECENT_BLOCK_COUNT as usize));
        for (index, block) in commit.blocks.iter().enumerate() {
            chain.push(block.full_block.block.clone());
            if block.full_block.id.digest == tip_digest {
                let state = state.apply_uncertified(&commit.blocks[..=index]);
                return Ok(JoinSnapshot::new(state, &chain));
            }
        }
        state.apply_commit(&commit);
        // The genesis block of an epoch is in no commit.
        if state.tip().digest == tip_digest {
            return Ok(JoinSnapshot::new(state, &chain));
        }
    }
    Ok(None)
}
