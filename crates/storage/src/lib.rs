//! A node's data directory: the log, the indexes and snapshot derived from it, and evidence.
//!
//! [`open`] recovers a directory and returns one handle per thread that uses it. [`LogReader`]
//! reads a directory without changing it. `docs/internals/storage.md` specifies the files.

mod archive;
mod attachments;
mod directory_guard;
mod disk;
mod envelope;
mod error;
mod evidence;
mod file;
mod file_id;
#[cfg(feature = "fixtures")]
pub mod fixtures;
mod index;
mod join;
mod layout;
mod ledger;
mod log;
mod log_gap;
mod options;
mod recovery;
mod replay_progress;
mod replayer;
mod runtime;
mod snapshot;
mod space;
mod spool;
mod statement_file;
mod store;
mod temporary_path;
mod tiers;
mod wipe;
mod worker;

use std::path::Path;
use std::sync::Arc;

use nuvale_execution::Recovered;
use nuvale_types::Committee;

pub use archive::{
    ArchiveError, ArchiveFault, ArchiveOptions, ArchiveStatus, initialize_archive, read_archive_id,
};
pub use attachments::{get_dirty_marker_file, read_unlogged_blocks};
pub use directory_guard::{check_data_directory, guard_data_directory};
pub use disk::PageIo;
pub use error::StorageError;
pub use evidence::{EvidenceStore, read_stored_evidence};
pub use file::create_directory;
pub use join::{
    DeferrableParts, DeferredReplay, HistoryWriter, LOSS_FILE_EXTENSION, OpenedLogPart,
    install_join_snapshot, list_loss_files, read_loss_file,
};
pub use ledger::{
    BlockPage, BlockSpan, CertifiedGroup, CopyVerifier, EntrySelector, HistoryScan, HistoryStatus,
    Holding, HoldingRange, Holdings, KeyOutcome, Leaf, Ledger, LedgerReader, LedgerWriter,
    MAX_READ_BLOCKS, SampledAnswer, StorageStatus, VerificationError, VerificationProgress,
};
pub use log::{
    Damage, DamageCause, DamagedBlock, Extent, LogItem, LogOffset, LogReader, LogScanner,
    LogWriter, RawRecord, RecordKind, ScannedItem, StoredBlock, scan_segment_file,
};
pub use options::StorageOptions;
pub use replay_progress::ReplayProgress;
pub use runtime::build_runtime_with_blocking_thread;
pub use space::{DiskSpace, DiskUsage};
pub use spool::Spool;
pub use statement_file::{StatementFile, StatementTable, install_statement_panic_hook};
use store::Store;
pub use wipe::{LockedDirectory, find_ledger_id, list_local_segments};
pub use worker::{lower_thread_priority, wait_for_worker_panic};

/// An open data directory. It stays locked until `log`, `ledger_writer` and `ledger` are dropped.
pub struct Storage {
    pub recovered: Recovered,
    /// R5: records that had been durable are damaged or missing, so `recovered` may be older than
    /// what the node has signed for.
    pub has_lost_records: bool,
    pub log: LogWriter,
    pub ledger_writer: LedgerWriter,
    pub ledger: Arc<Ledger>,
    pub evidence: EvidenceStore,
    /// One for each snapshot from which the node has joined, oldest first.
    pub history: Vec<HistoryWriter>,
    /// Of the parts that appear empty, oldest first. If there is any, nothing may be appended to `history`.
    pub deferred_replays: Vec<DeferredReplay>,
}

impl Storage {
    /// J7: whether the last part of the log continues the `resume` of a signed loss. Nothing then confirms the
    /// stream heads and `closed_until` of `recovered`, so the node must not vote from it.
    pub fn is_state_unconfirmed(&self) -> bool {
        self.history.last().is_some_and(HistoryWriter::is_target_inserted)
    }
}

/// Holds the lock of one data directory between calls of [`open_retaining_lock`].
#[derive(Default)]
pub struct RetainedLock(Option<Arc<file::DirectoryLock>>);

impl RetainedLock {
    fn acquire_lock(&mut self, directory: &Path) -> Result<Arc<file::DirectoryLock>, StorageError> {
        match &self.0 {
            // The storage of an earlier call is still open.
            Some(lock) if Arc::strong_count(lock) > 1 => {
                Err(StorageError::Locked(directory.into()))
            }
            Some(lock) => Ok(lock.clone()),
            None => Ok(self.0.insert(Arc::new(file::DirectoryLock::acquire(directory)?)).clone()),
        }
    }
}

/// Opens or creates the data directory of the ledger whose epoch 0 has the committee `genesis`.
///
/// The log's thread calls `on_durable` after each write with the number of records appended since
/// this call that are now durable. After an error it writes nothing more (R5).
pub fn open(
    directory: &Path,
    genesis: Committee,
    options: StorageOptions,
    on_durable: impl FnMut(Result<u64, StorageError>) + Send + 'static,
) -> Result<Storage, StorageError> {
    open_retaining_lock(directory, &mut RetainedLock::default(), genesis, options, on_durable)
}

/// Like [`open`], but after a failure `directory` stays locked until `retained_lock` is dropped.
pub fn open_retaining_lock(
    directory: &Path,
    retained_lock: &mut RetainedLock,
    genesis: Committee,
    options: StorageOptions,
    on_durable: impl FnMut(Result<u64, StorageError>) + Send + 'static,
) -> Result<Storage, StorageError> {
    options.validate()?;
    file::create_directory(directory)?;
    let lock = retained_lock.acquire_lock(directory)?;
    wipe::finish_wipe(directory)?;
    layout::flatten_nested_directory(directory)?;
    let (store, history, deferred_replays) =
        join::open_stores(directory, lock, genesis, options, on_durable)?;
    let Store { recovered, has_lost_records, log, ledger_writer, ledger } = store;
    let evidence = EvidenceStore::open(
        directory,
        recovered.state.epochs(),
        ledger.evidence_files.clone(),
        ledger.unwritten_evidence_files.clone(),
    )?;
    Ok(Storage {
        recovered,
        has_lost_records,
        log,
        ledger_writer,
        ledger,
        evidence,
        history,
        deferred_replays,
    })
}
