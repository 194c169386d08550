//! The calls of one writer, from their first connection attempt on.

use std::sync::Arc;
use std::task::{Context, Poll};

use futures::FutureExt;
use futures::future::BoxFuture;
use nuvale_api::proto::AppendResponse;
use nuvale_flow::{CallId, ProvedEntry, StreamQuery};
use nuvale_types::{NodeId, StreamKey};

use super::call::Call;
use crate::committed::StreamProof;
use crate::read_stream::CertificateChoice;
use crate::{Client, NodeError};

pub(super) enum CallEvent {
    Opened,
    Response(AppendResponse),
    Page(StreamQuery, Vec<ProvedEntry<Arc<StreamProof>>>),
}

enum State {
    Opening(BoxFuture<'static, Result<Call, NodeError>>),
    Open(Box<Call>, Option<BoxFuture<'static, Result<CallEvent, NodeError>>>),
}

impl State {
    fn poll_event(&mut self, task: &mut Context<'_>) -> Poll<Result<CallEvent, NodeError>> {
        match self {
            Self::Opening(opening) => opening.poll_unpin(task).map_ok(|call| {
                *self = Self::Open(Box::new(call), None);
                CallEvent::Opened
            }),
            Self::Open(call, query) => {
                if let Poll::Ready(response) = call.poll_response(task) {
                    return Poll::Ready(response.map(CallEvent::Response));
                }
                let page = query.as_mut().map_or(Poll::Pending, |query| query.poll_unpin(task));
                query.take_if(|_| page.is_ready());
                page
            }
        }
    }
}

#[derive(Default)]
pub(super) struct Calls(Vec<(CallId, NodeId, State)>);

impl Calls {
    pub fn open_call(
        &mut self,
        call_id: CallId,
        node_id: NodeId,
        client: &Client,
        stream: StreamKey,
    ) {
        let node = client.get_node(node_id).map_err(|error| NodeError::Refused(error.to_string()));
        let opening = Box::pin(async move { Call::open(node?, stream).await });
        self.0.push((call_id, node_id, State::Opening(opening)));
    }

    pub fn close_call(&mut self, call_id: CallId) {
        self.0.retain(|(id, ..)| *id != call_id);
    }

    fn get_state(&mut self, call_id: CallId) -> &mut State {
        &mut self.0.iter_mut().find(|(id, ..)| *id == call_id).expect("the call is not closed").2
    }

    pub fn get_call(&mut self, call_id: CallId) -> &mut Call {
        match self.get_state(call_id) {
            State::Open(call, _) => call,
            State::Opening(_) => panic!("call {call_id:?} is used before it is open"),
        }
    }

    pub fn start_query(
        &mut self,
        call_id: CallId,
        stream: StreamKey,
        query: StreamQuery,
        choice: CertificateChoice,
    ) {
        if let State::Open(call, slot) = self.get_state(call_id) {
            let request = call.node.clone().read_stream(stream, query, choice);
            *slot = Some(Box::pin(async move {
                Ok(CallEvent::Page(query, request.await?.into_iter().map(Into::into).collect()))
            }));
        }
    }

    /// A call that returns an error must be closed before the next poll.
    pub fn poll_event(
        &mut self,
        task: &mut Context<'_>,
    ) -> Poll<(CallId, NodeId, Result<CallEvent, NodeError>)> {
        for (call_id, node_id, state) in &mut self.0 {
            if let Poll::Ready(event) = state.poll_event(task) {
                return Poll::Ready((*call_id, *node_id, event));
            }
        }
        Poll::Pending
    }
}
