//! Serves the framed reads of an inbox's follower, through the node's gRPC methods.

use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::{SinkExt, StreamExt};
use nuvale_api::framing::{Answer, MAX_FRAMED_QUERY_BYTES, MessageCodec, Query};
use nuvale_api::proto::ledger_server::Ledger;
use nuvale_api::proto::{FramedReadRequest, FramedReadResponse, SelectEntriesRequest};
use nuvale_types::Certificate;
use nuvale_types::encoding::decode;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_util::codec::Framed;
use tonic::{Request, Status};

use super::Behavior;
use super::service::MockService;

const PUSH_INTERVAL: Duration = Duration::from_millis(5);

/// Answers one request at a time.
pub async fn serve_framed_reads(
    service: MockService,
    stream: impl AsyncRead + AsyncWrite + Unpin,
) -> std::io::Result<()> {
    let mut frames = Framed::new(stream, MessageCodec::new(MAX_FRAMED_QUERY_BYTES));
    frames.send(FramedReadResponse::default()).await?;
    while let Some(FramedReadRequest { request_id, query }) = frames.next().await.transpose()? {
        let result = match query {
            None => continue,
            Some(Query::SelectEntries(mut request)) if request.repeats => loop {
                if let Some(answer) = answer_repetition(&service, &mut request) {
                    frames.send(FramedReadResponse::new(request_id, Ok(answer))).await?;
                }
                tokio::time::sleep(PUSH_INTERVAL).await;
            },
            Some(query) => answer_query(&service, query).await,
        };
        frames.send(FramedReadResponse::new(request_id, result)).await?;
    }
    Ok(())
}

async fn answer_query(service: &MockService, query: Query) -> Result<Answer, Status> {
    Ok(match query {
        Query::Read(it) => Answer::Read(service.read(Request::new(it)).await?.into_inner()),
        Query::SelectEntries(it) => {
            service.0.selection_request_count.fetch_add(1, Ordering::Relaxed);
            Answer::SelectEntries(service.select_entries(Request::new(it)).await?.into_inner())
        }
        Query::GetConsistencyProof(it) => {
            Answer::Proof(service.get_consistency_proof(Request::new(it)).await?.into_inner())
        }
        _ => panic!("a follower does not send {query:?}"),
    })
}

/// Advances `request` past the answer.
fn answer_repetition(service: &MockService, request: &mut SelectEntriesRequest) -> Option<Answer> {
    let behavior = service.0.behavior.lock().clone();
    let ledger = if let Behavior::Serve(ledger) = &behavior { ledger } else { &service.0.ledger };
    let inverted_positions = match behavior.clone() {
        Behavior::WithholdPushes => return None,
        Behavior::InvertSelection(positions) | Behavior::InvertPushes(positions) => positions,
        _ => Vec::new(),
    };
    let is_selected = |position, is_match| is_match != inverted_positions.contains(&position);
    let mut response = ledger.lock().select_entries(request.clone(), is_selected);
    let certificate: Certificate = decode(&response.prefix.as_ref()?.certificate).unwrap();
    request.freshness.as_mut()?.known_size = certificate.header.checkpoint.size;
    request.from_position = response.end_position;
    if request.requests_positions && !matches!(behavior, Behavior::IgnorePositionRequests) {
        response.positions = response.runs.drain(..).map(|run| run.first_position).collect();
        response.prefix = None;
        if matches!(behavior, Behavior::PadPositions) {
            response.range_proof = vec![0; 1 << 20].into();
        }
    }
    Some(Answer::SelectEntries(response))
}
