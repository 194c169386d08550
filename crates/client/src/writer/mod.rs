//! Appends to one stream: exactly once, in order, and grouped into submissions as load rises.
//!
//! A [`StreamWriter`] puts entries into an [`inbox`]. Its [`driver`], a task of the [`event_loop`], moves them
//! into a `nuvale_flow::Writer`, which makes every decision, and performs its actions on the [`calls`].

mod background;
mod call;
mod calls;
mod chain;
mod driver;
mod duplicates;
mod event_loop;
mod inbox;
mod keyed_link;
mod keyed_sender;
mod sealer;
mod transport;
mod window;

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use nuvale_flow::{Timestamp, Writer, WriterOptions};
use nuvale_types::{Digest, EnvelopeError, StreamHead, StreamId, StreamKey};
use tokio::sync::oneshot;

pub use self::chain::AppendChain;
use self::driver::Driver;
pub(crate) use self::event_loop::TaskHandle;
use self::inbox::{Admission, Inbox, Recipient};
pub(crate) use self::keyed_link::KeyedOutcomes;
pub(crate) use self::keyed_sender::KeyedSender;
use crate::clock::read_time;
use crate::{AppendError, Client, CommittedEntry, Error};

/// The outcome of one [`StreamWriter::append_tagged`].
#[derive(Clone, Debug)]
pub struct Completion {
    pub tag: u64,
    pub result: Result<CommittedEntry, AppendError>,
}

/// The outcome of one entry of [`StreamWriter::append_after`].
pub(crate) struct ConditionalOutcome {
    pub result: Result<CommittedEntry, AppendError>,
    /// Present if the writer has sent the entry, and given it up because of a new epoch. It may be committed.
    pub abandoned_leaf_hash: Option<Digest>,
}

/// Receives the outcomes of one response or timeout, in the order of their appends. It runs on a
/// thread that writers share, in the context of the runtime that opened the stream, and must not block.
/// If it panics, the writer ends: its remaining entries fail with [`Error::Shutdown`]. After that runtime's
/// shutdown, it can also run within [`StreamWriter::append_tagged`].
pub type CompletionCallback = Arc<dyn Fn(&[Completion]) + Send + Sync>;

#[derive(Clone)]
pub struct StreamOptions {
    /// The sequence number of the writer's first entry, for a caller that must survive its own
    /// crash. An entry whose number is committed with an equal payload succeeds with the original
    /// position. By default, entries continue the stream's head.
    pub first_sequence: Option<u64>,
    /// The limit for entries without an outcome: their payloads and 64 bytes each.
    pub max_queued_bytes: usize,
    /// A busy writer signs one submission per interval, after a burst of 8. Higher values save node CPU.
    pub min_group_interval: Duration,
    /// For tests: the fraction of submissions that are also sent to a second node.
    pub duplicate_fraction: f64,
    /// Set it if every payload is a result of [`Client::encode_entry`]. It is off because the bytes of any other
    /// payload could then choose recipients: see `journal/envelope.md`.
    pub accepts_envelopes: bool,
    /// Receives the outcomes of [`StreamWriter::append_tagged`].
    pub on_completion: Option<CompletionCallback>,
}

impl Default for StreamOptions {
    fn default() -> Self {
        Self {
            first_sequence: None,
            max_queued_bytes: 256 << 20,
            min_group_interval: Duration::from_millis(1),
            duplicate_fraction: 0.0,
            accepts_envelopes: false,
            on_completion: None,
        }
    }
}

impl Client {
    /// Finds where the stream continues and starts its writer. Members only.
    pub async fn open_stream(
        &self,
        stream_id: StreamId,
        options: StreamOptions,
    ) -> Result<StreamWriter, Error> {
        if !self.is_pinned() || options.first_sequence.is_some() {
            return self.open_stream_on_pinned_node(stream_id, options).await;
        }
        let stream = StreamKey { member_id: self.get_appending_member_id().await?, stream_id };
        let head = self.find_head(stream, None).await?;
        match self.confirm_head_briefly(stream).await {
            Ok(confirmed_head) => self.start_writer(stream, confirmed_head, true, options).await,
            Err(fork @ Error::Fork(_)) => Err(fork),
            Err(_) => self.start_writer(stream, head, false, options).await,
        }
    }

    /// Like [`Client::open_stream`], except that a pinned client asks no other node. Its writer then has
    /// no [`StreamWriter::first_sequence`], unless `options` has one.
    pub async fn open_stream_on_pinned_node(
        &self,
        stream_id: StreamId,
        options: StreamOptions,
    ) -> Result<StreamWriter, Error> {
        let stream = StreamKey { member_id: self.get_appending_member_id().await?, stream_id };
        let head = self.find_head(stream, options.first_sequence).await?;
        let is_head_confirmed = !self.is_pinned() || options.first_sequence.is_some();
        self.start_writer(stream, head, is_head_confirmed, options).await
    }

    pub(crate) async fn start_writer(
        &self,
        stream: StreamKey,
        head: StreamHead,
        is_head_confirmed: bool,
        options: StreamOptions,
    ) -> Result<StreamWriter, Error> {
        self.link_supplied_checkpoint().await?;
        let (committee, stream_id) = (self.cluster().get_committee(), stream.stream_id);
        // Before format version 3, an existing numbered stream in that range continues.
        if committee.is_keyed_stream(stream_id)
            || head == StreamHead::EMPTY
                && committee.is_reserved_stream(stream_id)
                && !Box::pin(self.list_streams(stream.member_id)).await?.contains(&stream_id)
        {
            return Err(EnvelopeError::ReservedStream(stream_id).into());
        }
        if head == StreamHead::EMPTY {
            self.check_stream_limit(stream).await?;
        }
        let task = allocate_task()?;
        let inbox = Arc::new(Inbox::new(self, &options, task.clone()));
        let writer_options = WriterOptions {
            has_fixed_sequences: options.first_sequence.is_some(),
            min_group_interval: options.min_group_interval,
            duplicate_fraction: options.duplicate_fraction,
            random_seed: rand::random(),
        };
        let writer = Writer::new(self.0.router.clone(), stream, head, writer_options, read_time());
        let driver =
            Driver::new(self.clone(), stream, writer, inbox.clone(), options, task.clone());
        task.start_task(driver);
        let first_sequence = is_head_confirmed.then_some(head.next_sequence);
        Ok(StreamWriter { stream, first_sequence, inbox })
    }

    /// Why no entry of `stream` can commit, if enough nodes confirm that. An entry that was sent before may still commit.
    async fn find_permanent_append_error(&self, stream: StreamKey) -> Option<Error> {
        // Other nodes answer a keyed writer's lookups, so it has not yet asked the only node that it may send to.
        if self.is_pinned()
            && self.cluster().get_committee().is_keyed_stream(stream.stream_id)
            && let Err(error @ Error::Refused { .. }) =
                Box::pin(self.retry(|node| node.list_streams(stream.member_id))).await
        {
            return Some(error);
        }
        let find_error = async {
            self.refresh_epochs().await?;
            self.get_appending_member_id().await?;
            self.check_stream_limit(stream).await
        };
        match Box::pin(find_error).await {
            Err(
                error @ (Error::UnknownKey | Error::ReadOnlyKey | Error::TooManyStreams { .. }),
            ) => Some(error),
            Err(Error::Refused { .. }) => {
                let refusal = Box::pin(self.wait_for_key_refusal());
                tokio::time::timeout(self.0.options.timeout, refusal).await.ok()
            }
            _ => None,
        }
    }

    /// Checked before anything is sent, because a node's later refusal would prove nothing.
    async fn check_stream_limit(&self, stream: StreamKey) -> Result<(), Error> {
        let StreamKey { member_id, stream_id } = stream;
        if self.cluster().get_committee().is_keyed_stream(stream_id) {
            return Ok(());
        }
        let claimed = self.retry_for_stream(stream_id, |node| node.list_streams(member_id)).await?;
        let get_limit =
            || self.cluster().get_committee().configuration().limits.max_streams_per_member;
        let is_full = |ids: &mut dyn Iterator<Item = &StreamId>| {
            self.cluster().get_committee().count_limited_streams(ids) >= get_limit() as usize
        };
        if is_full(&mut claimed.iter()) && !claimed.contains(&stream_id) {
            // The operators may have raised the limit in an epoch that has no entry yet.
            self.fetch_epochs_until(|| !is_full(&mut claimed.iter())).await?;
            let (confirmed, limit) = (self.list_streams(member_id).await?, get_limit());
            if is_full(&mut confirmed.iter()) && !confirmed.contains(&stream_id) {
                return Err(Error::TooManyStreams { limit });
            }
        }
        Ok(())
    }
}

/// Appends entries to one stream in the order of the calls. Entries that are queued when it is
/// dropped are still appended.
pub struct StreamWriter {
    stream: StreamKey,
    first_sequence: Option<u64>,
    inbox: Arc<Inbox>,
}

impl StreamWriter {
    pub fn stream(&self) -> StreamKey {
        self.stream
    }

    /// The sequence number at which the writer started. Unless another writer shares the stream,
    /// passing it as [`StreamOptions::first_sequence`] repeats this writer's appends safely.
    ///
    /// Fails only for a pinned client that reached no quorum when it opened the stream.
    pub fn first_sequence(&self) -> Result<u64, Error> {
        self.first_sequence.ok_or(Error::UnconfirmedFirstSequence)
    }

    /// See [`nuvale_flow::Writer::continue_from`]. Each payload has its deadline, and those ascend.
    /// Without `head`, the entries commit only directly after those of the previous call.
    pub(crate) fn append_after(
        &self,
        head: Option<StreamHead>,
        entries: impl Iterator<Item = (Bytes, Timestamp)>,
    ) -> Vec<oneshot::Receiver<ConditionalOutcome>> {
        let mut outcomes = Vec::new();
        let entries = entries.map(|(payload, deadline)| {
            let (sender, receiver) = oneshot::channel();
            outcomes.push(receiver);
            (payload, deadline, Recipient::Conditional(sender))
        });
        self.inbox.continue_from(head, entries);
        outcomes
    }

    /// Queues the entry at once, or rejects it if the queue is full. Dropping the result does not
    /// cancel the append.
    pub fn append(&self, payload: Bytes) -> PendingAppend {
        let (entry, pending) = attach_future(payload);
        self.inbox.push_entries([entry], Admission::IfSpace, Recipient::reject);
        pending
    }

    /// Like [`StreamWriter::append`] for each payload. The first is not signed ahead of the others.
    pub fn append_many(&self, payloads: impl IntoIterator<Item = Bytes>) -> Vec<PendingAppend> {
        let (entries, pending): (Vec<_>, _) = payloads.into_iter().map(attach_future).unzip();
        self.inbox.push_entries(entries, Admission::IfSpace, Recipient::reject);
        pending
    }

    /// Waits for space in the queue instead of rejecting the entry. Waiting calls queue their entries in
    /// the order of their first polls. The timeout includes the wait.
    pub async fn append_when_ready(&self, payload: Bytes) -> PendingAppend {
        self.start_chain().append_single_entry(payload).await
    }

    /// Starts an input that must have no gap, after the calls that are waiting for space now.
    pub fn start_chain(&self) -> AppendChain {
        AppendChain::new(self.inbox.clone())
    }

    /// Like [`StreamWriter::append`], with no allocation or wake-up per entry. Unless this returns
    /// an error, [`StreamOptions::on_completion`] receives the outcome with `tag`.
    pub fn append_tagged(&self, payload: Bytes, tag: u64) -> Result<(), AppendError> {
        let mut result = Ok(());
        let entries = [(payload, Recipient::Callback(tag))];
        self.inbox.push_entries(entries, Admission::IfSpace, |_, rejection| {
            result = Err(rejection);
        });
        result
    }

    /// Returns when the queue is below its limit, and below what the writer commits in an eighth of the
    /// timeout: 128 KiB to 8 MiB.
    pub async fn wait_for_space(&self) {
        self.inbox.wait_for_space(false).await;
    }
}

impl Drop for StreamWriter {
    fn drop(&mut self) {
        self.inbox.close();
    }
}

pub(crate) fn allocate_task() -> Result<TaskHandle, Error> {
    TaskHandle::allocate().map_err(|error| Error::ThreadStart(error.to_string()))
}

fn attach_future(payload: Bytes) -> ((Bytes, Recipient), PendingAppend) {
    let (sender, receiver) = oneshot::channel();
    ((payload, Recipient::Future(sender)), PendingAppend(receiver))
}

/// Resolves to the outcome of one append, at the latest after the client's timeout.
#[must_use = "an entry is saved only when this resolves to a committed entry"]
pub struct PendingAppend(oneshot::Receiver<Result<CommittedEntry, AppendError>>);

impl Future for PendingAppend {
    type Output = Result<CommittedEntry, AppendError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let result = Pin::new(&mut self.0).poll(context);
        result.map(|result| result.unwrap_or(Err(AppendError::Unknown(Error::Shutdown))))
    }
}
