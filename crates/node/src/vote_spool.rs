//! The spool thread: makes received votes durable until the statement store has them (P5). Nothing waits for it.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender};
use nuvale_consensus::{Input, SPOOL_RETENTION, SpooledVote};
use nuvale_storage::Spool;
use nuvale_types::encoding::{decode, encode};
use parking_lot::Mutex;

use crate::events::EventSender;

/// The pause after a write. It keeps the spool's flushes to a small share of those that votes wait for.
const GROUP_INTERVAL: Duration = Duration::from_millis(20);
/// Bounds the memory while a write hangs. The witness then relays the votes.
const MAX_UNWRITTEN_VOTES: usize = 1 << 16;

type UnwrittenVotes = Arc<Mutex<Vec<SpooledVote>>>;

/// Dropping it ends the thread.
pub struct SpoolSender {
    votes: UnwrittenVotes,
    notifier: Sender<()>,
}

impl SpoolSender {
    pub fn send_votes(&self, votes: Vec<SpooledVote>) {
        let mut unwritten = self.votes.lock();
        let free_count = MAX_UNWRITTEN_VOTES - unwritten.len();
        unwritten.extend(votes.into_iter().take(free_count));
        drop(unwritten);
        self.notifier.try_send(()).ok();
    }
}

pub struct SpoolWriter {
    spool: Spool,
    votes: UnwrittenVotes,
    notifications: Receiver<()>,
}

impl SpoolWriter {
    /// Queues the previous process's votes for the replica.
    pub fn load_spool(data_directory: &Path, events: &EventSender) -> (Self, SpoolSender) {
        let (spool, records) = Spool::read_files(data_directory, SPOOL_RETENTION);
        let groups = records.iter().filter_map(|record| decode::<Vec<SpooledVote>>(record).ok());
        events.send_input(Input::SpooledVotes(groups.flatten().collect()));
        let (notifier, notifications) = crossbeam_channel::bounded(1);
        let votes = UnwrittenVotes::default();
        (Self { spool, votes: votes.clone(), notifications }, SpoolSender { votes, notifier })
    }

    /// A failed write is not repeated, because the store and the relay have its votes too.
    pub fn write_votes(mut self) {
        // The first write repeats a failed attempt, and reports it.
        self.spool.open_files().ok();
        let mut has_failed = false;
        for () in &self.notifications {
            let votes = std::mem::take(&mut *self.votes.lock());
            if votes.is_empty() {
                continue;
            }
            let result = self.spool.write_record(&encode(&votes), Instant::now());
            if !std::mem::replace(&mut has_failed, result.is_err())
                && let Err(error) = result
            {
                tracing::warn!(%error, "cannot spool received votes");
            }
            std::thread::sleep(GROUP_INTERVAL);
        }
    }
}
