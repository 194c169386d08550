//! No client makes a node hold more memory or descriptors than its share, or locks another out.

use std::fs;
use std::process::Stdio;

use bytes::{Bytes, BytesMut};
use futures::future::join_all;
use h2::client::{ResponseFuture, SendRequest};
use nuvale_api::files::read_key_file;
use nuvale_api::framing::Query;
use nuvale_api::framing::{
    FRAMED_APPEND_PROTOCOL, FRAMED_READ_PROTOCOL, GRPC_PROTOCOL, MAX_PIPELINED_READS, encode_frame,
};
use nuvale_api::proto::{AppendRequest, AppendStart, FramedReadRequest, Freshness, ReadRequest};
use nuvale_types::{
    MemberId, NodeId, Salt, StreamHead, StreamId, StreamKey, Submission, SubmissionHeader,
};
use prost::Message;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::process::Command;
use tokio::task::JoinSet;
use tokio_rustls::client::TlsStream;

use super::{connect_tls, frame_message};
use crate::support::{EXECUTABLE, Outcome, TestCluster, generate_lines, wait_until};

const NODE_ID: NodeId = NodeId(0);
const MIB: usize = 1 << 20;
/// Each test sends or requests more than twice this.
const MAX_PEAK_MEMORY_BYTES: usize = 400 * MIB;

async fn connect_as_member(cluster: &TestCluster, protocol: &[u8]) -> TlsStream<TcpStream> {
    let key = read_key_file(cluster.get_directory().get_member_key_file(MemberId(0))).unwrap();
    let node = &cluster.get_genesis().nodes[0];
    connect_tls(&node.client_address, &key, node.host_key, protocol).await
}

/// Starts `call_count` calls on one connection, and neither ends them nor reads their responses.
async fn start_calls(
    cluster: &TestCluster,
    method: &str,
    body: Bytes,
    call_count: usize,
) -> (SendRequest<Bytes>, Vec<(ResponseFuture, h2::SendStream<Bytes>)>) {
    let stream = connect_as_member(cluster, GRPC_PROTOCOL).await;
    let (mut connection, driver) = h2::client::handshake(stream).await.unwrap();
    tokio::spawn(driver);
    let mut calls = Vec::new();
    for _ in 0..call_count {
        let request = http::Request::post(format!("https://nuvale/nuvale.v1.Ledger/{method}"));
        connection = connection.ready().await.unwrap();
        let mut call = connection.send_request(request.body(()).unwrap(), false).unwrap();
        call.1.send_data(body.clone(), false).unwrap();
        calls.push(call);
    }
    (connection, calls)
}

async fn wait_for_memory(cluster: &TestCluster, is_expected: fn(usize) -> bool) {
    let read_bytes = async || cluster.read_metric(NODE_ID, "nuvale_client_memory_bytes").await;
    wait_until("the memory is charged or returned", async || {
        is_expected(read_bytes().await as usize)
    })
    .await;
}

/// Expects that member 0 has filled its share, and that member 1 is served all the same.
async fn check_node_under_pressure(cluster: &TestCluster) {
    wait_for_memory(cluster, |bytes| bytes >= 30 * MIB).await;
    let append = cluster.invoke_as_member(1, "append --node 0 --timeout 60s --lines -");
    append.with_input(generate_lines(60_000, 40)).read_json().await;
    cluster.invoke_as_member(1, "read --node 0 --timeout 60s").read_json().await;
    let status = fs::read_to_string(format!("/proc/{}/status", cluster.get_pid(NODE_ID).unwrap()));
    let status = status.unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"));
    let peak_bytes = 1024 * peak.unwrap().trim().parse::<usize>().unwrap();
    assert!(peak_bytes < MAX_PEAK_MEMORY_BYTES, "the node used {peak_bytes} bytes");
}

/// A message of 5 MiB, after its length, without its last MiB.
fn build_partial_message() -> Vec<u8> {
    let mut message = frame_message(vec![0; 5 * MIB]);
    message.truncate(4 * MIB);
    message
}

#[tokio::test]
async fn partial_grpc_requests_are_refused_above_the_share() {
    let cluster = TestCluster::start(4).await;
    for method in ["Append", "Read"] {
        let (connection, calls) =
            start_calls(&cluster, method, build_partial_message().into(), 250).await;
        let (responses, senders): (Vec<_>, Vec<_>) = calls.into_iter().unzip();
        let mut responses: JoinSet<_> = responses.into_iter().collect();
        for _ in 0..230 {
            let response = responses.join_next().await.unwrap().unwrap().unwrap();
            assert_eq!(response.headers()["grpc-status"], "8", "{response:?}");
        }
        check_node_under_pressure(&cluster).await;
        drop((connection, responses, senders));
        wait_for_memory(&cluster, |bytes| bytes < MIB).await;
    }
}

#[tokio::test]
async fn partial_framed_requests_wait_in_their_sockets() {
    let cluster = TestCluster::start(4).await;
    let (message, mut writers) = (Bytes::from(build_partial_message()).slice(1..), JoinSet::new());
    for _ in 0..250 {
        let mut stream = connect_as_member(&cluster, FRAMED_APPEND_PROTOCOL).await;
        // Bounds what the kernel buffers for this test.
        rustix::net::sockopt::set_socket_send_buffer_size(stream.get_ref().0, 64 << 10).unwrap();
        let message = message.clone();
        writers.spawn(async move { (stream.write_all(&message).await, stream) });
    }
    check_node_under_pressure(&cluster).await;
    drop(writers);
    wait_for_memory(&cluster, |bytes| bytes < MIB).await;
}

#[tokio::test]
async fn a_reset_ends_a_framed_call_that_only_awaits_its_receipts() {
    let mut cluster = TestCluster::start(4).await;
    cluster.kill_nodes(&[NodeId(2), NodeId(3)]).unwrap();
    let key = read_key_file(cluster.get_directory().get_member_key_file(MemberId(0))).unwrap();
    let ledger_id = cluster.get_genesis().compute_digest();
    let mut streams = Vec::new();
    for stream_id in (0..100).map(StreamId) {
        let stream = StreamKey { member_id: MemberId(0), stream_id };
        let header = SubmissionHeader { stream, previous: StreamHead::EMPTY, salt: Salt([0; 16]) };
        let submission = Submission::sign(ledger_id, header, &["entry"], &key).unwrap();
        let request = AppendRequest {
            start: Some(AppendStart {
                ledger_id: ledger_id.0.to_vec().into(),
                ..Default::default()
            }),
            submissions: vec![submission.encoded().clone()],
        };
        let mut frame = BytesMut::new();
        encode_frame(&request, &mut frame).unwrap();
        let mut stream = connect_as_member(&cluster, FRAMED_APPEND_PROTOCOL).await;
        stream.write_all(&frame).await.unwrap();
        stream.shutdown().await.unwrap();
        streams.push(stream);
    }
    wait_for_memory(&cluster, |bytes| bytes >= 2 * MIB).await;
    // Closing a socket that has unread responses resets its connection.
    drop(streams);
    wait_for_memory(&cluster, |bytes| bytes < MIB).await;
}

#[tokio::test]
async fn unread_responses_delay_only_the_reads_of_their_key() {
    let cluster = TestCluster::start(4).await;
    cluster.append_lines(0, &generate_lines(60_000, 40)).await;
    cluster.invoke_as_member(0, "read --node 0 --min-size 40 --count 1").read_json().await;
    let request = ReadRequest { max_count: 40, ..Default::default() };
    let calls =
        start_calls(&cluster, "Read", frame_message(request.encode_to_vec()).into(), 500).await;
    check_node_under_pressure(&cluster).await;
    drop(calls);
    wait_for_memory(&cluster, |bytes| bytes < MIB).await;

    let (mut frames, mut streams) = (BytesMut::new(), Vec::new());
    for request_id in 1..=20 {
        encode_frame(
            &FramedReadRequest { request_id, query: Some(Query::Read(request)) },
            &mut frames,
        )
        .unwrap();
    }
    for _ in 0..100 {
        streams.push(connect_as_member(&cluster, FRAMED_READ_PROTOCOL).await);
        streams.last_mut().unwrap().write_all(&frames).await.unwrap();
    }
    check_node_under_pressure(&cluster).await;
    drop(streams);
    wait_for_memory(&cluster, |bytes| bytes < MIB).await;
}

#[tokio::test]
async fn waiting_framed_reads_are_charged_and_refused_above_the_share() {
    let cluster = TestCluster::start(4).await;
    let freshness = Some(Freshness { known_size: 0, min_size: u64::MAX, wait_ms: u32::MAX });
    let query = Some(Query::Read(ReadRequest { freshness, ..Default::default() }));
    let mut frames = BytesMut::new();
    for request_id in 0..MAX_PIPELINED_READS as u32 {
        encode_frame(&FramedReadRequest { request_id, query: query.clone() }, &mut frames).unwrap();
    }
    let mut streams =
        join_all((0..50).map(|_| connect_as_member(&cluster, FRAMED_READ_PROTOCOL))).await;
    for stream in &mut streams {
        stream.write_all(&frames).await.unwrap();
    }
    wait_until("the node refuses a read", async || {
        cluster.read_metric(NODE_ID, "nuvale_budget_refusals_total").await > 0.0
    })
    .await;
    cluster.invoke_as_member(1, "read --node 0 --timeout 60s").read_json().await;
    drop(streams);
    wait_for_memory(&cluster, |bytes| bytes < MIB).await;
}

pub(super) fn spawn_limited_node(
    cluster: &TestCluster,
    descriptor_limit: usize,
) -> tokio::process::Child {
    let mut command = Command::new("sh");
    command.args(["-c", &format!(r#"ulimit -n {descriptor_limit}; exec "$@""#), "sh", EXECUTABLE]);
    command.args(cluster.build_node_command(NODE_ID).get_args()).stderr(Stdio::piped());
    command.kill_on_drop(true).spawn().unwrap()
}

#[tokio::test]
async fn connections_leave_the_descriptors_that_the_log_needs() {
    let mut cluster = TestCluster::create(4).await;
    let settings = "[storage]\nsegment_bytes = 262144\n";
    fs::write(cluster.get_directory().get_settings_file(NODE_ID), settings).unwrap();
    let _node = spawn_limited_node(&cluster, 256);
    // Node 3 stays down, so every commit needs the vote of node 0.
    [1, 2].into_iter().for_each(|node_id| cluster.start_node(NodeId(node_id)).unwrap());
    cluster.append_lines(1, "before").await;

    let node = &cluster.get_genesis().nodes[0];
    let key = read_key_file(cluster.get_directory().get_member_key_file(MemberId(0))).unwrap();
    // This node has few slots for handshakes, and closes one whose client a busy machine stalls for 250 ms.
    let connect_repeatedly = async |_| loop {
        let connect =
            super::try_connect_tls(&node.client_address, &key, node.host_key, GRPC_PROTOCOL);
        if let Ok(connection) = connect.await {
            break connection;
        }
    };
    let with_key = join_all((0..200).map(connect_repeatedly));
    let with_key = tokio::time::timeout(crate::support::TIMEOUT, with_key).await.unwrap();
    let monitor_address = cluster.get_monitor_address(NODE_ID).to_string();
    let addresses = [&node.peer_address, &node.client_address, &monitor_address];
    let idle =
        addresses.iter().flat_map(|address| (0..200).map(move |_| TcpStream::connect(address)));
    let idle = join_all(idle).await;

    let append = cluster.invoke_as_member(1, "append --node 0 --timeout 60s --lines -");
    append.with_input(generate_lines(60_000, 40)).read_json().await;
    assert!(cluster.read_metric(NODE_ID, "nuvale_budget_refusals_total").await > 0.0);
    drop((with_key, idle));
}

#[tokio::test]
async fn a_node_refuses_a_descriptor_limit_that_is_too_low() {
    let cluster = TestCluster::create(4).await;
    let outcome = Outcome::collect(spawn_limited_node(&cluster, 128)).await.expect_exit_code(1);
    assert!(outcome.stderr.contains("open files is 128, expected at least "), "{}", outcome.stderr);
}
