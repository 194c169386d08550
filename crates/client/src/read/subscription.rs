//! Receives the pages of a busy inbox without a request for each, from `max_faulty + 1` nodes.
//!
//! It ends at any failure, dispute or delay, and when the inbox is idle. Its reader then continues with requests, which
//! find a faulty node, and nodes that are cut off.

use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::{Duration, SystemTime};

use futures::future::try_join_all;
use futures::{SinkExt, StreamExt};
use nuvale_api::MAX_MESSAGE_BYTES;
use nuvale_api::framing::{Answer, MessageCodec, Query as FramedQuery};
use nuvale_api::proto::{self, FramedReadRequest, FramedReadResponse};
use nuvale_types::limits::MAX_READ_LEAVES;
use nuvale_types::{Committee, NodeId, Receipt};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};
use tokio_util::codec::Framed;
use tokio_util::task::AbortOnDropHandle;

use super::pushed_pages::{ActiveTime, Dispute, PushedPages};
use super::query::PageRequest;
use super::receipt_times::MAX_CERTIFICATE_DELAY;
use super::selection_query::SelectionQuery;
use crate::client::Node;
use crate::clock::read_time;
use crate::connection::{Connection, connect_for_subscription};
use crate::quorum::CONFIRMATION_TIMEOUT;
use crate::{Client, Error, NodeError, TrustedCheckpoint};

/// Entries wait in the meantime, and requests would deliver them.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// A varint of at most 10 bytes per position, and the other fields.
const MAX_WITNESS_RESPONSE_BYTES: usize = 10 * MAX_READ_LEAVES as usize + 1024;

/// The receipts from the end of the previous page up to a position.
type CompletePage = (Vec<Receipt>, u64);
type Frames = Framed<Connection, MessageCodec<FramedReadResponse>>;

/// Dropping it closes its connections.
pub(super) struct Subscription {
    pages: mpsc::Receiver<CompletePage>,
    _task: AbortOnDropHandle<()>,
}

impl Subscription {
    /// `query` selects a recipient, and awaits an entry. Returns `None` if the client has its most subscriptions.
    pub fn try_start(
        client: Client,
        query: SelectionQuery,
        origin: NodeId,
        start: u64,
    ) -> Option<Self> {
        let permit = client.0.connections.try_acquire_subscription_permit()?;
        let (sender, pages) = mpsc::channel(1);
        let task = tokio::spawn(async move {
            let _permit = permit;
            if let Err(error) = forward_pages(&client, &query, origin, start, sender).await {
                tracing::debug!(%origin, %error, "the subscription to an inbox has ended");
            }
        });
        Some(Self { pages, _task: AbortOnDropHandle::new(task) })
    }

    /// Each page has a receipt. Returns `None` once the subscription has ended. Cancel safe.
    pub async fn receive_page(&mut self) -> Option<CompletePage> {
        self.pages.recv().await
    }
}

#[derive(Debug, thiserror::Error)]
enum End {
    #[error(transparent)]
    Client(#[from] Error),
    #[error(transparent)]
    Node(#[from] NodeError),
    #[error("the nodes disagree about position {}", .0.position)]
    Dispute(Dispute),
    #[error("the voting nodes may have changed")]
    NewEpoch,
    #[error("the other nodes have confirmed the times of only a part of a page")]
    ShortCopy,
    #[error("a witness has ignored requests_positions")]
    Unsupported,
}

fn build_page_request(start: u64) -> PageRequest {
    PageRequest { start, max_count: MAX_READ_LEAVES, range_end: u64::MAX }
}

async fn open_connection(
    client: &Client,
    committee: &Committee,
    node_id: NodeId,
    request: proto::SelectEntriesRequest,
) -> Result<Frames, End> {
    let node = committee.find_node(node_id).ok_or(End::NewEpoch)?;
    let connection = connect_for_subscription(node, &client.0.key).await?;
    let max_response_bytes =
        if request.requests_positions { MAX_WITNESS_RESPONSE_BYTES } else { MAX_MESSAGE_BYTES };
    let mut frames = Framed::new(connection, MessageCodec::new(max_response_bytes));
    let query = Some(FramedQuery::SelectEntries(request));
    frames.send(FramedReadRequest { request_id: 0, query }).await.map_err(convert_io_error)?;
    // The first response is empty.
    frames.next().await.transpose().map_err(convert_io_error)?;
    Ok(frames)
}

fn convert_io_error(error: std::io::Error) -> NodeError {
    NodeError::Connection(error.to_string())
}

fn decode_response(
    frame: Option<std::io::Result<FramedReadResponse>>,
) -> Result<proto::SelectEntriesResponse, NodeError> {
    let frame = frame.unwrap_or(Err(std::io::ErrorKind::UnexpectedEof.into()));
    match frame.map_err(convert_io_error)?.into_result()? {
        Answer::SelectEntries(response) => Ok(response),
        _ => Err(NodeError::from_violation("expected a SelectEntriesResponse")),
    }
}

/// Returns `Ok` once the reader is dropped.
async fn forward_pages(
    client: &Client,
    query: &SelectionQuery,
    origin: NodeId,
    start: u64,
    sender: mpsc::Sender<CompletePage>,
) -> Result<(), End> {
    let committee = client.cluster().get_committee();
    let witnesses = client.select_witnesses(&committee, origin).ok_or(End::NewEpoch)?;
    let node_ids = Vec::from_iter([origin].into_iter().chain(witnesses));
    let (origin_node, known) = (client.get_node(origin)?, client.get_trusted_checkpoint());
    let request = query.build_request(&origin_node, &known, build_page_request(start));
    let connect = |node_id: &NodeId| {
        let (repeats, requests_positions) = (true, *node_id != origin);
        let request =
            proto::SelectEntriesRequest { repeats, requests_positions, ..request.clone() };
        open_connection(client, &committee, *node_id, request)
    };
    let connections = try_join_all(node_ids.iter().map(connect));
    let connections = tokio::time::timeout(CONNECT_TIMEOUT, connections).await;
    let mut receiver = Receiver {
        connections: connections.or(Err(NodeError::Timeout))??,
        last_page_time: ActiveTime::ZERO,
        pages: PushedPages::new(start, node_ids.len() - 1),
        clock_start: Instant::now(),
        node_ids,
        origin: origin_node,
        known,
        known_time: None,
        idle_timeout: 2 * client.get_long_poll_wait(),
    };
    loop {
        let page = receiver.receive_complete_page(query).await?;
        let wait_start = Instant::now();
        client.confirm_current_epoch().await?;
        if client.cluster().get_committee().epoch() != committee.epoch() {
            return Err(End::NewEpoch);
        }
        if sender.send(page).await.is_err() {
            return Ok(());
        }
        receiver.clock_start += wait_start.elapsed();
    }
}

struct Receiver {
    /// These two start with the origin.
    node_ids: Vec<NodeId>,
    connections: Vec<Frames>,
    last_page_time: ActiveTime,
    pages: PushedPages,
    /// Where [`ActiveTime`] is zero.
    clock_start: Instant,
    origin: Node,
    /// The origin's next page must extend it.
    known: TrustedCheckpoint,
    /// Of a certificate without the entries of the origin's next page. None of theirs is earlier.
    known_time: Option<SystemTime>,
    /// Only a page with an entry restarts it, because nodes that are cut off send empty ones forever.
    idle_timeout: Duration,
}

impl Receiver {
    async fn receive_complete_page(&mut self, query: &SelectionQuery) -> Result<CompletePage, End> {
        loop {
            for (node_index, frame) in self.receive_frames().await {
                self.handle_response(query, node_index, decode_response(frame)?).await?;
            }
            let page = self.pages.take_complete_page().map_err(End::Dispute)?;
            if !page.0.is_empty() {
                self.last_page_time = self.clock_start.elapsed();
                return Ok(page);
            }
            if Instant::now() >= self.get_deadline() {
                for node_index in self.pages.iter_late_witnesses() {
                    let router = &self.origin.client.0.router;
                    router.record_slow_node(self.node_ids[node_index], read_time());
                }
                return Err(NodeError::Timeout.into());
            }
        }
    }

    fn get_deadline(&self) -> Instant {
        let confirmation_deadline =
            self.pages.find_oldest_time().map(|it| it + CONFIRMATION_TIMEOUT);
        let idle_deadline = self.last_page_time + self.idle_timeout;
        self.clock_start + confirmation_deadline.map_or(idle_deadline, |it| it.min(idle_deadline))
    }

    /// At most one of each node, and none at the deadline.
    async fn receive_frames(
        &mut self,
    ) -> Vec<(usize, Option<std::io::Result<FramedReadResponse>>)> {
        let mut timer = pin!(sleep_until(self.get_deadline()));
        poll_fn(|task| {
            let mut frames = Vec::new();
            for (node_index, connection) in self.connections.iter_mut().enumerate() {
                if self.pages.has_space(node_index)
                    && let Poll::Ready(frame) = connection.poll_next_unpin(task)
                {
                    frames.push((node_index, frame));
                }
            }
            let is_waiting = frames.is_empty() && timer.as_mut().poll(task).is_pending();
            if is_waiting { Poll::Pending } else { Poll::Ready(frames) }
        })
        .await
    }

    async fn handle_response(
        &mut self,
        query: &SelectionQuery,
        node_index: usize,
        response: proto::SelectEntriesResponse,
    ) -> Result<(), End> {
        let now = self.clock_start.elapsed();
        if node_index > 0 {
            // An ordinary page has no `positions`, whatever entries it has.
            if response.prefix.is_some() {
                return Err(End::Unsupported);
            }
            self.pages.push_positions(node_index, &response.positions, response.end_position, now);
            return Ok(());
        }
        let request = build_page_request(self.pages.get_origin_end());
        let result = query.verify_selection(&self.origin, &self.known, request, response).await;
        let mut page =
            result.inspect_err(|it| self.origin.client.record_failure(self.origin.id, it))?;
        let max_time = self.known_time.map(|time| time + MAX_CERTIFICATE_DELAY);
        page.is_timely |= page.receipts.iter().all(|receipt| {
            receipt.certificate.get_time().is_some_and(|time| Some(time.into()) <= max_time)
        });
        if page.is_at_tip {
            self.known_time = page.certificate.get_time().map(SystemTime::from);
        }
        let (end_position, wait_start) = (page.end_position, Instant::now());
        Box::pin(query.confirm_times(&self.origin.client, &mut page)).await?;
        self.clock_start += wait_start.elapsed();
        if page.end_position < end_position {
            return Err(End::ShortCopy);
        }
        self.known = page.certificate.into();
        self.pages.push_receipts(page.receipts, page.end_position, now);
        Ok(())
    }
}
