//! Known issues of a configuration change that some nodes have missed.

use std::time::Duration;

use nuvale_test_support::expect_failure;
use nuvale_testkit::local_cluster::StatePart;
use nuvale_types::NodeId;

use crate::reconfiguration::lost_history::wait_for_complete_copies;
use crate::reconfiguration::plans::{
    commit_entry_after_pending_removal, recover_with_voided_blocks,
};
use crate::support::TestCluster;

/// Node 0 has the proof that removes node 4, which is its only source of the old epoch's last blocks (C9).
#[tokio::test]
async fn a_lagging_node_refuses_the_connection_of_a_removed_node() {
    let mut cluster = TestCluster::start(5).await;
    cluster.stop_nodes(&[NodeId(0)]).await.unwrap();
    cluster.prepare_change("--remove 4").await;
    cluster.run_as_operator("configuration submit --timeout 60s change.json").await;
    cluster.kill_nodes(&[1, 2, 3].map(NodeId)).unwrap();
    cluster.start_node(NodeId(0)).unwrap();
    let catch_up = cluster.wait_for_log(NodeId(0), "entered epoch epoch=1");
    expect_failure(tokio::time::timeout(Duration::from_secs(30), catch_up).await.is_err());
}

#[tokio::test]
async fn a_plan_refuses_a_false_confirmation_of_an_empty_epoch() {
    let (cluster, plan) = commit_entry_after_pending_removal().await;
    let outcome = cluster.invoke_as_operator(&(plan + " --confirm-empty-epoch 1")).run().await;
    assert!(matches!(outcome.exit_code, Some(0 | 1)), "{}", outcome.stderr);
    expect_failure(outcome.exit_code == Some(1));
}

#[tokio::test]
async fn a_backup_with_voided_blocks_without_entries_restores_a_complete_copy() {
    let (mut cluster, node_ids @ [_, node_id]) = recover_with_voided_blocks().await;
    cluster.append_lines(0, "after the recovery").await;
    cluster.stop_nodes(&[node_id]).await.unwrap();
    cluster.wipe_state(node_id, &[StatePart::Data]).unwrap();
    let [backup, data_directory] = node_ids.map(|id| cluster.get_state_path(id, StatePart::Data));
    std::fs::rename(backup, data_directory).unwrap();
    cluster.start_restored_node(node_id).unwrap();
    cluster.wait_until_active(Duration::from_secs(60)).await.unwrap();
    let restored_ids = [node_id.0];
    let completion = wait_for_complete_copies(&cluster, &restored_ids);
    expect_failure(tokio::time::timeout(Duration::from_secs(15), completion).await.is_ok());
}
