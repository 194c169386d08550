//! J7: the only holder of restored blocks stops during their transfer.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::time::Duration;

use nuvale_types::NodeId;

use super::expect_failure;
use crate::reconfiguration::lost_history::{start_lost_block_transfer, wait_for_complete_copies};
use crate::support::TestCluster;

const HOLDER_ID: NodeId = NodeId(4);
const PEER_IDS: [u16; 3] = [0, 1, 5];

/// Returns whether all of `PEER_IDS` count as complete within 25 s, although they lack entries.
async fn detect_false_completeness(cluster: &TestCluster) -> bool {
    let completion = wait_for_complete_copies(cluster, &PEER_IDS);
    let is_complete = tokio::time::timeout(Duration::from_secs(25), completion).await.is_ok();
    let lost_entry_count = cluster.read_metric(NodeId(0), "nuvale_history_lost_entries").await;
    assert!(!is_complete || lost_entry_count > 0.0, "the transfer ended before the fault");
    is_complete
}

/// A node remembers the source of lost blocks only until its restart.
#[tokio::test]
async fn restarted_copies_stay_incomplete_while_the_holder_of_restored_blocks_is_down() {
    expect_failure(async {
        let mut cluster = start_lost_block_transfer(1000).await;
        cluster.kill_nodes(&[HOLDER_ID]).unwrap();
        for node_id in PEER_IDS.map(NodeId) {
            cluster.stop_nodes(&[node_id]).await.unwrap();
            cluster.start_node(node_id).unwrap();
        }
        !detect_false_completeness(&cluster).await
    })
    .await;
}

/// Peers cannot distinguish a failed read from an absent block. A segment that is zeroed for 4 s
/// simulates the failure.
#[tokio::test]
async fn copies_stay_incomplete_after_a_transient_read_failure_of_the_holder_of_restored_blocks() {
    expect_failure(async {
        let mut cluster = start_lost_block_transfer(500_000).await;
        let segment_path = cluster.resolve_path("nodes/4/data/log/0000000000.segment");
        let segment_bytes = fs::read(&segment_path).unwrap();
        let segment_file = File::options().write(true).open(segment_path).unwrap();
        segment_file.write_all_at(&vec![0; segment_bytes.len()], 0).unwrap();
        tokio::time::sleep(Duration::from_secs(4)).await;
        cluster.kill_nodes(&[HOLDER_ID]).unwrap();
        segment_file.write_all_at(&segment_bytes, 0).unwrap();
        !detect_false_completeness(&cluster).await
    })
    .await;
}
