//! Lets a node start while the replay of a part of its log needs an unreachable archive.
//!
//! An empty *placeholder* store replaces that part for one run, and the part's files stay in place.
//! The node logs nothing to a placeholder, because the next start deletes it.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use nuvale_execution::{CommittedState, LogRecord};

use crate::file::{self, DirectoryLock};
use crate::layout::LogPart;
use crate::log::SegmentDirectory;
use crate::options::MIN_SEGMENT_BYTES;
use crate::store::ReplayedStore;
use crate::{
    ArchiveFault, LogItem, LogOffset, LogScanner, RecordKind, StorageError, StorageOptions,
};

const PLACEHOLDER_DIRECTORY: &str = "placeholder";
/// The last segment may be preallocated, and the one before it may have no block yet.
const SCANNED_SEGMENT_COUNT: usize = 3;

/// The parts whose replay [`crate::open`] defers if it needs an unreachable archive.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DeferrableParts {
    None,
    /// All but the last.
    History,
    /// Only for a node that may join (J3).
    All,
}

/// The replay of a part that a placeholder replaces.
pub struct DeferredReplay {
    /// Set for the last part: a ledger size that its newest certificates commit. The node must then
    /// neither log nor vote until it has joined from a snapshot of at least that size (J3).
    pub min_snapshot_size: Option<u64>,
    data_directory: PathBuf,
    part: LogPart,
    initial_state: CommittedState,
    options: StorageOptions,
    _lock: Arc<DirectoryLock>,
}

impl DeferredReplay {
    /// Waits for the archive, and builds the part's index, which the next [`crate::open`] uses.
    pub fn build_index(&self) -> Result<(), StorageError> {
        let Self { data_directory, part, initial_state, options, .. } = self;
        ReplayedStore::replay_log(data_directory, *part, initial_state, options.clone(), false)
            .map(drop)
    }
}

pub(super) fn remove_placeholders(data_directory: &Path) -> Result<(), StorageError> {
    file::remove_directory(&data_directory.join(PLACEHOLDER_DIRECTORY))
}

/// Returns the store of `part`, or else a placeholder with the deferred replay.
pub(super) fn replay_or_defer(
    data_directory: &Path,
    lock: &Arc<DirectoryLock>,
    (part, is_last): (LogPart, bool),
    initial_state: &CommittedState,
    options: StorageOptions,
) -> Result<(ReplayedStore, Option<DeferredReplay>), StorageError> {
    let is_deferrable = match options.deferrable_parts {
        DeferrableParts::None => false,
        DeferrableParts::History => !is_last,
        DeferrableParts::All => true,
    };
    let replay_log = |directory: &Path, options, limits_retries| {
        ReplayedStore::replay_log(directory, part, initial_state, options, limits_retries)
    };
    // Wrong or revoked credentials make an archive as unreachable as an outage does.
    let is_outage = |fault: ArchiveFault| fault.is_transient() || fault == ArchiveFault::Denied;
    match replay_log(data_directory, options.clone(), is_deferrable) {
        Err(StorageError::Archive(error)) if is_deferrable && is_outage(error.fault) => {
            tracing::warn!(%error, ?part, "starting without this part of the log until its archive returns");
        }
        result => return Ok((result?, None)),
    }
    let options = StorageOptions { replay_progress: Arc::default(), ..options };
    let ledger_id = initial_state.epochs().ledger_id();
    let (segments, _) = SegmentDirectory::open(data_directory, part, ledger_id, &options)?;
    let min_snapshot_size = is_last.then(|| read_logged_size(&segments)).transpose()?;

    let placeholder_directory = data_directory.join(PLACEHOLDER_DIRECTORY);
    file::create_directory(&placeholder_directory)?;
    let placeholder_options = StorageOptions {
        segment_bytes: MIN_SEGMENT_BYTES,
        // The scrubber of the history's last part also reads the earlier parts.
        scrub_bytes_per_second: if is_last { Some(0) } else { options.scrub_bytes_per_second },
        archive: None,
        ..options.clone()
    };
    let placeholder = replay_log(&placeholder_directory, placeholder_options, false)?;
    let deferred = DeferredReplay {
        min_snapshot_size,
        data_directory: data_directory.into(),
        part,
        initial_state: initial_state.clone(),
        options,
        _lock: lock.clone(),
    };
    Ok((placeholder, Some(deferred)))
}

/// Reads only local segments. S4: a certificate of either path commits its header's `prepared` block.
fn read_logged_size(segments: &SegmentDirectory) -> Result<u64, StorageError> {
    let mut logged_size = 0;
    for index in segments.list_segments()?.into_iter().rev().take(SCANNED_SEGMENT_COUNT) {
        let scanner = LogScanner::new(segments.clone(), LogOffset::from_segment(index));
        for item in scanner.stop_at(LogOffset::from_segment(index + 1)) {
            if let LogItem::Record(record) = item?
                && record.kind == RecordKind::Certificate
                && let Ok(Some(LogRecord::Certificate(certificate))) = record.decode()
            {
                logged_size = logged_size.max(certificate.header.prepared.checkpoint.size);
            }
        }
    }
    Ok(logged_size)
}
