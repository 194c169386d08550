//! Appends at most once per idempotency key, across crashes, processes and machines.
//!
//! All of a member's keys are on one stream, and a submission commits only directly after the head that it
//! names. In each [`rounds`] step, `max_faulty + 1` nodes state which keys the stream has up to one head
//! ([`lookup`]), and the other entries are signed on that head. If any entry has intervened, they fail, and
//! are looked up again. So a key commits only directly after a prefix of the stream that lacks it.
//!
//! A round need not wait for the receipts of earlier ones. It is then signed on their last entry, so it commits only
//! after them, with no other entry in between. The nodes answer for the stream up to the writer's [`recent_keys`],
//! and those and the [`pipeline`] are all keys from there on. Several writers of one member take [`turns`].

mod lookup;
mod pipeline;
mod recent_keys;
mod record;
mod repeats;
mod request;
mod rounds;
mod turns;

use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use nuvale_types::envelope::{KEYED_STREAM_ID, KeyDigest};
use nuvale_types::{Envelope, EnvelopeError, StreamKey};
use tokio::sync::{Semaphore, mpsc};

pub use self::record::KeyedRecord;
pub use self::request::KeyedEntry;
use self::request::{KeyedRequest, RoundFailure};
use self::rounds::Rounds;
use crate::{AppendError, Client, Error, Rejection};

/// The limit for entries without an outcome, each with [`ENTRY_OVERHEAD_BYTES`].
const MAX_QUEUED_BYTES: usize = 32 << 20;
const ENTRY_OVERHEAD_BYTES: usize = 256;

/// Resolves to the outcome of one append, at the latest after the client's timeout.
pub type PendingKeyedAppend = BoxFuture<'static, Result<KeyedEntry, AppendError>>;

/// Appends entries with idempotency keys. After any failure, it is safe to append the same entry again, here
/// or in another process, for at least 7 days. Entries are independent: one may fail while later ones commit.
///
/// Clones share their submissions. Separate writers of one member take turns, so use one per process.
#[derive(Clone)]
pub struct KeyedWriter {
    client: Client,
    stream: StreamKey,
    /// `budget` bounds the queue.
    requests: mpsc::UnboundedSender<KeyedRequest>,
    budget: Arc<Semaphore>,
    round_failure: RoundFailure,
}

impl Client {
    /// Members only. The writer needs the current runtime to keep running.
    pub async fn open_keyed_writer(&self) -> Result<KeyedWriter, Error> {
        let stream = StreamKey {
            member_id: self.get_appending_member_id().await?,
            stream_id: KEYED_STREAM_ID,
        };
        let (requests, receiver) = mpsc::unbounded_channel();
        let round_failure = RoundFailure::default();
        tokio::spawn(Rounds::new(self.clone(), stream, round_failure.clone()).run(receiver));
        let budget = Arc::new(Semaphore::new(MAX_QUEUED_BYTES));
        Ok(KeyedWriter { client: self.clone(), stream, requests, budget, round_failure })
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

    /// Like [`KeyedWriter::append`], and returns once the entry is queued. Dropping the result does not cancel it.
    pub async fn append_when_ready(
        &self,
        envelope: &Envelope,
        payload: &[u8],
    ) -> PendingKeyedAppend {
        match self.encode_entry(envelope, payload).await {
            Ok((digest, stored)) => self.queue_entry(digest, stored).await,
            Err(rejection) => ready(Err(AppendError::from_possible_repeat(rejection))).boxed(),
        }
    }

    async fn encode_entry(
        &self,
        envelope: &Envelope,
        payload: &[u8],
    ) -> Result<(KeyDigest, Bytes), Rejection> {
        let key = envelope.idempotency_key.as_ref().ok_or(EnvelopeError::WrongWriter)?;
        let stored = self.client.prepend_envelope(envelope, payload).await?;
        Ok((KeyDigest::compute(self.stream.member_id, key), stored))
    }

    async fn queue_entry(&self, digest: KeyDigest, stored: Bytes) -> PendingKeyedAppend {
        let cost = (stored.len() + ENTRY_OVERHEAD_BYTES).min(MAX_QUEUED_BYTES) as u32;
        let permit =
            self.budget.clone().acquire_many_owned(cost).await.expect("the budget stays open");
        let (client, round_failure) = (self.client.clone(), self.round_failure.clone());
        let (request, outcome) = KeyedRequest::new(client, round_failure, (digest, stored), permit);
        // A failure drops the request, which its caller sees as a shutdown.
        self.requests.send(request).ok();
        outcome.boxed()
    }
}
