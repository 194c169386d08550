//! C6: a survivor whose data directory lacks its last votes, and whose counter is ignored.

use std::fs;

use nuvale_testkit::local_cluster::StatePart;
use nuvale_types::NodeId;

use super::disaster::format_export;
use crate::support::{Invocation, TIMEOUT, TestCluster, wait_until};

/// An entry commits while `absent_id` is down. Node 0 then gets a copy from an earlier clean stop.
async fn roll_back_log(cluster: &mut TestCluster, absent_id: NodeId) {
    cluster.append_lines(0, "before the copy").await;
    cluster.stop_nodes(&[absent_id]).await.unwrap();
    cluster.stop_nodes(&[NodeId(0)]).await.unwrap();
    let copy = cluster.back_up_state(NodeId(0), &[StatePart::Data]).unwrap();
    cluster.start_node(NodeId(0)).unwrap();
    cluster.append_lines(0, "after the copy").await;
    let running_ids = Vec::from_iter((0..4).map(NodeId).filter(|id| *id != absent_id));
    let read = format!("read --node {} --count 0 --min-size 2 --timeout 60s", running_ids[1]);
    cluster.invoke_as_auditor(&read).run().await.expect_exit_code(0);
    cluster.stop_nodes(&running_ids).await.unwrap();
    cluster.roll_back_state(&copy).unwrap();
}

pub fn invoke_export_without_counter(cluster: &TestCluster) -> Invocation {
    cluster.invoke_as_operator(&(format_export(NodeId(0)) + " --ignore-counter"))
}

/// After [`roll_back_log`], node 0 loses its counter, and survives with node 1. Returns their `plan`, or
/// `None` if the export refuses node 0.
pub async fn plan_with_outdated_log(
    cluster: &mut TestCluster,
    absent_id: NodeId,
) -> Option<Invocation> {
    roll_back_log(cluster, absent_id).await;
    cluster.wipe_state(NodeId(0), &[StatePart::Counter]).unwrap();
    invoke_export_without_counter(cluster).run().await.exit_code.filter(|code| *code == 0)?;
    cluster.run_as_operator(&format_export(NodeId(1))).await;
    let edits =
        cluster.generate_nodes(&[4, 5, 6]).await + " --replace 0=4 --replace 2=5 --replace 3=6";
    Some(
        cluster.invoke_as_operator(&format!(
            "recovery plan --output plan.json {edits} 0.report 1.report"
        )),
    )
}

#[tokio::test]
async fn a_plan_does_not_count_a_log_that_lacks_a_certified_vote_of_its_node() {
    let mut cluster = TestCluster::start(4).await;
    let plan = plan_with_outdated_log(&mut cluster, NodeId(3)).await.unwrap();
    plan.expect_error(1, "the logs of nodes [0] lack blocks for which").await;
}

#[tokio::test]
async fn an_ignored_counter_that_is_readable_still_shows_an_earlier_copy() {
    let mut cluster = TestCluster::start(4).await;
    roll_back_log(&mut cluster, NodeId(1)).await;
    invoke_export_without_counter(&cluster).expect_error(1, "its log was wiped or restored").await;
}

/// Node 0 crashes before the update of `log.end`, and loses its last write. Node 1 was down.
pub async fn lose_last_write() -> TestCluster {
    const LOST_PAYLOAD: &str = "acknowledged with the vote of node 0";
    let mut cluster = TestCluster::start(4).await;
    cluster.append_lines(0, "on both survivors").await;
    cluster.stop_nodes(&[0, 1].map(NodeId)).await.unwrap();
    let data_directory = cluster.get_state_path(NodeId(0), StatePart::Data);
    let end_bytes = fs::read(data_directory.join("log.end")).unwrap();
    cluster.start_node(NodeId(0)).unwrap();
    cluster.append_lines(0, LOST_PAYLOAD).await;
    cluster.kill_all_nodes();
    fs::write(data_directory.join("log.end"), end_bytes).unwrap();
    let segment_file = data_directory.join("log/0000000000.segment");
    let mut bytes = fs::read(&segment_file).unwrap();
    let offset = memchr::memmem::find(&bytes, LOST_PAYLOAD.as_bytes()).unwrap();
    bytes[offset..].fill(0);
    fs::write(segment_file, bytes).unwrap();

    let export = cluster.invoke_as_operator(&format_export(NodeId(0)));
    export.expect_error(1, "its log was wiped or restored").await;
    cluster
}

#[tokio::test]
async fn a_lost_write_that_a_counter_has_shown_is_refused_without_that_counter() {
    let mut cluster = lose_last_write().await;
    cluster.start_node(NodeId(0)).unwrap();
    let marker_file = cluster.get_state_path(NodeId(0), StatePart::Data).join("log.incomplete");
    wait_until("the start has compared the log", async || marker_file.exists()).await;
    cluster.kill_all_nodes();
    cluster.wipe_state(NodeId(0), &[StatePart::Counter]).unwrap();
    invoke_export_without_counter(&cluster).expect_error(1, "has not voted since").await;
}

#[tokio::test]
async fn a_start_does_not_hide_a_wipe_or_a_declared_restore_from_an_export_without_the_counter() {
    for is_wiped in [false, true] {
        let mut cluster = TestCluster::start(4).await;
        roll_back_log(&mut cluster, NodeId(1)).await;
        let data_directory = cluster.get_state_path(NodeId(0), StatePart::Data);
        match is_wiped {
            true => cluster.wipe_state(NodeId(0), &[StatePart::Data]).unwrap(),
            false => fs::write(data_directory.join("restored"), "").unwrap(),
        }
        cluster.wipe_state(NodeId(0), &[StatePart::Counter]).unwrap();
        cluster.start_node(NodeId(0)).unwrap();
        cluster.wait_for_log(NodeId(0), "has_lost_state=true").await;
        cluster.kill_all_nodes();
        invoke_export_without_counter(&cluster).expect_error(1, "has not voted since").await;

        cluster.start_and_wait().await;
        cluster.kill_all_nodes();
        invoke_export_without_counter(&cluster).run().await.expect_exit_code(0);
    }
}

#[tokio::test]
async fn a_restored_standby_node_is_exported_without_its_counter_once_it_has_rejoined() {
    let (mut cluster, node_id) = (TestCluster::start(4).await, NodeId(4));
    cluster.start_standby_nodes(&[4]).await;
    cluster.wait_until_active(TIMEOUT).await.unwrap();
    cluster.kill_nodes(&[node_id]).unwrap();
    cluster.start_restored_node(node_id).unwrap();
    cluster.wait_until_active(TIMEOUT).await.unwrap();
    cluster.kill_all_nodes();
    cluster.wipe_state(node_id, &[StatePart::Counter]).unwrap();
    cluster.run_as_operator(&(format_export(node_id) + " --ignore-counter")).await;
}

/// A standby node's counter enters an epoch without a vote when it clears its lost state.
#[tokio::test]
async fn a_start_marks_a_wiped_log_whose_counter_has_a_later_epoch_but_no_vote() {
    for catches_up in [false, true] {
        let (mut cluster, node_id) = (TestCluster::start(4).await, NodeId(4));
        cluster.start_standby_nodes(&[4]).await;
        cluster.wait_until_active(TIMEOUT).await.unwrap();
        cluster.kill_nodes(&[node_id]).unwrap();
        cluster.start_restored_node(node_id).unwrap();
        cluster.wait_until_active(TIMEOUT).await.unwrap();
        let stopped_ids = if catches_up { vec![node_id] } else { cluster.list_running_nodes() };
        cluster.kill_nodes(&stopped_ids).unwrap();
        cluster.wipe_state(node_id, &[StatePart::Data]).unwrap();
        fs::write(cluster.get_log_file(node_id), "").unwrap();
        cluster.start_node(node_id).unwrap();
        cluster.wait_for_log(node_id, "has_lost_state=false").await;
        let marker_file = cluster.get_state_path(node_id, StatePart::Data).join("log.incomplete");
        wait_until("the log has the epoch", async || !catches_up || !marker_file.exists()).await;
        cluster.kill_all_nodes();
        cluster.wipe_state(node_id, &[StatePart::Counter]).unwrap();
        let export = cluster.invoke_as_operator(&(format_export(node_id) + " --ignore-counter"));
        match catches_up {
            true => export.expect_error(0, "epoch 1").await,
            false => export.expect_error(1, "has not voted since").await,
        };
    }
}
