//! The archive: one log's sealed files in an object store that is not trusted.
//!
//! An object has exactly the bytes of its file. A second object has the file's tags.

mod branch;
mod bucket;
mod classification;
mod correction;
mod damage_list;
mod discovery;
mod error;
mod eviction_gate;
mod failing_object;
mod inventory;
mod manifest;
mod object_upload;
mod owner;
mod reachability;
mod read;
mod s3;
mod saved_status;
mod sequential;
mod tags;
mod truncation;
mod write;

use std::collections::BTreeMap;
use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use nuvale_types::{ArchiveId, NodeId};
use object_store::{MultipartId, ObjectStore};
use parking_lot::{Mutex, RwLock};

pub(crate) use branch::Branch;
use bucket::{Bucket, PendingRequest};
use correction::ByteCorrection;
use damage_list::StoredDamageList;
pub use error::{ArchiveError, ArchiveFault};
pub(crate) use eviction_gate::{EvictionGate, EvictionPermission};
use failing_object::ThrottledPart;
use manifest::ManifestFiles;
pub(crate) use manifest::{FileSet, Manifest};
use owner::Owner;
pub use owner::{initialize_archive, read_archive_id};
use read::{ChunkCache, ReadGate};
use saved_status::SavedStatus;
pub(crate) use sequential::SequentialReader;
pub(crate) use tags::CHUNK_BYTES;
use tags::TagKey;
pub(crate) use write::{ArchiveWriter, STOP_POLL_INTERVAL};

use crate::file_id::FileId;
use crate::layout::LogPart;

/// Of a request by a command, which has no other node to try.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a command repeats a failed request.
const COMMAND_RETRY_DURATION: Duration = Duration::from_secs(60);
pub(crate) const DEFAULT_MIN_LISTING_PAUSE: Duration = Duration::from_secs(10);

#[derive(Clone, Debug)]
pub struct ArchiveOptions {
    /// `s3://bucket/prefix` or `file:///directory`.
    pub url: String,
    /// Starts the prefix of this node's objects, so that nodes can share a URL.
    pub node_name: String,
    /// The oldest archived files are deleted to keep the local log and index below this size.
    pub max_local_bytes: u64,
    /// Applies until the first call of [`crate::Ledger::retain_blocks_after`].
    pub min_voter_size: u64,
    /// The archiver's rate of uploading, and that of reading back.
    pub max_bytes_per_second: u64,
    /// Like the option of the data directory, for the scrubber of the archive.
    pub scrub_bytes_per_second: Option<u64>,
    /// How long a request may make no progress.
    pub timeout: Duration,
    /// The longest pause between the archiver's rounds, each of which checks the archive.
    pub retry_interval: Duration,
    /// The shortest pause before each listing, which finds missing objects.
    pub min_listing_pause: Duration,
    /// Replaces the store that `url` selects. Tests inject faults through it.
    pub store: Option<Arc<dyn ObjectStore>>,
}

impl ArchiveOptions {
    pub fn format_node_name(node_id: NodeId) -> String {
        format!("node-{node_id}")
    }

    pub fn new(url: String, node_name: String) -> Self {
        Self {
            url,
            node_name,
            max_local_bytes: 1_000_000_000_000,
            min_voter_size: u64::MAX,
            max_bytes_per_second: 250_000_000,
            scrub_bytes_per_second: None,
            timeout: Duration::from_secs(10),
            retry_interval: Duration::from_secs(2),
            min_listing_pause: DEFAULT_MIN_LISTING_PAUSE,
            store: None,
        }
    }
}

/// The totals count from the opening of the directory.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct ArchiveStatus {
    /// Whether a step of the archiver has failed, and has not succeeded since.
    pub is_failing: bool,
    /// [`Archive::get_status`] reports it as `is_failing`.
    pub(crate) is_retrying_write: bool,
    /// Set while an archive that holds files does not respond, or the URL names another.
    pub unreachable_since: Option<Instant>,
    /// Found during the current round. [`Archive::get_status`] reports it as `unreachable_since`.
    pub(crate) round_outage_start: Option<Instant>,
    /// From the last successful check of the owner. `None` if no segment is archived.
    pub archive_id: Option<ArchiveId>,
    pub archived_bytes: u64,
    /// Of the segments and table files in the data directory.
    pub local_bytes: u64,
    pub max_local_bytes: u64,
    /// Of the sealed files that are not yet uploaded.
    pub backlog_bytes: u64,
    /// Of the files beyond `max_local_bytes` that stay local for a voter that lacks their blocks.
    pub retained_bytes: u64,
    /// Archived files that await their restoration.
    pub damaged_file_count: u64,
    pub uploaded_file_total: u64,
    pub evicted_file_total: u64,
    pub restored_file_total: u64,
    pub downloaded_bytes_total: u64,
    pub scrub_pass_total: u64,
    /// From 0 to 1, of the current pass.
    pub scrub_progress: f64,
    error_totals: [u64; ArchiveFault::ALL.len()],
}

impl ArchiveStatus {
    /// Grows whenever a damaged object is found or restored.
    pub(crate) fn count_damage_events(&self) -> u64 {
        let faults = ArchiveFault::ALL.into_iter().filter(|fault| fault.is_damage());
        self.restored_file_total + faults.map(|fault| self.get_error_total(fault)).sum::<u64>()
    }

    pub fn get_error_total(&self, fault: ArchiveFault) -> u64 {
        self.error_totals[fault as usize]
    }

    pub(crate) fn add_history(mut self, history: Self) -> Self {
        self.is_failing |= history.is_failing;
        self.unreachable_since = self.unreachable_since.or(history.unreachable_since);
        self.archive_id = self.archive_id.or(history.archive_id);
        self.archived_bytes += history.archived_bytes;
        self.local_bytes += history.local_bytes;
        self.max_local_bytes += history.max_local_bytes;
        self.backlog_bytes += history.backlog_bytes;
        self.retained_bytes += history.retained_bytes;
        self.damaged_file_count += history.damaged_file_count;
        self.uploaded_file_total += history.uploaded_file_total;
        self.evicted_file_total += history.evicted_file_total;
        self.restored_file_total += history.restored_file_total;
        self.downloaded_bytes_total += history.downloaded_bytes_total;
        self.scrub_pass_total = self.scrub_pass_total.min(history.scrub_pass_total);
        self.scrub_progress = self.scrub_progress.min(history.scrub_progress);
        for (total, added) in self.error_totals.iter_mut().zip(history.error_totals) {
            *total += added;
        }
        self
    }
}

pub(crate) struct Archive {
    bucket: Arc<Bucket>,
    /// The prefix of this log's objects.
    copy_name: String,
    /// Absent for an auditor, who verifies the ledger's own hashes and signatures.
    tag_key: Option<TagKey>,
    /// Absent for an auditor too.
    owner: Option<Owner>,
    files: RwLock<Arc<FileSet>>,
    chunk_cache: ChunkCache,
    read_gate: ReadGate,
    /// How long a failed read is repeated.
    read_retry_duration: Mutex<Duration>,
    /// Replaces the bucket's timeout until the instant.
    raised_write_timeout: Mutex<Option<(Duration, Instant)>>,
    /// By object name.
    unfinished_uploads: Mutex<Vec<(String, MultipartId)>>,
    /// The size of the ledger on the voter that is furthest behind.
    pub min_voter_size: AtomicU64,
    /// With the offset at which a read has failed.
    pub damaged_files: Mutex<BTreeMap<FileId, u64>>,
    corrections: Mutex<BTreeMap<FileId, ByteCorrection>>,
    throttled_files: Mutex<BTreeMap<FileId, ThrottledPart>>,
    owner_check_time: Mutex<Instant>,
    /// Without timeouts. After a failed check, the URL may lead to other storage.
    failed_owner_check_count: AtomicU64,
    /// Held while they are written.
    manifest_files: Mutex<Option<ManifestFiles>>,
    stored_damage_list: Mutex<Option<StoredDamageList>>,
    /// The path and the content of `archive.status`.
    saved_status: Mutex<Option<(PathBuf, SavedStatus)>>,
    /// Without `damaged_file_count`.
    pub status: Mutex<ArchiveStatus>,
}

impl Archive {
    fn new(bucket: Arc<Bucket>, copy_name: String, files: FileSet) -> Self {
        Self {
            bucket,
            copy_name,
            tag_key: None,
            owner: None,
            files: RwLock::new(Arc::new(files)),
            chunk_cache: read::build_chunk_cache(),
            read_gate: ReadGate::default(),
            read_retry_duration: Mutex::new(COMMAND_RETRY_DURATION),
            raised_write_timeout: Mutex::default(),
            unfinished_uploads: Mutex::default(),
            min_voter_size: AtomicU64::default(),
            damaged_files: Mutex::default(),
            corrections: Mutex::default(),
            throttled_files: Mutex::default(),
            owner_check_time: Mutex::new(Instant::now()),
            failed_owner_check_count: AtomicU64::default(),
            manifest_files: Mutex::default(),
            stored_damage_list: Mutex::default(),
            saved_status: Mutex::default(),
            status: Mutex::default(),
        }
    }

    fn from_manifest(bucket: Arc<Bucket>, manifest: &Manifest) -> Arc<Self> {
        let node_name = LogPart::split_copy_name(&manifest.copy_name).0.into();
        Arc::new(Self {
            tag_key: Some(TagKey::new(&manifest.tag_secret)),
            owner: Some(Owner { ledger_id: manifest.ledger_id, node_name }),
            ..Self::new(bucket, manifest.copy_name.clone(), manifest.files.clone())
        })
    }

    /// The archive of a data directory, for a command that only reads.
    pub fn open_for_reading(manifest: &Manifest) -> Result<Arc<Self>, ArchiveError> {
        Ok(Self::from_manifest(Bucket::new(&manifest.url, COMMAND_TIMEOUT, None)?, manifest))
    }

    /// Of the branch with the last segment.
    pub fn get_url(&self) -> String {
        let branch = self.get_files().get_last_branch();
        self.bucket.get_url(&format!("{}/{branch}", self.copy_name))
    }

    pub fn contains(&self, file: FileId) -> bool {
        self.files.read().contains(file)
    }

    pub fn get_files(&self) -> Arc<FileSet> {
        self.files.read().clone()
    }

    pub fn has_segments(&self) -> bool {
        self.files.read().get_segment_end() > 0
    }

    fn get_failed_owner_check_count(&self) -> u64 {
        self.failed_owner_check_count.load(Ordering::Relaxed)
    }

    pub fn set_files(&self, files: FileSet) {
        *self.files.write() = Arc::new(files);
    }

    pub fn get_status(&self) -> ArchiveStatus {
        let damaged_file_count = self.damaged_files.lock().len() as u64;
        let status = *self.status.lock();
        let archive_id = self.has_segments().then(|| status.archive_id.unwrap_or_default());
        let unreachable_since = status.unreachable_since.or(status.round_outage_start);
        let is_failing =
            status.is_failing || status.is_retrying_write || status.round_outage_start.is_some();
        ArchiveStatus { is_failing, damaged_file_count, archive_id, unreachable_since, ..status }
    }

    /// The names of the objects with the bytes and with the tags of `file`.
    fn get_object_names(&self, file: FileId, branch: Branch) -> [String; 2] {
        let name = format!("{}/{branch}/{file}", self.copy_name).replace("//", "/");
        let name = name.trim_start_matches('/');
        [name.into(), format!("{name}.tags")]
    }

    fn count_error(&self, error: &ArchiveError) {
        self.status.lock().error_totals[error.fault as usize] += 1;
    }

    fn report_retry(&self, error: &ArchiveError) {
        tracing::warn!(%error, "repeating a request");
        self.count_error(error);
    }

    /// A start that needs the archive waits for it, and so keeps what it has replayed.
    pub fn enable_unlimited_retries(&self) {
        *self.read_retry_duration.lock() = Duration::MAX;
    }

    /// For a start that can defer its replay.
    pub fn limit_retries_to_timeout(&self) {
        *self.read_retry_duration.lock() = self.bucket.timeout;
    }

    /// Call it after the replay: from then on, a client can ask another node instead of waiting.
    pub fn disable_read_retries(&self) {
        *self.read_retry_duration.lock() = Duration::ZERO;
    }

    /// Counts `error`, from a read of `file` at `offset`, and queues a damaged file.
    fn report_read_error(&self, file: FileId, offset: u64, error: &ArchiveError) {
        self.count_error(error);
        if error.fault.is_damage() {
            self.queue_restoration(file, offset, error);
        }
    }

    pub fn queue_restoration(&self, file: FileId, offset: u64, error: &ArchiveError) {
        if self.damaged_files.lock().insert(file, offset).is_none() {
            tracing::warn!(%error, "found damage");
        }
    }
}

impl fmt::Debug for Archive {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.get_url())
    }
}
