//! Known issues of a replay that lacks a damaged block.

use nuvale_test_support::expect_failure;
use nuvale_types::NodeId;

use crate::log_gaps::{
    SET_ASIDE_MESSAGE, create_damaged_cluster, has_logged, start_replay_with_damaged_peers,
};
use crate::reconfiguration::lost_state::invoke_export;
use crate::support::wait_until;

/// The only voter that has the block starts after the stall timeout.
#[tokio::test]
async fn a_node_whose_running_peers_lack_a_damaged_block_keeps_the_later_blocks() {
    let (mut cluster, receipts) = start_replay_with_damaged_peers().await;
    wait_until("the stall timeout expires", async || {
        let messages = [SET_ASIDE_MESSAGE, "waiting for more voters"];
        messages.iter().any(|message| has_logged(&cluster, NodeId(0), message))
    })
    .await;
    cluster.start_and_wait().await;
    cluster.assert_ledger_equals(&receipts).await;
    expect_failure(!has_logged(&cluster, NodeId(0), SET_ASIDE_MESSAGE));
}

/// No peer runs, so nothing can supply the block.
#[tokio::test]
async fn known_issue_the_only_survivor_exports_a_log_with_a_damaged_block() {
    let node_id = NodeId(0);
    let (mut cluster, _) = create_damaged_cluster(&[node_id]).await;
    cluster.start_node(node_id).unwrap();
    cluster.wait_for_log(node_id, "waiting for more voters").await;
    cluster.kill_all_nodes();
    assert!(!has_logged(&cluster, node_id, SET_ASIDE_MESSAGE));
    let outcome = invoke_export(&cluster, node_id, "").run().await;
    let has_report = outcome.exit_code == Some(0);
    assert!(has_report || outcome.stderr.contains("has lost records"), "{}", outcome.stderr);
    expect_failure(has_report);
}
