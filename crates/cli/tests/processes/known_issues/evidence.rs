//! A crash loses the votes that a node has received and not yet stored.

use std::time::Duration;

use nuvale_consensus::{Message, Vote};
use nuvale_types::{BlockId, Digest, Header, Height, NodeId, Signature};

use super::expect_failure;
use crate::arbitrary_input::peers::{
    encode_message, send_and_await_answer, start_without_one_node,
};

#[tokio::test]
async fn conflicting_votes_survive_an_immediate_crash_of_their_only_recipient() {
    expect_failure(async {
        let (mut cluster, signer) = start_without_one_node().await;
        let receipt = cluster.append_lines(0, "entry").await.remove(0);
        let header: Header =
            serde_json::from_value(receipt["certificate"]["header"].clone()).unwrap();
        // The pair is below the signer's highest vote, so only the statement store compares it.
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
        let wait_for_evidence = async {
            while cluster.invoke_as_auditor("evidence --timeout 60s").read_json().await.is_empty() {
                tokio::time::sleep(Duration::from_millis(500)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(5), wait_for_evidence).await.is_ok()
    })
    .await;
}
