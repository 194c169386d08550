//! Reading and repairing the committed ledger.

mod archiver;
mod block_rows;
mod block_search;
mod blocks;
mod boundaries;
mod certificates;
mod challenge;
mod check;
mod commit_backlog;
mod correction;
mod derived_snapshot;
mod destroyed_blocks;
mod durable_size;
mod entries;
mod envelope_index;
mod envelope_indexer;
mod gap_repair;
mod history;
mod holdings;
mod holdings_scan;
mod key_index;
mod pacer;
mod payloads;
mod pending_repairs;
mod pending_snapshots;
mod proofs;
mod reader;
mod rebuild;
mod recent_batches;
mod repair;
mod repairer;
mod replacement;
mod run_file;
mod scattered_entries;
mod scrubber;
mod splitter;
mod status;
mod time_index;
mod time_indexer;
mod times;
mod uncommitted_blocks;
mod unreadable_pages;
mod verifier;
mod vote_chain;
mod writer;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use nuvale_execution::LostRanges;
use nuvale_types::{BargingRwLock, Epoch, EpochChain, Header, Height, VerifiedCertificate};
use parking_lot::Mutex;
use quick_cache::sync::Cache;

use block_rows::BlockSummaries;
pub use blocks::{BlockPage, MAX_READ_BLOCKS};
pub use certificates::CertifiedGroup;
pub use challenge::SampledAnswer;
use durable_size::DurableSize;
pub use entries::Leaf;
pub use envelope_index::EntrySelector;
use envelope_index::EnvelopeIndex;
pub(crate) use history::History;
pub use history::HistoryStatus;
pub use holdings::{Holding, HoldingRange, Holdings};
pub use holdings_scan::HistoryScan;
use key_index::KeyIndex;
pub use key_index::KeyOutcome;
#[cfg(feature = "fixtures")]
pub use key_index::generated::GeneratedKeyIndex;
use pending_repairs::{PendingRepair, RepairList};
pub use reader::LedgerReader;
use recent_batches::RecentBatches;
use replacement::SegmentReplacement;
pub use status::StorageStatus;
use time_indexer::LedgerTimes;
pub use times::BlockSpan;
pub use verifier::{CopyVerifier, VerificationError, VerificationProgress};
pub use writer::LedgerWriter;

use crate::evidence::EvidenceFiles;
use crate::file_id::{FileId, INDEX_DIRECTORY};
use crate::index::{Index, IndexFiles, TableId};
use crate::layout::LogPart;
use crate::log::{Log, LogOffset};
use crate::log_gap::LogGap;
use crate::snapshot::SnapshotBounds;
use crate::tiers::Tiers;
use crate::{DiskSpace, StorageError};

/// 32 MiB of table pages, which is every page of the newest 500,000 entries.
const CACHED_PAGE_COUNT: usize = 8_192;
/// 5 MB of headers.
const CACHED_HEADER_COUNT: usize = 16_384;

type PageCache = Cache<(LogPart, TableId, u64), Arc<[u8]>>;

/// The committed ledger. Reads may block on the disk, and never return damaged data.
pub struct Ledger {
    log: Arc<Log>,
    /// What precedes the log, if the node has joined from a snapshot.
    history: Option<History>,
    /// Never held during I/O.
    index: BargingRwLock<Index>,
    files: IndexFiles,
    /// Of the snapshot from which a restart would replay.
    snapshot_bounds: Mutex<SnapshotBounds>,
    durable_size: Mutex<DurableSize>,
    /// Pages that were read and checked. A page never changes. All parts of the log share both caches.
    page_cache: Arc<PageCache>,
    /// By epoch and height.
    header_cache: Arc<Cache<(Epoch, u64), Header>>,
    times: LedgerTimes,
    /// Unused in a part of the history, like `keys`.
    envelopes: EnvelopeIndex,
    keys: KeyIndex,
    recent_batches: BargingRwLock<RecentBatches>,
    damaged_blocks: Mutex<BTreeSet<(Epoch, Height)>>,
    damaged_pages: Mutex<BTreeSet<(TableId, u64)>>,
    /// Of each of those two queues.
    max_queued_repairs: usize,
    lost_ranges: Mutex<Arc<LostRanges>>,
    /// J7: the logged blocks of signed losses that the last scan has found damaged in both tiers.
    destroyed_ranges: Mutex<Vec<HoldingRange>>,
    block_summaries: Mutex<BlockSummaries>,
    log_gap: Option<Mutex<LogGap>>,
    /// By segment.
    replacements: Mutex<BTreeMap<u32, SegmentReplacement>>,
    /// Never held during I/O.
    repair_list: Mutex<RepairList>,
    /// Orders the writes of `repair_list`.
    pending_repairs_lock: Mutex<()>,
    pub(crate) evidence_files: EvidenceFiles,
    /// Those whose write has lacked space.
    pub(crate) unwritten_evidence_files: EvidenceFiles,
    /// Without the fields that `get_status` takes from elsewhere.
    status: Mutex<StorageStatus>,
}

impl Ledger {
    pub(crate) fn new(
        log: Arc<Log>,
        history: Option<History>,
        index: Index,
        files: IndexFiles,
        snapshot_bounds: SnapshotBounds,
        log_gap: Option<LogGap>,
        max_queued_repairs: usize,
    ) -> Self {
        log.segments.tiers.archive.iter().for_each(|archive| archive.disable_read_retries());
        // A node restarts itself after some repairs, often before any scrape of its metrics.
        let found_damage_total = log.segments.has_recent_loss_marker().into();
        let (page_cache, header_cache) = match &history {
            Some(History { ledger, .. }) => {
                (ledger.page_cache.clone(), ledger.header_cache.clone())
            }
            None => (Cache::new(CACHED_PAGE_COUNT).into(), Cache::new(CACHED_HEADER_COUNT).into()),
        };
        let key_directory = log.space.directory.join(INDEX_DIRECTORY).join("keys");
        Self {
            keys: KeyIndex::new(key_directory, index.size(), index.epochs.get_envelope_format()),
            log,
            history,
            durable_size: Mutex::new(DurableSize::new(index.size())),
            envelopes: EnvelopeIndex::new(index.size(), index.epochs.get_envelope_format()),
            index: BargingRwLock::new(index),
            files,
            snapshot_bounds: Mutex::new(snapshot_bounds),
            page_cache,
            header_cache,
            times: LedgerTimes::default(),
            recent_batches: BargingRwLock::default(),
            damaged_blocks: Mutex::default(),
            damaged_pages: Mutex::default(),
            max_queued_repairs,
            lost_ranges: Mutex::default(),
            destroyed_ranges: Mutex::default(),
            block_summaries: Mutex::default(),
            log_gap: log_gap.map(Mutex::new),
            replacements: Mutex::default(),
            repair_list: Mutex::default(),
            pending_repairs_lock: Mutex::default(),
            evidence_files: EvidenceFiles::default(),
            unwritten_evidence_files: EvidenceFiles::default(),
            status: Mutex::new(StorageStatus { found_damage_total, ..Default::default() }),
        }
    }

    /// The certificate that commits everything readable.
    pub fn get_certificate(&self) -> Option<VerifiedCertificate> {
        self.index.read().certificate.clone()
    }

    pub fn get_epochs(&self) -> Arc<EpochChain> {
        self.index.read().epochs.clone()
    }

    /// The number of readable leaves, and the epochs at that size.
    pub fn get_size_and_epochs(&self) -> (u64, Arc<EpochChain>) {
        let index = self.index.read();
        (index.size(), index.epochs.clone())
    }

    /// The end of the durable log, uncommitted blocks included.
    pub fn get_log_end(&self) -> LogOffset {
        self.log.get_durable_end()
    }

    pub fn space(&self) -> &DiskSpace {
        &self.log.space
    }

    fn tiers(&self) -> &Tiers {
        &self.log.segments.tiers
    }

    /// Whether each read at `offset` costs a request to the archive.
    fn is_evicted(&self, offset: LogOffset) -> bool {
        self.tiers().is_evicted(FileId::Segment(offset.segment))
    }

    fn get_row_count(&self, id: TableId) -> u64 {
        self.index.read().get_table(id).get_row_count()
    }

    fn get_rows(&self, id: TableId) -> Range<u64> {
        let index = self.index.read();
        index.get_table(id).first_row..index.get_table(id).get_row_count()
    }

    fn report_damaged_page(&self, id: TableId, page: u64) -> StorageError {
        let error = StorageError::DamagedIndex { path: self.files.get_path(id, page), page };
        let is_queued = self.queue_repair(&self.damaged_pages, (id, page), &error);
        self.store_found_damage(
            is_queued.then_some(PendingRepair::Page(id, page)),
            FileId::from_page(id, page),
        );
        error
    }

    /// `offset` is within the block.
    fn report_damaged_block(&self, row: u64, offset: LogOffset) -> StorageError {
        let (epoch, height) = self.index.read().get_block_height(row);
        let repair = self.queue_block_repair(row).then_some(PendingRepair::Block(epoch, height));
        self.store_found_damage(repair, FileId::Segment(offset.segment));
        StorageError::DamagedBlock { epoch, height }
    }

    /// Lists `repair`, or else all of `file`.
    fn store_found_damage(&self, repair: Option<PendingRepair>, file: FileId) {
        let repair = repair.filter(|_| !self.repair_list.lock().is_long());
        if let Err(error) =
            self.store_pending_repairs([repair.unwrap_or(PendingRepair::File(file))])
        {
            tracing::warn!(%error, "cannot yet list the damage for the next start");
        }
    }

    fn queue_block_repair(&self, row: u64) -> bool {
        let (epoch, height) = self.index.read().get_block_height(row);
        self.queue_repair(
            &self.damaged_blocks,
            (epoch, height),
            &StorageError::DamagedBlock { epoch, height },
        )
    }

    /// Logs `error` if `key` is new in `pending`. Returns false if there is no room for it.
    fn queue_repair<Key: Ord>(
        &self,
        pending: &Mutex<BTreeSet<Key>>,
        key: Key,
        error: &StorageError,
    ) -> bool {
        let mut pending = pending.lock();
        if pending.len() >= self.max_queued_repairs {
            return pending.contains(&key);
        }
        if pending.insert(key) {
            tracing::warn!(%error, "found damage");
            self.status.lock().found_damage_total += 1;
        }
        true
    }
}

fn check_positions(positions: Range<u64>, size: u64) -> Result<(), StorageError> {
    if positions.start <= positions.end && positions.end <= size {
        return Ok(());
    }
    Err(StorageError::OutOfRange { positions, size })
}
