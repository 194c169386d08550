//! The index of recipients, idempotency keys and references: a log-structured merge tree of [`posting`]s.
//!
//! It is derived from the log. A crash, damage, a join or an upgrade only leaves positions uncovered. Searches
//! of those are refused until [`maintenance`] has read them again.

mod keys;
mod maintenance;
mod memtable;
mod merge;
mod page;
mod posting;
mod run;
mod run_writer;
mod search;
mod state;
#[cfg(test)]
mod tests;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use crossbeam_channel::bounded;
use nuvale_execution::{Commit, CommittedState};

pub use self::keys::KeyOutcome;
pub(super) use self::keys::KeyWindow;
use self::maintenance::{Maintenance, RETRY_INTERVAL};
pub use self::search::EntrySelector;
pub(super) use self::state::EnvelopeIndex;
use super::Ledger;
use super::pacer::StopSignal;
use crate::StorageError;
use crate::worker::{Worker, lower_thread_priority};

/// A backlog with this many bytes of batches wakes the indexing thread.
const WAKE_BACKLOG_BYTES: usize = 2 << 20;
/// At this many, the committer indexes the backlog itself, which bounds its memory.
const MAX_BACKLOG_BYTES: usize = 64 << 20;

/// Dropping it writes the memtable, and stops the threads.
pub(super) struct EnvelopeIndexer {
    ledger: Arc<Ledger>,
    indexer: Worker<()>,
    _maintenance: Worker<Infallible>,
    /// Apart from the maintenance, so that no flush waits for its reads of the archive.
    _window_search: Worker<Infallible>,
}

impl EnvelopeIndexer {
    pub fn start(ledger: Arc<Ledger>, flush_interval: Duration) -> Result<Self, StorageError> {
        let (indexed, maintenance) =
            (ledger.clone(), Maintenance::new(ledger.clone(), flush_interval));
        let searched = ledger.clone();
        Ok(Self {
            ledger,
            indexer: Worker::spawn("envelope-index", bounded(1), move |requests| {
                lower_thread_priority();
                requests.iter().for_each(|()| indexed.envelopes.index_backlog());
            })?,
            _maintenance: Worker::spawn("envelope-runs", bounded(0), move |receiver| {
                lower_thread_priority();
                maintenance.run(&StopSignal(receiver));
            })?,
            _window_search: Worker::spawn("key-window", bounded(0), move |receiver| {
                let (stop, mut delay) = (StopSignal(receiver), Duration::ZERO);
                while stop.sleep(std::mem::replace(&mut delay, RETRY_INTERVAL)).is_ok() {
                    if searched.envelopes.get_format().find_start().is_some()
                        && let Err(error) = searched.update_key_window()
                    {
                        tracing::debug!(%error, "cannot find the start of the key window yet");
                    }
                }
            })?,
        })
    }

    /// Call it before `commit` becomes readable. `state` follows it. Without envelopes, it wakes no thread.
    pub fn queue_commit(&self, commit: &Commit, state: &CommittedState) {
        let (index, format) = (&self.ledger.envelopes, state.epochs().get_envelope_format());
        match index.queue_blocks(&commit.blocks, state.frontier().size(), format) {
            MAX_BACKLOG_BYTES.. => index.index_backlog(),
            WAKE_BACKLOG_BYTES.. => drop(self.indexer.sender.try_send(())),
            _ => {}
        }
    }
}
