//! Sends one read or request for a proof to a node: framed, or through gRPC if the node lacks that.

use nuvale_api::framing::{Answer, Query};
use nuvale_api::proto::{
    GetProofResponse, ListStreamsRequest, ListStreamsResponse, ReadRequest, ReadResponse,
    ReadStreamRequest, ReadStreamResponse,
};

use crate::NodeError;
use crate::client::Node;

impl Node {
    pub(crate) async fn send_read(
        &mut self,
        request: ReadRequest,
    ) -> Result<ReadResponse, NodeError> {
        match self.send_query(Query::Read(request)).await? {
            Answer::Read(response) => Ok(response),
            _ => Err(build_mismatch_error("ReadResponse")),
        }
    }

    pub(crate) async fn send_read_stream(
        &mut self,
        request: ReadStreamRequest,
    ) -> Result<ReadStreamResponse, NodeError> {
        match self.send_query(Query::ReadStream(request)).await? {
            Answer::ReadStream(response) => Ok(response),
            _ => Err(build_mismatch_error("ReadStreamResponse")),
        }
    }

    pub(crate) async fn send_list_streams(
        &mut self,
        request: ListStreamsRequest,
    ) -> Result<ListStreamsResponse, NodeError> {
        match self.send_query(Query::ListStreams(request)).await? {
            Answer::ListStreams(response) => Ok(response),
            _ => Err(build_mismatch_error("ListStreamsResponse")),
        }
    }

    pub(crate) async fn send_proof_query(
        &mut self,
        query: Query,
    ) -> Result<GetProofResponse, NodeError> {
        match self.send_query(query).await? {
            Answer::Proof(response) => Ok(response),
            _ => Err(build_mismatch_error("GetProofResponse")),
        }
    }

    async fn send_query(&mut self, query: Query) -> Result<Answer, NodeError> {
        let (state, committee) = (&self.client.0, self.client.cluster().get_committee());
        if let Some(node) = committee.find_node(self.id) {
            // A read and its confirmations.
            let kept_count = 1 + committee.quorums().max_faulty;
            let (channel, timer) = state.connections.get_read_channel(node, &state.key, kept_count);
            let grpc_timer = std::mem::replace(&mut *self.active_timer.lock(), timer);
            let result = channel.send_query(query).await;
            *self.active_timer.lock() = grpc_timer;
            if let Some(answer) = result? {
                return Ok(answer);
            }
        }
        Box::pin(self.send_through_grpc(query)).await
    }

    async fn send_through_grpc(&mut self, query: Query) -> Result<Answer, NodeError> {
        let rpc = &mut self.rpc;
        Ok(match query {
            Query::Read(request) => Answer::Read(rpc.read(request).await?.into_inner()),
            Query::ReadStream(request) => {
                Answer::ReadStream(rpc.read_stream(request).await?.into_inner())
            }
            Query::ListStreams(request) => {
                Answer::ListStreams(rpc.list_streams(request).await?.into_inner())
            }
            Query::GetConsistencyProof(request) => {
                Answer::Proof(rpc.get_consistency_proof(request).await?.into_inner())
            }
            Query::GetInclusionProof(request) => {
                Answer::Proof(rpc.get_inclusion_proof(request).await?.into_inner())
            }
        })
    }
}

fn build_mismatch_error(expected: &str) -> NodeError {
    NodeError::from_violation(format!("the answer is of another method, expected a {expected}"))
}
