//! `nuvale wipe`, which erases a copy only while enough others are intact.

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use nuvale_storage::LockedDirectory;
use nuvale_testkit::local_cluster::StatePart;
use nuvale_types::{Digest, NodeId};
use tokio::io::{AsyncBufReadExt, BufReader};

use crate::reconfiguration::lost_history::{
    declare_loss, wait_for_complete_copies, wait_for_status,
};
use crate::storage::{
    alter_unread_payload, find_unread_payload, start_with_unread_entry,
    start_with_unread_entry_and_settings,
};
use crate::support::{Invocation, Load, TIMEOUT, TestCluster, generate_lines, wait_until};

const NODE: NodeId = NodeId(3);
const FIRST_SEGMENT: &str = "log/0000000000.segment";

pub fn invoke_wipe(cluster: &TestCluster, node_id: NodeId, timeout: &str) -> Invocation {
    cluster.invoke_in_directory(&format!("wipe --node {node_id} --timeout {timeout}"))
}

fn get_data_path(cluster: &TestCluster, node_id: NodeId, name: &str) -> PathBuf {
    cluster.get_state_path(node_id, StatePart::Data).join(name)
}

async fn restart_stopped_nodes(cluster: &mut TestCluster) {
    while cluster.poll_exit().is_some() {}
    cluster.start_and_wait().await;
}

/// The command has stopped the node.
async fn wipe_running_node(cluster: &mut TestCluster, node_id: NodeId) {
    invoke_wipe(cluster, node_id, "60s").run().await.expect_exit_code(0);
    assert_eq!(cluster.wait_for_exit().await.node_id, node_id);
    assert!(!get_data_path(cluster, node_id, FIRST_SEGMENT).exists());
}

#[tokio::test]
async fn every_node_is_wiped_in_turn_under_load_with_only_its_host_key() {
    let mut cluster = TestCluster::start(4).await;
    let mut receipts = cluster.append_lines(3, "before the wipes").await;
    let kept_paths = ["evidence/notes", "damaged/bytes", "backup.tar"]
        .map(|name| get_data_path(&cluster, NODE, name));
    for path in &kept_paths {
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, "kept").unwrap();
    }
    let load = Load::start(&cluster).await;
    for node_id in cluster.list_nodes() {
        wipe_running_node(&mut cluster, node_id).await;
        assert!(get_data_path(&cluster, node_id, "statements.redb").exists());
        assert!(cluster.get_state_path(node_id, StatePart::Counter).join("counter").exists());
        cluster.start_node(node_id).unwrap();
    }
    load.finish().await;
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    assert!(kept_paths.iter().all(|path| path.exists()));
    receipts.extend(cluster.append_lines(3, "after the wipes").await);
    let entries = cluster.invoke_as_member(3, "list --stream 0").read_json().await;
    assert!(
        entries
            .iter()
            .map(|it| &it["payload_base64"])
            .eq(receipts.iter().map(|it| &it["payload_base64"]))
    );
    cluster.invoke_as_auditor("audit").run().await.expect_exit_code(0);
}

/// Readiness counts only known damage, so every node is ready.
#[tokio::test]
async fn a_wipe_of_the_only_intact_copy_first_repairs_the_others() {
    let mut cluster = start_with_unread_entry().await;
    let paths = [0, 1, 2, 4].map(|node_id| alter_unread_payload(&cluster, node_id));
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    wipe_running_node(&mut cluster, NODE).await;
    assert!(paths.iter().filter_map(find_unread_payload).count() >= 2);
}

#[tokio::test]
async fn the_only_intact_copy_is_not_wiped_while_its_node_is_down() {
    let mut cluster = start_with_unread_entry().await;
    cluster.stop_nodes(&[NODE]).await.unwrap();
    [0, 1, 2, 4].into_iter().for_each(|node_id| drop(alter_unread_payload(&cluster, node_id)));
    let wipe = invoke_wipe(&cluster, NODE, "5s");
    wipe.expect_error(1, "nothing was erased: the remaining nodes hold 0 independent copies").await;
    assert!(find_unread_payload(get_data_path(&cluster, NODE, FIRST_SEGMENT)).is_some());
    assert!(!get_data_path(&cluster, NODE, "restored").exists());
}

/// The test holds the lock, so the command waits between its verification and its last round.
#[tokio::test]
async fn a_copy_that_is_replaced_after_its_verification_does_not_count() {
    let mut cluster = start_with_unread_entry().await;
    cluster.stop_nodes(&[NODE]).await.unwrap();
    let lock = LockedDirectory::try_lock(&get_data_path(&cluster, NODE, "")).unwrap().unwrap();
    let mut wipe = invoke_wipe(&cluster, NODE, "10s").spawn();
    let mut lines = BufReader::new(wipe.stderr.take().unwrap()).lines();
    while !lines.next_line().await.unwrap().unwrap().contains("the other copies are intact") {}
    let node_ids = [0, 1, 2, 4].map(NodeId);
    cluster.stop_nodes(&node_ids).await.unwrap();
    node_ids.iter().for_each(|node_id| cluster.start_node(*node_id).unwrap());
    cluster.append_lines(1, "after the restart").await;
    cluster.wait_for_cause(NodeId(4), None).await;
    // This simulates a restored backup whose damage the start has not read.
    node_ids.iter().for_each(|node_id| drop(alter_unread_payload(&cluster, node_id.0)));
    drop(lock);

    let expected = "node 3 is stopped: the remaining nodes hold 0 independent copies";
    while !lines.next_line().await.unwrap().expect(expected).contains(expected) {}
    assert_eq!(wipe.wait().await.unwrap().code(), Some(1));
    assert!(find_unread_payload(get_data_path(&cluster, NODE, FIRST_SEGMENT)).is_some());
}

/// The ledger is idle, so with the same nonce the nodes would answer the repeated command from memory.
#[tokio::test]
async fn a_repeated_wipe_counts_no_segment_that_was_altered_during_its_pause() {
    let mut cluster = start_with_unread_entry_and_settings("segment_bytes = 65536").await;
    cluster.append_lines(0, "seals the first segment").await;
    assert!(get_data_path(&cluster, NodeId(0), "log/0000000001.segment").exists());
    cluster.stop_nodes(&[NODE]).await.unwrap();
    // No saved nonce may count, even that of a command that has run for an hour.
    let (started_at, running_time) = (SystemTime::now(), Duration::from_secs(3600));
    let saved_check = serde_json::json!({
        "nonce": Digest::ZERO, "started_at": started_at, "running_time": running_time,
    });
    let check_file = get_data_path(&cluster, NODE, "wipe-check.json");
    fs::write(&check_file, saved_check.to_string()).unwrap();
    let lock = LockedDirectory::try_lock(&get_data_path(&cluster, NODE, "")).unwrap().unwrap();
    let mut wipe = invoke_wipe(&cluster, NODE, "60s").spawn();
    let mut lines = BufReader::new(wipe.stderr.take().unwrap()).lines();
    while !lines.next_line().await.unwrap().unwrap().contains("the other copies are intact") {}
    wipe.kill().await.unwrap();
    drop(lock);

    [0, 1, 2, 4].into_iter().for_each(|node_id| drop(alter_unread_payload(&cluster, node_id)));
    let wipe = invoke_wipe(&cluster, NODE, "5s");
    wipe.expect_error(1, "nothing was erased: the remaining nodes hold 0 independent copies").await;
    assert!(find_unread_payload(get_data_path(&cluster, NODE, FIRST_SEGMENT)).is_some());

    restart_stopped_nodes(&mut cluster).await;
    wipe_running_node(&mut cluster, NODE).await;
}

#[tokio::test]
async fn a_node_that_the_quorum_needs_is_neither_stopped_nor_wiped() {
    let mut cluster = TestCluster::start(4).await;
    cluster.kill_nodes(&[NodeId(0)]).unwrap();
    invoke_wipe(&cluster, NODE, "5s").expect_error(1, "expected a quorum of 3").await;
    cluster.append_lines(0, "needs the vote of node 3").await;
}

#[tokio::test]
async fn concurrent_wipes_of_all_nodes_erase_at_most_one_copy() {
    let mut cluster = TestCluster::start(4).await;
    let receipts = cluster.append_lines(0, "survives").await;
    let node_ids = cluster.list_nodes();
    let wipes = node_ids.iter().map(|node_id| invoke_wipe(&cluster, *node_id, "5s").run());
    futures::future::join_all(wipes).await;
    let is_intact = |node_id: &&NodeId| get_data_path(&cluster, **node_id, FIRST_SEGMENT).exists();
    assert!(node_ids.iter().filter(is_intact).count() >= 3);
    restart_stopped_nodes(&mut cluster).await;
    cluster.assert_ledger_equals(&receipts).await;
}

#[tokio::test]
async fn a_node_that_cannot_start_is_wiped() {
    let mut cluster = TestCluster::start(4).await;
    let receipts = cluster.append_lines(0, "survives").await;
    cluster.stop_nodes(&[NODE]).await.unwrap();
    for name in ["archive.manifest", "log/archive.manifest", FIRST_SEGMENT] {
        fs::write(get_data_path(&cluster, NODE, name), "damaged").unwrap();
    }
    cluster.invoke_in_directory("node --node 3").expect_error(1, "manifest").await;
    invoke_wipe(&cluster, NODE, "60s").run().await.expect_exit_code(0);
    cluster.start_and_wait().await;
    cluster.assert_ledger_equals(&receipts).await;
}

/// The files simulate a crash after the first deletion.
#[tokio::test]
async fn the_command_and_the_node_finish_an_interrupted_wipe() {
    let mut cluster = TestCluster::start(4).await;
    let receipts = cluster.append_lines(0, "survives").await;
    for repeats_command in [true, false] {
        let node_ids = cluster.list_nodes();
        cluster.stop_nodes(&node_ids).await.unwrap();
        let get_path = |name| get_data_path(&cluster, NODE, name);
        let leftover_path = get_path("log/0000000007.segment");
        fs::rename(get_path(FIRST_SEGMENT), &leftover_path).unwrap();
        ["restored", "wiping"].iter().for_each(|name| fs::write(get_path(name), "").unwrap());
        if repeats_command {
            // No other node runs, so this makes no check.
            invoke_wipe(&cluster, NODE, "1s").run().await.expect_exit_code(0);
            assert!(!leftover_path.exists());
        }
        cluster.start_and_wait().await;
        cluster.wait_until_ready(TIMEOUT).await.unwrap();
        assert!(!leftover_path.exists() && !get_data_path(&cluster, NODE, "wiping").exists());
        cluster.assert_ledger_equals(&receipts).await;
    }
}

#[tokio::test]
async fn the_directory_of_another_ledger_is_not_wiped() {
    let (cluster, mut other) = (TestCluster::start(4).await, TestCluster::start(4).await);
    other.kill_all_nodes();
    let state_directory = other.get_directory().path().join("nodes");
    let wipe = invoke_wipe(&cluster, NodeId(0), "60s").with_path("--state-dir", &state_directory);
    wipe.expect_error(2, "holds ledger").await;
    // The segments still name the ledger, although its log cannot be opened.
    for name in ["archive.manifest", "log/archive.manifest"] {
        fs::write(get_data_path(&other, NodeId(0), name), "damaged").unwrap();
    }
    let wipe = invoke_wipe(&cluster, NodeId(0), "60s").with_path("--state-dir", &state_directory);
    wipe.expect_error(2, "holds ledger").await;
    let wipe = invoke_wipe(&cluster, NODE, "60s").with_path("--state-dir", "absent");
    wipe.expect_error(2, "is no directory").await;
}

#[tokio::test]
async fn a_removed_node_is_wiped_with_an_operators_key_and_no_other_client_key() {
    let mut cluster = TestCluster::start(5).await;
    let node_id = NodeId(4);
    cluster.change_configuration("--remove 4").await;
    cluster.kill_nodes(&[node_id]).unwrap();
    let invoke_with_key =
        |name| invoke_wipe(&cluster, node_id, "5s").with_path("--key", cluster.resolve_path(name));
    for name in ["nodes/4/host.key", "members/0.key", "auditor.key"] {
        invoke_with_key(name).expect_error(1, "nothing was erased").await;
    }
    invoke_with_key("operators/0.key").run().await.expect_exit_code(0);
    assert!(!get_data_path(&cluster, node_id, FIRST_SEGMENT).exists());
}

/// The test holds the lock, so the command outlasts the first period of the client's link task.
#[tokio::test]
async fn a_wipe_with_an_outdated_epoch_file_prints_no_warning() {
    let mut cluster = TestCluster::start(5).await;
    // The two epoch proofs have two checkpoints, which a client would link.
    for edits in ["--demote 3", "--promote 3"] {
        cluster.append_lines(1, "before a change").await;
        cluster.change_configuration(edits).await;
    }
    cluster.stop_nodes(&[NODE]).await.unwrap();
    fs::remove_file(cluster.resolve_path("cluster.epochs.json")).unwrap();
    let mut lock = LockedDirectory::try_lock(&get_data_path(&cluster, NODE, "")).unwrap();
    let mut wipe = invoke_wipe(&cluster, NODE, "60s").spawn();
    let mut lines = BufReader::new(wipe.stderr.take().unwrap()).lines();
    while let Some(line) = lines.next_line().await.unwrap() {
        assert!(!line.contains("WARN"), "{line}");
        if line.contains("the other copies are intact") {
            tokio::time::sleep(std::time::Duration::from_secs(2)).await;
            drop(lock.take().unwrap());
        }
    }
    assert!(wipe.wait().await.unwrap().success());
}

#[tokio::test]
async fn an_unreachable_node_loses_its_vote_although_no_copy_passes_the_check() {
    let mut cluster = start_with_unread_entry().await;
    cluster.kill_nodes(&[NODE]).unwrap();
    [0, 1, 2, 4].into_iter().for_each(|node_id| drop(alter_unread_payload(&cluster, node_id)));
    // A removal counts only the damage that the nodes have found.
    cluster.invoke_as_operator("status --verify --timeout 5s").run().await.expect_exit_code(1);
    let submit = cluster.invoke_as_operator("configuration submit --timeout 5s change.json");
    submit.expect_error(1, "--demote").await;
    fs::remove_file(cluster.resolve_path("change.json")).unwrap();
    cluster.change_configuration("--demote 3 --promote 4").await;
    cluster.kill_nodes(&[NodeId(0)]).unwrap();
    cluster.append_lines(1, "needs the vote of node 4").await;

    // The standby node still serves its copy.
    cluster.start_node(NODE).unwrap();
    let path = get_data_path(&cluster, NodeId(1), FIRST_SEGMENT);
    wait_until("node 1 has repaired its copy", async || find_unread_payload(&path).is_some()).await;
}

#[tokio::test]
async fn a_running_leader_is_demoted_wiped_and_promoted_again() {
    let mut cluster = TestCluster::start(5).await;
    let load = Load::start(&cluster).await;
    let node_id = cluster.find_leader().await.unwrap();
    cluster.change_configuration(&format!("--demote {node_id}")).await;
    wipe_running_node(&mut cluster, node_id).await;
    cluster.start_node(node_id).unwrap();
    cluster.change_configuration(&format!("--promote {node_id}")).await;
    load.finish().await;
    cluster.kill_nodes(&[NodeId((node_id.0 + 1) % 5)]).unwrap();
    cluster.append_lines(3, "needs the vote of the promoted node").await;
}

#[tokio::test]
async fn a_demoted_node_with_replaced_keys_is_shut_out() {
    let mut cluster = TestCluster::start(5).await;
    let part = cluster.run_as_operator("keygen rotate --cluster-dir . --node 3").await;
    fs::write(cluster.resolve_path("next.toml"), part).unwrap();
    cluster.change_configuration("--demote 3 --rekey next.toml").await;
    cluster.append_lines(0, "after the change").await;
    let operator = cluster.get_operator_client();
    wait_until("no other node is connected to it", async || {
        let reports = operator.get_status().await;
        let statuses = Vec::from_iter(reports.iter().filter_map(|it| it.status.as_ref().ok()));
        statuses.len() == 4 && statuses.iter().all(|it| !it.connected_node_ids.contains(&NODE))
    })
    .await;
    invoke_wipe(&cluster, NODE, "5s").expect_error(1, "nothing was erased").await;
    cluster.kill_nodes(&[NODE]).unwrap();
}

#[tokio::test]
async fn a_directory_of_a_later_format_version_is_not_wiped() {
    let mut cluster = TestCluster::start(4).await;
    cluster.stop_nodes(&[NODE]).await.unwrap();
    nuvale_storage::fixtures::write_future_end_file(&get_data_path(&cluster, NODE, ""));
    invoke_wipe(&cluster, NODE, "60s").expect_error(2, "use the release that wrote it").await;
    assert!(get_data_path(&cluster, NODE, FIRST_SEGMENT).exists());
}

#[tokio::test]
async fn a_removal_can_require_more_copies_and_never_fewer() {
    let cluster = TestCluster::start(5).await;
    cluster.prepare_change("--remove 4").await;
    let submit = |copy_count: usize| {
        let options = format!("--timeout 60s --min-history-copies {copy_count}");
        cluster.invoke_as_operator(&format!("configuration submit {options} change.json"))
    };
    for copy_count in [0, 1] {
        submit(copy_count).expect_error(1, "expected at least max_faulty + 1 = 2").await;
    }
    submit(5)
        .expect_error(1, "4 independent copies of the whole history, expected at least 5")
        .await;
    submit(4).run().await.expect_exit_code(0);
}

/// Every disk is lost before any node has fetched the history, and a quorum votes throughout.
async fn declare_loss_without_recovery() -> TestCluster {
    let mut cluster = TestCluster::start(5).await;
    cluster.append_lines(0, &generate_lines(10_000, 1500)).await;
    for (loses_disk, bytes_per_second) in [(true, 1), (false, 100_000_000)] {
        for node_id in cluster.list_nodes() {
            cluster.kill_nodes(&[node_id]).unwrap();
            if loses_disk {
                cluster.wipe_state(node_id, &[StatePart::Data]).unwrap();
            }
            let settings = format!(
                "[join]\nmin_lag_entries = 1\nhistory_bytes_per_second = {bytes_per_second}"
            );
            fs::write(cluster.get_directory().get_settings_file(node_id), settings).unwrap();
            cluster.start_node(node_id).unwrap();
            cluster.wait_until_active(TIMEOUT).await.unwrap();
        }
        cluster.append_lines(0, "after the lost entries").await;
    }
    declare_loss(&mut cluster, &[0, 1, 2, 3, 4]).await;
    wait_for_complete_copies(&cluster, &[0, 1, 2, 3, 4]).await;
    let status = wait_for_status(&cluster, NODE, |status| status.lost_entry_count > 0).await;
    assert_eq!(status.epoch.0, 0);
    cluster
}

#[tokio::test]
async fn nodes_are_wiped_and_removed_after_a_loss_without_a_recovery() {
    let mut cluster = declare_loss_without_recovery().await;
    wipe_running_node(&mut cluster, NODE).await;
    cluster.start_and_wait().await;
    wait_for_complete_copies(&cluster, &[NODE.0]).await;

    // A dead node may hold lost entries, until it runs with an empty disk.
    let node_id = NodeId(4);
    cluster.kill_nodes(&[node_id]).unwrap();
    cluster.change_configuration("--demote 4").await;
    cluster.prepare_change("--remove 4").await;
    let submit = |timeout| format!("configuration submit --timeout {timeout} change.json");
    let refusal = "lacks lost entries that node 4 may hold";
    cluster.invoke_as_operator(&submit("5s")).expect_error(1, refusal).await;
    cluster.wipe_state(node_id, &[StatePart::Data]).unwrap();
    cluster.start_node(node_id).unwrap();
    wait_for_status(&cluster, node_id, |status| {
        status.lost_entry_count > 0 && status.missing_entry_count.is_none()
    })
    .await;
    cluster.run_as_operator(&submit("60s")).await;
}
