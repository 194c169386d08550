//! Nodes with broken enclaves, which `nuvale fault` makes misbehave.

mod behaviors;
mod equivocation;
mod evidence;
pub mod late_vote;
mod leader_change;
mod listed_pairs;
pub mod pinned_view;
pub mod recorded_load;
mod slow_leaders;

use nuvale_client::{ClientOptions, StreamWriter, find_newest_status};
use nuvale_testkit::local_cluster::ClusterSpecification;
use nuvale_types::{CommitRule, MemberId, NodeId, StreamId, View};

use crate::support::{TIMEOUT, TestCluster, wait_until};

const NODE_COUNT: u16 = 7;

async fn start_cluster(commit_rule: CommitRule, member_count: u32) -> TestCluster {
    start_tuned_cluster(commit_rule, member_count, None).await
}

async fn start_tuned_cluster(
    commit_rule: CommitRule,
    member_count: u32,
    view_timeout_ms: Option<u32>,
) -> TestCluster {
    let cluster = start_empty_cluster(commit_rule, member_count, view_timeout_ms).await;
    // Position 0 is committed before any fault.
    cluster.append_lines(0, "before the fault").await;
    cluster
}

async fn start_empty_cluster(
    commit_rule: CommitRule,
    member_count: u32,
    view_timeout_ms: Option<u32>,
) -> TestCluster {
    let specification = ClusterSpecification {
        node_count: NODE_COUNT,
        member_count,
        test_ledger: true,
        commit_rule,
        ..Default::default()
    };
    let mut cluster = TestCluster::create_from(specification).await;
    if let Some(timeout_ms) = view_timeout_ms {
        let settings = format!("tuning.min_view_timeout_ms = {timeout_ms}");
        for node_id in cluster.list_nodes() {
            std::fs::write(cluster.get_directory().get_settings_file(node_id), &settings).unwrap();
        }
    }
    cluster.start_and_wait().await;
    cluster
}

/// The node that leads `view_count` views after `leader`.
fn get_successor(leader: NodeId, view_count: u16) -> NodeId {
    NodeId((leader.0 + view_count) % NODE_COUNT)
}

pub async fn open_writer(cluster: &TestCluster, member_id: u32, node_id: NodeId) -> StreamWriter {
    let key_file = cluster.get_directory().get_member_key_file(MemberId(member_id));
    let options =
        ClientOptions { pinned_node: Some(node_id), timeout: TIMEOUT, ..Default::default() };
    let client = cluster.create_client(&key_file, options).unwrap();
    client.open_stream(StreamId(0), Default::default()).await.unwrap()
}

async fn set_behavior(cluster: &TestCluster, node_id: NodeId, behavior: &str) {
    let fault = cluster.invoke_in_directory(&format!("fault --node {node_id} {behavior}"));
    fault.run().await.expect_exit_code(0);
}

/// The newest view that a node reports, and its leader.
async fn find_view_and_leader(cluster: &TestCluster) -> (View, NodeId) {
    let reports = cluster.get_operator_client().get_status().await;
    let status = find_newest_status(&reports).unwrap();
    (status.view, status.leader_id)
}

async fn has_view_ended(cluster: &TestCluster, view: View) -> bool {
    find_view_and_leader(cluster).await.0 > view
}

async fn wait_until_replaced(cluster: &TestCluster, leader: NodeId) {
    let is_replaced = async || cluster.find_leader().await.unwrap() != leader;
    wait_until("the leader is replaced", is_replaced).await;
}

#[tokio::test]
async fn a_production_ledger_refuses_faults() {
    let specification =
        ClusterSpecification { node_count: 4, member_count: 1, ..Default::default() };
    let mut cluster = TestCluster::create_from(specification).await;
    cluster.start_and_wait().await;
    cluster.invoke_in_directory("fault --node 0 equivocate").expect_error(1, "test ledger").await;
    // The node refuses too, not only the command.
    let result = cluster.get_operator_client().set_fault(NodeId(0), "equivocate").await;
    assert!(result.unwrap_err().to_string().contains("test ledger"));
}

#[tokio::test]
async fn only_operators_set_faults_and_only_known_ones() {
    let cluster = TestCluster::start(4).await;
    cluster.invoke_in_directory("fault --node 0 censor,crash").expect_error(2, "\"crash\"").await;
    let key_file = cluster.get_directory().get_auditor_key_file();
    let auditor = cluster.create_client(&key_file, Default::default()).unwrap();
    let error = auditor.set_fault(NodeId(0), "censor").await.unwrap_err().to_string();
    assert!(error.contains("operator"), "{error}");
}
