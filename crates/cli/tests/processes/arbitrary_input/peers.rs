//! The test takes the keys of a stopped node, and connects to the other nodes as that node.

use std::io;
use std::sync::Arc;

use memchr::memmem;
use nuvale_api::files::read_key_file;
use nuvale_api::tls::{build_client_config, build_server_config, get_server_name};
use nuvale_consensus::{Envelope, Message, PageRequest, Vote};
use nuvale_flow::peer::Channel;
use nuvale_testkit::faults::MessageSigner;
use nuvale_types::encoding::{decode_prefix, encode};
use nuvale_types::{
    BlockId, Committee, Digest, Epoch, Header, Height, NodeId, NodeIdentity, Signature,
};
use proptest::prelude::*;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::{assert_nodes_serve, connect_tls, draw_values, generate_bytes};
use crate::support::{TIMEOUT, TestCluster, generate_lines, wait_until};

/// The node with the highest ID opens all of its connections.
const IMPERSONATED_ID: NodeId = NodeId(3);
const PROTOCOL_VERSION: u32 = 5;
const PING_FRAME_KIND: u8 = 0;
const MESSAGE_FRAME_KIND: u8 = 1;
const BATCH_FRAME_KIND: u8 = 2;

type Connection = tokio_rustls::client::TlsStream<TcpStream>;
/// The protocol version, the ledger ID and the channel.
type Hello = (u32, u32, Digest, u8);

pub async fn start_without_one_node() -> (TestCluster, MessageSigner) {
    impersonate_node(TestCluster::start(4).await).await
}

/// Like [`start_without_one_node`], for a running `cluster` of four nodes.
pub async fn impersonate_node(mut cluster: TestCluster) -> (TestCluster, MessageSigner) {
    cluster.append_lines(0, "entry").await;
    cluster.kill_nodes(&[IMPERSONATED_ID]).unwrap();
    let directory = cluster.get_directory();
    let signer = MessageSigner {
        committee: Arc::new(Committee::from_genesis(cluster.get_genesis().clone()).unwrap()),
        node_id: IMPERSONATED_ID,
        enclave_key: read_key_file(directory.get_enclave_key_file(IMPERSONATED_ID)).unwrap(),
        host_key: read_key_file(directory.get_host_key_file(IMPERSONATED_ID)).unwrap(),
    };
    (cluster, signer)
}

/// A Borsh byte string has the length prefix of a frame.
fn encode_frame(kind: u8, body: &[u8]) -> Vec<u8> {
    encode(&[&[kind], body].concat())
}

pub fn encode_message(message: Message) -> Vec<u8> {
    encode_frame(MESSAGE_FRAME_KIND, &encode(&Envelope { epoch: Epoch(0), message }))
}

/// Sends `hello`, and returns the connection and the node's hello.
async fn exchange_hello(
    node: &NodeIdentity,
    signer: &MessageSigner,
    hello: Hello,
) -> (Connection, Hello) {
    let mut stream =
        connect_tls(&node.peer_address, &signer.host_key, node.host_key, b"nuvale-peer").await;
    stream.write_all(&encode(&hello)).await.unwrap();
    let mut answer = [0; 41];
    stream.read_exact(&mut answer).await.unwrap();
    (stream, decode_prefix(&mut &answer[..]).unwrap())
}

async fn open_channel(node: &NodeIdentity, signer: &MessageSigner, channel: Channel) -> Connection {
    let hello = (PROTOCOL_VERSION, PROTOCOL_VERSION, signer.committee.ledger_id(), channel as u8);
    let (mut stream, _) = exchange_hello(node, signer, hello).await;
    // The first ping shows that the node has replaced its earlier connection.
    read_frame(&mut stream).await.unwrap();
    stream
}

/// Returns the kind and the body, after keeping the connection alive with a ping.
async fn read_frame(stream: &mut Connection) -> io::Result<Vec<u8>> {
    let mut frame = vec![0; stream.read_u32_le().await? as usize];
    stream.read_exact(&mut frame).await?;
    if frame == [PING_FRAME_KIND] {
        stream.write_all(&encode_frame(PING_FRAME_KIND, &[])).await?;
    }
    Ok(frame)
}

async fn wait_for_frame(stream: &mut Connection, content: &[u8]) -> io::Result<()> {
    let wait = async {
        while memmem::find(&read_frame(stream).await?, content).is_none() {}
        Ok(())
    };
    tokio::time::timeout(TIMEOUT, wait).await.expect("the node is unresponsive")
}

/// Sends `bytes` and then a request on `channel`. Returns whether the node answers it, or else
/// disconnects.
async fn send_on_channel(
    node: &NodeIdentity,
    signer: &MessageSigner,
    channel: Channel,
    bytes: &[u8],
) -> bool {
    let (mut control, nonce) =
        (open_channel(node, signer, Channel::Control).await, Digest::hash_parts(&[bytes]));
    let request = [bytes, &encode_message(Message::Poll { nonce })].concat();
    if channel == Channel::Control {
        return control.write_all(&request).await.and(control.flush().await).is_ok()
            && wait_for_frame(&mut control, &nonce.0).await.is_ok();
    }
    let mut stream = open_channel(node, signer, channel).await;
    let _ = stream.write_all(&request).await.and(stream.flush().await);
    tokio::select! {
        answer = wait_for_frame(&mut control, &nonce.0) => answer.is_ok(),
        _ = wait_for_frame(&mut stream, &nonce.0) => false,
    }
}

pub async fn send_and_await_answer(
    node: &NodeIdentity,
    signer: &MessageSigner,
    bytes: &[u8],
) -> bool {
    send_on_channel(node, signer, Channel::Control, bytes).await
}

fn generate_message() -> impl Strategy<Value = Message> {
    let decode = |(tag, fields): (u8, Vec<u8>)| {
        decode_prefix(&mut &[&[tag], &fields[..], &[0; 2048]].concat()[..]).ok()
    };
    (0..24_u8, generate_bytes(200)).prop_filter_map("the bytes are no message", decode)
}

#[tokio::test]
async fn correctly_signed_arbitrary_messages() {
    let (mut cluster, signer) = start_without_one_node().await;
    let nodes = cluster.get_genesis().nodes[..3].to_vec();
    for messages in draw_values(generate_message(), 8000).chunks_mut(2000) {
        messages.iter_mut().for_each(|message| signer.sign_message(message));
        let bytes: Vec<_> = messages.iter().cloned().flat_map(encode_message).collect();
        for node in &nodes {
            assert!(send_and_await_answer(node, &signer, &bytes).await);
        }
        assert_nodes_serve(&mut cluster).await;
    }
}

#[tokio::test]
async fn malformed_frames() {
    let (mut cluster, signer) = start_without_one_node().await;
    let node = cluster.get_genesis().nodes[0].clone();
    for (kind, body) in draw_values((0..7_u8, generate_bytes(60)), 300) {
        send_on_channel(&node, &signer, Channel::CatchUp, &encode_frame(kind, &body)).await;
    }
    for length in [0, u32::MAX] {
        assert!(!send_on_channel(&node, &signer, Channel::CatchUp, &length.to_le_bytes()).await);
    }
    assert!(send_on_channel(&node, &signer, Channel::CatchUp, &[]).await);
    assert_nodes_serve(&mut cluster).await;
}

#[tokio::test]
async fn messages_and_pages_pass_payloads_that_the_peer_does_not_read() {
    let (cluster, signer) = start_without_one_node().await;
    let node = &cluster.get_genesis().nodes[0];
    let _unread = open_channel(node, &signer, Channel::Payload).await;
    let append = cluster.invoke_as_member(1, "append --node 0 --timeout 60s --lines -");
    append.with_input(generate_lines(60_000, 200)).read_json().await;

    let (mut catch_up, mut control) = (
        open_channel(node, &signer, Channel::CatchUp).await,
        open_channel(node, &signer, Channel::Control).await,
    );
    let request = PageRequest { first_index: 1, item_count: 96, offset: 0, max_bytes: u32::MAX };
    let (nonce, fetch) = (Digest([7; 32]), Message::FetchCommitted(request));
    control
        .write_all(&[fetch, Message::Poll { nonce }].map(encode_message).concat())
        .await
        .unwrap();
    loop {
        let frame = read_frame(&mut control).await.unwrap();
        assert!(
            frame[0] <= MESSAGE_FRAME_KIND,
            "a frame of kind {} is among the messages",
            frame[0]
        );
        if memmem::find(&frame, &nonce.0).is_some() {
            break;
        }
    }
    wait_for_frame(&mut catch_up, b"entry").await.unwrap();
    let batch = encode_frame(BATCH_FRAME_KIND, &[]);
    assert!(!send_and_await_answer(node, &signer, &batch).await);
}

#[tokio::test]
async fn a_peer_of_another_protocol_or_ledger_is_told_so_and_logged() {
    let (cluster, signer) = start_without_one_node().await;
    let (ledger_id, other_id) = (signer.committee.ledger_id(), Digest([7; 32]));
    let cases = [
        ((2, 2, ledger_id, 0), "peer protocol 2, and this node has 5".to_owned()),
        (
            (PROTOCOL_VERSION, PROTOCOL_VERSION, other_id, 0),
            format!("ledger {other_id}, and this node has ledger {ledger_id}"),
        ),
    ];
    for (node, (hello, message)) in cluster.get_genesis().nodes.iter().zip(cases) {
        let (mut stream, answer) = exchange_hello(node, &signer, hello).await;
        assert_eq!(answer, (PROTOCOL_VERSION, PROTOCOL_VERSION, ledger_id, 0));
        assert!(read_frame(&mut stream).await.is_err());
        cluster.wait_for_log(node.id, &message).await;
    }
}

#[tokio::test]
async fn a_peer_of_protocol_1_is_refused_whichever_node_dials() {
    let mut cluster = TestCluster::create(4).await;
    let nodes = cluster.get_genesis().nodes.clone();
    let key = read_key_file(cluster.get_directory().get_host_key_file(NodeId(1))).unwrap();
    let listener = TcpListener::bind(&nodes[1].peer_address).await.unwrap();
    [0, 2].into_iter().for_each(|node_id| cluster.start_node(NodeId(node_id)).unwrap());

    let acceptor =
        TlsAcceptor::from(build_server_config(&key, Arc::new(|_| true), &[b"nuvale-peer/1"]));
    assert!(acceptor.accept(listener.accept().await.unwrap().0).await.is_err());
    cluster.wait_for_log(NodeId(0), "starting").await;
    let connector =
        TlsConnector::from(build_client_config(&key, nodes[0].host_key, &[b"nuvale-peer/1"]));
    let socket = TcpStream::connect(&nodes[0].peer_address).await.unwrap();
    assert!(connector.connect(get_server_name(), socket).await.is_err());
    for node_id in [0, 2].map(NodeId) {
        cluster.wait_for_log(node_id, "peer protocol 1, and this node has 5").await;
    }
}

#[tokio::test]
async fn conflicting_votes_survive_an_immediate_crash_of_their_only_recipient() {
    let (mut cluster, signer) = start_without_one_node().await;
    let receipt = cluster.append_lines(0, "entry").await.remove(0);
    let header: Header = serde_json::from_value(receipt["certificate"]["header"].clone()).unwrap();
    // The pair is below the signer's highest vote.
    let votes = [(20, 0), (10, 1), (10, 2)].map(|(lead, byte)| {
        let (height, digest) = (Height(header.height.0 + lead), Digest([byte; 32]));
        let block = BlockId { view: header.view, height, digest };
        Vote { block, signature: Signature::ZERO, proposal_signature: Signature::ZERO }
    });
    let mut message = Message::Votes(votes.into());
    signer.sign_message(&mut message);
    let node = &cluster.get_genesis().nodes[0];
    assert!(send_and_await_answer(node, &signer, &encode_message(message)).await);
    cluster.kill_nodes(&[NodeId(0)]).unwrap();
    cluster.start_node(NodeId(0)).unwrap();
    wait_until("evidence names the signer", async || {
        !cluster.invoke_as_auditor("evidence --timeout 60s").read_json().await.is_empty()
    })
    .await;
}
