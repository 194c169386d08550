//! J6 and J7: the history after blocks that a recovery has accepted as lost.

use std::fs;
use std::time::Duration;

use nuvale_client::NodeStatus;
use nuvale_execution::{CommittedState, Replay};
use nuvale_storage::{LogItem, LogOffset, LogReader, StorageOptions};
use nuvale_testkit::local_cluster::{StateBackup, StatePart};
use nuvale_types::{Committee, NodeId};

use super::disaster::{format_export, install_plan};
use crate::support::{
    TIMEOUT, TestCluster, decode_payload, generate_lines, get_numbers, wait_until,
};

pub const LOST_ENTRY_COUNT: usize = 1500;
const KEPT_PAYLOAD: &str = "after the lost entries";

/// Nodes 0 and 1 survive while they still fetch their history. Nodes 4 and 5 are new.
pub async fn recover_with_lost_history() -> TestCluster {
    lose_history(TestCluster::start(4).await).await
}

async fn lose_history(mut cluster: TestCluster) -> TestCluster {
    install_plan_with_lost_history(&mut cluster).await;
    cluster.start_and_wait().await;
    cluster
}

/// Simulates a recovery of release 0.4.0, whose plan has no signed loss, by deleting the installed one.
async fn recover_without_signed_loss() -> TestCluster {
    let mut cluster = TestCluster::start(4).await;
    install_plan_with_lost_history(&mut cluster).await;
    remove_installed_loss(&cluster);
    cluster.start_and_wait().await;
    cluster
}

pub fn remove_installed_loss(cluster: &TestCluster) {
    let mut paths = fs::read_dir(cluster.resolve_path(".")).unwrap().map(|it| it.unwrap().path());
    fs::remove_file(paths.find(|it| it.extension().is_some_and(|it| it == "loss")).unwrap())
        .unwrap();
}

/// Exports `node_ids` in turn, and installs the loss of the blocks that none of them has.
pub async fn declare_loss(cluster: &mut TestCluster, node_ids: &[u16]) {
    let mut command = "recovery declare-loss --output loss.json".to_owned();
    for node_id in node_ids.iter().copied().map(NodeId) {
        cluster.stop_nodes(&[node_id]).await.unwrap();
        fs::remove_file(cluster.resolve_path(&format!("{node_id}.report"))).ok();
        cluster.run_as_operator(&format_export(node_id)).await;
        cluster.start_and_wait().await;
        command += &format!(" {node_id}.report");
    }
    cluster.run_as_operator(&command).await;
    let install = cluster.invoke_as_operator("recovery install loss.json");
    install.expect_error(1, "signed by 0 of the").await;
    cluster.sign_with_quorum("loss.json").await;
    cluster.run_as_operator("recovery install loss.json").await;
}

async fn install_plan_with_lost_history(cluster: &mut TestCluster) {
    cluster.append_lines(0, &generate_lines(10_000, LOST_ENTRY_COUNT)).await;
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
        remove_fetched_history(cluster, node_id);
        cluster.run_as_operator(&format_export(node_id)).await;
        fs::write(cluster.get_directory().get_settings_file(node_id), "").unwrap();
    }
    let edits = cluster.generate_nodes(&[4, 5]).await
        + " --replace 2=4 --replace 3=5 --accept-lost-history";
    install_plan(cluster, &survivor_ids.map(|id| format!("{id}.report")), &edits).await;
}

/// No rate limits a node's first page, which commits the first entries if their block is short.
fn remove_fetched_history(cluster: &TestCluster, node_id: NodeId) {
    let data_directory = cluster.get_state_path(node_id, StatePart::Data);
    let segment_file = data_directory.join("log/0000000000.segment");
    let mut bytes = fs::read(&segment_file).unwrap();
    bytes[LogOffset::START.byte as usize..].fill(0);
    fs::write(segment_file, bytes).unwrap();
    fs::remove_file(data_directory.join("log.end")).unwrap();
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

    wait_for_complete_copies(&cluster, &[0, 1, 4, 5]).await;
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    assert_eq!(
        cluster.read_metric(NodeId(1), "nuvale_history_lost_entries").await,
        LOST_ENTRY_COUNT as f64
    );
    wait_for_shared_completeness(&cluster).await;
    cluster.run_as_operator("status --verify").await;
    let gap = "lacks positions 0..1500, and its other entries below 150";
    cluster.invoke_as_auditor("audit --timeout 1s").expect_error(3, gap).await;
    assert_selection_by_time(&cluster).await;

    // Only the new nodes have the entry and the signed loss from here on.
    remove_installed_loss(&cluster);
    for node_id in [0, 1].map(NodeId) {
        cluster.kill_nodes(&[node_id]).unwrap();
        cluster.wipe_state(node_id, &[StatePart::Data]).unwrap();
        let settings_file = cluster.get_directory().get_settings_file(node_id);
        fs::write(settings_file, "[join]\nmin_lag_entries = 100").unwrap();
        cluster.start_and_wait().await;
    }
    wait_for_kept_entry(&cluster, NodeId(0)).await;
    wait_for_complete_copies(&cluster, &[0, 1]).await;
}

#[tokio::test]
async fn the_audit_of_a_data_directory_verifies_the_entries_after_lost_ones() {
    let mut cluster = recover_with_lost_history().await;
    // The entry then needs the vote of node 0.
    cluster.kill_nodes(&[NodeId(1)]).unwrap();
    let receipts = cluster.append_lines(0, "after the recovery").await;
    fs::write(cluster.resolve_path("receipt.jsonl"), receipts[0].to_string()).unwrap();
    cluster.stop_nodes(&[NodeId(0)]).await.unwrap();
    let (audit, gap) = ("audit --data-dir nodes/0/data", "lacks positions 0..1500");
    // Lost node 2 has the whole gap.
    for options in ["--resume audit.checkpoint --receipts receipt.jsonl", "--data-dir nodes/2/data"]
    {
        cluster.invoke_as_operator(&format!("{audit} {options}")).expect_error(3, gap).await;
    }
    assert!(!cluster.resolve_path("audit.checkpoint").exists());

    let segment_file = cluster.resolve_path("nodes/0/data/log/joined-0000000000.segment");
    let mut bytes = fs::read(&segment_file).unwrap();
    let offset = memchr::memmem::find(&bytes, KEPT_PAYLOAD.as_bytes()).unwrap();
    let end = memchr::memmem::find(&bytes, b"after the recovery").unwrap();
    fs::write(&segment_file, &bytes[..end]).unwrap();
    cluster.invoke_as_operator(audit).expect_error(3, "its log continues in segments").await;
    let with_receipt = cluster.invoke_as_operator(&format!("{audit} --receipts receipt.jsonl"));
    with_receipt.expect_error(1, "(truncated)").await;
    bytes[offset] ^= 1;
    fs::write(segment_file, bytes).unwrap();
    let audit = cluster.invoke_as_operator(&format!("{audit} --json"));
    let report = audit.expect_error(1, "position is 1500 (damaged)").await.parse_lines();
    assert_eq!(report[0]["entry_count"], 0);
}

#[tokio::test]
async fn a_second_recovery_signs_the_loss_of_a_plan_without_a_signed_loss() {
    let mut cluster = recover_without_signed_loss().await;
    let receipts = cluster.append_lines(1, "between the recoveries").await;
    cluster.invoke_as_operator("status --verify --timeout 2s").run().await.expect_exit_code(1);
    let node_ids = [0, 1, 4, 5].map(NodeId);
    cluster.stop_nodes(&node_ids).await.unwrap();
    for node_id in node_ids {
        fs::remove_file(cluster.resolve_path(&format!("{node_id}.report"))).ok();
        cluster.run_as_operator(&format_export(node_id)).await;
    }
    install_plan(&cluster, &node_ids.map(|id| format!("{id}.report")), "--accept-lost-history")
        .await;
    cluster.start_and_wait().await;
    wait_for_complete_copies(&cluster, &[0, 1, 4, 5]).await;
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    wait_for_shared_completeness(&cluster).await;
    cluster.run_as_operator("status --verify").await;
    for node_id in node_ids {
        wait_for_kept_entry(&cluster, node_id).await;
        let read = format!("read --from {} --count 1 --node {node_id}", receipts[0]["position"]);
        let leaves = cluster.invoke_as_auditor(&read).read_json().await;
        assert_eq!(decode_payload(&leaves[0]), b"between the recoveries");
    }
}

#[tokio::test]
async fn a_declaration_signs_the_loss_of_a_plan_without_a_signed_loss_and_starts_no_epoch() {
    let mut cluster = recover_without_signed_loss().await;
    cluster.append_lines(1, "after the recovery").await;
    cluster.invoke_as_operator("status --verify --timeout 2s").run().await.expect_exit_code(1);
    let too_few = "recovery declare-loss --output refused.json 0.report 1.report";
    cluster.invoke_as_operator(too_few).expect_error(1, "at least 3 voting nodes").await;
    declare_loss(&mut cluster, &[0, 1, 4, 5]).await;
    wait_for_complete_copies(&cluster, &[0, 1, 4, 5]).await;
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    wait_for_shared_completeness(&cluster).await;
    cluster.run_as_operator("status --verify").await;
    for node_id in [0, 1, 4, 5].map(NodeId) {
        wait_for_kept_entry(&cluster, node_id).await;
        let status = wait_for_status(&cluster, node_id, |_| true).await;
        assert_eq!((status.epoch.0, status.lost_entry_count), (1, LOST_ENTRY_COUNT as u64));
    }
}

/// `holder_id` gets the log of lost node 2.
pub async fn restore_lost_log(cluster: &mut TestCluster, holder_id: NodeId) {
    cluster.stop_nodes(&[holder_id]).await.unwrap();
    let [backup, data_directory] =
        [NodeId(2), holder_id].map(|node_id| cluster.get_state_path(node_id, StatePart::Data));
    cluster.wipe_state(holder_id, &[StatePart::Data]).unwrap();
    fs::create_dir_all(&data_directory).unwrap();
    fs::rename(backup.join("log"), data_directory.join("log")).unwrap();
    cluster.start_restored_node(holder_id).unwrap();
    cluster.wait_until_active(TIMEOUT).await.unwrap();
}

fn write_history_rate(cluster: &TestCluster, node_id: NodeId, bytes_per_second: u64) {
    let settings = format!("[join]\nhistory_bytes_per_second = {bytes_per_second}");
    fs::write(cluster.get_directory().get_settings_file(node_id), settings).unwrap();
}

async fn restart_with_history_rate(
    cluster: &mut TestCluster,
    node_ids: &[u16],
    bytes_per_second: u64,
) {
    for node_id in node_ids.iter().copied().map(NodeId) {
        cluster.stop_nodes(&[node_id]).await.unwrap();
        write_history_rate(cluster, node_id, bytes_per_second);
        cluster.start_and_wait().await;
    }
}

/// Returns while nodes 0, 1 and 5 fetch the lost blocks from node 4 at `bytes_per_second`.
pub async fn start_lost_block_transfer(bytes_per_second: u64) -> TestCluster {
    let mut cluster = recover_with_lost_history().await;
    wait_for_complete_copies(&cluster, &[0, 1, 4, 5]).await;
    restart_with_history_rate(&mut cluster, &[0, 1, 5], bytes_per_second).await;
    wait_for_complete_copies(&cluster, &[0, 1, 4, 5]).await;
    restore_lost_log(&mut cluster, NodeId(4)).await;
    let read = format!("read --from {} --count 1 --node 4 --timeout 60s", LOST_ENTRY_COUNT - 1);
    cluster.invoke_as_auditor(&read).run().await.expect_exit_code(0);
    cluster
}

/// The others fetch only a first page of the restored log.
#[tokio::test]
async fn no_other_copy_counts_while_a_restored_backup_has_its_lost_blocks() {
    let cluster = start_lost_block_transfer(1000).await;
    assert_selection_by_time(&cluster).await;
    for node_id in [0, 1, 5] {
        let status = cluster.invoke_as_operator(&format!("status --verify --node {node_id}"));
        status.expect_error(1, "lacks lost entries that another node has").await;
    }
    cluster.invoke_as_operator("status --verify").run().await.expect_exit_code(1);
}

#[tokio::test]
async fn running_nodes_copy_the_lost_blocks_of_a_restored_log() {
    let cluster = start_lost_block_transfer(100_000_000).await;
    for node_id in [0, 1, 5].map(NodeId) {
        let has_all = |it: &NodeStatus| it.history_gaps.as_ref().is_some_and(Vec::is_empty);
        wait_for_status(&cluster, node_id, has_all).await;
    }
    cluster.run_as_operator("status --verify").await;
    cluster.invoke_as_auditor("audit --node 5").run().await.expect_exit_code(0);
}

/// Appends 300 entries. Node 2 then joins with an empty disk, and fetches no history.
async fn join_after_appends(cluster: &mut TestCluster) {
    cluster.append_lines(0, &generate_lines(10_000, 300)).await;
    cluster.kill_nodes(&[NodeId(2)]).unwrap();
    cluster.wipe_state(NodeId(2), &[StatePart::Data]).unwrap();
    let settings = "[join]\nmin_lag_entries = 100\nhistory_bytes_per_second = 1";
    fs::write(cluster.get_directory().get_settings_file(NodeId(2)), settings).unwrap();
    cluster.start_and_wait().await;
}

/// Appends 600 entries, which gives the ledger `size`. Returns a backup of node 2 with only the last 300.
async fn back_up_joined_log(cluster: &mut TestCluster, size: u64) -> StateBackup {
    join_after_appends(cluster).await;
    cluster.append_lines(0, "short enough for a verification at any rate").await;
    cluster.append_lines(0, &(generate_lines(60_000, 10) + &"x\n".repeat(289))).await;
    wait_until("node 2 has committed the entries", async || {
        let status = cluster.invoke_as_operator("status --json").run().await.parse_lines();
        status[0]["nodes"][2]["committed_size"] == size
    })
    .await;
    cluster.stop_nodes(&[NodeId(2)]).await.unwrap();
    let backup = cluster.back_up_state(NodeId(2), &[StatePart::Data]).unwrap();
    cluster.start_and_wait().await;
    backup
}

/// The restored log lacks the first lost block too, and has the last one.
#[tokio::test]
async fn running_nodes_copy_the_later_lost_blocks_of_a_restored_log() {
    let mut cluster = TestCluster::start(4).await;
    join_after_appends(&mut cluster).await;
    let mut cluster = lose_history(cluster).await;
    wait_for_complete_copies(&cluster, &[0, 1, 4, 5]).await;
    restore_lost_log(&mut cluster, NodeId(4)).await;
    declare_loss(&mut cluster, &[0, 1, 4, 5]).await;
    for node_id in [0, 1, 5] {
        let read = format!("read --from 1799 --count 1 --node {node_id} --timeout 60s");
        cluster.invoke_as_auditor(&read).run().await.expect_exit_code(0);
    }
    wait_for_complete_copies(&cluster, &[0, 1, 4, 5]).await;
    wait_for_shared_completeness(&cluster).await;
    cluster.run_as_operator("status --verify").await;
}

#[tokio::test]
async fn a_copy_gets_the_intact_blocks_of_a_damaged_backup() {
    let mut cluster = TestCluster::start(4).await;
    join_after_appends(&mut cluster).await;
    // With these and a snapshot, a start does not replay the damaged block.
    for payload in ["damaged in the backup"].iter().chain(&["intact"; 200]) {
        cluster.append_lines(0, payload).await;
    }
    let mut cluster = lose_history(cluster).await;
    wait_for_complete_copies(&cluster, &[0, 1, 4, 5]).await;
    restore_lost_log(&mut cluster, NodeId(4)).await;
    cluster.stop_nodes(&[NodeId(4)]).await.unwrap();
    write_index_snapshot(&cluster, NodeId(4));
    let segment_path = cluster.resolve_path("nodes/4/data/log/joined-0000000000.segment");
    let mut bytes = fs::read(&segment_path).unwrap();
    for offset in Vec::from_iter(memchr::memmem::find_iter(&bytes, "damaged in the backup")) {
        bytes[offset..offset + 7].copy_from_slice(b"altered");
    }
    fs::write(segment_path, bytes).unwrap();
    cluster.start_and_wait().await;
    declare_loss(&mut cluster, &[0, 1, 4, 5]).await;
    for node_id in [0, 4].map(NodeId) {
        wait_for_status(&cluster, node_id, |status| status.lost_entry_count == 301).await;
    }
    let read = "read --from 2000 --count 1 --node 0 --timeout 60s";
    cluster.invoke_as_auditor(read).run().await.expect_exit_code(0);
    wait_for_complete_copies(&cluster, &[0, 1, 4, 5]).await;
}

/// Of the stopped node `node_id`, so that its next start replays only the last blocks.
pub fn write_index_snapshot(cluster: &TestCluster, node_id: NodeId) {
    let data_directory = cluster.get_state_path(node_id, StatePart::Data);
    let genesis = Committee::from_genesis(cluster.get_genesis().clone()).unwrap();
    let options = StorageOptions { snapshot_interval_bytes: 0, ..Default::default() };
    drop(nuvale_storage::open(&data_directory, genesis, options, drop).unwrap());
}

/// Lost node 2 gets a log that has positions 300 to 599, and neither end of the loss.
pub async fn install_later_lost_blocks() -> TestCluster {
    let mut cluster = TestCluster::start(4).await;
    let backup = back_up_joined_log(&mut cluster, 600).await;
    let cluster = lose_history(cluster).await;
    wait_for_complete_copies(&cluster, &[0, 1, 4, 5]).await;
    cluster.roll_back_state(&backup).unwrap();
    cluster
}

/// Node 4 gets that log, which the others cannot copy before a declaration. Node 6 is a standby.
pub async fn restore_later_lost_blocks() -> TestCluster {
    let mut cluster = install_later_lost_blocks().await;
    cluster.start_standby_nodes(&[6]).await;
    wait_for_complete_copies(&cluster, &[0, 1, 4, 5, 6]).await;
    restore_lost_log(&mut cluster, NodeId(4)).await;
    wait_for_complete_copies(&cluster, &[4]).await;
    wait_for_status(&cluster, NodeId(4), |status| status.lost_entry_count == 2100 - 300).await;
    cluster
}

/// Only the status of node 4 would show that it has lost blocks.
#[tokio::test]
async fn the_holder_of_later_lost_blocks_is_not_removed_while_it_is_down() {
    let mut cluster = restore_later_lost_blocks().await;
    cluster.prepare_change("--replace 4=6").await;
    cluster.kill_all_nodes();
    for node_id in [0, 1, 5, 6].map(NodeId) {
        cluster.start_node(node_id).unwrap();
    }
    wait_for_complete_copies(&cluster, &[0, 1, 5, 6]).await;
    let submit = cluster.invoke_as_operator("configuration submit --timeout 10s change.json");
    submit.expect_error(1, "lacks lost entries that node 4 may hold").await;
    let wipe = crate::wipe::invoke_wipe(&cluster, NodeId(4), "10s");
    wipe.expect_error(1, "lacks lost entries that node 4 may hold").await;
    fs::remove_file(cluster.resolve_path("change.json")).unwrap();
    cluster.change_configuration("--demote 4 --promote 6").await;
}

#[tokio::test]
async fn the_holder_of_later_lost_blocks_is_neither_wiped_nor_removed() {
    let cluster = restore_later_lost_blocks().await;
    cluster.prepare_change("--replace 4=6").await;
    let submit = cluster.invoke_as_operator("configuration submit --timeout 15s change.json");
    submit.expect_error(1, "node 0 lacks lost entries that node 4 may hold").await;
    let status = cluster.invoke_as_operator("status --verify --node 0");
    status.expect_error(1, "node 0 lacks lost entries that another node has").await;
    let wipe = crate::wipe::invoke_wipe(&cluster, NodeId(4), "15s");
    wipe.expect_error(1, "node 0 lacks lost entries that node 4 may hold").await;
    crate::wipe::invoke_wipe(&cluster, NodeId(6), "60s").run().await.expect_exit_code(0);
}

#[tokio::test]
async fn a_copy_that_lacks_as_many_other_entries_does_not_replace_the_holder() {
    let mut cluster = TestCluster::start(4).await;
    let first_backup = back_up_joined_log(&mut cluster, 600).await;
    let second_backup = back_up_joined_log(&mut cluster, 1200).await;
    let mut cluster = lose_history(cluster).await;
    cluster.start_standby_nodes(&[6]).await;
    wait_for_complete_copies(&cluster, &[0, 1, 4, 5, 6]).await;
    for (backup, holder_id) in [(first_backup, 4), (second_backup, 5)] {
        cluster.roll_back_state(&backup).unwrap();
        restore_lost_log(&mut cluster, NodeId(holder_id)).await;
        wait_for_complete_copies(&cluster, &[holder_id]).await;
    }
    let status = cluster.invoke_as_operator("status --verify --node 5 --timeout 60s");
    status.expect_error(1, "node 5 lacks lost entries that another node has").await;
    cluster.prepare_change("--replace 4=6").await;
    let submit = "configuration submit --timeout 60s change.json";
    let submit = cluster.invoke_as_operator(submit);
    submit.expect_error(1, "node 5 lacks lost entries that node 4 may hold").await;
}

/// Node 5 misses the statuses that precede the challenge, and then answers the challenge.
#[tokio::test]
async fn a_node_that_restarts_during_a_removal_is_compared_with_the_holder_of_lost_blocks() {
    let mut cluster = restore_later_lost_blocks().await;
    cluster.prepare_change("--replace 4=6").await;
    cluster.stop_nodes(&[NodeId(5)]).await.unwrap();
    let submit = "configuration submit --timeout 60s change.json";
    let submit = cluster.invoke_as_operator(submit);
    tokio::join!(submit.expect_error(1, "node 5 lacks lost entries that node 4 may hold"), async {
        tokio::time::sleep(Duration::from_secs(3)).await;
        cluster.start_node(NodeId(5)).unwrap();
    });
}

/// Returns once all nodes have copied a backup that has only the first lost blocks. Node 5 is then killed.
async fn restore_partial_backup() -> TestCluster {
    let (mut cluster, node_id) = (TestCluster::start(4).await, NodeId(2));
    cluster.append_lines(0, &generate_lines(10_000, 300)).await;
    let read = "read --node 2 --count 0 --min-size 300 --timeout 60s";
    cluster.invoke_as_auditor(read).read_json().await;
    cluster.stop_nodes(&[node_id]).await.unwrap();
    let backup = cluster.back_up_state(node_id, &[StatePart::Data]).unwrap();
    cluster.start_and_wait().await;
    let mut cluster = lose_history(cluster).await;
    wait_for_complete_copies(&cluster, &[0, 1, 4, 5]).await;
    cluster.roll_back_state(&backup).unwrap();
    restore_lost_log(&mut cluster, NodeId(4)).await;
    for node_id in [0, 1].map(NodeId) {
        wait_until("the node lacks only the entries after the backup", async || {
            let lost_count = cluster.read_metric(node_id, "nuvale_history_lost_entries").await;
            lost_count == LOST_ENTRY_COUNT as f64
        })
        .await;
    }
    wait_for_complete_copies(&cluster, &[0, 1, 4, 5]).await;
    cluster.kill_nodes(&[NodeId(5)]).unwrap();
    cluster
}

#[tokio::test]
async fn a_copy_stays_complete_after_a_partial_backup_while_a_node_is_down() {
    let mut cluster = restore_partial_backup().await;
    cluster.stop_nodes(&[NodeId(0)]).await.unwrap();
    cluster.start_node(NodeId(0)).unwrap();
    wait_for_complete_copies(&cluster, &[0, 1, 4]).await;

    cluster.start_standby_nodes(&[6]).await;
    wait_for_complete_copies(&cluster, &[0, 1, 4, 6]).await;
    let has_backup = |it: &NodeStatus| it.lost_entry_count == LOST_ENTRY_COUNT as u64;
    wait_for_status(&cluster, NodeId(6), has_backup).await;
}

pub async fn wait_for_complete_copies(cluster: &TestCluster, node_ids: &[u16]) {
    wait_until("the nodes lack only lost blocks", async || {
        let status = cluster.invoke_as_operator("status --json").run().await.parse_lines();
        let is_complete = |node: &&serde_json::Value| {
            node_ids.iter().any(|id| node["node_id"] == *id)
                && node["state"] == if node["node_id"] == 6 { "standby" } else { "active" }
                && node["missing_entry_count"].is_null()
        };
        status[0]["nodes"].as_array().unwrap().iter().filter(is_complete).count() == node_ids.len()
    })
    .await;
}

/// Returns the first status of `node_id` for which `condition` holds.
pub async fn wait_for_status(
    cluster: &TestCluster,
    node_id: NodeId,
    condition: impl Fn(&NodeStatus) -> bool,
) -> NodeStatus {
    let mut status = None;
    wait_until(&format!("node {node_id} has the expected status"), async || {
        let mut reports = cluster.get_operator_client().get_status().await.into_iter();
        status = reports.find(|it| it.node_id == node_id).and_then(|it| it.status.ok());
        status.as_ref().is_some_and(&condition)
    })
    .await;
    status.unwrap()
}

/// A node learns of its peers' completeness after they have reached it, and reports a risk until then.
async fn wait_for_shared_completeness(cluster: &TestCluster) {
    wait_until("the nodes know of each other's complete copies", async || {
        let status = cluster.invoke_as_operator("status --json").run().await.parse_lines();
        status[0]["complete_node_count"] == 4
    })
    .await;
}

pub async fn assert_selection_by_time(cluster: &TestCluster) {
    cluster.append_lines(1, "earlier").await;
    let time = &cluster.append_lines(1, "selected").await[0]["recorded_at"];
    let read = format!("read --timeout 60s --since {}", time.as_str().unwrap());
    let entries = cluster.invoke_as_auditor(&read).run().await.expect_exit_code(0).parse_lines();
    assert_eq!(decode_payload(&entries[entries.len() - 2]), b"selected");
    let export = read.replace("read", "export");
    cluster.invoke_as_auditor(&export).run().await.expect_exit_code(0);
}

/// Every disk is wiped before any node has fetched the history, which the runbooks forbid.
async fn restore_backup_without_empty_blocks() -> TestCluster {
    let mut cluster = TestCluster::start(4).await;
    let restart_node = async |cluster: &mut TestCluster, node_id, rate: u64| {
        let settings = format!("[join]\nmin_lag_entries = 1\nhistory_bytes_per_second = {rate}");
        fs::write(cluster.get_directory().get_settings_file(node_id), settings).unwrap();
        cluster.start_node(node_id).unwrap();
        cluster.wait_until_active(TIMEOUT).await.unwrap();
    };
    for _ in 0..12 {
        cluster.append_lines(0, &generate_lines(10_000, 100)).await;
    }
    cluster
        .invoke_as_auditor("read --node 0 --count 0 --min-size 1200 --timeout 60s")
        .read_json()
        .await;
    cluster.stop_nodes(&[NodeId(0)]).await.unwrap();
    let backup = cluster.back_up_state(NodeId(0), &[StatePart::Data]).unwrap();
    for node_id in cluster.list_nodes() {
        if node_id != NodeId(0) {
            cluster.kill_nodes(&[node_id]).unwrap();
        }
        cluster.wipe_state(node_id, &[StatePart::Data]).unwrap();
        restart_node(&mut cluster, node_id, 1).await;
    }
    // The restored node can join only from a longer ledger.
    cluster.append_lines(0, "later").await;
    cluster.kill_nodes(&[NodeId(0)]).unwrap();
    cluster.roll_back_state(&backup).unwrap();
    restart_node(&mut cluster, NodeId(0), 100_000_000).await;
    for node_id in [1, 2, 3].map(NodeId) {
        cluster.kill_nodes(&[node_id]).unwrap();
        restart_node(&mut cluster, node_id, 100_000_000).await;
    }
    declare_loss(&mut cluster, &[0, 1, 2, 3]).await;
    wait_for_complete_copies(&cluster, &[0, 1, 2, 3]).await;
    cluster
}

#[tokio::test]
async fn a_backup_that_lacks_only_empty_blocks_completes_the_history() {
    let mut cluster = restore_backup_without_empty_blocks().await;
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    assert_selection_by_time(&cluster).await;
    let read =
        cluster.invoke_as_auditor("read --node 0 --timeout 60s --since 2020-01-01T00:00:00Z");
    assert_eq!(
        get_numbers(&read.run().await.expect_exit_code(0).parse_lines(), "position"),
        Vec::from_iter(0..1203)
    );
    for node_id in [0, 1].map(NodeId) {
        let report = cluster.invoke_offline_audit(node_id).read_json().await;
        assert!(report[0]["entry_count"].as_u64() > Some(1200), "{report:?}");
    }
    cluster.invoke_as_auditor("audit --timeout 2s").run().await.expect_exit_code(0);
}

/// Node 0 has a snapshot after a gap, and node 1 has every block.
#[tokio::test]
async fn a_slow_transfer_after_a_recovery_adds_no_part() {
    let mut cluster = TestCluster::start(4).await;
    cluster.append_lines(0, &generate_lines(10_000, 300)).await;
    cluster.kill_nodes(&[NodeId(0)]).unwrap();
    cluster.wipe_state(NodeId(0), &[StatePart::Data]).unwrap();
    let settings = "[join]\nmin_lag_entries = 100\nhistory_bytes_per_second = 10000";
    fs::write(cluster.get_directory().get_settings_file(NodeId(0)), settings).unwrap();
    cluster.start_and_wait().await;
    cluster.append_lines(0, KEPT_PAYLOAD).await;
    cluster.stop_nodes(&[0, 1, 2, 3].map(NodeId)).await.unwrap();
    for node_id in [0, 1].map(NodeId) {
        cluster.run_as_operator(&format_export(node_id)).await;
    }
    let edits = cluster.generate_nodes(&[4, 5]).await + " --replace 2=4 --replace 3=5";
    install_plan(&cluster, &["0.report".into(), "1.report".into()], &edits).await;
    fs::write(cluster.get_directory().get_settings_file(NodeId(4)), settings).unwrap();
    cluster.start_and_wait().await;
    cluster.wait_for_log(NodeId(4), "stalled outside the signed losses").await;
    let names = fs::read_dir(cluster.resolve_path("nodes/4/data"))
        .unwrap()
        .map(|it| it.unwrap().file_name());
    assert_eq!(names.filter(|name| name.to_string_lossy().ends_with(".snapshot")).count(), 1);
}

/// The restored log ends with the certificate of the last lost entry, so no justification commits its block.
#[tokio::test]
async fn the_audit_of_nodes_passes_if_a_restored_log_has_every_lost_entry_and_no_later_block() {
    let mut cluster = recover_with_lost_history().await;
    wait_for_complete_copies(&cluster, &[0, 1, 4, 5]).await;
    let genesis = Committee::from_genesis(cluster.get_genesis().clone()).unwrap();
    let data_directory = cluster.get_state_path(NodeId(2), StatePart::Data);
    let (mut replay, mut records) = (Replay::new(CommittedState::new(genesis.clone())), Vec::new());
    for item in LogReader::open(&data_directory).unwrap().scan(LogOffset::START) {
        if replay.state().tip().checkpoint.size < LOST_ENTRY_COUNT as u64
            && let LogItem::Record(record) = item.unwrap()
            && let Some(record) = record.decode().unwrap()
            && let Some(commit) = replay.push_record(record).unwrap()
        {
            records.extend(commit.iter_records());
        }
    }
    assert_eq!(replay.state().tip().checkpoint.size, LOST_ENTRY_COUNT as u64);
    fs::remove_dir_all(&data_directory).unwrap();
    let storage = nuvale_storage::open(&data_directory, genesis, StorageOptions::default(), drop);
    storage.unwrap().log.append(records);

    restore_lost_log(&mut cluster, NodeId(4)).await;
    let has_all = |it: &NodeStatus| it.history_gaps.as_ref().is_some_and(Vec::is_empty);
    wait_for_status(&cluster, NodeId(0), has_all).await;
    cluster.invoke_as_auditor("audit --node 0 --timeout 5s").run().await.expect_exit_code(0);
    let receipt = format!("receipt --node 0 --stream 0 --sequence {}", LOST_ENTRY_COUNT - 1);
    cluster.invoke_as_member(0, &(receipt + " --timeout 60s")).run().await.expect_exit_code(0);
}

#[tokio::test]
async fn a_member_with_lost_entries_exports_from_a_position_after_the_loss() {
    let cluster = recover_with_lost_history().await;
    wait_for_complete_copies(&cluster, &[0, 1, 4, 5]).await;
    cluster.append_lines(0, "earlier").await;
    let position = cluster.append_lines(0, "exported").await[0]["position"].as_u64().unwrap();
    assert!(position > LOST_ENTRY_COUNT as u64);
    let export = format!("export --from {position} --timeout");
    let rows = cluster.invoke_as_auditor(&format!("{export} 60s")).read_json().await;
    assert_eq!(rows.len(), 1);
    assert_eq!(cluster.invoke_as_member(0, &format!("{export} 60s")).read_json().await, rows);
}

#[tokio::test]
async fn a_member_exports_its_entry_in_the_block_after_a_loss() {
    let cluster = recover_with_lost_history().await;
    wait_for_complete_copies(&cluster, &[0, 1, 4, 5]).await;
    let export = format!("export --from {LOST_ENTRY_COUNT} --timeout 20s");
    let rows = cluster.invoke_as_auditor(&export).read_json().await;
    assert_eq!(rows[0]["position"], LOST_ENTRY_COUNT);
    assert_eq!(cluster.invoke_as_member(0, &export).read_json().await, rows);
}
