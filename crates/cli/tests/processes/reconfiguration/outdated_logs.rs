//! C6: a survivor whose data directory lacks its last votes.

use std::fs;

use nuvale_testkit::local_cluster::StatePart;
use nuvale_types::NodeId;
use serde_json::Value;

use super::lost_state::{check_export, invoke_export};
use crate::support::{Invocation, TIMEOUT, TestCluster};

/// An entry commits while `absent_id` is down. Node 0 then gets a copy of `parts` from an earlier clean stop.
async fn roll_back_node(cluster: &mut TestCluster, absent_id: NodeId, parts: &[StatePart]) {
    cluster.append_lines(0, "before the copy").await;
    cluster.stop_nodes(&[absent_id]).await.unwrap();
    cluster.stop_nodes(&[NodeId(0)]).await.unwrap();
    let copy = cluster.back_up_state(NodeId(0), parts).unwrap();
    cluster.start_node(NodeId(0)).unwrap();
    cluster.append_lines(0, "after the copy").await;
    let running_ids = Vec::from_iter((0..4).map(NodeId).filter(|id| *id != absent_id));
    let read = format!("read --node {} --count 0 --min-size 2 --timeout 60s", running_ids[1]);
    cluster.invoke_as_auditor(&read).run().await.expect_exit_code(0);
    cluster.stop_nodes(&running_ids).await.unwrap();
    cluster.roll_back_state(&copy).unwrap();
}

/// Nodes 0 and 1 survive. `cause` says why the report of node 0 does not count.
pub async fn invoke_plan(cluster: &TestCluster, cause: Option<&str>) -> Invocation {
    check_export(invoke_export(cluster, NodeId(0), ""), cause).await;
    check_export(invoke_export(cluster, NodeId(1), ""), None).await;
    cluster.invoke_as_operator("recovery plan --output plan.json 0.report 1.report")
}

#[tokio::test]
async fn a_plan_does_not_count_a_machine_image_that_lacks_a_certified_vote_of_its_node() {
    let mut cluster = TestCluster::start(4).await;
    roll_back_node(&mut cluster, NodeId(3), &[StatePart::Data, StatePart::Counter]).await;
    let plan = invoke_plan(&cluster, None).await;
    plan.expect_error(1, "the logs of nodes [0] lack blocks for which").await;
}

/// The other survivor was down, so only the counter shows the restore.
#[tokio::test]
async fn an_earlier_copy_does_not_count_with_its_counter_or_without() {
    let mut cluster = TestCluster::start(4).await;
    roll_back_node(&mut cluster, NodeId(1), &[StatePart::Data]).await;
    for cause in ["its log was wiped or restored", "it has no counter"] {
        let plan = invoke_plan(&cluster, Some(cause)).await;
        plan.expect_error(1, "the logs of nodes [0] have no counter").await;
        cluster.wipe_state(NodeId(0), &[StatePart::Counter]).ok();
    }
}

/// Node 0 crashes before the update of `log.end`, and loses its last write. Node 1 was down. Returns the
/// receipts of an entry that both have, and of one that neither has.
pub async fn lose_last_write() -> (TestCluster, [Value; 2]) {
    const LOST_PAYLOAD: &str = "acknowledged with the vote of node 0";
    let mut cluster = TestCluster::start(4).await;
    let mut receipts = cluster.append_lines(0, "on both survivors").await;
    cluster.stop_nodes(&[0, 1].map(NodeId)).await.unwrap();
    let data_directory = cluster.get_state_path(NodeId(0), StatePart::Data);
    let end_bytes = fs::read(data_directory.join("log.end")).unwrap();
    cluster.start_node(NodeId(0)).unwrap();
    receipts.extend(cluster.append_lines(0, LOST_PAYLOAD).await);
    cluster.kill_all_nodes();
    fs::write(data_directory.join("log.end"), end_bytes).unwrap();
    let segment_file = data_directory.join("log/0000000000.segment");
    let mut bytes = fs::read(&segment_file).unwrap();
    let offset = memchr::memmem::find(&bytes, LOST_PAYLOAD.as_bytes()).unwrap();
    bytes[offset..].fill(0);
    fs::write(segment_file, bytes).unwrap();
    let export = invoke_export(&cluster, NodeId(0), "");
    check_export(export, Some("its log was wiped or restored")).await;
    (cluster, receipts.try_into().unwrap())
}

#[tokio::test]
async fn a_crashed_log_without_its_last_writes_does_not_count_without_its_counter() {
    let (cluster, _) = lose_last_write().await;
    cluster.wipe_state(NodeId(0), &[StatePart::Counter]).unwrap();
    let plan = invoke_plan(&cluster, Some("it has no counter")).await;
    plan.expect_error(1, "epoch 0 has 1 survivors, expected at least 2").await;
}

#[tokio::test]
async fn a_truncated_log_gives_a_report_that_does_not_count_once_a_start_has_recorded_the_loss() {
    let (mut cluster, node_id) = (TestCluster::start(4).await, NodeId(0));
    cluster.append_lines(0, "entry").await;
    cluster.stop_nodes(&[node_id]).await.unwrap();
    cluster.kill_all_nodes();
    let path = cluster.get_state_path(node_id, StatePart::Data).join("log/0000000000.segment");
    let bytes = fs::read(&path).unwrap();
    fs::write(path, &bytes[..bytes.iter().rposition(|byte| *byte != 0).unwrap() / 2]).unwrap();
    invoke_export(&cluster, node_id, "").expect_error(1, "has lost records").await;

    fs::write(cluster.get_log_file(node_id), "").unwrap();
    cluster.start_node(node_id).unwrap();
    cluster.wait_for_log(node_id, "starting node_id=0").await;
    cluster.kill_all_nodes();
    check_export(invoke_export(&cluster, node_id, ""), Some("its log has lost records")).await;
}

#[tokio::test]
async fn a_node_that_was_wiped_or_restored_counts_only_once_it_has_voted_again() {
    for is_wiped in [false, true] {
        let mut cluster = TestCluster::start(4).await;
        roll_back_node(&mut cluster, NodeId(1), &[StatePart::Data]).await;
        let data_directory = cluster.get_state_path(NodeId(0), StatePart::Data);
        match is_wiped {
            true => cluster.wipe_state(NodeId(0), &[StatePart::Data]).unwrap(),
            false => fs::write(data_directory.join("restored"), "").unwrap(),
        }
        cluster.wipe_state(NodeId(0), &[StatePart::Counter]).unwrap();
        cluster.start_node(NodeId(0)).unwrap();
        cluster.wait_for_log(NodeId(0), "has_lost_state=true").await;
        cluster.kill_all_nodes();
        check_export(invoke_export(&cluster, NodeId(0), ""), Some("has not voted since")).await;

        cluster.start_and_wait().await;
        cluster.kill_all_nodes();
        check_export(invoke_export(&cluster, NodeId(0), ""), None).await;
    }
}

/// A standby node's counter enters an epoch without a vote when it clears its lost state.
#[tokio::test]
async fn a_wiped_log_is_unproved_if_its_counter_has_a_later_epoch_but_no_vote() {
    let (mut cluster, node_id) = (TestCluster::start(4).await, NodeId(4));
    cluster.start_standby_nodes(&[4]).await;
    cluster.wait_until_active(TIMEOUT).await.unwrap();
    cluster.kill_nodes(&[node_id]).unwrap();
    cluster.start_restored_node(node_id).unwrap();
    cluster.wait_until_active(TIMEOUT).await.unwrap();
    cluster.kill_all_nodes();
    check_export(invoke_export(&cluster, node_id, ""), None).await;

    cluster.wipe_state(node_id, &[StatePart::Data]).unwrap();
    fs::write(cluster.get_log_file(node_id), "").unwrap();
    cluster.start_node(node_id).unwrap();
    cluster.wait_for_log(node_id, "has_lost_state=false").await;
    cluster.kill_all_nodes();
    check_export(invoke_export(&cluster, node_id, ""), Some("its log was wiped or restored")).await;
}

/// The other survivor was down, so no certificate shows the vote.
#[tokio::test]
async fn a_log_without_its_last_writes_does_not_count_with_a_counter_that_lacks_them_too() {
    let mut cluster = TestCluster::start(4).await;
    let witness_file = cluster.get_state_path(NodeId(0), StatePart::Data).join("counter.witness");
    cluster.append_lines(0, "on both survivors").await;
    cluster.stop_nodes(&[0, 1].map(NodeId)).await.unwrap();
    let copy = cluster.back_up_state(NodeId(0), &[StatePart::Data, StatePart::Counter]).unwrap();
    cluster.start_node(NodeId(0)).unwrap();
    cluster.append_lines(0, "acknowledged with the vote of node 0").await;
    cluster.kill_all_nodes();
    let witness = fs::read(&witness_file).unwrap();
    cluster.roll_back_state(&copy).unwrap();
    fs::write(witness_file, witness).unwrap();
    let plan = invoke_plan(&cluster, Some("lack a vote that its counter.witness has")).await;
    plan.expect_error(1, "the logs of nodes [0] have no counter").await;
}
