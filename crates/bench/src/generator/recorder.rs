//! Collects the outcomes of one thread's operations and passes them to the collector in batches.

use std::sync::Arc;
use std::time::Instant;

use crossbeam_channel::Sender;
use nuvale_client::{AppendError, CommittedEntry, Error, Page, Rejection};
use nuvale_types::{BargingMutex, CommitPath, VerifiedCertificate};
use parking_lot::Mutex;
use slab::Slab;
use tokio::sync::mpsc::UnboundedSender;

use super::clock::Clock;
use super::collector::RecordBatch;
use super::reads::{AcknowledgedEntries, QueuedRead};
use crate::history::{Append, Fingerprint, Outcome, Read, Record};
use crate::statistics::Observed;

/// A client that has seen a fork fails every later operation with it. Only the first are described.
const MAX_FORK_RECORDS: u64 = 16;

/// The SDK's threads lock it once per response, so it must not be held across a system call.
pub type SharedRecorder = Arc<BargingMutex<Recorder>>;

#[derive(Clone, Copy)]
pub struct OfferedEntry {
    pub connection_index: u32,
    pub entry_index: u64,
    pub scheduled_ns: u64,
}

/// One connection's entries without an outcome. Their keys are the SDK's tags.
pub type PendingEntries = Arc<Mutex<Slab<OfferedEntry>>>;

pub struct Recorder {
    /// Replaced when the run starts, before any operation.
    pub clock: Clock,
    pub observed: Observed,
    pub pending_entries: Vec<PendingEntries>,
    pub pending_read_count: usize,
    /// `pending_read_count` bounds the queue.
    pub read_requests: UnboundedSender<QueuedRead>,
    pub acknowledged_entries: AcknowledgedEntries,
    batch: RecordBatch,
    batches: Sender<RecordBatch>,
    last_certificate: Option<VerifiedCertificate>,
}

impl Recorder {
    pub fn new(batches: Sender<RecordBatch>, read_requests: UnboundedSender<QueuedRead>) -> Self {
        Self {
            clock: Clock::new(Instant::now(), 1),
            observed: Observed { thread_count: 1, ..Observed::default() },
            pending_entries: Vec::new(),
            pending_read_count: 0,
            read_requests,
            acknowledged_entries: AcknowledgedEntries::default(),
            batch: RecordBatch::default(),
            batches,
            last_certificate: None,
        }
    }

    pub fn push_record(&mut self, record: Record) {
        self.batch.records.push(record);
    }

    pub fn send_batch(&mut self) {
        if !self.batch.records.is_empty() {
            let next_batch = RecordBatch {
                records: Vec::with_capacity(self.batch.records.len()),
                scheduled_times_ns: Vec::with_capacity(self.batch.scheduled_times_ns.len()),
            };
            let batch = std::mem::replace(&mut self.batch, next_batch);
            // The collector is gone only if the run was cancelled before its start.
            self.batches.send(batch).ok();
        }
    }

    pub fn complete_entry(
        &mut self,
        entry: OfferedEntry,
        result: Result<&CommittedEntry, &AppendError>,
        completed_ns: u64,
    ) {
        let outcome = match result {
            Ok(committed) => self.record_receipt(committed),
            Err(error) => self.classify_failure(error),
        };
        self.record_outcome(entry, outcome, completed_ns);
    }

    /// Ends every pending entry as unknown.
    pub fn abandon_entries(&mut self) {
        let now_ns = self.clock.get_time_ns();
        for pending in std::mem::take(&mut self.pending_entries) {
            for entry in pending.lock().drain() {
                self.record_outcome(entry, Outcome::Unknown, now_ns);
            }
        }
    }

    fn record_receipt(&mut self, committed: &CommittedEntry) -> Outcome {
        let certificate = committed.certificate();
        self.record_certificate(certificate);
        let view = (certificate.header.epoch, certificate.header.view);
        if self.observed.views.last() != Some(&view) {
            self.observed.views.insert(view);
        }
        self.observed.fast_path_entry_count +=
            u64::from(certificate.path() == CommitPath::OneRound);
        Outcome::Committed {
            first_sequence: committed.sequence,
            first_position: committed.position.0,
            checkpoint_size: certificate.checkpoint().size,
        }
    }

    fn classify_failure(&mut self, error: &AppendError) -> Outcome {
        if let AppendError::Unknown(cause) | AppendError::Rejected(Rejection::NotSent(cause)) =
            error
        {
            self.record_fork(cause);
        }
        match error {
            AppendError::Rejected(Rejection::Overloaded | Rejection::QueueFull { .. }) => {
                Outcome::Refused
            }
            AppendError::Rejected(_) => Outcome::Rejected,
            AppendError::Unknown(_) => Outcome::Unknown,
        }
    }

    fn record_outcome(&mut self, entry: OfferedEntry, outcome: Outcome, completed_ns: u64) {
        self.batch.scheduled_times_ns.push(entry.scheduled_ns);
        let append = Append {
            connection_index: entry.connection_index,
            first_entry_index: entry.entry_index,
            entry_count: 1,
            invoked_ns: entry.scheduled_ns,
            completed_ns,
            outcome,
        };
        if let Some(Record::Append(previous)) = self.batch.records.last_mut()
            && previous.is_continued_by(&append)
        {
            previous.entry_count += 1;
        } else {
            self.push_record(Record::Append(append));
        }
    }

    fn record_certificate(&mut self, certificate: &VerifiedCertificate) {
        let is_same =
            |last: &VerifiedCertificate| Arc::ptr_eq(last.as_shared(), certificate.as_shared());
        if !self.last_certificate.as_ref().is_some_and(is_same) {
            self.last_certificate = Some(certificate.clone());
            self.push_record(Record::Certificate(certificate.as_shared().clone()));
        }
    }

    /// Does nothing unless `error` is a fork.
    fn record_fork(&mut self, error: &Error) {
        let Error::Fork(fork) = error else { return };
        self.observed.fork_count += 1;
        if self.observed.fork_count <= MAX_FORK_RECORDS {
            self.push_record(Record::Fork { detail: fork.to_string() });
            for certificate in
                [&fork.lower.certificate, &fork.higher.certificate].into_iter().flatten()
            {
                self.record_certificate(certificate);
            }
        }
    }

    pub fn record_page(
        &mut self,
        connection_index: Option<u32>,
        invoked_ns: u64,
        from_position: u64,
        page: &Page,
    ) -> Read {
        let mut fingerprint = Fingerprint::default();
        page.leaves.iter().for_each(|leaf| fingerprint.add_leaf(leaf.position.0, &leaf.leaf_hash));
        let read = Read {
            connection_index,
            invoked_ns,
            completed_ns: self.clock.get_time_ns(),
            from_position,
            leaf_count: page.leaves.len() as u64,
            fingerprint,
            checkpoint_size: page.certificate.checkpoint().size,
        };
        self.record_certificate(&page.certificate);
        self.push_record(Record::Read(read));
        read
    }

    pub fn record_failed_read(&mut self, error: &Error) {
        self.observed.failed_read_count += 1;
        self.record_fork(error);
    }
}
