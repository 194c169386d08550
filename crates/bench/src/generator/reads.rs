//! Reads after an append, reads of older own entries, random range reads and tail subscribers.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use nuvale_api::timer::PreciseTimer;
use nuvale_api::turn_pacer::record_request;
use nuvale_client::{Client, Error};
use nuvale_types::Position;
use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand_distr::Exp1;
use tokio::sync::mpsc;

use super::recorder::{PendingEntries, Recorder, SharedRecorder};
use crate::schedule::convert_to_ns;

/// Above this many reads in progress on one thread, a further read is dropped and counts as failed.
const MAX_PENDING_READS: usize = 131_072;
/// 16 MiB per thread.
const MAX_SAMPLED_ENTRIES: usize = 1 << 20;
const RESUBSCRIBE_DELAY: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
pub enum ReadKind {
    AfterAppend,
    OwnEntry,
    Random,
}

#[derive(Clone, Copy)]
pub struct ReadRequest {
    pub kind: ReadKind,
    pub scheduled_ns: u64,
    pub from_position: u64,
    pub leaf_count: u64,
}

/// What the appends and the reads of one connection share.
pub struct Session {
    pub client: Client,
    pub connection_index: u32,
    /// Among the connections of its thread.
    pub local_index: usize,
    pub recorder: SharedRecorder,
    /// Locked after `recorder`.
    pub pending_entries: PendingEntries,
    pub timeout_ns: u64,
    /// The highest acknowledged position plus 1.
    pub acknowledged_size: AtomicU64,
}

impl Session {
    /// `recorder` is the content of `self.recorder`, which the caller has locked.
    pub fn spawn_read(self: &Arc<Self>, recorder: &mut Recorder, request: ReadRequest) {
        if recorder.pending_read_count == MAX_PENDING_READS {
            recorder.observed.failed_read_count += 1;
            recorder.observed.dropped_read_count += 1;
            return record_latency(recorder, request.kind, self.timeout_ns);
        }
        recorder.pending_read_count += 1;
        // The runtime is gone only after the run.
        recorder.read_requests.send((self.clone(), request)).ok();
    }

    async fn run_read(self: Arc<Self>, request: ReadRequest) {
        record_request(self.local_index);
        let result = self.read_pages(request).await;
        let mut recorder = self.recorder.lock();
        recorder.pending_read_count -= 1;
        let mut latency_ns = recorder.clock.get_time_ns() - request.scheduled_ns;
        if let Err(error) = result {
            recorder.record_failed_read(&error);
            latency_ns = latency_ns.max(self.timeout_ns);
        }
        record_latency(&mut recorder, request.kind, latency_ns);
    }

    async fn read_pages(&self, request: ReadRequest) -> Result<(), Error> {
        let acknowledged_size = self.acknowledged_size.load(Ordering::Relaxed);
        let ReadRequest { scheduled_ns, mut from_position, leaf_count, .. } = request;
        let end = from_position + leaf_count;
        loop {
            // `min_size` is 0 because the SDK must provide P3 by itself.
            let page = self.client.read(Position(from_position), end - from_position, 0).await?;
            let mut recorder = self.recorder.lock();
            let read = recorder.record_page(
                Some(self.connection_index),
                scheduled_ns,
                from_position,
                &page,
            );
            recorder.observed.stale_read_count += u64::from(read.is_stale(acknowledged_size));
            from_position += read.leaf_count;
            if from_position >= end.min(read.checkpoint_size) {
                return Ok(());
            }
        }
    }
}

pub type QueuedRead = (Arc<Session>, ReadRequest);

/// Spawns the reads on their own thread, so that a burst of receipts does not hold up the SDK's writers.
pub async fn spawn_queued_reads(mut requests: mpsc::UnboundedReceiver<QueuedRead>) {
    while let Some((session, request)) = requests.recv().await {
        tokio::spawn(session.run_read(request));
    }
}

fn record_latency(recorder: &mut Recorder, kind: ReadKind, latency_ns: u64) {
    let latencies = match kind {
        ReadKind::AfterAppend => &mut recorder.observed.reads_after_append,
        ReadKind::OwnEntry => &mut recorder.observed.own_entry_reads,
        ReadKind::Random => &mut recorder.observed.random_reads,
    };
    latencies.record_ns(latency_ns, 1);
}

/// A uniform sample of the entries that a thread's connections have had acknowledged.
#[derive(Default)]
pub struct AcknowledgedEntries {
    /// The local index of the connection, and the position.
    sample: Vec<(usize, u64)>,
    entry_count: usize,
}

impl AcknowledgedEntries {
    pub fn insert(&mut self, local_index: usize, position: u64) {
        self.entry_count += 1;
        if self.sample.len() < MAX_SAMPLED_ENTRIES {
            self.sample.push((local_index, position));
        } else if let Some(replaced) = self.sample.get_mut(rand::random_range(..self.entry_count)) {
            *replaced = (local_index, position);
        }
    }
}

/// Poisson arrivals of reads by a thread's connections.
pub struct ScheduledReads {
    pub sessions: Vec<Arc<Session>>,
    /// Of a range at a random position. `None` reads one of the connection's own entries.
    pub range_length: Option<u64>,
    pub rate: f64,
    pub duration_s: f64,
    pub random: SmallRng,
    pub timer: PreciseTimer,
}

impl ScheduledReads {
    pub async fn run(mut self) {
        let recorder = self.sessions[0].recorder.clone();
        let (clock, mut time_s, mut earliest_ns) = (recorder.lock().clock, self.draw_gap_s(), 0);
        while time_s < self.duration_s {
            self.timer.sleep_until(clock.get_instant(convert_to_ns(time_s).max(earliest_ns))).await;
            let now_ns = clock.get_time_ns();
            while time_s < self.duration_s && convert_to_ns(time_s) <= now_ns {
                self.start_read(&mut recorder.lock(), convert_to_ns(time_s));
                time_s += self.draw_gap_s();
            }
            earliest_ns = now_ns + clock.dispatch_interval_ns;
        }
    }

    /// Starts no read of an own entry before the thread's first receipt.
    fn start_read(&mut self, recorder: &mut Recorder, scheduled_ns: u64) {
        let (kind, local_index, from_position) = if let Some(range_length) = self.range_length {
            let local_index = self.random.random_range(..self.sessions.len());
            let known_size = self.sessions[local_index].client.get_highest_checkpoint().size;
            let last_position = known_size.saturating_sub(range_length);
            (ReadKind::Random, local_index, self.random.random_range(..=last_position))
        } else {
            let entry = recorder.acknowledged_entries.sample.choose(&mut self.random);
            let Some(&(local_index, position)) = entry else { return };
            (ReadKind::OwnEntry, local_index, position)
        };
        let leaf_count = self.range_length.unwrap_or(1);
        let request = ReadRequest { kind, scheduled_ns, from_position, leaf_count };
        self.sessions[local_index].spawn_read(recorder, request);
    }

    /// Infinite for a rate of 0.
    fn draw_gap_s(&mut self) -> f64 {
        self.random.sample::<f64, _>(Exp1) / self.rate
    }
}

/// Follows the ledger from its end, until the client sees a fork or the task is dropped.
pub async fn follow_tail(client: Client, recorder: SharedRecorder) {
    let mut from_position = client.get_highest_checkpoint().size;
    let mut reader = client.follow(Position(from_position), u64::MAX, 0);
    // The reader fetches ahead, so only the start of the run certainly precedes each request.
    let invoked_ns = 0;
    while let Some(result) = reader.next_page().await.transpose() {
        match result {
            Ok(page) => {
                let mut recorder = recorder.lock();
                let read = recorder.record_page(None, invoked_ns, from_position, &page);
                recorder.observed.tail_entry_count += read.leaf_count;
                from_position += read.leaf_count;
            }
            Err(error) => {
                recorder.lock().record_failed_read(&error);
                if matches!(error, Error::Fork(_)) {
                    return;
                }
                tokio::time::sleep(RESUBSCRIBE_DELAY).await;
            }
        }
    }
}
