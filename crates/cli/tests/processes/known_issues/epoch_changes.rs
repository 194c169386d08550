//! Known issues of a configuration change that some nodes have missed.

use std::time::Duration;

use nuvale_types::NodeId;

use super::expect_failure;
use crate::reconfiguration::plans::commit_entry_after_pending_removal;
use crate::support::TestCluster;

/// Node 0 has the proof that removes node 4, which is its only source of the old epoch's last blocks (C9).
#[tokio::test]
async fn a_lagging_node_refuses_the_connection_of_a_removed_node() {
    expect_failure(async {
        let mut cluster = TestCluster::start(5).await;
        cluster.stop_nodes(&[NodeId(0)]).await.unwrap();
        cluster.prepare_change("--remove 4").await;
        cluster.run_as_operator("configuration submit --timeout 60s change.json").await;
        cluster.kill_nodes(&[1, 2, 3].map(NodeId)).unwrap();
        cluster.start_node(NodeId(0)).unwrap();
        let catch_up = cluster.wait_for_log(NodeId(0), "entered epoch epoch=1");
        tokio::time::timeout(Duration::from_secs(30), catch_up).await.is_err()
    })
    .await;
}

#[tokio::test]
async fn a_plan_refuses_a_false_confirmation_of_an_empty_epoch() {
    expect_failure(async {
        let (cluster, plan) = commit_entry_after_pending_removal().await;
        let outcome = cluster.invoke_as_operator(&(plan + " --confirm-empty-epoch 1")).run().await;
        assert!(matches!(outcome.exit_code, Some(0 | 1)), "{}", outcome.stderr);
        outcome.exit_code == Some(1)
    })
    .await;
}
