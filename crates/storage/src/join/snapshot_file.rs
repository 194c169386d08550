//! The stored snapshots, which the joined parts of the log continue.

use std::path::{Path, PathBuf};

use nuvale_execution::{CommittedState, JoinSnapshot, RECENT_BLOCK_COUNT, Replay};
use nuvale_types::{Committee, EpochChain};

use crate::archive::Manifest;
use crate::envelope::FileKind;
use crate::file_id::{FileId, LOG_DIRECTORY};
use crate::layout::LogPart;
use crate::{LogItem, LogOffset, LogReader, StorageError, file};

const SNAPSHOT_FILE_KIND: FileKind = FileKind::new(b"NUVALJOI", 1);

/// Two copies, because the joined part cannot be replayed without one.
pub(crate) fn list_snapshot_paths(data_directory: &Path, part: LogPart) -> [PathBuf; 2] {
    ["", LOG_DIRECTORY]
        .map(|directory| data_directory.join(directory).join(part.get_snapshot_name()))
}

/// Makes the next [`crate::open`] start from `snapshot`, which must be above the committed tip. The
/// node must log nothing more until then. One rename decides it, and no file is removed.
pub fn install_join_snapshot(
    data_directory: &Path,
    snapshot: &JoinSnapshot,
) -> Result<(), StorageError> {
    let last_part = LogPart::list_joined(data_directory)?.pop_last().unwrap_or(LogPart::First);
    write_join_snapshot(data_directory, last_part.get_successor(), snapshot)
}

pub(crate) fn encode_snapshot_file(snapshot: &JoinSnapshot) -> Vec<u8> {
    SNAPSHOT_FILE_KIND.encode(&snapshot.encode())
}

pub(super) fn write_join_snapshot(
    data_directory: &Path,
    part: LogPart,
    snapshot: &JoinSnapshot,
) -> Result<(), StorageError> {
    file::create_directory(&data_directory.join(LOG_DIRECTORY))?;
    let bytes = encode_snapshot_file(snapshot);
    let is_intact = |path: &PathBuf| file::read_envelope_file(path).is_ok_and(|it| it == bytes);
    let paths = list_snapshot_paths(data_directory, part);
    for path in paths.iter().filter(|path| !is_intact(path)) {
        match file::write_atomically(path, &bytes) {
            // One copy decides the join, and a later start writes the other.
            Err(error) if error.is_out_of_space() && paths.iter().any(is_intact) => {}
            result => result?,
        }
    }
    Ok(())
}

/// Returns each joined part with its snapshot, oldest first. Replaces damaged and missing copies.
pub(super) fn load_join_snapshots(
    data_directory: &Path,
    genesis: &Committee,
) -> Result<Vec<(LogPart, JoinSnapshot)>, StorageError> {
    let (mut snapshots, mut epochs) = (Vec::new(), EpochChain::from_committee(genesis.clone()));
    // J7: whether the previous part continues the snapshot of a loss, from which no node votes.
    let mut follows_loss = false;
    for part in LogPart::list_joined(data_directory)? {
        let get_path = |name: &str| part.get_path(data_directory, name);
        let snapshot = match read_join_snapshot(data_directory, part, &epochs)? {
            Some(snapshot) => {
                follows_loss = part.is_inserted();
                snapshot
            }
            None if file::is_present(&get_path(&FileId::Segment(0).to_string()))?
                || Manifest::read(data_directory, part)?.is_some() =>
            {
                derive_join_snapshot(data_directory, part, snapshots.last(), genesis)?
                    .filter(|_| part.is_inserted() || !follows_loss)
                    .ok_or_else(|| StorageError::UnusableJoinSnapshot(get_path(LOG_DIRECTORY)))?
            }
            None => continue,
        };
        write_join_snapshot(data_directory, part, &snapshot)?;
        epochs = snapshot.state().epochs().clone();
        snapshots.push((part, snapshot));
    }
    Ok(snapshots)
}

/// The first copy that matches its checksum, for [`JoinSnapshot::decode`].
pub(super) fn read_encoded_snapshot(
    data_directory: &Path,
    part: LogPart,
) -> Result<Option<Vec<u8>>, StorageError> {
    let paths = list_snapshot_paths(data_directory, part);
    paths.iter().find_map(|path| read_snapshot_file(path).transpose()).transpose()
}

fn read_snapshot_file(path: &Path) -> Result<Option<Vec<u8>>, StorageError> {
    let Some(bytes) = file::find_envelope_file(path)? else { return Ok(None) };
    SNAPSHOT_FILE_KIND.decode(&bytes, path)
}

/// Returns `None` if no copy is intact.
pub(super) fn read_join_snapshot(
    data_directory: &Path,
    part: LogPart,
    known_epochs: &EpochChain,
) -> Result<Option<JoinSnapshot>, StorageError> {
    for path in &list_snapshot_paths(data_directory, part) {
        if let Some(encoded) = read_snapshot_file(path)?
            && let Ok(snapshot) = JoinSnapshot::decode_stored(known_epochs, &encoded)
            && (part.is_inserted() || snapshot.has_recent_blocks())
        {
            return Ok(Some(snapshot));
        }
    }
    Ok(None)
}

/// Replays the `previous` part, or else the first, up to the parent of the first block of `part`, so that
/// segments alone restore a node. Returns `None` if that part lacks the parent.
fn derive_join_snapshot(
    data_directory: &Path,
    part: LogPart,
    previous: Option<&(LogPart, JoinSnapshot)>,
    genesis: &Committee,
) -> Result<Option<JoinSnapshot>, StorageError> {
    tracing::warn!("there is no intact {}: deriving it from the history", part.get_snapshot_name());
    let first = LogReader::open_part(data_directory, part, &[])?.find_first_header()?;
    let Some(tip_digest) = first.map(|header| header.parent) else { return Ok(None) };
    let (previous_part, mut state, mut chain) = match previous {
        Some((part, it)) => (*part, it.state().clone(), it.get_recent_blocks().to_vec()),
        None => (LogPart::First, CommittedState::new(genesis.clone()), Vec::new()),
    };
    let mut replay = Replay::new(state.clone());
    for item in LogReader::open_part(data_directory, previous_part, &[])?.scan(LogOffset::START) {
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
