//! What the task of a keyed writer does besides sending: it finds its stream's head, and reports to the queue.

use std::sync::Arc;
use std::time::Duration;

use nuvale_flow::{EntryError, HeadRequest, ProvedEntry, Timestamp, Writer, get_queue_cost};
use nuvale_types::{MemberId, StreamHead, StreamId, StreamKey};

use super::background::Operation;
use super::event_loop::TaskHandle;
use super::inbox::Recipient;
use crate::committed::StreamProof;
use crate::{Client, Error};

const HEAD_RETRY_DELAY: Duration = Duration::from_millis(100);

type Outcome = Result<ProvedEntry<Arc<StreamProof>>, EntryError>;
type FlowWriter = Writer<Recipient, Arc<StreamProof>>;

/// The outcomes of one response or timeout.
pub(crate) struct KeyedOutcomes<'cause> {
    /// With the IDs of their requests.
    pub outcomes: Vec<(u64, Outcome)>,
    pub group_interval: Duration,
    /// Explains a timeout.
    pub get_cause: &'cause mut dyn FnMut() -> Error,
}

/// It runs on a thread that writers share.
pub(super) type KeyedCallback = Box<dyn FnMut(KeyedOutcomes) + Send>;

/// A stream, its head, and whether the conflict that the writer has left the previous one for is false.
type HeadResult = Result<(StreamId, StreamHead, bool), Error>;

pub(super) struct KeyedLink {
    callback: KeyedCallback,
    head_search: Option<Operation<HeadResult>>,
    has_search_failed: bool,
}

impl KeyedLink {
    pub fn new(callback: KeyedCallback) -> Self {
        Self { callback, head_search: None, has_search_failed: false }
    }

    /// Starts the search for the head, if `writer` needs one. An idle writer makes only the first attempt.
    pub fn request_head(
        &mut self,
        writer: &FlowWriter,
        client: &Client,
        member_id: MemberId,
        task: &TaskHandle,
    ) {
        if self.head_search.is_none()
            && (!self.has_search_failed || writer.is_waiting())
            && let Some(request) = writer.find_head_request()
        {
            let client = client.clone();
            self.head_search = Some(Operation::start(task, async move {
                let result = find_head(&client, member_id, request).await;
                if result.is_err() {
                    tokio::time::sleep(HEAD_RETRY_DELAY).await;
                }
                result
            }));
        }
    }

    /// Returns the writer's stream if the search has found its head.
    pub fn apply_head(&mut self, writer: &mut FlowWriter, now: Timestamp) -> Option<StreamId> {
        let result = Operation::take_result(&mut self.head_search)?;
        self.has_search_failed = result.is_err();
        let (stream_id, head, is_conflict_false) = result.ok()?;
        writer.handle_head(head, is_conflict_false, now);
        Some(stream_id)
    }

    pub fn has_cancelled_operation(&self) -> bool {
        Operation::is_cancelled(&self.head_search)
    }

    /// Returns the cost of the committed entries.
    pub fn deliver_outcomes(
        &mut self,
        writer: &mut FlowWriter,
        get_cause: &mut dyn FnMut() -> Error,
    ) -> usize {
        let add_id = |(recipient, outcome)| match recipient {
            Recipient::Callback(request_id) => (request_id, outcome),
            _ => unreachable!("a keyed entry has a request ID"),
        };
        let outcomes = Vec::from_iter(writer.drain_outcomes().map(add_id));
        let entries = outcomes.iter().filter_map(|(_, outcome)| outcome.as_ref().ok());
        let committed_bytes = entries.map(|entry| get_queue_cost(&entry.payload)).sum();
        if !outcomes.is_empty() {
            let group_interval = writer.get_group_interval();
            (self.callback)(KeyedOutcomes { outcomes, group_interval, get_cause });
        }
        committed_bytes
    }
}

async fn find_head(client: &Client, member_id: MemberId, request: HeadRequest) -> HeadResult {
    client.link_supplied_checkpoint().await?;
    let fetch_head = |stream_id| client.fetch_keyed_head(StreamKey { member_id, stream_id });
    let check_conflict = || async {
        let Some((stream_id, sequence)) = request.conflict else { return Ok(false) };
        Ok(fetch_head(stream_id).await?.next_sequence <= sequence)
    };
    loop {
        let epoch = client.cluster().get_newest_epoch();
        let search = async { tokio::try_join!(fetch_head(request.stream_id), check_conflict()) };
        if let Some(result) = client.run_in_epoch(epoch, search).await {
            return result.map(|(head, is_false)| (request.stream_id, head, is_false));
        }
    }
}
