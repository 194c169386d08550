//! The same equivocation forks an `enclave-only` ledger, and only names the leader of a hybrid one.

use std::time::Duration;

use futures::future::{join_all, try_join_all};
use nuvale_testkit::local_cluster::StatePart;
use nuvale_types::{CommitRule, EvidenceKind, NodeId};
use serde_json::{Value, json};

use super::evidence::ExpectedEvidence;
use super::recorded_load::{LoadShape, RecordedLoad};
use super::{open_writer, require_equivocation, set_behavior, start_cluster};
use crate::support::{TestCluster, UnmetPrecondition, establish_scenario};

async fn break_leader(cluster: &TestCluster) -> NodeId {
    let leader = cluster.find_leader().await.unwrap();
    set_behavior(cluster, leader, "equivocate").await;
    leader
}

/// A member and a node for each half of the followers of `leader`.
fn list_routes(cluster: &TestCluster, leader: NodeId) -> [(u32, NodeId); 2] {
    let followers: Vec<_> = cluster.list_nodes().into_iter().filter(|id| *id != leader).collect();
    [(1, followers[0]), (2, followers[5])]
}

/// Breaks the leader. Two members then append at once, through one node of each half. Returns the
/// leader and their receipts.
async fn append_in_both_halves(cluster: &TestCluster) -> (NodeId, Vec<Value>) {
    let leader = cluster.find_leader().await.unwrap();
    let routes = list_routes(cluster, leader);
    // The leader waits only half a view timer for a second submission to order differently, so
    // both calls are opened before.
    let writers =
        join_all(routes.map(|(member_id, node_id)| open_writer(cluster, member_id, node_id))).await;
    set_behavior(cluster, leader, "equivocate").await;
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
    let mut ledgers = Vec::new();
    for (member_id, node_id) in list_routes(cluster, leader) {
        let arguments = format!("read --node {node_id} --min-size {size} --timeout 60s");
        let lines = cluster.invoke_as_member(member_id, &arguments).read_json().await;
        ledgers.push(lines[..size as usize].iter().map(|line| line["leaf_hash"].clone()).collect());
    }
    ledgers
}

/// Returns an `enclave-only` cluster, its leader, and two receipts for one position.
async fn start_forked_cluster() -> (TestCluster, NodeId, Vec<Value>) {
    establish_scenario(async || {
        let cluster = start_cluster(CommitRule::EnclaveOnly, 3).await;
        let (leader, receipts) = append_in_both_halves(&cluster).await;
        cluster.verify_lines(&receipts).await;
        match receipts[0]["position"] == receipts[1]["position"] {
            true => Ok((cluster, leader, receipts)),
            false => Err(UnmetPrecondition("both halves got the entries in one order".into())),
        }
    })
    .await
}

#[tokio::test]
async fn enclave_only_clients_see_different_entries_at_one_position() {
    let (cluster, leader, _) = start_forked_cluster().await;
    let ledgers = read_both_halves(&cluster, leader, 3).await;
    assert_eq!(ledgers[0][0], ledgers[1][0]);
    assert_ne!(ledgers[0][1], ledgers[1][1]);
}

#[tokio::test]
async fn the_audit_finds_the_fork_of_an_enclave_only_ledger() {
    let (cluster, leader, receipts) = start_forked_cluster().await;
    read_both_halves(&cluster, leader, 3).await;
    let [left, right] = list_routes(&cluster, leader).map(|(_, node_id)| node_id);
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
    establish_scenario(async || {
        let cluster = start_cluster(CommitRule::Hybrid, 3).await;
        let (leader, receipts) = append_in_both_halves(&cluster).await;
        cluster.verify_lines(&receipts).await;
        let ledgers = read_both_halves(&cluster, leader, 3).await;
        assert_eq!(ledgers[0], ledgers[1]);
        require_equivocation(&cluster, leader)
    })
    .await;
}

#[tokio::test]
async fn one_entry_on_an_idle_ledger_exposes_the_leader() {
    establish_scenario(async || {
        let cluster = start_cluster(CommitRule::Hybrid, 1).await;
        let leader = break_leader(&cluster).await;
        assert_eq!(cluster.append_lines(0, "instruction").await[0]["position"], 1);
        let mut expected =
            ExpectedEvidence::from_required(&[(leader, EvidenceKind::ConflictingProposals)]);
        let precondition = require_equivocation(&cluster, leader);
        if precondition.is_err() {
            expected.required.clear();
        }
        expected.wait_for_evidence(&cluster).await;
        precondition
    })
    .await;
}

#[tokio::test]
async fn check_reports_p2_for_an_enclave_only_ledger() {
    let (_cluster, check) = establish_scenario(async || {
        let cluster = start_cluster(CommitRule::EnclaveOnly, 8).await;
        let load =
            RecordedLoad::start(&cluster, LoadShape { timeout_s: 3, ..LoadShape::LIGHT }).await;
        let leader = break_leader(&cluster).await;
        let (_, check) = load.finish(&cluster).await;
        if check.exit_code != Some(0) {
            return Ok((cluster, check));
        }
        // `check` may pass only if the ledger has no fork.
        let reports = cluster.get_operator_client().get_status().await;
        let sizes = list_routes(&cluster, leader).into_iter().map(|(_, node_id)| {
            let report = reports.iter().find(|report| report.node_id == node_id).unwrap();
            report.status.as_ref().unwrap().committed_size
        });
        let ledgers = read_both_halves(&cluster, leader, sizes.min().unwrap()).await;
        assert!(ledgers[0] == ledgers[1], "check missed a fork: {}", check.stdout);
        Err(UnmetPrecondition("both halves got the entries in one order".into()))
    })
    .await;
    let report = check.expect_exit_code(1).stdout;
    assert!(report.contains("P2"), "{report}");
}
