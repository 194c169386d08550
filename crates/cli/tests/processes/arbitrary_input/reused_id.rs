//! C7: a member with the ID of a former member cannot locate that member's entries.

use nuvale_api::files::read_key_file;
use nuvale_api::framing::GRPC_PROTOCOL;
use nuvale_api::proto::{Freshness, ReadStreamRequest, ReadStreamResponse};
use prost::Message;

use super::{connect_tls, frame_message, send_call};
use crate::reconfiguration::identities::{create_legacy_cluster, reuse_member_id};

#[tokio::test]
async fn a_stream_has_the_same_length_at_every_size_before_the_members_start() {
    let mut cluster = create_legacy_cluster().await;
    cluster.start_and_wait().await;
    reuse_member_id(&mut cluster).await;
    let append = "append --key new.key --node 0 --stream 1 --timeout 60s --lines -";
    cluster.invoke_as_operator(append).with_input("own").read_json().await;
    let key = read_key_file(cluster.resolve_path("new.key")).unwrap();
    let node = &cluster.get_genesis().nodes[0];
    let stream = connect_tls(&node.client_address, &key, node.host_key, GRPC_PROTOCOL).await;
    let (connection, driver) = h2::client::handshake(stream).await.unwrap();
    tokio::spawn(driver);
    // The former member's only entry has position 0.
    for min_size in 0..3 {
        let request = ReadStreamRequest {
            freshness: Some(Freshness { min_size, ..Default::default() }),
            member_id: 3,
            requests_length: true,
            ..Default::default()
        };
        let body = frame_message(request.encode_to_vec());
        let response = send_call(connection.clone(), "ReadStream", body).await.unwrap();
        let frame = response.into_body().data().await.unwrap().unwrap();
        let length = ReadStreamResponse::decode(&frame[5..]).unwrap().length;
        assert_eq!(length, Some(1), "min_size is {min_size}");
    }
}
