//! Maps requests that name their sequence numbers to one writer per stream.
//!
//! Consecutive requests share that writer, which groups and pipelines their entries. Any other
//! request, such as a repeat, waits for those in flight and then opens the stream at its own number.
//! The ledger alone coordinates the gateways of one member: a request whose predecessor is not queued
//! here proceeds as soon as that is committed.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use nuvale_client::{Client, CommittedEntry, Error, PendingAppend, StreamOptions, StreamWriter};
use nuvale_types::StreamId;
use prometheus_client::metrics::counter::Counter;
use tokio::sync::{Mutex, OwnedRwLockReadGuard, RwLock, watch};
use tokio::time::{Instant, sleep, timeout_at};

use crate::committed_prefixes::CommittedPrefixes;
use crate::entry_limit::EntryLimit;
use crate::error::{ApiError, ErrorCode};
use crate::stream_starts::StreamStarts;

/// How long a request waits for a missing predecessor while the stream does not grow.
const REORDER_TIMEOUT: Duration = Duration::from_secs(1);
/// The pause between two reads of a stream for a missing predecessor.
const POLL_INTERVAL: Duration = Duration::from_millis(2);
/// Above this number of streams, the writers of idle ones are closed.
const MAX_OPEN_STREAMS: usize = 1024;

pub struct Writers {
    client: Client,
    pub timeout: Duration,
    pub entry_limit: EntryLimit,
    streams: parking_lot::Mutex<HashMap<StreamId, Arc<Stream>>>,
    stream_starts: StreamStarts,
    committed_prefixes: CommittedPrefixes,
    /// Counts each `POLL_INTERVAL`, which is the only delay that the gateway adds.
    pub predecessor_waits: Counter,
}

#[derive(Default)]
struct Stream {
    writer: Mutex<Option<OpenWriter>>,
    /// The lowest sequence number that is neither committed nor queued, as far as that is known.
    head: watch::Sender<u64>,
    /// Waiting requests take turns, so that their number does not multiply the reads.
    polling: Mutex<()>,
}

struct OpenWriter {
    writer: StreamWriter,
    next_sequence: u64,
    /// Each request in flight holds a read lock.
    has_failed: Arc<RwLock<AtomicBool>>,
}

struct QueuedRequest {
    entries: Vec<PendingAppend>,
    has_failed: OwnedRwLockReadGuard<AtomicBool>,
}

impl Writers {
    pub fn new(client: Client, timeout: Duration) -> Self {
        Self {
            entry_limit: EntryLimit::new(client.clone(), timeout),
            client,
            timeout,
            streams: Default::default(),
            stream_starts: StreamStarts::default(),
            committed_prefixes: CommittedPrefixes::default(),
            predecessor_waits: Counter::default(),
        }
    }

    /// Must not be cancelled, because later requests rely on the outcome.
    pub async fn append_entries(
        &self,
        stream_id: StreamId,
        first_sequence: u64,
        payloads: &[Bytes],
        started_at: Instant,
    ) -> Result<Vec<CommittedEntry>, ApiError> {
        let key = (stream_id, first_sequence);
        // The last entry always goes through a writer, which also reports a fork.
        let mut committed =
            self.committed_prefixes.find_entries(key, &payloads[..payloads.len() - 1]);
        let (sequence, remaining) =
            (first_sequence + committed.len() as u64, &payloads[committed.len()..]);
        match self.commit_entries(stream_id, sequence, remaining, started_at, &mut committed).await
        {
            Ok(()) => {
                self.committed_prefixes.remove_entries(key);
                Ok(committed)
            }
            Err(error) => {
                if !error.is_rejection() {
                    self.committed_prefixes.save_entries(key, &committed);
                }
                Err(error.with_append_outcome(committed.len()))
            }
        }
    }

    /// Adds each entry to `committed`, up to the first that fails.
    async fn commit_entries(
        &self,
        stream_id: StreamId,
        first_sequence: u64,
        payloads: &[Bytes],
        started_at: Instant,
        committed: &mut Vec<CommittedEntry>,
    ) -> Result<(), ApiError> {
        let stream = self.get_stream(stream_id);
        let mut start_permit = None;
        let queueing = async {
            if first_sequence == 0 {
                start_permit =
                    Some(self.stream_starts.acquire_permit(&self.client, stream_id).await);
            }
            self.queue_in_order(&stream, stream_id, first_sequence, payloads).await
        };
        let queued = match timeout_at(started_at + self.timeout + REORDER_TIMEOUT, queueing).await {
            Ok(result) => result.map_err(ApiError::from),
            Err(_) => Err(ErrorCode::Unavailable
                .with_message(format_args!("the stream was not open within {:?}", self.timeout))),
        }?;
        committed.reserve(payloads.len());
        for entry in queued.entries {
            committed.push(
                entry.await.inspect_err(|_| queued.has_failed.store(true, Ordering::Relaxed))?,
            );
            drop(start_permit.take());
        }
        Ok(())
    }

    fn get_stream(&self, stream_id: StreamId) -> Arc<Stream> {
        let mut streams = self.streams.lock();
        let stream = streams.entry(stream_id).or_default().clone();
        if streams.len() > MAX_OPEN_STREAMS {
            streams.retain(|_, stream| Arc::strong_count(stream) > 1);
        }
        stream
    }

    async fn queue_in_order(
        &self,
        stream: &Stream,
        stream_id: StreamId,
        first_sequence: u64,
        payloads: &[Bytes],
    ) -> Result<QueuedRequest, Error> {
        let (mut head, started_at) = (stream.head.subscribe(), Instant::now());
        loop {
            let opened = tokio::select! {
                biased;
                _ = head.wait_for(|head| first_sequence <= *head) => None,
                writer = self.poll_predecessor(stream, stream_id, first_sequence, started_at) => {
                    Some(writer?)
                }
            };
            let mut slot = stream.writer.lock().await;
            if !reuse_or_drain_writer(slot.as_ref(), first_sequence).await {
                let writer = match opened {
                    Some(writer) => Ok(writer),
                    None => self.open_writer(stream_id, first_sequence).await,
                };
                // A queued predecessor has failed.
                if let Err(Error::SequencePastHead { next_sequence, .. }) = writer {
                    stream.head.send_replace(next_sequence);
                    continue;
                }
                let (writer, has_failed) = (writer?, Arc::default());
                *slot = Some(OpenWriter { writer, next_sequence: first_sequence, has_failed });
            }
            let open = slot.as_mut().expect("the writer is open");
            open.next_sequence += payloads.len() as u64;
            stream.raise_head(open.next_sequence);
            let has_failed = open.has_failed.clone().try_read_owned();
            return Ok(QueuedRequest {
                entries: open.writer.append_many(payloads.iter().cloned()),
                has_failed: has_failed.expect("a write lock needs the writer's lock"),
            });
        }
    }

    /// Opens the stream at `sequence` once its predecessor is committed. Fails with
    /// [`Error::SequencePastHead`] at the timeout, or after `REORDER_TIMEOUT` without a commit.
    async fn poll_predecessor(
        &self,
        stream: &Stream,
        stream_id: StreamId,
        sequence: u64,
        started_at: Instant,
    ) -> Result<StreamWriter, Error> {
        let (mut committed_count, mut grown_at) = (None, Instant::now());
        loop {
            let _turn = stream.polling.lock().await;
            let result = self.open_writer(stream_id, sequence).await;
            let Err(Error::SequencePastHead { next_sequence, .. }) = result else { return result };
            stream.raise_head(next_sequence);
            if Some(next_sequence) > committed_count {
                (committed_count, grown_at) = (Some(next_sequence), Instant::now());
            }
            // Otherwise the predecessor committed between the SDK's two reads.
            if next_sequence < sequence {
                if grown_at.elapsed() >= REORDER_TIMEOUT || started_at.elapsed() >= self.timeout {
                    return result;
                }
                self.predecessor_waits.inc();
                sleep(POLL_INTERVAL).await;
            }
        }
    }

    async fn open_writer(&self, stream_id: StreamId, sequence: u64) -> Result<StreamWriter, Error> {
        let options = StreamOptions {
            first_sequence: Some(sequence),
            accepts_envelopes: true,
            ..Default::default()
        };
        self.client.open_stream(stream_id, options).await
    }
}

impl Stream {
    fn raise_head(&self, sequence: u64) {
        self.head.send_if_modified(|head| std::mem::replace(head, sequence.max(*head)) < sequence);
    }
}

/// Returns true if the next entry of `open` gets `sequence`. Otherwise it waits for the
/// requests in flight, so that the writer can be replaced.
async fn reuse_or_drain_writer(open: Option<&OpenWriter>, sequence: u64) -> bool {
    let Some(open) = open else { return false };
    if open.next_sequence == sequence && !open.has_failed.read().await.load(Ordering::Relaxed) {
        return true;
    }
    drop(open.has_failed.write().await);
    false
}
