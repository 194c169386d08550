//! The same equivocation forks an `enclave-only` ledger, and only names the leader of a hybrid one.

use std::time::Duration;

use futures::future::{join_all, try_join_all};
use nuvale_testkit::local_cluster::StatePart;
use nuvale_types::{CommitRule, EvidenceKind, NodeId};
use serde_json::{Value, json};

use super::evidence::ExpectedEvidence;
use super::recorded_load::{LoadShape, RecordedLoad};
use super::{open_writer, set_behavior, start_cluster};
use crate::support::TestCluster;

async fn break_leader(cluster: &TestCluster) -> NodeId {
    let leader = cluster.find_leader().await.unwrap();
    set_behavior(cluster, leader, "equivocate").await;
    leader
}

/// Breaks the leader. Two members then append at once, through one node of each half. Returns the
/// leader and their receipts.
async fn append_in_both_halves(cluster: &TestCluster) -> (NodeId, Vec<Value>) {
    let followers = cluster.find_followers().await;
    let routes = [(1, followers[0]), (2, followers[5])];
    // The leader waits only half a view timer for a second submission to order differently, so
    // both calls are opened before.
    let writers =
        join_all(routes.map(|(member_id, node_id)| open_writer(cluster, member_id, node_id))).await;
    let leader = break_leader(cluster).await;
    let first = writers[0].append("instruction".into());
    // The leader must propose the first alone, or both halves may get the second before it.
    tokio::time::sleep(Duration::from_millis(15)).await;
    try_join_all([first, writers[1].append("instruction".into())]).await.unwrap();
    let fetch_receipt = |(member_id, node_id)| {
        let arguments = format!("receipt --node {node_id} --timeout 60s --stream 0 --sequence 0");
        cluster.invoke_as_member(member_id, &arguments).read_json()
    };
    (leader, join_all(routes.map(fetch_receipt)).await.concat())
}

/// The leaf hashes that a client of one node of each half reads, once it has `size` of them.
async fn read_both_halves(cluster: &TestCluster, leader: NodeId, size: u64) -> Vec<Vec<Value>> {
    let followers: Vec<_> = cluster.list_nodes().into_iter().filter(|id| *id != leader).collect();
    let mut ledgers = Vec::new();
    for (member_id, node_id) in [(1, followers[0]), (2, followers[5])] {
        let arguments = format!("read --node {node_id} --min-size {size} --timeout 60s");
        let lines = cluster.invoke_as_member(member_id, &arguments).read_json().await;
        ledgers.push(lines[..size as usize].iter().map(|line| line["leaf_hash"].clone()).collect());
    }
    ledgers
}

#[tokio::test]
async fn enclave_only_clients_see_different_entries_at_one_position() {
    let cluster = start_cluster(CommitRule::EnclaveOnly, 3).await;
    let (leader, receipts) = append_in_both_halves(&cluster).await;
    cluster.verify_lines(&receipts).await;
    let ledgers = read_both_halves(&cluster, leader, 3).await;
    assert_eq!(ledgers[0][0], ledgers[1][0]);
    assert_ne!(ledgers[0][1], ledgers[1][1]);
}

#[tokio::test]
async fn the_audit_finds_the_fork_of_an_enclave_only_ledger() {
    let cluster = start_cluster(CommitRule::EnclaveOnly, 3).await;
    let (leader, receipts) = append_in_both_halves(&cluster).await;
    let followers = cluster.find_followers().await;
    read_both_halves(&cluster, leader, 3).await;
    let [left, right] = [followers[0], followers[5]];
    let evidence_file = cluster.get_directory().path().join("evidence.jsonl");
    let audit = |options: &str| {
        cluster
            .invoke_as_auditor(&format!("audit --json {options}"))
            .with_path("--evidence-file", &evidence_file)
    };
    audit(&format!("--node {left}")).run().await.expect_exit_code(0);

    let right_directory = cluster.get_state_path(right, StatePart::Data);
    let copies = audit(&format!("--node {left}")).with_path("--data-dir", right_directory);
    let result = copies.expect_error(1, "position is 1 (fork)").await.parse_lines();
    assert_eq!(result[0]["finding"]["named_node_ids"], json!([leader]));
    let verify = cluster.invoke_as_auditor("verify").with_arguments([&evidence_file]);
    verify.run().await.expect_exit_code(0);
    let stored = cluster.invoke_as_auditor(&format!("evidence --node {left}")).read_json().await;
    assert!(stored.iter().any(|proof| proof["node_id"] == json!(leader)));

    let of_right =
        audit(&format!("--node {left} --receipts -")).with_input(receipts[1].to_string());
    of_right.expect_error(1, "(fork)").await;
}

#[tokio::test]
async fn hybrid_clients_see_the_same_entries() {
    let cluster = start_cluster(CommitRule::Hybrid, 3).await;
    let (leader, receipts) = append_in_both_halves(&cluster).await;
    cluster.verify_lines(&receipts).await;
    let ledgers = read_both_halves(&cluster, leader, 3).await;
    assert_eq!(ledgers[0], ledgers[1]);
}

#[tokio::test]
async fn one_entry_on_an_idle_ledger_exposes_the_leader() {
    let cluster = start_cluster(CommitRule::Hybrid, 1).await;
    let leader = break_leader(&cluster).await;
    assert_eq!(cluster.append_lines(0, "instruction").await[0]["position"], 1);
    let expected = ExpectedEvidence::from_required(&[(leader, EvidenceKind::ConflictingProposals)]);
    expected.wait_for_evidence(&cluster).await;
}

#[tokio::test]
async fn check_reports_p2_for_an_enclave_only_ledger() {
    let cluster = start_cluster(CommitRule::EnclaveOnly, 8).await;
    let load = RecordedLoad::start(&cluster, LoadShape { timeout_s: 3, ..LoadShape::LIGHT }).await;
    break_leader(&cluster).await;
    let (_, check) = load.finish(&cluster).await;
    let report = check.expect_exit_code(1).stdout;
    assert!(report.contains("P2"), "{report}");
}
