//! The counter file across an upgrade and a forbidden downgrade.

use std::fs;
use std::os::unix::fs::symlink;

use nuvale_testkit::local_cluster::StatePart;
use nuvale_types::NodeId;

use super::find_previous_release;
use crate::support::{EXECUTABLE, Invocation, Load, TestCluster, wait_until};
use crate::system_faults::prepare_fault;

#[tokio::test]
#[ignore = "needs an earlier release in NUVALE_PREVIOUS_RELEASE, as .ci/upgrade builds it"]
async fn blocks_that_only_counter_files_have_reach_the_audit_a_report_and_the_log() {
    let (previous, version) = find_previous_release().await;
    if version != "0.3.0" {
        return eprintln!("SKIPPED: release {version} keeps no blocks in the counter file");
    }
    let (mut cluster, node_id) = (TestCluster::create(4).await, NodeId(0));
    let data_directory = cluster.get_state_path(node_id, StatePart::Data);
    fs::rename(&data_directory, cluster.resolve_path("disk")).unwrap();
    symlink(cluster.resolve_path("disk"), &data_directory).unwrap();
    cluster.executable = previous;
    let hung_log_file = prepare_fault(&mut cluster, "TEST_HUNG_LOG_FILE");
    cluster.start_and_wait().await;
    cluster.kill_nodes(&[NodeId(3)]).unwrap();
    let load = Load::start(&cluster).await;
    fs::write(&hung_log_file, "").unwrap();
    let mut receipts = cluster.append_lines(3, "only attached").await;
    cluster.kill_all_nodes();
    fs::remove_file(&hung_log_file).unwrap();
    cluster.executable = EXECUTABLE.into();

    let [receipt_file, report_file] =
        ["receipt.jsonl", "0.report"].map(|it| cluster.resolve_path(it));
    fs::write(&receipt_file, receipts[0].to_string()).unwrap();
    let invoke_audit = |cluster: &TestCluster| {
        cluster.invoke_offline_audit(node_id).with_path("--receipts", &receipt_file)
    };
    let invoke_export = |cluster: &TestCluster, options: &str| {
        fs::remove_file(&report_file).ok();
        let command = format!("recovery export --node 0 {options}");
        cluster.invoke_in_directory(&command).with_path("--output", &report_file)
    };
    let check_copy = async |cluster: &TestCluster, options: &str| {
        invoke_audit(cluster).read_json().await;
        invoke_export(cluster, options).run().await.expect_exit_code(0);
        assert!(
            String::from_utf8_lossy(&fs::read(&report_file).unwrap()).contains("only attached")
        );
    };
    check_copy(&cluster, "").await;
    let counter_directory = cluster.get_state_path(node_id, StatePart::Counter);
    let moved_directory = cluster.resolve_path("moved-counter");
    fs::rename(&counter_directory, &moved_directory).unwrap();
    invoke_audit(&cluster).expect_error(3, "a counter file that the audit cannot read").await;
    invoke_export(&cluster, "--ignore-counter").expect_error(1, "may lack the last blocks").await;
    // Node 3 was killed before the append, so its counter lacks the block.
    symlink(cluster.get_state_path(NodeId(3), StatePart::Counter), &counter_directory).unwrap();
    invoke_audit(&cluster).expect_error(3, "a counter file that the audit cannot read").await;
    fs::remove_file(&counter_directory).unwrap();
    fs::rename(&moved_directory, &counter_directory).unwrap();

    cluster.start_node(node_id).unwrap();
    wait_until("the log is clean", async || !data_directory.join("log.dirty").exists()).await;
    cluster.kill_all_nodes();
    fs::rename(&counter_directory, &moved_directory).unwrap();
    check_copy(&cluster, "--ignore-counter").await;

    (1..4).for_each(|node_id| cluster.start_node(NodeId(node_id)).unwrap());
    receipts.extend(load.finish().await);
    cluster.assert_ledger_equals(&receipts).await;
}

#[tokio::test]
#[ignore = "needs an earlier release in NUVALE_PREVIOUS_RELEASE, as .ci/upgrade builds it"]
async fn an_earlier_enclave_refuses_the_counter_and_leaves_it_unchanged() {
    let (previous, version) = find_previous_release().await;
    if ["0.4.0", "0.5.0", "0.6.0"].contains(&version.as_str()) {
        return eprintln!("SKIPPED: release {version} has the current format of the counter file");
    }
    let mut cluster = TestCluster::start(4).await;
    let node_ids = cluster.list_nodes();
    cluster.stop_nodes(&node_ids).await.unwrap();
    let counter_file = cluster.get_state_path(NodeId(0), StatePart::Counter).join("counter");
    let has_stopped = async || fs::File::open(&counter_file).unwrap().try_lock().is_ok();
    wait_until("the enclave has stopped", has_stopped).await;
    let before = fs::read(&counter_file).unwrap();
    let node = Invocation::from_executable(&previous, "node --node 0");
    let node = node.with_path("--cluster-dir", cluster.get_directory().path());
    node.expect_error(2, "belongs to the public key ffffffff").await;
    assert!(fs::read(&counter_file).unwrap() == before);
}
