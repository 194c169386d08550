//! A client cannot keep its role by delaying its own calls.

use futures::future::join_all;
use nuvale_api::files::read_key_file;
use nuvale_api::framing::GRPC_PROTOCOL;
use nuvale_api::proto::ReadBlocksRequest;
use nuvale_types::NodeId;
use prost::Message;

use super::{connect_tls, frame_message};
use crate::support::{TestCluster, generate_lines, wait_until};

#[tokio::test]
async fn a_read_that_was_queued_before_a_revocation_returns_no_later_payload() {
    let cluster = TestCluster::start(4).await;
    let append = || cluster.invoke_as_member(0, "append --node 0 --timeout 60s --lines -");
    append().with_input(generate_lines(60_000, 40)).read_json().await;
    let key = read_key_file(cluster.get_directory().get_auditor_key_file()).unwrap();
    let node = &cluster.get_genesis().nodes[0];
    let stream = connect_tls(&node.client_address, &key, node.host_key, GRPC_PROTOCOL).await;
    let (connection, driver) = h2::client::handshake(stream).await.unwrap();
    tokio::spawn(driver);
    let start_call = async |epoch| {
        let head = http::Request::post("https://nuvale/nuvale.v1.Ledger/ReadBlocks");
        let request = ReadBlocksRequest {
            epoch,
            from_height: 1,
            max_block_count: 1000,
            ..Default::default()
        };
        let mut connection = connection.clone().ready().await.unwrap();
        let (response, mut body) = connection.send_request(head.body(()).unwrap(), false).unwrap();
        body.send_data(frame_message(request.encode_to_vec()).into(), true).unwrap();
        (response, body)
    };
    let calls = join_all((0..500).map(|_| start_call(0))).await;
    wait_until("unread responses fill the key's share", async || {
        cluster.read_metric(NodeId(0), "nuvale_client_memory_bytes").await > 30e6
    })
    .await;
    let (last_call, _) = start_call(1).await;

    cluster.change_configuration("--revoke auditor:0").await;
    append().with_input("after the revocation").read_json().await;
    drop(calls);
    let response = last_call.await.unwrap();
    assert!(response.headers().get("grpc-status").is_some_and(|code| code == "7"), "{response:?}");
}
