//! Known issues of a configuration change that some nodes have missed.

use std::time::Duration;

use nuvale_test_support::expect_failure;
use nuvale_types::NodeId;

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
