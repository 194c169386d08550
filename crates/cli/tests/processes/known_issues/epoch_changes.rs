//! Known issues of a configuration change that some nodes have missed.

use nuvale_test_support::expect_failure;
use nuvale_types::NodeId;

use crate::support::{TestCluster, wait_until};

/// Node 0 has the proof that removes node 4, which is its only source of the old epoch's last blocks (C9).
#[tokio::test]
async fn a_lagging_node_refuses_the_connection_of_a_removed_node() {
    let mut cluster = TestCluster::start(5).await;
    cluster.stop_nodes(&[NodeId(0)]).await.unwrap();
    cluster.prepare_change("--remove 4").await;
    cluster.run_as_operator("configuration submit --timeout 60s change.json").await;
    cluster.kill_nodes(&[1, 2, 3].map(NodeId)).unwrap();
    cluster.start_node(NodeId(0)).unwrap();
    // A slow machine only delays this wait. Its timeout fails the test once the node refuses the connection.
    let read_log = || std::fs::read_to_string(cluster.get_log_file(NodeId(0))).unwrap();
    let has_caught_up = || read_log().contains("entered epoch epoch=1");
    wait_until("node 0 has the blocks of node 4", async || has_caught_up()).await;
    expect_failure(!has_caught_up());
}
