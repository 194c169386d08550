//! Neither idle connections nor ones without a key lock a member out.

use futures::future::join_all;
use nuvale_api::files::read_key_file;
use nuvale_api::framing::{
    FRAMED_APPEND_PROTOCOL, FRAMED_READ_PROTOCOL, GRPC_PROTOCOL, encode_frame,
};
use nuvale_api::proto::{AppendRequest, AppendStart};
use nuvale_api::sockets::raise_descriptor_limit;
use nuvale_testkit::local_cluster::ClusterSpecification;
use nuvale_types::{MemberId, NodeId};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::client::TlsStream;

use super::resources::spawn_limited_node;
use super::try_connect_tls;
use crate::support::{TestCluster, generate_lines, wait_until};

async fn connect_member(
    cluster: &TestCluster,
    member_id: u32,
    protocol: &[u8],
) -> std::io::Result<TlsStream<TcpStream>> {
    let key = read_key_file(cluster.get_directory().get_member_key_file(MemberId(member_id)));
    let node = &cluster.get_genesis().nodes[0];
    try_connect_tls(&node.client_address, &key.unwrap(), node.host_key, protocol).await
}

async fn read_memory_mib(cluster: &TestCluster) -> usize {
    cluster.read_metric(NodeId(0), "nuvale_client_memory_bytes").await as usize >> 20
}

#[tokio::test]
async fn connections_that_send_one_byte_lock_no_member_out() {
    raise_descriptor_limit();
    let mut cluster = TestCluster::create(4).await;
    // This node has fewer than 20 slots for handshakes.
    let _node = spawn_limited_node(&cluster, 256);
    (1..4).for_each(|node_id| cluster.start_node(NodeId(node_id)).unwrap());
    let append = || cluster.invoke_as_member(0, "append --node 0 --timeout 60s --lines -");
    append().with_input("before").read_json().await;
    let _sockets = join_all((0..1000).map(async |_| {
        let address = &cluster.get_genesis().nodes[0].client_address;
        let mut socket = TcpStream::connect(address).await.unwrap();
        socket.write_all(&[22]).await.ok();
        socket
    }))
    .await;
    append().with_input("after").read_json().await;
}

#[tokio::test]
async fn idle_connections_return_their_share_of_the_memory() {
    const HTTP2_PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";
    raise_descriptor_limit();
    let cluster = TestCluster::start(4).await;
    // Either count takes 35 MiB, and half of one key's share is 28 MiB.
    for (protocol, preface, count) in
        [(GRPC_PROTOCOL, HTTP2_PREFACE, 450), (FRAMED_READ_PROTOCOL, &[], 1125)]
    {
        let mut streams = Vec::new();
        for _ in 0..count {
            let mut stream = connect_member(&cluster, 0, protocol).await.unwrap();
            stream.write_all(preface).await.unwrap();
            stream.read_u8().await.unwrap();
            streams.push(stream);
        }
        wait_until("the node closes idle connections", async || {
            read_memory_mib(&cluster).await < 30
        })
        .await;
        assert!(read_memory_mib(&cluster).await > 20);
    }
}

#[tokio::test]
async fn reads_continue_while_other_keys_hold_all_memory_beyond_the_reserve() {
    raise_descriptor_limit();
    let specification =
        ClusterSpecification { node_count: 4, member_count: 201, ..Default::default() };
    let mut cluster = TestCluster::create_from(specification).await;
    cluster.start_and_wait().await;
    cluster.append_lines(0, &generate_lines(10_000, 100)).await;
    let ledger_id = cluster.get_genesis().compute_digest().0.to_vec().into();
    let start = Some(AppendStart { ledger_id, ..Default::default() });
    let mut bytes = Default::default();
    encode_frame(&AppendRequest { start, submissions: Vec::new() }, &mut bytes).unwrap();
    // The node reserves the announced length of the next request, which never arrives.
    bytes.extend_from_slice(&(256u32 << 10).to_be_bytes());
    let hold_memory = join_all((0..1000).map(async |index| {
        loop {
            // On a loaded machine, the node may close the connection during the handshake or before the write.
            let Ok(mut stream) =
                connect_member(&cluster, 1 + index % 200, FRAMED_APPEND_PROTOCOL).await
            else {
                continue;
            };
            stream.write_all(&bytes).await.ok();
            stream.read_to_end(&mut Vec::new()).await.ok();
        }
    }));
    let run_reads = async {
        wait_until("the memory is in use", async || read_memory_mib(&cluster).await > 245).await;
        let read = cluster.invoke_as_member(0, "read --node 0 --timeout 25s --count 100");
        assert_eq!(
            read.read_json().await.iter().filter(|line| line["position"].is_u64()).count(),
            100
        );
        let append = "append --node 0 --timeout 25s --first-sequence 100 --lines -";
        cluster.invoke_as_member(0, append).with_input("entry").read_json().await;
    };
    tokio::select! {
        _ = hold_memory => unreachable!(),
        () = run_reads => {}
    }
}
