//! Feeds the commits to the envelope index and the key index, and owns their threads.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use crossbeam_channel::bounded;
use nuvale_execution::{Commit, CommittedState};

use super::Ledger;
use super::envelope_index::EnvelopeMaintenance;
use super::key_index::start_key_workers;
use super::pacer::StopSignal;
use crate::StorageError;
use crate::worker::{Worker, lower_thread_priority};

/// A backlog with this many bytes of batches wakes the indexing thread.
const WAKE_BACKLOG_BYTES: usize = 2 << 20;
/// At this many, the committer indexes the backlog itself, which bounds its memory.
const MAX_BACKLOG_BYTES: usize = 64 << 20;

/// Dropping it writes the memtables, and stops the threads.
pub(super) struct EnvelopeIndexer {
    ledger: Arc<Ledger>,
    indexer: Worker<()>,
    _key_workers: Vec<Worker<Infallible>>,
    _maintenance: Worker<Infallible>,
}

fn index_backlogs(ledger: &Ledger) {
    ledger.keys.index_backlog();
    ledger.envelopes.index_backlog();
}

impl EnvelopeIndexer {
    pub fn start(ledger: Arc<Ledger>, flush_interval: Duration) -> Result<Self, StorageError> {
        let (indexed, maintenance) =
            (ledger.clone(), EnvelopeMaintenance::new(ledger.clone(), flush_interval));
        Ok(Self {
            indexer: Worker::spawn("envelope-index", bounded(1), move |requests| {
                lower_thread_priority();
                requests.iter().for_each(|()| index_backlogs(&indexed));
            })?,
            _key_workers: start_key_workers(&ledger, flush_interval)?,
            _maintenance: Worker::spawn("envelope-runs", bounded(0), move |receiver| {
                lower_thread_priority();
                maintenance.run(&StopSignal(receiver));
            })?,
            ledger,
        })
    }

    /// Call it before `commit` becomes readable. `state` follows it. Without envelopes, it wakes no thread.
    pub fn queue_commit(&self, commit: &Commit, state: &CommittedState) {
        let blocks = Vec::from_iter(commit.blocks.iter().filter(|block| {
            block.iter_appended().any(|(_, submission)| submission.has_envelope_prefix())
        }));
        let (checkpoint, format) = (state.tip().checkpoint, state.epochs().get_envelope_format());
        debug_assert_eq!(checkpoint.size, state.frontier().size());
        let [key_bytes, envelope_bytes] =
            [&self.ledger.keys.backlog, &self.ledger.envelopes.backlog]
                .map(|backlog| backlog.queue_blocks(&blocks, checkpoint, format));
        match key_bytes.max(envelope_bytes) {
            MAX_BACKLOG_BYTES.. => index_backlogs(&self.ledger),
            WAKE_BACKLOG_BYTES.. => drop(self.indexer.sender.try_send(())),
            _ => {}
        }
    }
}
