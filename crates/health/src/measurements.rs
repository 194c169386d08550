//! What a node measures about itself, and the causes that follow from that alone.

use std::time::Duration;

use nuvale_consensus::{MAX_CLOCK_OFFSET_MS, NodeState};
use nuvale_types::{ArchiveId, Epoch};

use crate::cause::{Cause, CauseKind};
use crate::meters::PROGRESS_TIMEOUT;

/// Above what a faulty leader can cause (B3).
const MAX_BLOCK_TIME_OFFSET: Duration = Duration::from_secs(5);

/// After a longer outage the archive may be lost, so its node no longer counts as a complete copy.
const MAX_ARCHIVE_OUTAGE: Duration = Duration::from_secs(60);

#[derive(Clone, Debug)]
pub struct Measurements {
    pub state: NodeState,
    /// The newest known epoch, if it does not list this node's keys.
    pub removal_epoch: Option<Epoch>,
    /// The time since the consensus thread's last step.
    pub step_age: Duration,
    /// The age of the oldest write that is not durable yet.
    pub write_age: Duration,
    /// For how long the statement store has waited for one read or write of its files.
    pub statement_call_age: Duration,
    pub is_disk_full: bool,
    /// The enclave has no counter, and no space to write one.
    pub is_counter_disk_full: bool,
    pub disk_error: Option<String>,
    pub is_enclave_connected: bool,
    pub enclave_request_age: Duration,
    pub committed_size: u64,
    pub cluster_size: u64,
    pub lag: Duration,
    /// The age of the oldest batch that this node has not committed.
    pub batch_age: Duration,
    /// Set until a node that has joined from a snapshot has every block before it.
    pub missing_entry_count: Option<u64>,
    /// The entries that may have a live idempotency key, and that the key index lacks.
    pub unindexed_entry_count: u64,
    /// Committed blocks that are damaged or missing on the disk.
    pub damaged_block_count: u64,
    /// J7: whether some are in a signed loss, so that only a restored backup could repair them.
    pub has_destroyed_blocks: bool,
    pub damaged_page_count: u64,
    /// Local files with known damage.
    pub damaged_file_count: u64,
    /// Files that are damaged or missing in the archive.
    pub damaged_archive_file_count: u64,
    /// B1: how far this node's clock is ahead of the voters' median, or 0 if that is unknown.
    pub clock_offset_ms: i64,
    /// How far the block time of a new entry would be ahead of that median.
    pub block_time_offset: Duration,
    pub is_archive_failing: bool,
    /// For how long an archive that holds files has been unreachable.
    pub archive_outage_duration: Duration,
    /// Of the bucket or directory that holds part of its history.
    pub archive_id: Option<ArchiveId>,
}

impl Measurements {
    /// Those of a node without a fault.
    pub fn new(state: NodeState, committed_size: u64) -> Self {
        Self {
            state,
            removal_epoch: None,
            step_age: Duration::ZERO,
            write_age: Duration::ZERO,
            statement_call_age: Duration::ZERO,
            is_disk_full: false,
            is_counter_disk_full: false,
            disk_error: None,
            is_enclave_connected: true,
            enclave_request_age: Duration::ZERO,
            committed_size,
            cluster_size: committed_size,
            lag: Duration::ZERO,
            batch_age: Duration::ZERO,
            missing_entry_count: None,
            unindexed_entry_count: 0,
            damaged_block_count: 0,
            has_destroyed_blocks: false,
            damaged_page_count: 0,
            damaged_file_count: 0,
            damaged_archive_file_count: 0,
            clock_offset_ms: 0,
            block_time_offset: Duration::ZERO,
            is_archive_failing: false,
            archive_outage_duration: Duration::ZERO,
            archive_id: None,
        }
    }

    /// How long an entry is known to have waited. The batches of a node that is behind may have
    /// committed long ago.
    pub(crate) fn get_wait_duration(&self) -> Duration {
        let is_behind =
            self.state == NodeState::CatchingUp || self.committed_size < self.cluster_size;
        if is_behind { Duration::ZERO } else { self.batch_age }
    }

    /// What keeps this node from its role, whatever the others do. A cause precedes its consequences.
    pub fn list_causes(&self) -> Vec<Cause> {
        use CauseKind::*;
        let Self { state, committed_size, cluster_size, .. } = *self;
        let check_age = |age, kind: CauseKind, subject| {
            (age > PROGRESS_TIMEOUT)
                .then(|| kind.with_message(format!("{subject} for over {PROGRESS_TIMEOUT:?}")))
        };
        let check_damage = |count: u64, subject| {
            (count > 0).then(|| DataDamaged.with_message(format!("{count} {subject} await repair")))
        };
        let progress = format!("it has {committed_size} of {cluster_size} entries");
        let causes = [
            self.removal_epoch.map(|epoch| {
                Removed.with_message(format!("epoch {epoch} does not list this node's keys"))
            }),
            self.is_disk_full.then(|| DiskFull.with_message("writes wait for disk space")),
            (self.is_counter_disk_full).then(|| {
                EnclaveUnavailable.with_message("the enclave's counter waits for disk space")
            }),
            check_age(self.write_age, DiskUnavailable, "a disk write has been blocked"),
            (self.disk_error.as_ref())
                .map(|error| DiskUnavailable.with_message(format!("a disk write failed: {error}"))),
            check_age(self.step_age, ConsensusBlocked, "the consensus thread has been blocked"),
            (!self.is_enclave_connected)
                .then(|| EnclaveUnavailable.with_message("the enclave is not connected")),
            check_age(self.enclave_request_age, EnclaveUnavailable, "the enclave has not answered"),
            (state == NodeState::CatchingUp).then(|| match committed_size < cluster_size {
                true => CatchingUp.with_message(format!("the node is catching up: {progress}")),
                false => AwaitingQuorum.with_message(format!(
                    "the node has {committed_size} entries, and waits for a quorum to confirm that \
                     it lacks none"
                )),
            }),
            (self.lag > PROGRESS_TIMEOUT).then(|| {
                Lagging
                    .with_message(format!("the node is {}s behind: {progress}", self.lag.as_secs()))
            }),
            (state == NodeState::Rejoining)
                .then(|| Rejoining.with_message("the node has not voted since it started")),
            check_age(
                self.statement_call_age,
                StatementStoreBlocked,
                "it finds no evidence: its statement store has been blocked",
            ),
            self.missing_entry_count.map(|count| {
                HistoryMissing.with_message(format!("it lacks {count} entries of the history"))
            }),
            self.is_archive_failing
                .then(|| ArchiveFailing.with_message("requests to its archive fail")),
            (self.archive_outage_duration > MAX_ARCHIVE_OUTAGE).then(|| {
                HistoryMissing.with_message(format!(
                    "its archive has been unreachable for over {MAX_ARCHIVE_OUTAGE:?}"
                ))
            }),
            self.has_destroyed_blocks.then(|| {
                DataDamaged.with_message(
                    "it has damaged blocks of a signed loss: run `nuvale wipe` on it once the other \
                     copies are complete, or delete its index/ so that it splits its log",
                )
            }),
            check_damage(self.damaged_block_count, "blocks"),
            match self.archive_outage_duration.is_zero() {
                true => check_damage(self.damaged_archive_file_count, "archived files"),
                // An outage can make intact objects appear to be missing, so this claims no damage.
                false => (self.damaged_archive_file_count > 0
                    && self.archive_outage_duration <= MAX_ARCHIVE_OUTAGE)
                    .then(|| {
                        HistoryMissing
                            .with_message("its archive is unreachable, and may lack files")
                    }),
            },
            check_damage(self.damaged_page_count, "index pages"),
            check_damage(self.damaged_file_count, "local files"),
            (self.unindexed_entry_count > 0).then(|| {
                let count = self.unindexed_entry_count;
                KeyIndexIncomplete.with_message(format!("its key index lacks {count} entries"))
            }),
            (self.clock_offset_ms.unsigned_abs() > MAX_CLOCK_OFFSET_MS).then(|| {
                ClockWrong.with_message(format!("its clock is off by {} ms", self.clock_offset_ms))
            }),
            (self.block_time_offset > MAX_BLOCK_TIME_OFFSET).then(|| {
                BlockTimeAhead
                    .with_message(format!("block times are {:?} ahead", self.block_time_offset))
            }),
        ];
        causes.into_iter().flatten().collect()
    }
}
