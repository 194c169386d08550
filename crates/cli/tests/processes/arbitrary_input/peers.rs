//! The test takes the keys of a stopped node, and connects to the other nodes as that node.

use std::sync::Arc;

use nuvale_api::files::read_key_file;
use nuvale_consensus::{Envelope, Message};
use nuvale_testkit::faults::MessageSigner;
use nuvale_types::encoding::{decode_prefix, encode};
use nuvale_types::{Committee, Digest, Epoch, NodeId, NodeIdentity};
use proptest::prelude::*;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::{assert_nodes_serve, connect_tls, draw_values, generate_bytes};
use crate::support::{TIMEOUT, TestCluster};

/// The node with the highest ID opens all of its connections.
const IMPERSONATED_ID: NodeId = NodeId(3);
const MESSAGE_FRAME_KIND: u8 = 1;

pub async fn start_without_one_node() -> (TestCluster, MessageSigner) {
    let mut cluster = TestCluster::start(4).await;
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

/// Sends `bytes` and then a request. Returns whether the node answers it, or else disconnects.
pub async fn send_and_await_answer(
    node: &NodeIdentity,
    signer: &MessageSigner,
    bytes: &[u8],
) -> bool {
    let mut stream =
        connect_tls(&node.peer_address, &signer.host_key, node.host_key, b"nuvale-peer/1").await;
    let nonce = Digest::hash_parts(&[bytes]);
    let exchange = async {
        stream.write_all(&[bytes, &encode_message(Message::Poll { nonce })].concat()).await?;
        stream.flush().await?;
        loop {
            let mut frame = vec![0; stream.read_u32_le().await? as usize];
            stream.read_exact(&mut frame).await?;
            if frame.windows(nonce.0.len()).any(|window| window == nonce.0) {
                return std::io::Result::Ok(());
            }
        }
    };
    tokio::time::timeout(TIMEOUT, exchange).await.expect("the node is unresponsive").is_ok()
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
        send_and_await_answer(&node, &signer, &encode_frame(kind, &body)).await;
    }
    for length in [0, u32::MAX] {
        assert!(!send_and_await_answer(&node, &signer, &length.to_le_bytes()).await);
    }
    assert!(send_and_await_answer(&node, &signer, &[]).await);
    assert_nodes_serve(&mut cluster).await;
}
