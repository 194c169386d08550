//! A node refuses each kind of bad submission with its reason, and appends the good ones beside it.

use std::collections::BTreeMap;

use bytes::{Buf, Bytes, BytesMut};
use nuvale_api::files::read_key_file;
use nuvale_api::proto::{AppendRequest, AppendResponse, AppendStart, RefusalReason};
use nuvale_types::{
    Digest, LedgerId, MemberId, Salt, SigningKey, StreamHead, StreamId, StreamKey, Submission,
    SubmissionHeader,
};
use prost::Message;

use super::{assert_nodes_serve, connect_tls, frame_message, send_call};
use crate::support::TestCluster;

fn sign(
    ledger_id: LedgerId,
    key: &SigningKey,
    stream: StreamKey,
    next_sequence: u64,
    payload: &[u8],
) -> Bytes {
    let previous = StreamHead { next_sequence, ..StreamHead::EMPTY };
    let header = SubmissionHeader { stream, previous, salt: Salt([0; 16]) };
    Submission::sign(ledger_id, header, &[payload], key).unwrap().encoded().clone()
}

async fn read_responses(mut body: h2::RecvStream) -> Vec<AppendResponse> {
    let mut bytes = BytesMut::new();
    while let Some(chunk) = body.data().await {
        bytes.extend_from_slice(&chunk.unwrap());
    }
    let mut responses = Vec::new();
    while bytes.try_get_u8().is_ok() {
        let length = bytes.get_u32() as usize;
        responses.push(AppendResponse::decode(bytes.split_to(length)).unwrap());
    }
    responses
}

/// Sends `submissions` to node 0 in one call, without the checks of a client.
pub async fn send_submissions(
    cluster: &TestCluster,
    key: &SigningKey,
    submissions: Vec<Bytes>,
) -> Vec<AppendResponse> {
    let (ledger_id, node) =
        (cluster.get_genesis().compute_digest(), &cluster.get_genesis().nodes[0]);
    let start = Some(AppendStart { ledger_id: ledger_id.0.to_vec().into(), ..Default::default() });
    let body = frame_message(AppendRequest { start, submissions }.encode_to_vec());

    let tls = connect_tls(&node.client_address, key, node.host_key, b"h2").await;
    let (connection, driver) = h2::client::handshake(tls).await.unwrap();
    tokio::spawn(driver);
    read_responses(send_call(connection, "Append", body).await.unwrap().into_body()).await
}

#[tokio::test]
async fn bad_submissions_are_refused_with_their_reason() {
    let mut cluster = TestCluster::start(4).await;
    cluster.append_lines(0, "first").await;
    let directory = cluster.get_directory();
    cluster.invoke_as_member(0, "read --node 0 --min-size 1").run().await.expect_exit_code(0);
    let [key, other_key] =
        [0, 1].map(|id| read_key_file(directory.get_member_key_file(MemberId(id))).unwrap());
    let ledger_id = cluster.get_genesis().compute_digest();
    let stream = |member_id, stream_id| StreamKey {
        member_id: MemberId(member_id),
        stream_id: StreamId(stream_id),
    };

    let cases = [
        (
            sign(ledger_id, &other_key, stream(0, 1), 0, b"forged"),
            RefusalReason::Invalid,
            "signature is invalid",
        ),
        (
            sign(Digest::ZERO, &key, stream(0, 2), 0, b"other ledger"),
            RefusalReason::Invalid,
            "signature is invalid",
        ),
        (
            sign(ledger_id, &other_key, stream(1, 0), 0, b"other member"),
            RefusalReason::Invalid,
            "not of member 0",
        ),
        (
            sign(ledger_id, &key, stream(0, 3), 0, &[1; 65_537]),
            RefusalReason::Invalid,
            "limit of 65536",
        ),
        (
            sign(ledger_id, &key, stream(0, 4), 0, b"truncated").slice(..140),
            RefusalReason::Invalid,
            "truncated",
        ),
        (sign(ledger_id, &key, stream(0, 5), 7, b"gap"), RefusalReason::OutOfOrder, ""),
        (sign(ledger_id, &key, stream(0, 0), 0, b"used"), RefusalReason::SequenceUsed, ""),
    ];
    let mut submissions: Vec<_> = cases.iter().map(|(submission, ..)| submission.clone()).collect();
    submissions.push(sign(ledger_id, &key, stream(0, 6), 0, b"good"));
    let responses = send_submissions(&cluster, &key, submissions).await;

    let refusals = responses.iter().flat_map(|response| &response.refusals);
    let refusals: BTreeMap<_, _> =
        refusals.map(|refusal| (refusal.submission_index, refusal)).collect();
    assert_eq!(refusals.len(), cases.len());
    for ((_, reason, detail), refusal) in cases.iter().zip(refusals.values()) {
        assert!(refusal.reason() == *reason && refusal.detail.contains(detail), "{refusal:?}");
    }
    let appended = responses.iter().flat_map(|response| &response.appended);
    let appended: Vec<_> =
        appended.map(|appended| (appended.submission_index, appended.first_position)).collect();
    assert_eq!(appended, [(cases.len() as u64, 1)]);
    assert_nodes_serve(&mut cluster).await;
}
