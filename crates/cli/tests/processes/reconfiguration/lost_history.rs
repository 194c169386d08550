//! J6: the history after blocks that a recovery has accepted as lost.

use std::fs;

use nuvale_testkit::local_cluster::StatePart;
use nuvale_types::NodeId;

use super::disaster::{format_export, install_plan};
use crate::support::{TestCluster, decode_payload, wait_until};

const LOST_ENTRY_COUNT: usize = 1500;
const KEPT_PAYLOAD: &str = "after the lost entries";

/// Nodes 0 and 1 survive while they still fetch their history. Nodes 4 and 5 are new.
pub async fn recover_with_lost_history() -> TestCluster {
    let mut cluster = TestCluster::start(4).await;
    cluster.append_lines(0, &("x".repeat(10_000) + "\n").repeat(LOST_ENTRY_COUNT)).await;
    let survivor_ids = [0, 1].map(NodeId);
    for node_id in survivor_ids {
        cluster.kill_nodes(&[node_id]).unwrap();
        cluster.wipe_state(node_id, &[StatePart::Data]).unwrap();
        let settings = "[join]\nmin_lag_entries = 100\nhistory_bytes_per_second = 1";
        fs::write(cluster.get_directory().get_settings_file(node_id), settings).unwrap();
        cluster.start_and_wait().await;
    }
    cluster.append_lines(0, KEPT_PAYLOAD).await;
    cluster.append_lines(0, "the last entry before the recovery").await;
    cluster.kill_all_nodes();
    for node_id in survivor_ids {
        cluster.run_as_operator(&format_export(node_id)).await;
    }
    let edits = cluster.generate_nodes(&[4, 5]).await
        + " --replace 2=4 --replace 3=5 --accept-lost-history";
    install_plan(&cluster, &survivor_ids.map(|id| format!("{id}.report")), &edits).await;
    cluster.start_and_wait().await;
    cluster
}

async fn wait_for_kept_entry(cluster: &TestCluster, node_id: NodeId) {
    let read = format!("read --from {LOST_ENTRY_COUNT} --count 1 --node {node_id} --timeout 1s");
    wait_until("the node serves the entry after the lost ones", async || {
        let outcome = cluster.invoke_as_auditor(&read).run().await;
        outcome.exit_code == Some(0)
            && decode_payload(&outcome.parse_lines()[0]) == KEPT_PAYLOAD.as_bytes()
    })
    .await;
}

#[tokio::test]
async fn the_history_after_lost_blocks_is_copied_to_new_and_wiped_nodes() {
    let mut cluster = recover_with_lost_history().await;
    for node_id in [4, 5].map(NodeId) {
        wait_for_kept_entry(&cluster, node_id).await;
    }
    let lost_position = LOST_ENTRY_COUNT - 1;
    let read = format!("read --from {lost_position} --count 1 --node 4 --timeout 1s");
    cluster.invoke_as_auditor(&read).run().await.expect_exit_code(3);

    // Only the new nodes have the entry from here on.
    for node_id in [0, 1].map(NodeId) {
        cluster.kill_nodes(&[node_id]).unwrap();
        cluster.wipe_state(node_id, &[StatePart::Data]).unwrap();
        let settings_file = cluster.get_directory().get_settings_file(node_id);
        fs::write(settings_file, "[join]\nmin_lag_entries = 100").unwrap();
        cluster.start_and_wait().await;
    }
    wait_for_kept_entry(&cluster, NodeId(0)).await;
}
