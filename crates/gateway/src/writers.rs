//! Maps requests that name their sequence numbers to one writer per stream.
//!
//! Consecutive requests share that writer, which groups and pipelines their entries. Any other
//! request, such as a repeat, waits for those in flight and then opens the stream at its own number.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use nuvale_client::{Client, CommittedEntry, Error, PendingAppend, StreamOptions, StreamWriter};
use nuvale_types::StreamId;
use tokio::sync::{Mutex, OwnedRwLockReadGuard, RwLock, watch};
use tokio::time::{Instant, timeout, timeout_at};

use crate::error::{ApiError, ErrorCode};

/// How long a request waits for a predecessor that it has overtaken on another connection.
const REORDER_TIMEOUT: Duration = Duration::from_secs(1);
/// Above this number of streams, the writers of idle ones are closed.
const MAX_OPEN_STREAMS: usize = 1024;

pub struct Writers {
    client: Client,
    timeout: Duration,
    streams: parking_lot::Mutex<HashMap<StreamId, Arc<Stream>>>,
}

#[derive(Default)]
struct Stream {
    writer: Mutex<Option<OpenWriter>>,
    /// The lowest sequence number that is neither committed nor queued, as far as that is known.
    head: watch::Sender<Option<u64>>,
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
        Self { client, timeout, streams: Default::default() }
    }

    /// Must not be cancelled, because later requests rely on the outcome.
    pub async fn append_entries(
        &self,
        stream_id: StreamId,
        first_sequence: u64,
        payloads: &[Bytes],
    ) -> Result<Vec<CommittedEntry>, ApiError> {
        let stream = self.get_stream(stream_id);
        let queueing = self.queue_in_order(&stream, stream_id, first_sequence, payloads);
        let queued = match timeout(self.timeout + REORDER_TIMEOUT, queueing).await {
            Ok(result) => result.map_err(ApiError::from),
            Err(_) => Err(ErrorCode::Unavailable
                .with_message(format_args!("the stream was not open within {:?}", self.timeout))),
        };
        let queued = queued.map_err(|error| error.with_append_outcome(0))?;
        let mut committed = Vec::with_capacity(payloads.len());
        for entry in queued.entries {
            committed.push(entry.await.map_err(|error| {
                queued.has_failed.store(true, Ordering::Relaxed);
                ApiError::from(error).with_append_outcome(committed.len())
            })?);
        }
        Ok(committed)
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
        let mut head = stream.head.subscribe();
        let is_due = |head: &Option<u64>| head.is_none_or(|head| first_sequence <= head);
        let mut deadline = Instant::now() + REORDER_TIMEOUT;
        loop {
            let is_overdue = timeout_at(deadline, head.wait_for(is_due)).await.is_err();
            let mut slot = stream.writer.lock().await;
            if !is_overdue && !is_due(&head.borrow()) {
                deadline = Instant::now() + REORDER_TIMEOUT;
                continue;
            }
            match self.seek_writer(&mut slot, stream_id, first_sequence).await {
                Ok(open) => {
                    open.next_sequence += payloads.len() as u64;
                    stream.head.send_modify(|head| *head = Some(open.next_sequence).max(*head));
                    let has_failed = open.has_failed.clone().try_read_owned();
                    return Ok(QueuedRequest {
                        entries: open.writer.append_many(payloads.iter().cloned()),
                        has_failed: has_failed.expect("a write lock needs the writer's lock"),
                    });
                }
                Err(Error::SequencePastHead { next_sequence, .. }) if !is_overdue => {
                    stream.head.send_replace(Some(next_sequence));
                    deadline = Instant::now() + REORDER_TIMEOUT;
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// Returns a writer whose next entry gets `sequence`. After an error, `slot` is unchanged.
    async fn seek_writer<'slot>(
        &self,
        slot: &'slot mut Option<OpenWriter>,
        stream_id: StreamId,
        sequence: u64,
    ) -> Result<&'slot mut OpenWriter, Error> {
        if let Some(open) = slot.as_ref() {
            if open.next_sequence == sequence
                && !open.has_failed.read().await.load(Ordering::Relaxed)
            {
                return Ok(slot.as_mut().expect("the writer is open"));
            }
            drop(open.has_failed.write().await);
        }
        let options = StreamOptions { first_sequence: Some(sequence), ..Default::default() };
        let writer = self.client.open_stream(stream_id, options).await?;
        Ok(slot.insert(OpenWriter { writer, next_sequence: sequence, has_failed: Arc::default() }))
    }
}
