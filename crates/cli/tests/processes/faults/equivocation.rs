//! The same equivocation forks an `enclave-only` ledger, and only names the leader of a hybrid one.

mod unpinned;

use futures::future::{join_all, try_join_all};
use nuvale_client::CommittedEntry;
use nuvale_testkit::local_cluster::StatePart;
use nuvale_types::{CommitRule, EvidenceKind, NodeId};
use serde_json::{Value, json};

use super::evidence::ExpectedEvidence;
use super::pinned_view::PinnedView;
use super::recorded_load::{LoadShape, RecordedLoad};
use super::{open_writer, start_empty_cluster};
use crate::support::TestCluster;

/// The ledger has one entry.
async fn start_pinned_cluster(
    commit_rule: CommitRule,
    member_count: u32,
) -> (TestCluster, PinnedView) {
    let cluster = start_empty_cluster(commit_rule, member_count, None).await;
    let pinned = PinnedView::create(&cluster).await;
    (cluster, pinned)
}

/// A member and a node for each half of the followers of `leader`.
fn list_routes(cluster: &TestCluster, leader: NodeId) -> [(u32, NodeId); 2] {
    let followers: Vec<_> = cluster.list_nodes().into_iter().filter(|id| *id != leader).collect();
    [(1, followers[0]), (2, followers[5])]
}

/// Breaks the leader. Two members then append at once, through one node of each half. Returns the
/// leader and their receipts.
async fn append_in_both_halves(
    cluster: &TestCluster,
    mut pinned: PinnedView,
) -> (NodeId, Vec<Value>) {
    let leader = pinned.leader_id;
    let routes = list_routes(cluster, leader);
    let writers =
        join_all(routes.map(|(member_id, node_id)| open_writer(cluster, member_id, node_id))).await;
    pinned.set_fault(cluster, leader, "pair-batches,equivocate").await;
    let appends = try_join_all(writers.iter().map(|writer| writer.append("instruction".into())));
    // Under the hybrid rule, neither branch commits in the leader's view.
    let entries = if cluster.get_genesis().commit_rule == CommitRule::Hybrid {
        tokio::join!(appends, pinned.release_after_equivocation(cluster)).0.unwrap()
    } else {
        let entries = appends.await.unwrap();
        pinned.release_timeouts(cluster).await;
        entries
    };
    (leader, build_receipts(&entries))
}

fn build_receipts(entries: &[CommittedEntry]) -> Vec<Value> {
    entries.iter().map(|entry| json!(entry.build_receipt())).collect()
}

/// The first `size` leaf hashes of a node. Only an auditor's bounded read asks no other node.
async fn read_leaf_hashes(cluster: &TestCluster, node_id: NodeId, size: u64) -> Vec<Value> {
    let arguments = format!("read --node {node_id} --min-size {size} --count {size} --timeout 60s");
    let checkpoint_file = cluster.get_directory().path().join(format!("{node_id}.checkpoint"));
    let read =
        cluster.invoke_as_auditor(&arguments).with_path("--checkpoint-file", checkpoint_file);
    let lines = read.read_json().await;
    lines[..size as usize].iter().map(|line| line["leaf_hash"].clone()).collect()
}

/// The first `size` leaf hashes of one node of each half.
async fn read_both_halves(cluster: &TestCluster, leader: NodeId, size: u64) -> Vec<Vec<Value>> {
    let mut ledgers = Vec::new();
    for (_, node_id) in list_routes(cluster, leader) {
        ledgers.push(read_leaf_hashes(cluster, node_id, size).await);
    }
    ledgers
}

/// Returns an `enclave-only` cluster, its leader, and two receipts for one position.
async fn start_forked_cluster() -> (TestCluster, NodeId, Vec<Value>) {
    let (cluster, pinned) = start_pinned_cluster(CommitRule::EnclaveOnly, 3).await;
    pinned.withhold_block_fetches(&cluster).await;
    let (leader, receipts) = append_in_both_halves(&cluster, pinned).await;
    cluster.verify_lines(&receipts).await;
    assert_eq!(receipts[0]["position"], receipts[1]["position"]);
    (cluster, leader, receipts)
}

#[tokio::test]
async fn enclave_only_clients_see_different_entries_at_one_position() {
    let (cluster, leader, _) = start_forked_cluster().await;
    assert_forked(&read_both_halves(&cluster, leader, 3).await);
}

fn assert_forked(ledgers: &[Vec<Value>]) {
    assert_eq!(ledgers[0][0], ledgers[1][0]);
    assert_ne!(ledgers[0][1], ledgers[1][1]);
}

#[tokio::test]
async fn the_audit_finds_the_fork_of_an_enclave_only_ledger() {
    let (cluster, leader, receipts) = start_forked_cluster().await;
    read_both_halves(&cluster, leader, 3).await;
    check_fork_audits(&cluster, leader, &receipts).await;
}

async fn check_fork_audits(cluster: &TestCluster, leader: NodeId, receipts: &[Value]) {
    let [left, right] = list_routes(cluster, leader).map(|(_, node_id)| node_id);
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
    audit("--timeout 40s").expect_error(1, "position is 1 (fork)").await;
}

#[tokio::test]
async fn hybrid_clients_see_the_same_entries() {
    let (cluster, pinned) = start_pinned_cluster(CommitRule::Hybrid, 3).await;
    let (leader, receipts) = append_in_both_halves(&cluster, pinned).await;
    cluster.verify_lines(&receipts).await;
    let ledgers = read_both_halves(&cluster, leader, 3).await;
    assert_eq!(ledgers[0], ledgers[1]);
}

#[tokio::test]
async fn one_entry_on_an_idle_ledger_exposes_the_leader() {
    let (cluster, mut pinned) = start_pinned_cluster(CommitRule::Hybrid, 1).await;
    let leader = pinned.leader_id;
    pinned.set_fault(&cluster, leader, "equivocate").await;
    let append = cluster.append_lines(0, "instruction");
    let (receipts, ()) = tokio::join!(append, pinned.release_after_equivocation(&cluster));
    assert_eq!(receipts[0]["position"], 1);
    let expected = ExpectedEvidence::from_required(&[(leader, EvidenceKind::ConflictingProposals)]);
    expected.wait_for_evidence(&cluster).await;
}

#[tokio::test]
async fn check_reports_p2_for_an_enclave_only_ledger() {
    let (cluster, mut pinned) = start_pinned_cluster(CommitRule::EnclaveOnly, 8).await;
    pinned.withhold_block_fetches(&cluster).await;
    // On a slow machine, the load would end before a later fault.
    pinned.set_fault(&cluster, pinned.leader_id, "pair-batches,equivocate").await;
    let (_, check) = RecordedLoad::spawn_bench(&cluster, LoadShape::LIGHT).finish(&cluster).await;
    let report = check.expect_exit_code(1).stdout;
    assert!(report.contains("P2"), "{report}");
}
