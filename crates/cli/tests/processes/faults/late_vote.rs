//! P5: two conflicting votes become evidence, although a crash, a flood or many heights separate them.

use std::time::Duration;

use nuvale_client::{Client, ClientOptions, Cluster, StreamId, StreamOptions, read_key_file};
use nuvale_consensus::{Message, Vote};
use nuvale_testkit::faults::MessageSigner;
use nuvale_types::{
    BlockId, Digest, EvidenceKind, Header, Height, MemberId, Signature, SignedStatement, Statement,
    View,
};

use super::evidence::{ExpectedEvidence, check_offline_verification};
use crate::arbitrary_input::peers::{
    encode_message, send_and_await_answer, start_without_one_node,
};
use crate::support::{TestCluster, wait_until};

fn build_vote(block: BlockId) -> Message {
    let (signature, proposal_signature) = (Signature::ZERO, Signature::ZERO);
    Message::Votes(vec![Vote { block, signature, proposal_signature }])
}

async fn send_messages(
    cluster: &TestCluster,
    node_index: usize,
    signer: &MessageSigner,
    mut messages: Vec<Message>,
) {
    messages.iter_mut().for_each(|message| signer.sign_message(message));
    let bytes: Vec<_> = messages.into_iter().flat_map(encode_message).collect();
    assert!(send_and_await_answer(&cluster.get_genesis().nodes[node_index], signer, &bytes).await);
}

#[tokio::test]
async fn a_late_conflicting_vote_becomes_evidence_after_a_crash_of_all_nodes() {
    // The signer is down, so no certificate in any log has its vote.
    let (mut cluster, signer) = start_without_one_node().await;
    let receipt = cluster.append_lines(0, "entry").await.remove(0);
    let header: Header = serde_json::from_value(receipt["certificate"]["header"].clone()).unwrap();
    cluster.append_lines(0, "an entry that commits the receipt's header").await;

    // Evidence on the view starts that follow the vote shows that the vote is stored.
    let build_view_start = |base_height| {
        let statement =
            Statement::ViewStart { view: View(1000), base_height, base_digest: Digest::ZERO };
        Message::ViewStart(SignedStatement {
            node_id: signer.node_id,
            statement,
            signature: Signature::ZERO,
        })
    };
    let vote = build_vote(header.compute_id());
    send_messages(
        &cluster,
        0,
        &signer,
        vec![vote, build_view_start(Height(1)), build_view_start(Height(2))],
    )
    .await;
    let expect_kind = |kind| ExpectedEvidence::from_required(&[(signer.node_id, kind)]);
    expect_kind(EvidenceKind::ConflictingViewStarts).wait_for_evidence(&cluster).await;

    let honest_ids = cluster.list_running_nodes();
    cluster.kill_nodes(&honest_ids).unwrap();
    honest_ids.iter().for_each(|node_id| cluster.start_node(*node_id).unwrap());
    cluster.append_lines(0, "an entry after the crash").await;

    let conflicting = build_vote(BlockId { digest: Digest::ZERO, ..header.compute_id() });
    send_messages(&cluster, 1, &signer, vec![conflicting]).await;
    let lines = expect_kind(EvidenceKind::ConflictingVotes).wait_for_evidence(&cluster).await;
    let vote_lines: Vec<_> =
        lines.into_iter().filter(|line| line["kind"] == "conflicting-votes").collect();
    check_offline_verification(&cluster, &vote_lines).await;
}

#[tokio::test]
async fn a_vote_that_arrives_while_its_sender_is_paused_becomes_evidence() {
    let (cluster, signer) = start_without_one_node().await;
    let blocks = [1, 2].map(|byte| BlockId {
        view: View(1000),
        height: Height(1),
        digest: Digest([byte; 32]),
    });
    let [first, second] = blocks.map(|block| {
        let mut message = build_vote(block);
        signer.sign_message(&mut message);
        message
    });
    let signature = Signature([u8::MAX; 64]);
    let invalid_vote = Vote { block: blocks[0], signature, proposal_signature: signature };
    let messages = [first, Message::Votes(vec![invalid_vote; 33_000]), second];
    let bytes: Vec<_> = messages.into_iter().flat_map(encode_message).collect();
    assert!(send_and_await_answer(&cluster.get_genesis().nodes[0], &signer, &bytes).await);
    let expected = [(signer.node_id, EvidenceKind::ConflictingVotes)];
    ExpectedEvidence::from_required(&expected).wait_for_evidence(&cluster).await;
}

/// Sends two conflicting votes that are over 1,024 heights apart, and returns their distance.
pub async fn send_distant_votes(cluster: &TestCluster, signer: &MessageSigner) -> u64 {
    let key = read_key_file(cluster.get_directory().get_member_key_file(MemberId(1))).unwrap();
    let options = ClientOptions { timeout: Duration::from_secs(60), ..ClientOptions::default() };
    let client =
        Client::new(Cluster::open(cluster.resolve_path("cluster.toml")).unwrap(), key, options);
    let writer = client.open_stream(StreamId(0), StreamOptions::default()).await.unwrap();
    let append_entry =
        async || writer.append("entry".into()).await.unwrap().certificate().header.compute_id();
    let (mut lower, mut higher) = (append_entry().await, append_entry().await);
    while higher.height.0 < lower.height.0 + 1100 {
        higher = append_entry().await;
        // Both votes must be of one view.
        if higher.view != lower.view {
            lower = higher;
        }
    }
    append_entry().await;
    let fork = BlockId { digest: Digest::ZERO, ..lower };
    send_messages(cluster, 0, signer, vec![build_vote(higher)]).await;
    send_messages(cluster, 1, signer, vec![build_vote(fork)]).await;
    higher.height.0 - lower.height.0
}

#[tokio::test]
async fn votes_that_are_over_1024_heights_apart_become_a_proof_of_several_lines() {
    let (cluster, signer) = start_without_one_node().await;
    let distance = send_distant_votes(&cluster, &signer).await;

    let read_lines = async |options: &str| {
        let mut lines = Vec::new();
        let has_lines = async || {
            let arguments = format!("evidence --timeout 60s {options}");
            lines = cluster.invoke_as_auditor(&arguments).read_json().await;
            !lines.is_empty()
        };
        wait_until("the evidence is printed", has_lines).await;
        lines
    };
    for node_id in cluster.list_running_nodes() {
        cluster.verify_lines(&read_lines(&format!("--node {node_id}")).await).await;
    }
    let lines = read_lines("").await;
    cluster.verify_lines(&lines).await;
    let header_counts = lines.iter().map(|line| line["headers"].as_array().unwrap().len() as u64);
    assert_eq!(header_counts.sum::<u64>(), distance);

    let mut altered = lines.clone();
    altered[1]["headers"][0]["timestamp_ms"] = 1.into();
    let without_line = |index| [&lines[..index], &lines[index + 1..]].concat();
    for invalid in
        [0, 1, lines.len() - 1].map(without_line).into_iter().chain([altered, lines[..1].to_vec()])
    {
        let input: String = invalid.iter().map(|line| format!("{line}\n")).collect();
        cluster.invoke_as_auditor("verify -").with_input(input).run().await.expect_exit_code(1);
    }
}
