//! Sends copies of a writer's submissions to a second node, for `StreamOptions::duplicate_fraction`.

use std::collections::VecDeque;

use bytes::Bytes;
use nuvale_api::event_loop::{Readiness, Registry, Token};
use nuvale_flow::Timestamp;
use nuvale_flow::limits::{BACKGROUND_TIMEOUT, MAX_BACKGROUND_REQUESTS};
use nuvale_types::{NodeId, Submission};
use tokio::time::timeout;

use super::background::Operation;
use super::call::build_first_request;
use super::event_loop::TaskHandle;
use super::transport::Transport;
use crate::NodeError;
use crate::client::Node;
use crate::clock::read_time;

/// An `Append` call whose answers decide nothing, and so are not verified. Dropping it ends the call.
pub(super) struct DuplicateCall {
    node: Node,
    opening: Option<Operation<Result<Transport, NodeError>>>,
    transport: Option<Transport>,
    unsent: VecDeque<Bytes>,
    unanswered_count: usize,
    failed_at: Option<Timestamp>,
}

impl DuplicateCall {
    pub fn open(node: Node, writer: &TaskHandle) -> Self {
        let first_request = build_first_request(&node, node.client.get_highest_checkpoint(), true);
        let (mut target, handle) = (node.clone(), writer.clone());
        let opening = Some(Operation::start(writer, async move {
            let opened =
                timeout(BACKGROUND_TIMEOUT, Transport::open(&mut target, first_request, handle));
            Ok(opened.await.map_err(|_| NodeError::Timeout)??.0)
        }));
        Self {
            node,
            opening,
            transport: None,
            unsent: VecDeque::new(),
            unanswered_count: 0,
            failed_at: None,
        }
    }

    /// A call that has failed stays for a while, so that each copy does not cost a handshake.
    pub fn is_usable_for(&self, node_id: NodeId) -> bool {
        self.node.id == node_id
            && self.failed_at.is_none_or(|time| read_time() < time + BACKGROUND_TIMEOUT)
    }

    /// Drops `submission` if `MAX_BACKGROUND_REQUESTS` are unanswered and as many are queued.
    pub fn queue_submission(&mut self, submission: &Submission) {
        if self.unsent.len() < MAX_BACKGROUND_REQUESTS {
            self.unsent.push_back(submission.encoded().clone());
        }
    }

    pub fn handle_readiness(&mut self, readiness: Readiness) {
        self.transport.iter_mut().for_each(|transport| transport.handle_readiness(readiness));
    }

    pub fn exchange_messages(&mut self, registry: &Registry, token: Token) {
        if let Err(error) = self.try_exchange_messages(registry, token) {
            self.node.client.record_failure(self.node.id, &error);
            (self.transport, self.failed_at) = (None, Some(read_time()));
        }
    }

    fn try_exchange_messages(
        &mut self,
        registry: &Registry,
        token: Token,
    ) -> Result<(), NodeError> {
        if let Some(opened) = Operation::take_result(&mut self.opening) {
            self.transport.insert(opened?).register(registry, token)?;
        }
        let (Some(transport), mut responses) = (&mut self.transport, Vec::new()) else {
            return Ok(());
        };
        transport.read_responses(&mut responses)?;
        let answer_count = responses.iter().map(|it| it.appended.len() + it.refusals.len()).sum();
        self.unanswered_count = self.unanswered_count.saturating_sub(answer_count);
        while let Some(encoded) =
            self.unsent.pop_front_if(|_| self.unanswered_count < MAX_BACKGROUND_REQUESTS)
        {
            self.unanswered_count += 1;
            transport.send_submission(&encoded)?;
        }
        Ok(())
    }
}
