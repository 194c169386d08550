//! A recovery after a leader has proposed two blocks, and the receipts that decide between them.

use std::fs;

use futures::future::join_all;
use nuvale_recovery::SurvivorReport;
use nuvale_testkit::local_cluster::{ClusterSpecification, StatePart};
use nuvale_types::fixtures::derive_host_key;
use nuvale_types::{Committee, FormatVersion, NodeId};
use rustix::process::{Pid, Signal, kill_process};

use super::disaster::format_export;
use crate::faults::open_writer;
use crate::faults::pinned_view::PinnedView;
use crate::support::{Invocation, TestCluster, wait_until};

fn has_logged_payload(cluster: &TestCluster, node_id: NodeId, payload: &str) -> bool {
    let log_directory = cluster.get_state_path(node_id, StatePart::Data).join("log");
    let mut segments = fs::read_dir(log_directory).unwrap().map(|entry| entry.unwrap().path());
    segments
        .any(|path| String::from_utf8_lossy(&fs::read(path).unwrap_or_default()).contains(payload))
}

/// Kills a cluster of 4 nodes whose leader has proposed two blocks, for which no follower has voted.
/// Returns the leader and the followers, of which the first and the last have logged different blocks.
pub async fn create_forked_cluster() -> (TestCluster, NodeId, Vec<NodeId>) {
    let mut cluster = TestCluster::start(4).await;
    let mut pinned = PinnedView::create(&cluster).await;
    let leader_id = pinned.leader_id;
    let follower_ids =
        Vec::from_iter(cluster.list_nodes().into_iter().filter(|id| *id != leader_id));
    // One origin could put both entries into one batch, and `pair-batches` waits for two.
    let routes = [(1, leader_id), (2, follower_ids[1])];
    let writers =
        join_all(routes.map(|(member_id, node_id)| open_writer(&cluster, member_id, node_id)))
            .await;
    pinned.set_fault(&cluster, leader_id, "withhold-timeouts,pair-batches,equivocate").await;
    // The other two nodes are no quorum of echoes.
    for node_id in [follower_ids[0], follower_ids[2]] {
        let pid = Pid::from_raw(cluster.find_enclave_pid(node_id).unwrap()).unwrap();
        kill_process(pid, Signal::STOP).unwrap();
    }
    let payloads = ["the entry of member 1", "the entry of member 2"];
    let _appends = [0, 1].map(|index| writers[index].append(payloads[index].into()));
    cluster.wait_for_log(leader_id, "sent conflicting proposals").await;
    for node_id in [leader_id, follower_ids[0], follower_ids[2]] {
        let is_logged =
            async || payloads.iter().all(|it| has_logged_payload(&cluster, node_id, it));
        wait_until(&format!("node {node_id} logs both entries"), is_logged).await;
    }
    cluster.kill_all_nodes();
    (cluster, leader_id, follower_ids)
}

/// Exports the reports of `survivor_ids`, and returns the `plan` that replaces the other nodes.
pub async fn prepare_plan(cluster: &mut TestCluster, survivor_ids: [NodeId; 2]) -> Invocation {
    let mut plan = "recovery plan --output plan.json".to_owned();
    for node_id in cluster.list_nodes() {
        if survivor_ids.contains(&node_id) {
            cluster.run_as_operator(&format_export(node_id)).await;
            plan += &format!(" {node_id}.report");
        } else {
            let new_id = node_id.0 + 10;
            plan += &cluster.generate_nodes(&[new_id]).await;
            plan += &format!(" --replace {node_id}={new_id}");
        }
    }
    cluster.invoke_as_operator(&plan)
}

#[tokio::test]
async fn a_plan_names_a_surviving_leader_that_has_proposed_two_blocks() {
    let (mut cluster, leader_id, follower_ids) = create_forked_cluster().await;
    let plan = prepare_plan(&mut cluster, [leader_id, follower_ids[2]]).await;
    plan.expect_error(1, &format!("node {leader_id} proposed two blocks")).await;
}

/// C6: a survivor with a complete log is honest, so the age of its counter must not change a plan. With an
/// echo round a report also has the counter's lock, which only decides a fork.
#[tokio::test]
async fn an_earlier_copy_of_the_counter_gives_the_same_report() {
    let (_, [current, earlier]) = export_with_both_counters(FormatVersion::V2).await;
    assert!(earlier == current);
}

#[tokio::test]
async fn an_earlier_copy_of_the_counter_changes_only_the_lock_of_a_report() {
    let (cluster, reports) = export_with_both_counters(FormatVersion::LATEST).await;
    let genesis = Committee::from_genesis(cluster.get_genesis().clone()).unwrap();
    let [current, earlier] = reports.map(|bytes| SurvivorReport::decode(bytes, &genesis).unwrap());
    assert!(current.lock.is_some() && current.lock != earlier.lock);
    let [current, earlier] = [current, earlier]
        .map(|it| SurvivorReport { lock: None, ..it }.sign_and_encode(&derive_host_key(NodeId(0))));
    assert!(earlier == current);
}

/// Returns the reports of node 0 with its current counter, and with a copy from before its last votes.
async fn export_with_both_counters(format_version: FormatVersion) -> (TestCluster, [Vec<u8>; 2]) {
    let specification = ClusterSpecification {
        node_count: 4,
        member_count: 4,
        test_ledger: true,
        format_version,
        ..Default::default()
    };
    let (mut cluster, node_id) = (TestCluster::create_from(specification).await, NodeId(0));
    cluster.start_and_wait().await;
    cluster.stop_nodes(&[node_id]).await.unwrap();
    let old_counter = cluster.back_up_state(node_id, &[StatePart::Counter]).unwrap();
    // Without node 3, every commit needs the vote of node 0.
    cluster.start_and_wait().await;
    cluster.kill_nodes(&[NodeId(3)]).unwrap();
    cluster.append_lines(0, "after the copy").await;
    cluster.stop_nodes(&[node_id]).await.unwrap();
    let report_file = cluster.resolve_path("0.report");
    cluster.run_as_operator(&format_export(node_id)).await;
    let current = fs::read(&report_file).unwrap();
    fs::remove_file(&report_file).unwrap();
    cluster.roll_back_state(&old_counter).unwrap();
    cluster.run_as_operator(&format_export(node_id)).await;
    (cluster, [current, fs::read(&report_file).unwrap()])
}

#[tokio::test]
async fn a_plan_must_keep_the_given_receipts() {
    let mut cluster = TestCluster::start(4).await;
    let mut receipts = cluster.append_lines(0, "before the export").await;
    let node_ids = cluster.list_nodes();
    cluster.stop_nodes(&node_ids).await.unwrap();
    for node_id in node_ids {
        cluster.run_as_operator(&format_export(node_id)).await;
    }
    cluster.start_and_wait().await;
    let plan = "recovery plan --output plan.json --receipts receipts.jsonl 0.report 1.report 2.report 3.report";
    let receipt_path = cluster.resolve_path("receipts.jsonl");
    fs::write(&receipt_path, receipts[0].to_string()).unwrap();
    cluster.run_as_operator(plan).await;

    receipts.extend(cluster.append_lines(0, "after the export").await);
    fs::write(&receipt_path, format!("{}\n{}\n", receipts[1], receipts[0])).unwrap();
    let refusal = "a receipt in \"receipts.jsonl\" certifies 2 entries";
    cluster.invoke_as_operator(plan).expect_error(1, refusal).await;
}
