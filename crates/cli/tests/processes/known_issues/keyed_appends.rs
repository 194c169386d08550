//! Known issues of appends with idempotency keys.

use std::fs;

use nuvale_test_support::expect_failure;
use nuvale_types::NodeId;

use crate::reconfiguration::lost_history::recover_with_lost_history;
use crate::support::{TestCluster, wait_until};

/// As member 1. Returns false if the append times out.
async fn commits_key(cluster: &TestCluster, key: &str, timeout: &str) -> bool {
    let arguments = format!("append --timeout {timeout} --idempotency-key {key} -");
    let outcome = cluster.invoke_as_member(1, &arguments).with_input("payment").run().await;
    assert!(matches!(outcome.exit_code, Some(0 | 3)), "{}", outcome.stderr);
    outcome.exit_code == Some(0)
}

/// All lost entries are member 0's.
#[tokio::test]
async fn a_member_without_lost_entries_appends_keys_after_a_signed_loss() {
    let cluster = recover_with_lost_history().await;
    cluster.append_lines(1, "numbered").await;
    expect_failure(commits_key(&cluster, "new", "3s").await);
}

/// A file at the index's path holds two nodes in the state that follows a wipe, until the rebuild ends.
#[tokio::test]
async fn the_status_reports_nodes_that_lack_the_envelope_index() {
    let mut cluster = TestCluster::start(4).await;
    assert!(commits_key(&cluster, "first", "60s").await);
    for node_id in [2, 3].map(NodeId) {
        let read = format!("read --count 1 --follow --timeout 60s --node {node_id}");
        cluster.invoke_as_auditor(&read).read_json().await;
        cluster.stop_nodes(&[node_id]).await.unwrap();
        let path = cluster.resolve_path(&format!("nodes/{node_id}/data/index/envelopes"));
        fs::remove_dir_all(&path).ok();
        fs::write(path, "").unwrap();
        cluster.start_and_wait().await;
    }
    let mut summary = String::new();
    wait_until("the summary names the index, or no problem", async || {
        let status = cluster.invoke_as_operator("status --json").run().await.parse_lines();
        summary = status[0]["summary"].to_string();
        summary.contains("No action is needed") || summary.contains("envelope")
    })
    .await;
    cluster.kill_nodes(&[NodeId(1)]).unwrap();
    cluster.append_lines(1, "numbered").await;
    let survives_failure = commits_key(&cluster, "new", "2s").await;
    expect_failure(survives_failure || !summary.contains("No action is needed"));
}
