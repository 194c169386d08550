//! Reaches one node: with framed messages, or through gRPC if the node lacks those.

use std::time::Instant;

use nuvale_api::framing::{Answer, Query};
use nuvale_api::proto::{
    FindKeysRequest, FindKeysResponse, GetProofResponse, ListStreamsRequest, ListStreamsResponse,
    LookUpKeysRequest, LookUpKeysResponse, ReadRequest, ReadResponse, ReadStreamRequest,
    ReadStreamResponse, SelectEntriesRequest, SelectEntriesResponse,
};
use nuvale_api::resolver::{connect_to_name, resolve_address};
use tokio::sync::OwnedSemaphorePermit;

use crate::NodeError;
use crate::client::Node;
use crate::connection::Connection;

/// The longest encoding of `FramedReadRequest::request_id`.
const REQUEST_ID_BYTES: usize = 6;

impl Node {
    /// Times a TCP handshake, which the node's kernel answers whatever its load. A failure only
    /// leaves the node without a sample.
    pub(crate) async fn measure_round_trip(self) -> Result<(), NodeError> {
        let committee = self.client.cluster().get_committee();
        if let Some(node) = committee.find_node(self.id)
            && resolve_address(&node.client_address).await.is_ok()
        {
            let started_at = Instant::now();
            if connect_to_name(&node.client_address, tokio::net::TcpStream::connect).await.is_ok() {
                self.client.cluster().health().record_round_trip(self.id, started_at.elapsed());
            }
        }
        Ok(())
    }

    /// Returns `None` if the call must use gRPC. The permit must live as long as the connection.
    pub(crate) async fn connect_for_append(
        &mut self,
    ) -> Result<Option<(Connection, OwnedSemaphorePermit)>, NodeError> {
        let (state, committee) = (&self.client.0, self.client.cluster().get_committee());
        let connection = state.connections.connect_for_append(self.id, &committee, &state.key);
        let Some((connection, permit, rpc)) = connection.await? else { return Ok(None) };
        self.rpc = rpc;
        Ok(Some((connection, permit)))
    }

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

    pub(crate) async fn send_select_entries(
        &mut self,
        request: SelectEntriesRequest,
    ) -> Result<SelectEntriesResponse, NodeError> {
        match self.send_query(Query::SelectEntries(request)).await? {
            Answer::SelectEntries(response) => Ok(response),
            _ => Err(build_mismatch_error("SelectEntriesResponse")),
        }
    }

    pub(crate) async fn send_find_keys(
        &mut self,
        request: FindKeysRequest,
    ) -> Result<FindKeysResponse, NodeError> {
        match self.send_query(Query::FindKeys(request)).await? {
            Answer::FindKeys(response) => Ok(response),
            _ => Err(build_mismatch_error("FindKeysResponse")),
        }
    }

    pub(crate) async fn send_look_up_keys(
        &mut self,
        request: LookUpKeysRequest,
    ) -> Result<LookUpKeysResponse, NodeError> {
        match self.send_query(Query::LookUpKeys(request)).await? {
            Answer::LookUpKeys(response) => Ok(response),
            _ => Err(build_mismatch_error("LookUpKeysResponse")),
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
        let fits_frame = query.encoded_len() + REQUEST_ID_BYTES <= query.get_max_frame_bytes();
        if let Some(node) = committee.find_node(self.id).filter(|_| fits_frame) {
            // A read and its confirmations.
            let kept_count = 1 + committee.quorums().max_faulty;
            let (channel, timer) = state.connections.get_read_channel(node, &state.key, kept_count);
            let grpc_timer = std::mem::replace(&mut *self.active_timer.lock(), timer);
            let result = channel.send_query(query.clone()).await;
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
            Query::SelectEntries(request) => {
                Answer::SelectEntries(rpc.select_entries(request).await?.into_inner())
            }
            Query::FindKeys(request) => {
                Answer::FindKeys(rpc.find_keys(request).await?.into_inner())
            }
            Query::LookUpKeys(request) => {
                Answer::LookUpKeys(rpc.look_up_keys(request).await?.into_inner())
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
