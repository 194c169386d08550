//! J6: the history after a block that is damaged on every survivor, where none has a stored snapshot.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use nuvale_storage::StorageOptions;
use nuvale_testkit::local_cluster::StatePart;
use nuvale_types::{Committee, NodeId};

use super::disaster::{format_export, install_plan};
use crate::support::TestCluster;

/// Position 0 is lost, and the entry of member 2 follows `append_count + 2` others. Nodes 4 and 5 are new.
pub async fn recover_with_damaged_block(append_count: u64, changes_epoch: bool) -> TestCluster {
    const DAMAGED_PAYLOAD: &str = "damaged on both survivors";
    let mut cluster = TestCluster::start(4).await;
    cluster.append_lines(0, DAMAGED_PAYLOAD).await;
    cluster.append_lines(1, "the only entry of its stream").await;
    for _ in 0..append_count {
        cluster.append_lines(0, "intact").await;
    }
    if changes_epoch {
        cluster.change_configuration("--max-streams-per-member 77").await;
    }
    cluster.append_lines(2, "the first entry of its stream").await;
    cluster.append_lines(0, "the last entry before the recovery").await;
    let survivor_ids = [0, 1].map(NodeId);
    cluster.stop_nodes(&[0, 1, 2, 3].map(NodeId)).await.unwrap();
    for node_id in survivor_ids {
        let data_directory = cluster.get_state_path(node_id, StatePart::Data);
        // With a snapshot, a start does not replay the damaged block.
        let genesis = Committee::from_genesis(cluster.get_genesis().clone()).unwrap();
        let options = StorageOptions { snapshot_interval_bytes: 0, ..Default::default() };
        drop(nuvale_storage::open(&data_directory, genesis, options, drop).unwrap());
        let segment_file = data_directory.join("log/0000000000.segment");
        let bytes = fs::read(&segment_file).unwrap();
        let mut windows = bytes.windows(DAMAGED_PAYLOAD.len());
        let offset = windows.position(|it| it == DAMAGED_PAYLOAD.as_bytes()).unwrap();
        let file = File::options().write(true).open(segment_file).unwrap();
        file.write_all_at(b"altered", offset as u64).unwrap();
        cluster.run_as_operator(&format_export(node_id)).await;
    }
    let edits = cluster.generate_nodes(&[4, 5]).await
        + " --replace 2=4 --replace 3=5 --accept-lost-history";
    install_plan(&cluster, &survivor_ids.map(|id| format!("{id}.report")), &edits).await;
    cluster.start_and_wait().await;
    cluster
}

async fn assert_history_is_copied(append_count: u64, changes_epoch: bool) {
    let cluster = recover_with_damaged_block(append_count, changes_epoch).await;
    let position = append_count + 2 + u64::from(changes_epoch);
    for node_id in [4, 5] {
        let read = format!("read --from {position} --count 1 --node {node_id} --timeout 80s");
        cluster.invoke_as_auditor(&read).run().await.expect_exit_code(0);
    }
}

#[tokio::test]
async fn the_history_after_a_block_that_is_damaged_on_every_survivor_is_copied() {
    assert_history_is_copied(200, false).await;
}

#[tokio::test]
async fn the_epoch_after_a_block_that_is_damaged_on_every_survivor_is_copied() {
    assert_history_is_copied(1, true).await;
}
