//! Nothing that a configured peer or client sends may panic a node or stop it from serving.
//!
//! The nodes keep their state between cases, so failures are not shrunk. The seed is fixed.

mod cancelled_calls;
mod clients;
mod framed_reads;
mod idle_connections;
pub mod peers;
mod resources;
mod reused_id;
mod revocation;
pub mod submissions;

use std::fs;

use bytes::Bytes;
use h2::client::SendRequest;
use nuvale_api::tls::{build_client_config, get_server_name};
use nuvale_types::{PublicKey, SigningKey};
use proptest::prelude::*;
use proptest::strategy::ValueTree;
use proptest::test_runner::TestRunner;
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use crate::support::TestCluster;

fn draw_values<S: Strategy>(strategy: S, count: usize) -> Vec<S::Value> {
    let mut runner = TestRunner::deterministic();
    (0..count).map(|_| strategy.new_tree(&mut runner).unwrap().current()).collect()
}

/// Bytes that often decode as short lists, small IDs and extreme integers.
fn generate_bytes(max_run_count: usize) -> impl Strategy<Value = Vec<u8>> {
    let run = prop_oneof![
        12 => (1..8_usize).prop_map(|length| vec![0; length]),
        4 => (1..4_u8).prop_map(|byte| vec![byte]),
        1 => Just(vec![u8::MAX; 8]),
        1 => any::<u8>().prop_map(|byte| vec![byte]),
    ];
    prop::collection::vec(run, 0..max_run_count).prop_map(|runs| runs.concat())
}

async fn connect_tls(
    address: &str,
    key: &SigningKey,
    server_key: PublicKey,
    protocol: &[u8],
) -> TlsStream<TcpStream> {
    try_connect_tls(address, key, server_key, protocol).await.unwrap()
}

async fn try_connect_tls(
    address: &str,
    key: &SigningKey,
    server_key: PublicKey,
    protocol: &[u8],
) -> std::io::Result<TlsStream<TcpStream>> {
    let socket = TcpStream::connect(address).await?;
    socket.set_nodelay(true)?;
    let connector = TlsConnector::from(build_client_config(key, server_key, &[protocol]));
    connector.connect(get_server_name(), socket).await
}

/// Adds the prefix of an uncompressed gRPC message.
fn frame_message(message: Vec<u8>) -> Vec<u8> {
    [&[0][..], &(message.len() as u32).to_be_bytes(), &message].concat()
}

/// Returns `None` if the call is reset.
async fn send_call(
    connection: SendRequest<Bytes>,
    method: &str,
    body: Vec<u8>,
) -> Option<http::Response<h2::RecvStream>> {
    let request = http::Request::post(format!("https://nuvale/nuvale.v1.Ledger/{method}"));
    let request = request.header("content-type", "application/grpc").body(()).unwrap();
    let (response, mut sender) =
        connection.ready().await.ok()?.send_request(request, false).ok()?;
    sender.send_data(body.into(), true).ok()?;
    response.await.ok()
}

async fn assert_nodes_serve(cluster: &mut TestCluster) {
    for node_id in cluster.list_running_nodes() {
        let arguments = format!("append --node {node_id} --timeout 60s --lines -");
        cluster.invoke_as_member(1, &arguments).with_input("entry").run().await.expect_exit_code(0);
        let log = fs::read_to_string(cluster.get_log_file(node_id)).unwrap();
        assert!(!log.contains("panicked"), "node {node_id} panicked");
    }
    assert!(cluster.poll_exit().is_none());
}
