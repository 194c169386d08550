//! The blocks that a crash of release 0.3.0 has left only in counter files.

use std::fs;
use std::os::unix::fs::symlink;

use nuvale_testkit::local_cluster::StatePart;
use nuvale_types::NodeId;

use super::{open_fixture, read_lines};
use crate::support::{TestCluster, wait_until};

#[tokio::test]
async fn blocks_that_only_counter_files_have_reach_the_audit_a_report_and_the_log() {
    let (_guard, mut cluster) = open_fixture("releases/0.3.0-attachments.tar.xz").await;
    let node_id = NodeId(0);
    let data_directory = cluster.get_state_path(node_id, StatePart::Data);
    fs::rename(&data_directory, cluster.resolve_path("disk")).unwrap();
    symlink(cluster.resolve_path("disk"), &data_directory).unwrap();

    let [receipt_file, report_file] =
        ["expected/receipts.jsonl", "0.report"].map(|it| cluster.resolve_path(it));
    let invoke_audit = |cluster: &TestCluster| {
        cluster.invoke_offline_audit(node_id).with_path("--receipts", &receipt_file)
    };
    let invoke_export = |cluster: &TestCluster| {
        fs::remove_file(&report_file).ok();
        cluster.invoke_in_directory("recovery export --node 0").with_path("--output", &report_file)
    };
    let check_copy = async |cluster: &TestCluster| {
        invoke_audit(cluster).read_json().await;
        invoke_export(cluster).run().await.expect_exit_code(0);
        assert!(
            String::from_utf8_lossy(&fs::read(&report_file).unwrap()).contains("only attached")
        );
    };
    check_copy(&cluster).await;
    let counter_directory = cluster.get_state_path(node_id, StatePart::Counter);
    let moved_directory = cluster.resolve_path("moved-counter");
    fs::rename(&counter_directory, &moved_directory).unwrap();
    invoke_audit(&cluster).expect_error(3, "a counter file that the audit cannot read").await;
    invoke_export(&cluster).expect_error(0, "does not count as a survivor").await;
    // Node 3 was killed before the append, so its counter lacks the block.
    symlink(cluster.get_state_path(NodeId(3), StatePart::Counter), &counter_directory).unwrap();
    invoke_audit(&cluster).expect_error(3, "a counter file that the audit cannot read").await;
    fs::remove_file(&counter_directory).unwrap();
    fs::rename(&moved_directory, &counter_directory).unwrap();

    cluster.start_node(node_id).unwrap();
    wait_until("the log is clean", async || !data_directory.join("log.dirty").exists()).await;
    cluster.kill_all_nodes();
    fs::rename(&counter_directory, &moved_directory).unwrap();
    check_copy(&cluster).await;

    (1..4).for_each(|node_id| cluster.start_node(NodeId(node_id)).unwrap());
    let mut receipts = read_lines(&cluster, "expected/receipts.jsonl");
    receipts.extend(cluster.append_lines(3, "after the upgrade").await);
    cluster.assert_ledger_equals(&receipts).await;
}
