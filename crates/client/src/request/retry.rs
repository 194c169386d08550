//! Runs the attempts of a `nuvale_flow::Request`.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures::future::{BoxFuture, OptionFuture};
use nuvale_flow::{Failure, Request, RequestAction, RequestError, RequestOptions, Target};
use nuvale_types::{ClientRole, NodeId, StreamId};
use parking_lot::Mutex;
use tokio::time::timeout_at;

use crate::client::Node;
use crate::clock::{convert_to_instant, read_time};
use crate::connection::SilenceTimer;
use crate::{Client, Error, NodeError};

impl Client {
    /// Runs `attempt` on one node after another until it succeeds.
    pub(crate) async fn retry<T, Attempt: Future<Output = Result<T, NodeError>>>(
        &self,
        attempt: impl Fn(Node) -> Attempt,
    ) -> Result<T, Error> {
        self.retry_with_wait(Duration::ZERO, attempt).await
    }

    /// Like [`Client::retry`], for a request that a healthy node may hold for `wait`.
    pub(crate) async fn retry_with_wait<T, Attempt: Future<Output = Result<T, NodeError>>>(
        &self,
        wait: Duration,
        attempt: impl Fn(Node) -> Attempt,
    ) -> Result<T, Error> {
        self.locate_node(self.0.options.pinned_node).await?;
        self.run_attempts(Target::Default, wait, attempt).await
    }

    /// Like [`Client::retry`], and starts at another node while the default one has several reads of this client.
    pub(crate) async fn retry_on_free_node<T, Attempt: Future<Output = Result<T, NodeError>>>(
        &self,
        attempt: impl Fn(Node) -> Attempt,
    ) -> Result<T, Error> {
        self.locate_node(self.0.options.pinned_node).await?;
        let lane_count = 1 + self.cluster().get_committee().quorums().max_faulty;
        let lane = self.0.read_lanes.enter_lane(lane_count);
        self.run_attempts(Target::AfterDefault(lane.index), Duration::ZERO, attempt).await
    }

    /// Like [`Client::retry`], and starts at the node that the stream's writer prefers.
    pub(crate) async fn retry_for_stream<T, Attempt: Future<Output = Result<T, NodeError>>>(
        &self,
        stream_id: StreamId,
        attempt: impl Fn(Node) -> Attempt,
    ) -> Result<T, Error> {
        self.locate_node(self.0.options.pinned_node).await?;
        self.run_attempts(Target::Stream(stream_id), Duration::ZERO, attempt).await
    }

    /// Like [`Client::retry`], with `node_id` as the pinned node.
    pub(crate) async fn retry_on_node<T, Attempt: Future<Output = Result<T, NodeError>>>(
        &self,
        node_id: NodeId,
        attempt: impl Fn(Node) -> Attempt,
    ) -> Result<T, Error> {
        self.locate_node(Some(node_id)).await?;
        self.run_attempts(Target::Node(node_id), Duration::ZERO, attempt).await
    }

    /// Fetches newer epochs if the known ones do not list the pinned node.
    async fn locate_node(&self, pinned_node: Option<NodeId>) -> Result<(), Error> {
        match pinned_node {
            Some(node_id) if self.cluster().get_committee().find_node(node_id).is_none() => {
                self.fetch_epochs_from_any_node().await?;
                Box::pin(self.fetch_epochs_from_reachable_nodes()).await;
                Ok(())
            }
            _ => Ok(()),
        }
    }

    pub(crate) async fn fetch_epochs_from_any_node(&self) -> Result<(), Error> {
        self.run_attempts(Target::Unpinned, Duration::ZERO, Node::fetch_epochs).await
    }

    pub(crate) fn is_receiving_from(&self, node_id: NodeId) -> bool {
        self.0.connections.get_meter(node_id).is_receiving()
    }

    /// Spreads the clients over the nodes.
    pub(crate) fn get_client_id(&self) -> u32 {
        match self.find_role() {
            Some(ClientRole::Member(member_id)) => member_id.0,
            Some(ClientRole::Auditor(auditor_id)) => auditor_id.0,
            Some(ClientRole::Operator(operator_id)) => operator_id.0,
            None => 0,
        }
    }

    fn start_request(&self, target: Target, wait: Duration) -> Request {
        let client_id = self.get_client_id();
        let timeout = self.0.options.timeout;
        let options = RequestOptions { client_id, timeout, wait, random_seed: rand::random() };
        Request::new(&self.0.router, target, options, read_time())
    }

    async fn run_attempts<T, Attempt: Future<Output = Result<T, NodeError>>>(
        &self,
        target: Target,
        wait: Duration,
        attempt: impl Fn(Node) -> Attempt,
    ) -> Result<T, Error> {
        let mut request = self.start_request(target, wait);
        let is_pinned = |id| target == Target::Node(id) || self.0.options.pinned_node == Some(id);
        let (mut attempts, mut failures) = (Vec::new(), BTreeMap::new());
        let max_silence = self.0.options.timeout / 2;
        let replacement_time = read_time() + wait + max_silence;
        // Of the pinned node's attempt, until that has been repeated on a new connection.
        let mut active_timer = None::<Arc<Mutex<SilenceTimer>>>;
        let mut key_refusal = None::<BoxFuture<Error>>;
        loop {
            self.check_fork()?;
            // A pinned client has no probe, and its caller may cancel the request before the deadline.
            if let Some(node_id) = self.0.options.pinned_node
                && read_time() >= replacement_time
                && attempts.iter().any(|(id, _)| *id == node_id)
            {
                self.0.connections.discard_silent_connections(node_id, max_silence);
                // The first attempt continues, because the node may only be slow to answer.
                if active_timer.take_if(|timer| timer.lock().has_reached(max_silence)).is_some()
                    && let Ok(node) = self.get_node(node_id)
                {
                    attempts.push((node_id, Box::pin(attempt(node))));
                }
            }
            if let Some(&(node_id, _)) = attempts.iter().find(|(id, _)| self.is_receiving_from(*id))
            {
                request.handle_transfer(node_id, read_time());
            }
            while let Some(action) = request.poll_action(read_time()) {
                match action {
                    RequestAction::Start(id) => match self.get_node(id) {
                        Ok(node) => {
                            if self.0.options.pinned_node == Some(id) {
                                active_timer = Some(node.active_timer.clone());
                            }
                            attempts.push((id, Box::pin(attempt(node))));
                        }
                        Err(error) if is_pinned(id) => return Err(error),
                        // A new epoch has removed the node since the request chose it.
                        Err(_) => request.handle_failure(id, Failure::Unavailable, read_time()),
                    },
                    RequestAction::Cancel(node_id) => attempts.retain(|(id, _)| *id != node_id),
                    RequestAction::DropConnection(id) => self.0.connections.discard_connection(id),
                    RequestAction::Fail(error) => {
                        return Err(self.convert_request_error(error, failures));
                    }
                }
            }
            let wake_time = convert_to_instant(request.get_wake_time());
            let outcome = tokio::select! {
                biased;
                outcome = timeout_at(wake_time, complete_attempt(&mut attempts)) => outcome,
                Some(error) = OptionFuture::from(key_refusal.as_mut()) => return Err(error),
            };
            match outcome {
                Err(_) => {}
                Ok((node_id, Ok(value))) => {
                    for unresponsive in request.handle_success(node_id, read_time()) {
                        self.0.connections.discard_connection(unresponsive);
                    }
                    return Ok(value);
                }
                Ok((_, Err(NodeError::Fork(fork)))) => return Err(fork.into()),
                Ok((node_id, Err(error))) => {
                    self.inspect_failure(node_id, &error);
                    if matches!(error, NodeError::Connection(_)) && failures.is_empty() {
                        self.search_for_moved_node(target, node_id);
                    }
                    // A node at its limit of connections or slow reads may still answer the other attempt.
                    if !matches!(error, NodeError::Refused(_))
                        && attempts.iter().any(|(id, _)| *id == node_id)
                    {
                        failures.insert(node_id, error);
                        continue;
                    }
                    attempts.retain(|(id, _)| *id != node_id);
                    let mut failure = error.to_failure();
                    if error.is_key_refusal() && self.may_key_be_new() {
                        failure = Failure::Unavailable;
                        key_refusal.get_or_insert_with(|| Box::pin(self.wait_for_key_refusal()));
                    }
                    request.handle_failure(node_id, failure, read_time());
                    failures.insert(node_id, error);
                }
            }
        }
    }

    fn convert_request_error(
        &self,
        error: RequestError,
        mut failures: BTreeMap<NodeId, NodeError>,
    ) -> Error {
        let (RequestError::Timeout(node_id) | RequestError::Refused(node_id)) = error;
        let cause = failures.remove(&node_id).unwrap_or(NodeError::Timeout);
        match error {
            RequestError::Timeout(_) => self.build_timeout_error(node_id, cause),
            RequestError::Refused(_) => Error::Refused { node_id, detail: cause.to_string() },
        }
    }

    /// A pinned node cannot announce its own new address or key, so the others are asked.
    fn search_for_moved_node(&self, target: Target, node_id: NodeId) {
        if target != Target::Unpinned && self.0.options.pinned_node == Some(node_id) {
            let client = self.clone();
            tokio::spawn(async move { client.fetch_epochs_from_any_node().await });
        }
    }
}

/// Waits for the first attempt that ends, and removes it. Cancel safe.
async fn complete_attempt<Attempt: Future>(
    attempts: &mut Vec<(NodeId, Pin<Box<Attempt>>)>,
) -> (NodeId, Attempt::Output) {
    poll_fn(|task| {
        for index in 0..attempts.len() {
            if let Poll::Ready(result) = attempts[index].1.as_mut().poll(task) {
                return Poll::Ready((attempts.remove(index).0, result));
            }
        }
        Poll::Pending
    })
    .await
}
