//! Disaster recovery with nodes whose counter or log was lost or restored.

use std::fs;

use nuvale_testkit::local_cluster::StatePart;
use nuvale_types::NodeId;

use super::disaster::{format_export, install_plan};
use crate::support::{Invocation, TIMEOUT, TestCluster, get_numbers, wait_until};

pub fn invoke_export(cluster: &TestCluster, node_id: NodeId, options: &str) -> Invocation {
    fs::remove_file(cluster.resolve_path(&format!("{node_id}.report"))).ok();
    cluster.invoke_as_operator(&format!("{} {options}", format_export(node_id)))
}

/// Expects a report that counts as a survivor's, or one that does not because of `cause`.
pub async fn check_export(export: Invocation, cause: Option<&str>) {
    let stderr = export.run().await.expect_exit_code(0).stderr;
    assert_eq!(stderr.contains("does not count as a survivor"), cause.is_some(), "{stderr}");
    assert!(cause.is_none_or(|cause| stderr.contains(cause)), "expected {cause:?}: {stderr}");
}

#[tokio::test]
async fn intact_logs_recover_a_ledger_whose_nodes_have_all_lost_their_counters() {
    let mut cluster = TestCluster::start(4).await;
    let mut receipts = cluster.append_lines(0, "before the loss").await;
    let node_ids = cluster.list_nodes();
    cluster.kill_all_nodes();
    for &node_id in &node_ids {
        cluster.wipe_state(node_id, &[StatePart::Counter]).unwrap();
        check_export(invoke_export(&cluster, node_id, ""), Some("has no counter")).await;
        cluster.start_node(node_id).unwrap();
        cluster.wait_for_log(node_id, "has_lost_state=true").await;
        cluster.kill_all_nodes();
        check_export(invoke_export(&cluster, node_id, ""), Some("was lost or restored")).await;
    }
    let reports: Vec<_> = node_ids.iter().map(|node_id| format!("{node_id}.report")).collect();
    let plan = format!("recovery plan --output plan.json {}", reports.join(" "));
    let message = "the logs of nodes [0, 1, 2, 3] have no counter";
    cluster.invoke_as_operator(&plan).expect_error(1, message).await;
    let mut edits = "--accept-unproved-tail".to_owned();
    for node_id in &node_ids {
        let plan = format!("recovery plan --output plan.json {edits} {}", reports.join(" "));
        let message = format!("node {node_id} has no counter that proves its log complete");
        cluster.invoke_as_operator(&plan).expect_error(1, &message).await;
        let rotate = format!("rotate --cluster-dir . --node {node_id}");
        cluster.generate_part(&format!("{node_id}.toml"), &rotate).await;
        edits += &format!(" --rekey {node_id}.toml");
    }
    install_plan(&cluster, &reports, &edits).await;
    for node_id in node_ids {
        cluster.run_as_operator(&format!("keygen activate --cluster-dir . --node {node_id}")).await;
    }
    cluster.start_and_wait().await;
    receipts.extend(cluster.append_lines(0, "after the recovery").await);
    assert_eq!(get_numbers(&receipts, "position"), [0, 2]);
    cluster.verify_from_genesis(&receipts).await;
    // A client that knows only the genesis has the key of no running node.
    cluster
        .run_as_operator("audit --timeout 60s --key auditor.key --receipts verified.jsonl")
        .await;
}

#[tokio::test]
async fn a_dirty_log_stays_incomplete_after_a_crash_and_the_loss_of_the_counter() {
    let (mut cluster, node_id) = (TestCluster::start(4).await, NodeId(0));
    cluster.kill_nodes(&[NodeId(3)]).unwrap();
    cluster.append_lines(0, "needs the vote of node 0").await;
    cluster.kill_all_nodes();
    // What a crash of release 0.3.0 leaves.
    let marker_file = cluster.get_state_path(node_id, StatePart::Data).join("log.dirty");
    fs::write(&marker_file, "").unwrap();
    cluster.wipe_state(node_id, &[StatePart::Counter]).unwrap();
    cluster.start_node(node_id).unwrap();
    cluster.wait_for_log(node_id, "has_lost_state=true").await;
    cluster.stop_nodes(&[node_id]).await.unwrap();
    assert!(marker_file.exists());
    check_export(invoke_export(&cluster, node_id, ""), Some("was lost or restored")).await;
    fs::remove_file(&marker_file).unwrap();
    check_export(invoke_export(&cluster, node_id, ""), Some("was lost or restored")).await;

    fs::write(&marker_file, "").unwrap();
    cluster.start_and_wait().await;
    assert!(!marker_file.exists(), "a new vote shows that the log is complete");
}

#[tokio::test]
async fn a_restored_log_does_not_count_wherever_the_counter_is() {
    let (mut cluster, intact, restored) = (TestCluster::start(4).await, NodeId(0), NodeId(1));
    cluster.append_lines(0, "in the backup").await;
    cluster.kill_nodes(&[restored]).unwrap();
    let backup = cluster.back_up_state(restored, &[StatePart::Data]).unwrap();
    cluster.start_and_wait().await;
    cluster.kill_nodes(&[NodeId(3)]).unwrap();
    cluster.append_lines(0, "needs the vote of the restored node").await;
    cluster.kill_all_nodes();
    cluster.roll_back_state(&backup).unwrap();
    check_export(invoke_export(&cluster, restored, ""), Some("log was wiped or restored")).await;

    // As in a deployment, the node's user can read neither the enclave's key nor its counter.
    let mut enclaves = Vec::new();
    for node_id in [intact, restored] {
        let directory = cluster.resolve_path(&format!("enclaves/{node_id}/enclave"));
        fs::create_dir_all(&directory).unwrap();
        fs::rename(cluster.get_state_path(node_id, StatePart::Counter), directory).unwrap();
        let options = format!("--node {node_id} --state-dir enclaves --socket {node_id}.sock");
        enclaves.push(
            cluster.invoke_as_operator(&format!("enclave --cluster-dir . {options}")).spawn(),
        );
        let socket = cluster.resolve_path(&format!("{node_id}.sock"));
        wait_until("the enclave listens", async || socket.exists()).await;
        fs::remove_file(cluster.get_directory().get_enclave_key_file(node_id)).unwrap();
    }
    for (node_id, options, cause) in [
        (intact, "", Some("pass --enclave-socket")),
        (intact, "--enclave-socket 0.sock", None),
        (restored, "--enclave-socket 1.sock", Some("log was wiped or restored")),
    ] {
        check_export(invoke_export(&cluster, node_id, options), cause).await;
    }
    for (options, message) in [
        ("--enclave-socket 1.sock", "It is the enclave key of node 1"),
        ("--enclave-socket absent.sock", "absent.sock"),
    ] {
        invoke_export(&cluster, intact, options).expect_error(1, message).await;
    }
}

#[tokio::test]
async fn a_plan_does_not_depend_on_a_standby_node_that_has_lost_its_counter() {
    let mut cluster = TestCluster::start(4).await;
    cluster.start_standby_nodes(&[4, 5]).await;
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    let mut receipts = cluster.append_lines(0, "before the disaster").await;
    cluster.kill_all_nodes();
    cluster.wipe_state(NodeId(5), &[StatePart::Counter]).unwrap();
    check_export(invoke_export(&cluster, NodeId(5), ""), Some("has no counter")).await;
    for node_id in [0, 1, 4].map(NodeId) {
        check_export(invoke_export(&cluster, node_id, ""), None).await;
    }
    let edits = "--replace 2=4 --replace 3=5";
    for (reports, message) in [
        ("0.report 1.report", "may have lost its counter"),
        ("0.report 1.report 5.report", "may have lost its counter"),
        ("0.report 4.report", "1 survivors, expected at least 2"),
        ("4.report", "0 survivors, expected at least 2"),
    ] {
        let plan = format!("recovery plan --output plan.json {edits} {reports}");
        cluster.invoke_as_operator(&plan).expect_error(1, message).await;
    }
    install_plan(&cluster, &[0, 1, 4].map(|node_id| format!("{node_id}.report")), edits).await;
    cluster.start_and_wait().await;
    receipts.extend(cluster.append_lines(0, "after the recovery").await);
    cluster.verify_from_genesis(&receipts).await;
}

#[tokio::test]
async fn a_survivor_whose_log_precedes_its_new_keys_gives_a_report() {
    let (mut cluster, node_id) = (TestCluster::start(4).await, NodeId(0));
    cluster.stop_nodes(&[node_id]).await.unwrap();
    cluster.rotate_keys(node_id).await;
    cluster.run_as_operator("keygen activate --cluster-dir . --node 0").await;
    cluster.kill_all_nodes();
    let _enclave =
        cluster.invoke_as_operator("enclave --cluster-dir . --node 0 --socket 0.sock").spawn();
    wait_until("the enclave listens", async || cluster.resolve_path("0.sock").exists()).await;
    invoke_export(&cluster, node_id, "--enclave-socket 0.sock").run().await.expect_exit_code(0);
    invoke_export(&cluster, NodeId(1), "").run().await.expect_exit_code(0);
    let edits = cluster.generate_nodes(&[4, 5]).await + " --replace 2=4 --replace 3=5";
    install_plan(&cluster, &["0.report".into(), "1.report".into()], &edits).await;
}

#[tokio::test]
async fn a_restore_marker_applies_to_one_start() {
    let mut cluster = TestCluster::start(4).await;
    cluster.append_lines(0, "before the restores").await;
    for node_id in [0, 1].map(NodeId) {
        cluster.stop_nodes(&[node_id]).await.unwrap();
        let marker_file = cluster.get_state_path(node_id, StatePart::Data).join("restored");
        fs::write(&marker_file, "").unwrap();
        check_export(invoke_export(&cluster, node_id, ""), Some("lost or restored")).await;
        cluster.start_and_wait().await;
        assert!(!marker_file.exists());
    }
    cluster.kill_all_nodes();
    cluster.start_and_wait().await;
    assert_eq!(get_numbers(&cluster.append_lines(0, "after a restart").await, "position"), [1]);
}
