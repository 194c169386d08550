//! The calls of one writer, from their first connection attempt on.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use nuvale_api::event_loop::{Readiness, Registry};
use nuvale_api::proto::AppendResponse;
use nuvale_flow::limits::BACKGROUND_TIMEOUT;
use nuvale_flow::{
    CallId, ProvedEntry, Response, StreamQuery, get_max_transfer_duration, get_queue_cost,
};
use nuvale_types::{NodeId, StreamKey, VerifiedCertificate, VerifyError};
use tokio::time::timeout;

use super::background::Operation;
use super::call::Call;
use super::event_loop::TaskHandle;
use crate::client::Node;
use crate::committed::StreamProof;
use crate::read::{CertificateChoice, get_requested_count};
use crate::{Client, NodeError};

/// A query counts as stalled once its node has been silent for one part in this many of the timeout.
const SILENCE_PERIODS_PER_TIMEOUT: u32 = 4;
/// Stalled queries replace each connection at most this often.
const MIN_REPLACEMENT_INTERVAL: Duration = Duration::from_secs(1);

pub(super) enum CallEvent {
    Opened,
    Response(Response<Arc<StreamProof>>),
    /// With the time until the page had arrived.
    Page(StreamQuery, Vec<ProvedEntry<Arc<StreamProof>>>, Duration),
}

#[derive(Default)]
struct State {
    opening: Option<Operation<Result<Call, NodeError>>>,
    call: Option<Call>,
    query: Option<Operation<Result<CallEvent, NodeError>>>,
    query_start_time: Option<Instant>,
    responses: VecDeque<AppendResponse>,
    /// Fetches the epoch proofs that the first response needs.
    verification: Option<Operation<Result<VerifiedCertificate, NodeError>>>,
    /// Follows the responses.
    read_error: Option<NodeError>,
}

impl State {
    fn can_read(&self) -> bool {
        self.responses.is_empty() && self.read_error.is_none()
    }

    fn poll_event(
        &mut self,
        writer: &TaskHandle,
        registry: &Registry,
    ) -> Result<Option<CallEvent>, NodeError> {
        if let Some(opened) = Operation::take_result(&mut self.opening) {
            self.call.insert(opened?).transport.register(registry, writer.token)?;
            return Ok(Some(CallEvent::Opened));
        }
        let (Some(call), Some(response)) = (&mut self.call, self.responses.front()) else {
            return self
                .read_error
                .take()
                .map(Err)
                .or_else(|| Operation::take_result(&mut self.query))
                .transpose();
        };
        let certificate = if self.verification.is_some() {
            let Some(result) = Operation::take_result(&mut self.verification) else {
                return Ok(None);
            };
            // The transport was not read meanwhile.
            writer.wake_task();
            Some(result?)
        } else if response.certificate.is_empty() && response.appended.is_empty() {
            None
        } else {
            match call.node.client.cluster().get_certificate_cache().verify(&response.certificate) {
                Err(VerifyError::UnknownEpoch(_)) => {
                    let (node, encoded) = (call.node.clone(), response.certificate.clone());
                    self.verification = Some(Operation::start(writer, async move {
                        timeout(BACKGROUND_TIMEOUT, node.verify_certificate(&encoded))
                            .await
                            .unwrap_or(Err(NodeError::Timeout))
                    }));
                    return Ok(None);
                }
                result => Some(result?),
            }
        };
        let response = self.responses.pop_front().expect("there is a first response");
        Ok(Some(CallEvent::Response(call.verify(response, certificate)?)))
    }
}

pub(super) struct Calls {
    writer: TaskHandle,
    states: Vec<(CallId, NodeId, State)>,
    /// The start of the first query since the last page, also of a call that is closed.
    first_query_time: Option<Instant>,
    /// The start of the first call since one has opened or failed.
    first_open_time: Option<Instant>,
}

impl Calls {
    pub fn new(writer: TaskHandle) -> Self {
        Self {
            writer,
            states: Vec::with_capacity(1),
            first_query_time: None,
            first_open_time: None,
        }
    }

    pub fn open_call(
        &mut self,
        call_id: CallId,
        node_id: NodeId,
        client: &Client,
        stream: StreamKey,
    ) {
        // A call over gRPC uses a pooled connection too.
        self.replace_silent_connections(client);
        let max_silence = client.0.options.timeout / SILENCE_PERIODS_PER_TIMEOUT;
        if client.is_pinned()
            && self.first_open_time.get_or_insert_with(Instant::now).elapsed() >= max_silence
        {
            client.0.connections.discard_silent_connections(node_id, max_silence);
        }
        let (client, writer) = (client.clone(), self.writer.clone());
        let opening = Some(Operation::start(&self.writer, async move {
            // An epoch may just have removed the node.
            let node = client
                .get_node(node_id)
                .map_err(|error| NodeError::Unavailable(error.to_string()))?;
            Call::open(node, stream, writer).await
        }));
        self.states.push((call_id, node_id, State { opening, ..State::default() }));
    }

    pub fn close_call(&mut self, call_id: CallId) {
        self.states.retain(|(id, ..)| *id != call_id);
    }

    fn get_state(&mut self, call_id: CallId) -> &mut State {
        &mut self
            .states
            .iter_mut()
            .find(|(id, ..)| *id == call_id)
            .expect("the call is not closed")
            .2
    }

    pub fn get_call(&mut self, call_id: CallId) -> &mut Call {
        self.get_state(call_id).call.as_mut().expect("the call is open")
    }

    pub fn start_query(
        &mut self,
        call_id: CallId,
        stream: StreamKey,
        query: StreamQuery,
        choice: CertificateChoice,
        max_page_bytes: usize,
    ) {
        // Only the last entry itself proves a head.
        let max_payload_bytes = (query != StreamQuery::LastEntry).then_some(max_page_bytes);
        let node = Node { max_payload_bytes, ..self.get_call(call_id).node.clone() };
        self.replace_silent_connections(&node.client);
        self.first_query_time.get_or_insert_with(Instant::now);
        self.get_state(call_id).query_start_time = Some(Instant::now());
        self.get_state(call_id).query = Some(Operation::start(&self.writer, async move {
            let start_time = Instant::now();
            let mut entries = node.clone().read_stream(stream, query, choice).await?;
            let duration = start_time.elapsed();
            if choice == CertificateChoice::Earliest {
                // A page that the writer's own limit has ended is complete, and needs no copies from other nodes.
                let page_bytes: usize = entries.iter().map(|it| get_queue_cost(&it.payload)).sum();
                let requested_count = match page_bytes >= max_page_bytes / 2 {
                    true => entries.len() as u64,
                    false => get_requested_count(query),
                };
                node.client
                    .confirm_receipt_times(node.id, &mut entries, requested_count)
                    .await
                    .map_err(|error| NodeError::Unavailable(error.to_string()))?;
            }
            Ok(CallEvent::Page(query, entries.into_iter().map(Into::into).collect(), duration))
        }));
    }

    /// Queries use the pooled connections, not their calls' own. A firewall that loses its state silences
    /// those to every node, including the nodes that confirm a page's times.
    fn replace_silent_connections(&self, client: &Client) {
        let connections = &client.0.connections;
        let max_silence = client.0.options.timeout / SILENCE_PERIODS_PER_TIMEOUT;
        if self.first_query_time.is_some_and(|time| time.elapsed() >= max_silence)
            && !connections.has_received_within(max_silence)
        {
            for node in client.cluster().get_committee().configuration().iter_all_nodes() {
                connections.replace_silent_connection(node.id, MIN_REPLACEMENT_INTERVAL);
            }
        }
    }

    /// The calls whose query may be receiving its page. The meter also counts other responses of the node,
    /// so none is listed for longer than the timeout.
    pub fn iter_active_queries(&self, client: &Client) -> impl Iterator<Item = CallId> {
        let timeout = client.0.options.timeout;
        let max_silence = timeout / SILENCE_PERIODS_PER_TIMEOUT;
        self.states.iter().filter_map(move |(call_id, node_id, state)| {
            let age = state.query.as_ref().and(state.query_start_time)?.elapsed();
            let meter = client.0.connections.get_meter(*node_id);
            let is_active = match client.is_pinned() {
                true => {
                    age < max_silence || age < timeout && meter.has_received_within(max_silence)
                }
                false => age < get_max_transfer_duration(timeout) && meter.is_receiving(),
            };
            is_active.then_some(*call_id)
        })
    }

    pub fn handle_readiness(&mut self, readiness: Readiness) {
        let calls = self.states.iter_mut().filter_map(|(.., state)| state.call.as_mut());
        calls.for_each(|call| call.transport.handle_readiness(readiness));
    }

    /// Reads each call once, so that no node can keep the thread from its other writers.
    pub fn read_responses(&mut self) {
        for (.., state) in self.states.iter_mut().filter(|(.., state)| state.can_read()) {
            state.read_error = (state.call.as_mut())
                .and_then(|call| call.transport.read_responses(&mut state.responses).err());
        }
    }

    pub fn has_unread_data(&self) -> bool {
        let is_readable = |state: &State| {
            state.can_read() && state.call.as_ref().is_some_and(|call| call.transport.is_readable())
        };
        self.states.iter().any(|(.., state)| is_readable(state))
    }

    pub fn has_cancelled_operation(&self) -> bool {
        self.states.iter().any(|(.., state)| {
            Operation::is_cancelled(&state.opening)
                || Operation::is_cancelled(&state.query)
                || Operation::is_cancelled(&state.verification)
        })
    }

    /// A call that returns an error must be closed before the next poll.
    pub fn poll_event(
        &mut self,
        registry: &Registry,
    ) -> Option<(CallId, NodeId, Result<CallEvent, NodeError>)> {
        let event = self.states.iter_mut().find_map(|(call_id, node_id, state)| {
            Some((*call_id, *node_id, state.poll_event(&self.writer, registry).transpose()?))
        });
        match event {
            Some((.., Ok(CallEvent::Page(..)))) => self.first_query_time = None,
            Some((.., Ok(CallEvent::Opened) | Err(_))) => self.first_open_time = None,
            _ => {}
        }
        event
    }
}
