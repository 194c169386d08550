//! Appends at most once per idempotency key, across crashes, processes and machines.
//!
//! A `nuvale_flow::KeyQueue` makes every decision. Callers, responses and receipts reach it through the [`shared`]
//! state, and the [`driver`] performs its actions: [`lookups`], appends and reads of [`originals`]. A ledger of format
//! version 2 takes the [`single_stream`] writer instead.

mod bulk;
mod comparison;
mod driver;
mod input_window;
mod lookups;
mod originals;
mod outcome;
mod record;
mod shared;
mod single_stream;

use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use nuvale_flow::Timestamp;
use nuvale_types::envelope::KeyDigest;
use nuvale_types::{Envelope, EnvelopeError, MemberId};
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout_at;

#[doc(hidden)]
pub use self::comparison::KeyComparison;
use self::input_window::InputWindow;
pub use self::outcome::KeyedEntry;
pub use self::record::KeyedRecord;
use self::shared::SharedQueue;
use crate::clock::{convert_to_instant, read_time};
use crate::writer::allocate_task;
use crate::{AppendError, Client, Error, Rejection};

/// The limit for entries without an outcome, each with [`ENTRY_OVERHEAD_BYTES`].
const MAX_QUEUED_BYTES: usize = 32 << 20;
const ENTRY_OVERHEAD_BYTES: usize = 256;

/// Resolves to the outcome of one append, at the latest after the client's timeout.
pub type PendingKeyedAppend = BoxFuture<'static, Result<KeyedEntry, AppendError>>;

/// Appends entries with idempotency keys. After any failure, it is safe to append the same entry again, here
/// or in another process, for at least 7 days. Entries are independent: one may fail while later ones commit.
///
/// The writers of one [`Client`] and runtime share their lookups and submissions.
#[derive(Clone)]
pub struct KeyedWriter(Arc<WriterState>, Option<Arc<InputWindow>>);

struct WriterState {
    queue: Arc<SharedQueue>,
    budget: Arc<Semaphore>,
}

impl Drop for WriterState {
    fn drop(&mut self) {
        self.queue.close();
    }
}

impl Client {
    /// Members only. The writer needs the current runtime to keep running.
    pub async fn open_keyed_writer(&self) -> Result<KeyedWriter, Error> {
        let (member_id, runtime_id) =
            (self.get_appending_member_id().await?, Handle::current().id());
        let mut writers = self.0.keyed_writers.lock();
        writers.retain(|(_, state)| state.strong_count() > 0);
        let mut states = writers.iter().filter(|(id, _)| *id == runtime_id);
        let find_running = |state: Arc<WriterState>| (!state.queue.has_failed()).then_some(state);
        if let Some(state) = states.find_map(|(_, it)| find_running(it.upgrade()?.downcast().ok()?))
        {
            return Ok(KeyedWriter(state, None));
        }
        let writer = self.start_keyed_writer(member_id)?;
        writers.push((runtime_id, Arc::downgrade(&writer.0) as _));
        Ok(writer)
    }

    /// A writer of its own for one list, whose keys name its indexes. From format version 3 on, it sends an entry only
    /// behind all earlier ones, and none after one has failed. The caller must stop at an entry that fails at once.
    #[doc(hidden)]
    pub async fn open_key_list_writer(&self) -> Result<KeyedWriter, Error> {
        let writer = self.start_keyed_writer(self.get_appending_member_id().await?)?;
        writer.0.queue.record_progress(|queue| queue.keep_order());
        Ok(writer)
    }

    fn start_keyed_writer(&self, member_id: MemberId) -> Result<KeyedWriter, Error> {
        let queue = driver::start_driver(self.clone(), member_id, allocate_task()?);
        let budget = Arc::new(Semaphore::new(MAX_QUEUED_BYTES));
        Ok(KeyedWriter(Arc::new(WriterState { queue, budget }), None))
    }
}

impl KeyedWriter {
    /// Appends the entry, unless its key is committed. It then returns the original entry if the payload and the
    /// envelope are equal, and otherwise fails with [`Rejection::KeyConflict`].
    pub async fn append(
        &self,
        envelope: &Envelope,
        payload: &[u8],
    ) -> Result<KeyedEntry, AppendError> {
        self.append_when_ready(envelope, payload).await.await
    }

    /// Like [`KeyedWriter::append`], and returns once the entry is queued. The timeout includes the wait. Dropping the
    /// result does not cancel the append.
    pub async fn append_when_ready(
        &self,
        envelope: &Envelope,
        payload: &[u8],
    ) -> PendingKeyedAppend {
        let queue = &self.0.queue;
        let window_permit = match &self.1 {
            Some(window) => Some(window.acquire_permit(payload.len() + ENTRY_OVERHEAD_BYTES).await),
            None => None,
        };
        let deadline = read_time() + queue.client.0.options.timeout;
        let queue_entry = async {
            let (digest, stored) =
                encode_entry(&queue.client, queue.member_id, envelope, payload).await?;
            let permit = self.reserve_space(stored.len(), deadline).await?;
            Ok(queue.push_request((digest, stored), deadline, (permit, window_permit)))
        };
        queue_entry.await.unwrap_or_else(|rejection| {
            ready(Err(AppendError::from_possible_repeat(rejection))).boxed()
        })
    }

    /// Like [`KeyedWriter::append`] for each envelope and payload, with any number of them. Once entries time out and
    /// no later one commits, the remaining ones get the same outcome without an attempt.
    pub async fn append_many(
        &self,
        entries: impl IntoIterator<Item = (Envelope, Bytes)>,
    ) -> Vec<Result<KeyedEntry, AppendError>> {
        let writer = &self.with_input_window();
        #[expect(
            clippy::async_yields_async,
            reason = "the outcome is awaited after later entries are queued"
        )]
        let queue_entry = |(envelope, payload): (Envelope, Bytes)| async move {
            writer.append_when_ready(&envelope, &payload).await
        };
        bulk::append_entries(entries, queue_entry).await
    }

    /// The same writer for one caller with a long input. Its `append_when_ready` first waits while the
    /// queued part of that input takes about an eighth of the timeout. The entry's timeout starts after that wait.
    #[doc(hidden)]
    pub fn with_input_window(&self) -> Self {
        let window = InputWindow::new(self.0.queue.client.0.options.timeout);
        Self(self.0.clone(), Some(Arc::new(window)))
    }

    async fn reserve_space(
        &self,
        length: usize,
        deadline: Timestamp,
    ) -> Result<OwnedSemaphorePermit, Rejection> {
        let (budget, cost) =
            (&self.0.budget, (length + ENTRY_OVERHEAD_BYTES).min(MAX_QUEUED_BYTES));
        let permit = budget.clone().acquire_many_owned(cost as u32);
        match timeout_at(convert_to_instant(deadline), permit).await {
            Ok(permit) => Ok(permit.expect("the budget stays open")),
            Err(_) => Err(Rejection::NotSent(self.0.queue.get_timeout_cause())),
        }
    }
}

async fn encode_entry(
    client: &Client,
    member_id: MemberId,
    envelope: &Envelope,
    payload: &[u8],
) -> Result<(KeyDigest, Bytes), Rejection> {
    let key = envelope.idempotency_key.as_ref().ok_or(EnvelopeError::WrongWriter)?;
    let stored = client.prepend_envelope(envelope, payload).await?;
    Ok((KeyDigest::compute(member_id, key), stored))
}
