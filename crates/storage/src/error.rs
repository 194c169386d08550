use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

use nuvale_types::{Epoch, Height, LedgerId};

use crate::{ArchiveError, LogOffset};

#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    #[error("cannot {operation} {path}: {cause}")]
    Io { operation: &'static str, path: PathBuf, cause: io::Error },
    #[error("cannot start a storage thread: {0}: raise the limit on threads or on memory")]
    ThreadSpawn(io::Error),
    #[error("another process uses the data directory {0}: stop it, or choose another directory")]
    Locked(PathBuf),
    #[error(
        "{path} belongs to ledger {actual}, expected {expected}: \
         use that ledger's cluster file, or another data directory"
    )]
    WrongLedger { path: PathBuf, actual: LedgerId, expected: LedgerId },
    #[error(
        "{path} has format version {version}, expected {expected}: use the release that wrote it, or a later one"
    )]
    UnsupportedVersion { path: PathBuf, version: u32, expected: u32 },
    #[error(
        "{path} is intact, but lacks the schema of version {version} ({cause}): use the release that wrote it"
    )]
    UnknownSchema { path: PathBuf, version: u32, cause: nuvale_types::VerifyError },
    #[error("{0} holds no log segment with a valid header: pass a node's data directory")]
    NoLog(PathBuf),
    #[error("its log has lost records: {0}")]
    LostRecords(String),
    #[error("invalid storage option: {0}")]
    InvalidOption(String),
    #[error("positions {positions:?} are not within the {size} committed leaves")]
    OutOfRange { positions: Range<u64>, size: u64 },
    #[error("the log is not yet written up to {0}: retry, or read from another node")]
    NotDurable(LogOffset),
    #[error("the node has not yet fetched this part of the history: read from another node")]
    MissingHistory,
    #[error(
        "the archive lacks the history before {0}, so that part cannot be checked: \
         wait until its node has fetched and archived the history, or audit another node's prefix"
    )]
    MissingArchivedHistory(String),
    #[error(
        "{0} lacks an intact join*.snapshot of this ledger: \
         restore one, or empty the data directory, so that the node joins again"
    )]
    UnusableJoinSnapshot(PathBuf),
    #[error(
        "{0} and log/joined-* are of two different joins: \
         move that directory away, and start the node with --restored"
    )]
    DuplicateJoinedLog(PathBuf),
    #[error(
        "{0} has a join*.snapshot without its log/joined*.segment: \
         copy every file of the node's log/"
    )]
    MissingJoinedLog(PathBuf),
    #[error("the read needs the disk, which its caller does not allow")]
    Interrupted,
    #[error("the node is still reading the times of earlier blocks")]
    IncompleteTimeIndex,
    #[error("the node has not indexed the envelopes of this part of the ledger: ask another node")]
    IncompleteEnvelopeIndex,
    #[error("the node has not indexed all idempotency keys that may count: ask another node")]
    IncompleteKeyIndex,
    #[error("block {height} of epoch {epoch} is damaged until repaired: read from another node")]
    DamagedBlock { epoch: Epoch, height: Height },
    #[error("page {page} of {path} is damaged until rebuilt: read from another node")]
    DamagedIndex { path: PathBuf, page: u64 },
    #[error(
        "the log has another intact record at {0} than the index says, so it is not yet repaired: \
         if this persists, stop the node and delete index/"
    )]
    StaleIndex(LogOffset),
    #[error(
        "the index locates the block at {0} before its parent, so reads can fail: \
         stop the node and delete index/, or wipe the node if it has an archive"
    )]
    MisorderedIndex(LogOffset),
    #[error(transparent)]
    Archive(#[from] ArchiveError),
    #[error("{0} and its copy are damaged: restore one from a backup, or empty the data directory")]
    DamagedManifest(PathBuf),
    #[error(
        "the archived history cannot be replayed: {0}: \
         empty the data directory, so that the node fetches the ledger from its peers"
    )]
    UnusableArchive(String),
}

/// Adds the operation and the path to an I/O error.
pub(crate) trait IoContext<T> {
    fn context(self, operation: &'static str, path: &Path) -> Result<T, StorageError>;
}

impl<T, E: Into<io::Error>> IoContext<T> for Result<T, E> {
    fn context(self, operation: &'static str, path: &Path) -> Result<T, StorageError> {
        self.map_err(|cause| StorageError::Io { operation, path: path.into(), cause: cause.into() })
    }
}

impl StorageError {
    /// Whether an archived object is missing, truncated or altered.
    pub fn is_archive_damage(&self) -> bool {
        matches!(self, Self::Archive(error) if error.fault.is_damage())
    }

    pub fn is_out_of_space(&self) -> bool {
        matches!(self, Self::Io { cause, .. } if nuvale_files::is_out_of_space(cause))
    }

    pub(crate) fn is_not_found(&self) -> bool {
        matches!(self, Self::Io { cause, .. } if cause.kind() == io::ErrorKind::NotFound)
    }
}
