//! J7: the only holder of restored blocks stops during their transfer.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::time::Duration;

use nuvale_types::NodeId;

use super::lost_history::{
    install_later_lost_blocks, restore_later_lost_blocks, restore_lost_log,
    start_lost_block_transfer, wait_for_complete_copies, wait_for_status,
};
use crate::support::{TestCluster, wait_until};

const HOLDER_ID: NodeId = NodeId(4);
const PEER_IDS: [NodeId; 3] = [NodeId(0), NodeId(1), NodeId(5)];

/// Returns once the holder itself, and not only another peer, has sent a lost block to each peer.
async fn start_direct_transfer(bytes_per_second: u64) -> TestCluster {
    let cluster = start_lost_block_transfer(bytes_per_second).await;
    for node_id in PEER_IDS {
        let path = cluster.resolve_path(&format!("nodes/{node_id}/data/lost-block-sources.json"));
        let has_source = async || fs::read_to_string(&path).is_ok_and(|ids| ids.contains('4'));
        wait_until("the holder has sent a block", has_source).await;
    }
    cluster
}

async fn assert_copies_stay_incomplete(cluster: &TestCluster) {
    for node_id in PEER_IDS {
        wait_for_status(cluster, node_id, |status| status.missing_entry_count.is_some()).await;
    }
    // Three times the time after which a transfer counts as stalled.
    tokio::time::sleep(Duration::from_secs(15)).await;
    for node_id in PEER_IDS {
        let status = wait_for_status(cluster, node_id, |_| true).await;
        assert!(status.missing_entry_count.is_some(), "node {node_id} counts as complete");
    }
}

#[tokio::test]
async fn restarted_copies_stay_incomplete_while_the_holder_of_restored_blocks_is_down() {
    let mut cluster = start_direct_transfer(1000).await;
    cluster.kill_nodes(&[HOLDER_ID]).unwrap();
    for node_id in PEER_IDS {
        cluster.stop_nodes(&[node_id]).await.unwrap();
        fs::write(cluster.get_log_file(node_id), "").unwrap();
        cluster.start_node(node_id).unwrap();
        cluster.wait_for_log(node_id, "fetching the history").await;
    }
    assert_copies_stay_incomplete(&cluster).await;
}

/// A segment that is zeroed until every peer has been refused simulates the failure.
#[tokio::test]
async fn copies_stay_incomplete_after_a_transient_read_failure_of_the_holder_of_restored_blocks() {
    let mut cluster = start_direct_transfer(50_000).await;
    let segment_path = cluster.resolve_path("nodes/4/data/log/0000000000.segment");
    let segment_file = File::options().write(true).open(segment_path).unwrap();
    let zeros = vec![0; segment_file.metadata().unwrap().len() as usize];
    segment_file.write_all_at(&zeros, 0).unwrap();
    wait_for_complete_copies(&cluster, &PEER_IDS.map(|node_id| node_id.0)).await;
    cluster.kill_nodes(&[HOLDER_ID]).unwrap();
    assert_copies_stay_incomplete(&cluster).await;
}

#[tokio::test]
async fn copies_stay_incomplete_if_the_holder_stops_before_its_snapshot_is_verified() {
    let mut cluster = restore_later_lost_blocks().await;
    let status = cluster.invoke_as_operator("status --json");
    let summary = status.run().await.parse_lines()[0]["summary"].to_string();
    assert!(!summary.contains("No action is needed"), "{summary}");
    cluster.kill_nodes(&[HOLDER_ID]).unwrap();
    assert_copies_stay_incomplete(&cluster).await;
}

#[tokio::test]
async fn running_nodes_copy_restored_blocks_between_two_gaps() {
    let mut cluster = install_later_lost_blocks().await;
    restore_lost_log(&mut cluster, HOLDER_ID).await;
    for node_id in PEER_IDS {
        wait_for_status(&cluster, node_id, |status| status.lost_entry_count == 2100 - 300).await;
    }
    wait_until("every node verifies its copy", async || {
        cluster.invoke_as_operator("status --verify").run().await.exit_code == Some(0)
    })
    .await;
}
