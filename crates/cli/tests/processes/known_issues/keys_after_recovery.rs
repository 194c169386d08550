//! I1: a recovery can leave fewer than `max_faulty + 1` voting nodes with a key index.

use std::fs;

use nuvale_test_support::expect_failure;
use nuvale_testkit::local_cluster::LinkShape;
use nuvale_types::NodeId;

use crate::reconfiguration::disaster::{format_export, install_plan};
use crate::support::{Outcome, TestCluster, generate_lines};

const SURVIVOR: NodeId = NodeId(0);
const NEW_NODES: [NodeId; 3] = [NodeId(4), NodeId(5), NodeId(6)];
const WARNING: &str = "warning: appends with idempotency keys stop until max_faulty + 1 = 2 voting nodes \
                       have the whole history, and the reports show it only on nodes [0]";

async fn append_key(cluster: &TestCluster, key: &str, timeout: &str) -> Outcome {
    let arguments = format!("append --timeout {timeout} --idempotency-key {key} -");
    cluster.invoke_as_member(1, &arguments).with_input("payment").run().await
}

/// The rate of the history stands for a ledger whose transfer takes days.
#[tokio::test]
async fn keyed_appends_resume_after_a_recovery_before_the_new_nodes_have_the_history() {
    let mut cluster = TestCluster::start(4).await;
    cluster.append_lines(0, &generate_lines(20_000, 1000)).await;
    append_key(&cluster, "first", "60s").await.expect_exit_code(0);
    cluster
        .invoke_as_auditor("read --node 0 --from 1000 --count 1 --follow --timeout 60s")
        .read_json()
        .await;
    cluster.kill_all_nodes();
    cluster.run_as_operator(&format_export(SURVIVOR)).await;
    let edits = cluster.generate_nodes(&[4, 5, 6]).await
        + " --replace 1=4 --replace 2=5 --replace 3=6 --accept-unproved-tail";
    let plan = format!("recovery plan --output draft.json {edits} 0.report");
    let outcome = cluster.invoke_as_operator(&plan).run().await.expect_exit_code(0);
    assert!(outcome.stderr.contains(WARNING), "{}", outcome.stderr);
    for node_id in NEW_NODES {
        let settings = "[join]\nmin_lag_entries = 100\nhistory_bytes_per_second = 1";
        fs::write(cluster.get_directory().get_settings_file(node_id), settings).unwrap();
    }
    install_plan(&cluster, &["0.report".into()], &edits).await;

    // A transfer of the blocks would take over 3 minutes on this link, so each new node joins.
    cluster.shape_links().unwrap();
    let shape = LinkShape { bytes_per_second: Some(80_000.0), ..LinkShape::default() };
    cluster.get_links().unwrap().set_shape(SURVIVOR, shape);
    cluster.start_all_nodes().unwrap();
    for node_id in NEW_NODES {
        cluster.wait_for_log(node_id, "fetching the history before the snapshot").await;
    }
    cluster.get_links().unwrap().restore_links();
    cluster.append_lines(2, "after the recovery").await;
    let outcome = append_key(&cluster, "second", "10s").await;
    assert!(matches!(outcome.exit_code, Some(0 | 3)), "{}", outcome.stderr);
    expect_failure(outcome.exit_code == Some(0));
}
