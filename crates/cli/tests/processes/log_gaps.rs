//! R5: a replay lacks a damaged block, and the connected peers lack it too.

use std::fs;

use nuvale_testkit::local_cluster::StatePart;
use nuvale_types::NodeId;
use serde_json::Value;

use crate::support::{TestCluster, wait_until};

const DAMAGED_PAYLOAD: &str = "in the damaged block";
pub const SET_ASIDE_MESSAGE: &str = "moving the rest of the log";

/// Returns a stopped cluster, in which `node_ids` have one damaged block and no index, and the receipts.
pub async fn create_damaged_cluster(node_ids: &[NodeId]) -> (TestCluster, Vec<Value>) {
    let mut cluster = TestCluster::start(4).await;
    let mut receipts = cluster.append_lines(0, DAMAGED_PAYLOAD).await;
    for _ in 0..3 {
        receipts.extend(cluster.append_lines(0, "in a later block").await);
    }
    cluster.assert_ledger_equals(&receipts).await;
    cluster.stop_nodes(&[0, 1, 2, 3].map(NodeId)).await.unwrap();
    for node_id in node_ids {
        let data_directory = cluster.get_state_path(*node_id, StatePart::Data);
        let segment_file = data_directory.join("log/0000000000.segment");
        let mut bytes = fs::read(&segment_file).unwrap();
        let offsets = Vec::from_iter(memchr::memmem::find_iter(&bytes, DAMAGED_PAYLOAD));
        offsets.into_iter().for_each(|offset| bytes[offset] ^= 1);
        fs::write(segment_file, bytes).unwrap();
        fs::remove_dir_all(data_directory.join("index")).unwrap();
    }
    (cluster, receipts)
}

pub fn has_logged(cluster: &TestCluster, node_id: NodeId, text: &str) -> bool {
    fs::read_to_string(cluster.get_log_file(node_id)).unwrap().contains(text)
}

#[tokio::test]
async fn nodes_that_start_before_a_quorum_keep_the_blocks_after_a_damaged_one() {
    let damaged_ids = [0, 1].map(NodeId);
    let (mut cluster, receipts) = create_damaged_cluster(&damaged_ids).await;
    damaged_ids.iter().for_each(|node_id| cluster.start_node(*node_id).unwrap());
    let has_any_logged =
        |cluster: &TestCluster, text| damaged_ids.iter().any(|id| has_logged(cluster, *id, text));
    wait_until("the stall timeout expires", async || {
        [SET_ASIDE_MESSAGE, "waiting for more voters"].iter().any(|it| has_any_logged(&cluster, it))
    })
    .await;
    cluster.start_and_wait().await;
    assert!(!has_any_logged(&cluster, SET_ASIDE_MESSAGE));
    cluster.assert_ledger_equals(&receipts).await;
}

#[tokio::test]
async fn a_node_stops_waiting_for_a_block_that_a_quorum_lacks() {
    let damaged_ids = [0, 1, 2].map(NodeId);
    let (mut cluster, receipts) = create_damaged_cluster(&damaged_ids).await;
    damaged_ids.iter().for_each(|node_id| cluster.start_node(*node_id).unwrap());
    wait_until("the stall timeout expires", async || {
        damaged_ids.iter().any(|node_id| has_logged(&cluster, *node_id, SET_ASIDE_MESSAGE))
    })
    .await;
    cluster.start_and_wait().await;
    cluster.assert_ledger_equals(&receipts).await;
}
