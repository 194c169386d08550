use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use nuvale_types::EpochChain;

use crate::disk::SystemPageIo;
use crate::{ArchiveOptions, DeferrableParts, PageIo, ReplayProgress, StorageError};

pub(crate) const MIN_SEGMENT_BYTES: u32 = 4096;
pub(crate) const MAX_SEGMENT_BYTES: u32 = 1 << 30;
const MIN_DEFAULT_SEGMENT_BYTES: u64 = 256 << 10;
const MIN_LOCAL_SEGMENT_COUNT: u64 = 16;

#[derive(Clone, Debug)]
pub struct StorageOptions {
    /// A segment is sealed after the record that reaches this length. From 4 KiB to 1 GiB.
    pub segment_bytes: u32,
    /// Bypasses the page cache where the file system allows it. Writes are synchronous either way.
    /// Turning it off doubles p99 at peak, so do that only to compare: see `journal/storage.md`.
    pub direct_io: bool,
    /// The replay work between snapshots, as bytes of log. Blocks and entries count extra.
    pub snapshot_interval_bytes: u64,
    /// The time between saves of the time index. After a crash, the headers of this period are read again.
    pub time_index_save_interval: Duration,
    /// The scrubber's read rate. 0 turns the scrubber off. By default it follows the stored size.
    pub scrub_bytes_per_second: Option<u64>,
    /// The pause between two passes of the scrubber.
    pub scrub_pause: Duration,
    /// The most damaged blocks, and the most damaged index pages, that are kept in memory. The others are
    /// found again in their files.
    pub max_queued_repairs: usize,
    pub page_io: Arc<dyn PageIo>,
    /// Bounds the local disk use. It is off because only the operator can name a store. Turn it on
    /// before the ledger outgrows the disk: see `journal/archive.md`.
    pub archive: Option<ArchiveOptions>,
    /// Without `archive`: where archived files are read if they are no longer at the manifest's URL.
    pub moved_archive_url: Option<String>,
    pub replay_progress: Arc<ReplayProgress>,
    /// Opening a log that has lost records fails with [`StorageError::LostRecords`], and changes neither
    /// the log nor what shows the loss. Any other log keeps its torn tail and its recorded end, because the
    /// caller may still refuse it, and takes no appends. It is off because a node fetches lost records from peers.
    pub refuses_lost_records: bool,
    /// By default none, because the caller must handle [`crate::Storage::deferred_replays`].
    pub deferrable_parts: DeferrableParts,
    /// Defers a replay after one retry of a read of the archive, instead of after one timeout, and
    /// fails one that cannot be deferred. It is off
    /// because a brief outage then omits a whole part: see
    /// `journal/bugs/bug-export-waited-for-deferred-history.md`.
    pub defers_after_one_retry: bool,
    /// A part of the log whose replay lacks damaged blocks keeps its later records, and is opened read-only
    /// up to those blocks. It is off because the caller must then append nothing, supply the blocks, call
    /// [`crate::Ledger::close_log_gaps`] and open the directory again.
    pub repairs_log_gaps: bool,
    /// J7: a replay that lacks a block looks for a signed loss here, and in `log/`. It then splits the log at that
    /// loss, despite `refuses_lost_records` and `repairs_log_gaps`.
    pub installed_loss_directory: Option<PathBuf>,
    /// C6: no log is split at a loss that a recovery of these epochs has dropped. A replay may not reach that recovery.
    pub known_epochs: Option<EpochChain>,
}

impl Default for StorageOptions {
    fn default() -> Self {
        Self {
            segment_bytes: 256 << 20,
            direct_io: true,
            snapshot_interval_bytes: 384 << 20,
            time_index_save_interval: Duration::from_secs(10),
            scrub_bytes_per_second: None,
            scrub_pause: Duration::from_secs(60),
            max_queued_repairs: 1 << 16,
            page_io: Arc::new(SystemPageIo),
            archive: None,
            moved_archive_url: None,
            replay_progress: Arc::default(),
            refuses_lost_records: false,
            deferrable_parts: DeferrableParts::None,
            defers_after_one_retry: false,
            repairs_log_gaps: false,
            installed_loss_directory: None,
            known_epochs: None,
        }
    }
}

impl StorageOptions {
    /// The defaults, with segments short enough that whole ones can meet `max_local_bytes`.
    pub fn from_archive(archive: ArchiveOptions) -> Self {
        let defaults = Self::default();
        let segment_bytes = (archive.max_local_bytes / MIN_LOCAL_SEGMENT_COUNT)
            .clamp(MIN_DEFAULT_SEGMENT_BYTES, defaults.segment_bytes.into());
        Self { segment_bytes: segment_bytes as u32, archive: Some(archive), ..defaults }
    }

    pub(crate) fn validate(&self) -> Result<(), StorageError> {
        if (MIN_SEGMENT_BYTES..=MAX_SEGMENT_BYTES).contains(&self.segment_bytes) {
            return Ok(());
        }
        Err(StorageError::InvalidOption(format!(
            "segment_bytes is {}, expected {MIN_SEGMENT_BYTES} to {MAX_SEGMENT_BYTES}",
            self.segment_bytes
        )))
    }
}
