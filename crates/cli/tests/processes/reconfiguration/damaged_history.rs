//! J6: the history after a block that is damaged on every survivor, where none has a stored snapshot.

use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

use nuvale_client::NodeStatus;
use nuvale_storage::{LogItem, LogReader, RecordKind};
use nuvale_test_support::expect_failure;
use nuvale_testkit::local_cluster::StatePart;
use nuvale_types::{NodeId, generate_random_bytes};

use super::disaster::{format_export, install_plan};
use super::lost_history::{
    assert_selection_by_time, declare_loss, restore_lost_log, wait_for_complete_copies,
    wait_for_status, write_index_snapshot,
};
use super::lost_state::{check_export, invoke_export};
use crate::support::{TIMEOUT, TestCluster, decode_payload, wait_until};
use crate::wipe::invoke_wipe;

const DAMAGED_PAYLOAD: &str = "damaged on both survivors";

/// The bytes of the record of each block in the first segment that contains `payload`.
fn list_block_ranges(data_directory: &Path, payload: &str) -> Vec<Range<usize>> {
    let items = LogReader::open(data_directory).unwrap().scan_segment(0);
    let ranges = items.filter_map(|item| match item.unwrap() {
        LogItem::Record(it) if it.kind == RecordKind::Block => {
            memchr::memmem::find(&it.body, payload.as_bytes())?;
            Some(it.extent.offset.byte as usize..it.extent.get_end().byte as usize)
        }
        _ => None,
    });
    ranges.collect()
}

/// Of the last block with each of `payloads`.
fn find_block_ranges(data_directory: &Path, payloads: [&str; 2]) -> [Range<usize>; 2] {
    payloads.map(|payload| list_block_ranges(data_directory, payload).pop().unwrap())
}

/// The ranges of a survivor's first segment that are overwritten.
#[derive(Default)]
struct Damage {
    permanent: Vec<Range<usize>>,
    /// Written back after the export, which simulates a repair from another survivor.
    temporary: Range<usize>,
}

/// Nodes 0 and 1 survive with the damage that `select_damage` returns for their data directories.
/// Nodes 4 and 5 are new.
async fn recover_with_damage(cluster: &mut TestCluster, select_damage: impl Fn(&Path) -> Damage) {
    cluster.append_lines(0, "the last entry before the recovery").await;
    let survivor_ids = [0, 1].map(NodeId);
    cluster.stop_nodes(&[0, 1, 2, 3].map(NodeId)).await.unwrap();
    for node_id in survivor_ids {
        let data_directory = cluster.get_state_path(node_id, StatePart::Data);
        write_index_snapshot(cluster, node_id);
        let Damage { permanent, temporary } = select_damage(&data_directory);
        let segment_file = data_directory.join("log/0000000000.segment");
        let bytes = fs::read(&segment_file).unwrap();
        let file = File::options().write(true).open(segment_file).unwrap();
        for range in permanent.iter().chain([&temporary]) {
            file.write_all_at(&vec![0xff; range.len()], range.start as u64).unwrap();
        }
        cluster.run_as_operator(&format_export(node_id)).await;
        file.write_all_at(&bytes[temporary.clone()], temporary.start as u64).unwrap();
    }
    let edits = cluster.generate_nodes(&[4, 5]).await
        + " --replace 2=4 --replace 3=5 --accept-lost-history";
    install_plan(cluster, &survivor_ids.map(|id| format!("{id}.report")), &edits).await;
    cluster.start_and_wait().await;
}

fn select_blocks(data_directory: &Path) -> Damage {
    Damage { permanent: list_block_ranges(data_directory, DAMAGED_PAYLOAD), ..Damage::default() }
}

/// Appends each of `payloads` in its own block, and then enough that a start replays none of them.
async fn start_with_entries(payloads: &[&str]) -> TestCluster {
    let cluster = TestCluster::start(4).await;
    for payload in payloads.iter().chain(&["intact"; 200]) {
        cluster.append_lines(0, payload).await;
    }
    cluster
}

/// Position 0 is lost, and the entry of member 2 follows `append_count + 2` others.
async fn recover_with_damaged_block(append_count: u64, changes_epoch: bool) -> TestCluster {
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
    recover_with_damage(&mut cluster, select_blocks).await;
    cluster
}

/// Returns the number of entries that nodes 4 and 5 lack, once both are ready.
async fn wait_for_lost_entry_count(cluster: &TestCluster) -> u64 {
    let mut max_count = 0;
    for node_id in [4, 5].map(NodeId) {
        let is_ready = |it: &NodeStatus| it.cause.is_none() && it.missing_entry_count.is_none();
        max_count =
            max_count.max(wait_for_status(cluster, node_id, is_ready).await.lost_entry_count);
    }
    max_count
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

#[tokio::test]
async fn the_blocks_between_and_after_two_losses_are_copied_and_replace_the_survivors_copies() {
    let payloads = ["before", DAMAGED_PAYLOAD, "between", "between", DAMAGED_PAYLOAD, "after"];
    let mut cluster = start_with_entries(&payloads).await;
    recover_with_damage(&mut cluster, select_blocks).await;
    assert_eq!(wait_for_lost_entry_count(&cluster).await, 2);
    for node_id in [0, 1].map(NodeId) {
        cluster.stop_nodes(&[node_id]).await.unwrap();
        cluster.wipe_state(node_id, &[StatePart::Data]).unwrap();
        cluster.start_and_wait().await;
    }
    wait_for_complete_copies(&cluster, &[0, 1, 4, 5]).await;
    wait_until("every node verifies its copy", async || {
        cluster.invoke_as_operator("status --verify").run().await.exit_code == Some(0)
    })
    .await;
    assert_eq!(cluster.read_metric(NodeId(0), "nuvale_history_lost_entries").await, 2.0);
    let read = cluster.invoke_as_auditor("read --from 5 --count 1 --node 0 --timeout 60s");
    assert_eq!(decode_payload(&read.read_json().await[0]), b"after");
    assert_selection_by_time(&cluster).await;
}

async fn recover_with_readable_lost_block() -> TestCluster {
    let payloads = [DAMAGED_PAYLOAD, "damaged until the export"];
    let mut cluster = start_with_entries(&payloads).await;
    recover_with_damage(&mut cluster, |data_directory| {
        let [first, last] = find_block_ranges(data_directory, payloads);
        Damage { temporary: first.end..last.end, permanent: vec![first] }
    })
    .await;
    assert_eq!(wait_for_lost_entry_count(&cluster).await, 2);
    cluster
}

#[tokio::test]
async fn the_history_after_a_loss_is_copied_if_the_last_lost_block_is_readable() {
    let mut cluster = recover_with_readable_lost_block().await;
    let status = cluster.invoke_as_operator("status --verify --node 4");
    status.expect_error(1, "lacks lost entries that another node has").await;
    declare_loss(&mut cluster, &[0, 1, 4, 5]).await;
    for node_id in [4, 5].map(NodeId) {
        wait_for_status(&cluster, node_id, |status| status.lost_entry_count == 1).await;
    }
    // The two losses overlap, and only the smaller one is a gap.
    let gap = "lacks positions 0..1, and";
    cluster.invoke_as_auditor("audit --node 4 --timeout 5s").expect_error(3, gap).await;
    cluster.invoke_offline_audit(NodeId(4)).expect_error(3, gap).await;
    cluster.invoke_offline_audit(NodeId(0)).expect_error(1, "position is 0 (damaged)").await;
}

#[tokio::test]
async fn intact_blocks_that_are_signed_as_lost_are_copied_dated_and_audited() {
    let payloads = ["first signed", "last signed"];
    let mut cluster = start_with_entries(&["before", payloads[0], payloads[1]]).await;
    let list_times = async |cluster: &TestCluster, node_id: u16| {
        let list = format!("list --block-times --count 10 --timeout 60s --node {node_id}");
        let lines = cluster.invoke_as_member(0, &list).read_json().await;
        Vec::from_iter(lines.iter().filter_map(|line| line.get("block_time").cloned()))
    };
    let expected_times = list_times(&cluster, 0).await;
    assert_eq!(expected_times.len(), 10);
    recover_with_damage(&mut cluster, |data_directory| {
        let [first, last] = find_block_ranges(data_directory, payloads);
        Damage { temporary: first.start..last.end, ..Damage::default() }
    })
    .await;
    for node_id in [0, 4].map(NodeId) {
        let has_all = |it: &NodeStatus| it.history_gaps.as_ref().is_some_and(Vec::is_empty);
        wait_for_status(&cluster, node_id, has_all).await;
        assert_eq!(list_times(&cluster, node_id.0).await, expected_times);
        cluster.invoke_offline_audit(node_id).run().await.expect_exit_code(0);
    }
    cluster.invoke_as_auditor("audit --node 4").run().await.expect_exit_code(0);
}

/// Appends an entry, and closes the time up to its receipt's.
async fn close_time(cluster: &TestCluster) {
    let time = &cluster.append_lines(0, "before a close").await[0]["recorded_at"];
    let cutoff = format!("cutoff --timeout 60s {}", time.as_str().unwrap());
    cluster.invoke_as_auditor(&cutoff).run().await.expect_exit_code(0);
}

/// The survivors know only the later close, so the snapshot after the loss lacks the earlier one.
#[tokio::test]
async fn restored_blocks_between_two_close_records_are_copied() {
    let mut cluster = TestCluster::start(4).await;
    close_time(&cluster).await;
    for payload in [DAMAGED_PAYLOAD].iter().chain(&["intact"; 200]) {
        cluster.append_lines(0, payload).await;
    }
    close_time(&cluster).await;
    recover_with_damage(&mut cluster, select_blocks).await;
    assert_eq!(wait_for_lost_entry_count(&cluster).await, 1);
    restore_lost_log(&mut cluster, NodeId(4)).await;
    wait_for_status(&cluster, NodeId(5), |status| status.lost_entry_count == 0).await;
    cluster.invoke_as_auditor("audit --node 5").run().await.expect_exit_code(0);
}

/// Positions 1 and 3 are lost, with every certificate of the intact positions 0 and 2.
async fn recover_with_lost_certificates() -> TestCluster {
    let pairs = [["first uncertified", "first lost"], ["second uncertified", "second lost"]];
    let mut cluster = start_with_entries(pairs.as_flattened()).await;
    recover_with_damage(&mut cluster, |data_directory| {
        let ranges = pairs.map(|pair| find_block_ranges(data_directory, pair));
        let permanent = ranges.map(|[first, last]| first.end..last.end).into();
        Damage { permanent, ..Damage::default() }
    })
    .await;
    cluster
}

#[tokio::test]
async fn intact_blocks_whose_certificates_are_lost_are_copied_and_outlast_the_survivors() {
    let mut cluster = recover_with_lost_certificates().await;
    assert_eq!(wait_for_lost_entry_count(&cluster).await, 2);
    wait_for_status(&cluster, NodeId(0), |it| requires_wipe(it) && it.lost_entry_count == 2).await;
    let gaps = "lacks positions 1..2, 3..4, and its other entries below 20";
    cluster.invoke_as_auditor("audit --node 4 --timeout 2s").expect_error(3, gaps).await;
    // An auditor who gets a backup has no other copy of the signed loss.
    super::lost_history::remove_installed_loss(&cluster);
    cluster.invoke_offline_audit(NodeId(4)).expect_error(3, gaps).await;
    cluster.invoke_offline_audit(NodeId(0)).expect_error(1, "position is 1 (damaged)").await;
    for node_id in [0, 1].map(NodeId) {
        cluster.stop_nodes(&[node_id]).await.unwrap();
        cluster.wipe_state(node_id, &[StatePart::Data]).unwrap();
        cluster.start_and_wait().await;
    }
    cluster.stop_nodes(&[4, 5].map(NodeId)).await.unwrap();
    cluster.start_and_wait().await;
    cluster.wait_until_ready(Duration::from_secs(45)).await.unwrap();
    wait_for_complete_copies(&cluster, &[0]).await;
    cluster.invoke_offline_audit(NodeId(0)).expect_error(3, gaps).await;
    for node_id in [0, 1, 4, 5] {
        for (position, payload) in [(0, "first uncertified"), (2, "second uncertified")] {
            let read = format!("read --from {position} --count 1 --node {node_id} --timeout 60s");
            let leaves = cluster.invoke_as_auditor(&read).read_json().await;
            assert_eq!(decode_payload(&leaves[0]), payload.as_bytes());
        }
    }
}

fn lacks_only_one_entry(status: &NodeStatus) -> bool {
    status.cause.is_none() && status.lost_entry_count == 1
}

fn requires_wipe(status: &NodeStatus) -> bool {
    status.cause.as_ref().is_some_and(|cause| format!("{cause:?}").contains("run `nuvale wipe`"))
}

async fn wipe_survivor(cluster: &mut TestCluster, node_id: NodeId) {
    invoke_wipe(cluster, node_id, "60s").run().await.expect_exit_code(0);
    assert_eq!(cluster.wait_for_exit().await.node_id, node_id);
    cluster.start_and_wait().await;
    wait_for_status(cluster, node_id, lacks_only_one_entry).await;
}

#[tokio::test]
async fn known_issue_a_survivor_with_lost_blocks_becomes_a_copy_without_an_operator() {
    let mut cluster = start_with_entries(&["before", DAMAGED_PAYLOAD, "after"]).await;
    recover_with_damage(&mut cluster, select_blocks).await;
    wait_for_lost_entry_count(&cluster).await;
    let is_settled = |status: &NodeStatus| requires_wipe(status) || lacks_only_one_entry(status);
    wait_for_status(&cluster, NodeId(0), is_settled).await;
    let verify = cluster.invoke_as_operator("status --verify --node 0 --timeout 10s");
    expect_failure(verify.run().await.stderr.contains("node 0 has verified its copy"));
}

#[tokio::test]
async fn a_survivor_with_lost_blocks_counts_as_a_copy_only_after_its_wipe() {
    let mut cluster = start_with_entries(&["before", DAMAGED_PAYLOAD, "after"]).await;
    recover_with_damage(&mut cluster, select_blocks).await;
    assert_eq!(wait_for_lost_entry_count(&cluster).await, 1);
    for node_id in [0, 1].map(NodeId) {
        assert_eq!(wait_for_status(&cluster, node_id, requires_wipe).await.lost_entry_count, 1);
    }
    let verify = cluster.invoke_as_operator("status --verify --node 4");
    let stderr = verify.expect_error(1, "too few nodes have the whole ledger").await.stderr;
    assert!(stderr.contains("node 4 has verified its copy"), "{stderr}");
    let verify = cluster.invoke_as_operator("status --verify --node 0 --timeout 5s");
    verify.expect_error(1, "has damage").await;
    // Only node 5 would remain as a copy.
    invoke_wipe(&cluster, NodeId(4), "5s").expect_error(1, "hold 1 independent copies").await;
    for node_id in [0, 1].map(NodeId) {
        wipe_survivor(&mut cluster, node_id).await;
    }
    wait_for_complete_copies(&cluster, &[0, 1, 4, 5]).await;
    cluster.run_as_operator("status --verify").await;
    assert_entries_around_loss(&cluster).await;
    // Its backup, which has no index, now gives a report with the later entries.
    cluster.stop_nodes(&[NodeId(0)]).await.unwrap();
    fs::remove_dir_all(cluster.resolve_path("nodes/0/data/index")).unwrap();
    fs::remove_file(cluster.resolve_path("0.report")).unwrap();
    let export = cluster.invoke_as_operator(&format_export(NodeId(0)));
    export.expect_error(0, "epoch 1, 20").await;
}

#[tokio::test]
async fn standby_nodes_permit_the_wipe_if_a_lost_block_is_damaged_on_every_node() {
    let mut cluster = start_with_entries(&["before", DAMAGED_PAYLOAD, "after"]).await;
    let node_ids = [0, 1, 2, 3].map(NodeId);
    cluster.stop_nodes(&node_ids).await.unwrap();
    for node_id in node_ids {
        let data_directory = cluster.get_state_path(node_id, StatePart::Data);
        write_index_snapshot(&cluster, node_id);
        let path = data_directory.join("log/0000000000.segment");
        let file = File::options().write(true).open(path).unwrap();
        for range in list_block_ranges(&data_directory, DAMAGED_PAYLOAD) {
            file.write_all_at(&vec![0xff; range.len()], range.start as u64).unwrap();
        }
    }
    cluster.start_and_wait().await;
    declare_loss(&mut cluster, &[0, 1, 2, 3]).await;
    invoke_wipe(&cluster, NodeId(0), "5s").expect_error(1, "hold 0 independent copies").await;
    cluster.start_standby_nodes(&[4, 5]).await;
    for node_id in [4, 5].map(NodeId) {
        let is_complete =
            |it: &NodeStatus| it.lost_entry_count == 1 && it.missing_entry_count.is_none();
        wait_for_status(&cluster, node_id, is_complete).await;
    }
    wait_for_status(&cluster, NodeId(0), requires_wipe).await;
    wipe_survivor(&mut cluster, NodeId(0)).await;
    assert_entries_around_loss(&cluster).await;
}

/// The loss has two blocks, of which only the survivors can read the second.
#[tokio::test]
async fn a_survivor_is_wiped_only_after_its_readable_lost_blocks_are_copied() {
    let mut cluster = recover_with_readable_lost_block().await;
    assert_eq!(wait_for_status(&cluster, NodeId(0), requires_wipe).await.lost_entry_count, 1);
    let wipe = invoke_wipe(&cluster, NodeId(0), "5s");
    wipe.expect_error(1, "lacks lost entries that node 0 may hold").await;
    declare_loss(&mut cluster, &[0, 1, 4, 5]).await;
    for node_id in [4, 5].map(NodeId) {
        wait_for_status(&cluster, node_id, lacks_only_one_entry).await;
    }
    wait_for_status(&cluster, NodeId(0), requires_wipe).await;
    invoke_wipe(&cluster, NodeId(0), "60s").run().await.expect_exit_code(0);
}

/// Survivor 0 is stopped, and position 1 is damaged on it. Like a backup, it has no index.
async fn remove_index_of_damaged_log() -> TestCluster {
    let mut cluster = start_with_entries(&["before", DAMAGED_PAYLOAD, "after"]).await;
    recover_with_damage(&mut cluster, select_blocks).await;
    wait_for_lost_entry_count(&cluster).await;
    wait_for_status(&cluster, NodeId(0), requires_wipe).await;
    cluster.stop_nodes(&[NodeId(0)]).await.unwrap();
    fs::remove_dir_all(cluster.resolve_path("nodes/0/data/index")).unwrap();
    cluster
}

/// Only this backup remains, so no peer has the entries after the loss, or attests a snapshot.
#[tokio::test]
async fn a_backup_with_damaged_lost_blocks_alone_resumes_the_ledger() {
    let mut cluster = remove_index_of_damaged_log().await;
    cluster.kill_all_nodes();
    super::lost_history::remove_installed_loss(&cluster);
    fs::remove_file(cluster.resolve_path("0.report")).unwrap();
    let export = cluster.invoke_as_operator(&format_export(NodeId(0)));
    let stderr = export.expect_error(0, "epoch 1, 205 certified entries").await.stderr;
    assert!(stderr.contains("replayed past a signed loss"), "{stderr}");
    cluster.invoke_offline_audit(NodeId(0)).expect_error(3, "lacks positions 1..2").await;

    let edits = cluster.generate_nodes(&[6, 7, 8]).await
        + " --replace 1=6 --replace 4=7 --replace 5=8 --accept-unproved-tail --accept-lost-history";
    cluster.generate_part("0.toml", "rotate --cluster-dir . --node 0").await;
    install_plan(&cluster, &["0.report".into()], &(edits + " --rekey 0.toml")).await;
    cluster.run_as_operator("keygen activate --cluster-dir . --node 0").await;
    cluster.start_and_wait().await;
    let receipts = cluster.append_lines(0, "after the second recovery").await;
    assert_eq!((&receipts[0]["position"], &receipts[0]["sequence"]), (&206.into(), &204.into()));
    wait_for_status(&cluster, NodeId(6), lacks_only_one_entry).await;
    assert_entries_around_loss(&cluster).await;
}

#[tokio::test]
async fn a_survivor_with_lost_blocks_gets_the_later_entries_again_after_the_loss_of_its_index() {
    let mut cluster = remove_index_of_damaged_log().await;
    cluster.start_node(NodeId(0)).unwrap();
    wait_for_status(&cluster, NodeId(0), lacks_only_one_entry).await;
    assert_entries_around_loss(&cluster).await;
    cluster.wait_for_log(NodeId(0), "restarting from an attested snapshot").await;
    cluster.run_as_operator("status --verify --node 0").await;
}

async fn assert_entries_around_loss(cluster: &TestCluster) {
    for (position, payload) in [(0, "before"), (2, "after")] {
        let read = format!("read --from {position} --count 1 --node 0 --timeout 60s");
        let leaves = cluster.invoke_as_auditor(&read).read_json().await;
        assert_eq!(decode_payload(&leaves[0]), payload.as_bytes());
    }
}

#[tokio::test]
async fn a_stream_whose_last_entry_is_damaged_and_lost_takes_appends() {
    let mut cluster = TestCluster::start(4).await;
    cluster.append_lines(1, DAMAGED_PAYLOAD).await;
    for _ in 0..200 {
        cluster.append_lines(0, "intact").await;
    }
    recover_with_damage(&mut cluster, select_blocks).await;
    wait_for_status(&cluster, NodeId(0), |status| status.lost_entry_count == 1).await;
    let append = cluster.invoke_as_member(1, "append --node 0 --timeout 60s -");
    assert_eq!(append.with_input("after the loss").read_json().await[0]["sequence"], 1);
}

#[tokio::test]
async fn a_plan_removes_no_survivor_whose_history_the_remaining_nodes_have_not_read() {
    let mut cluster = start_with_entries(&[DAMAGED_PAYLOAD]).await;
    // Over 64 MiB after compression, so that the export does not read the first block.
    for _ in 0..10 {
        let mut lines = vec![0; 9_000_000];
        lines.chunks_mut(200).for_each(|it| it.copy_from_slice(&generate_random_bytes::<200>()));
        lines.iter_mut().for_each(|byte| *byte = b'!' + *byte % 90);
        lines.chunks_mut(60_000).for_each(|line| line[line.len() - 1] = b'\n');
        let append = cluster.invoke_as_member(0, "append --timeout 60s --lines -");
        append.with_input(lines).run().await.expect_exit_code(0);
    }
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    cluster.stop_nodes(&[0, 1, 2, 3].map(NodeId)).await.unwrap();
    let data_directory = cluster.get_state_path(NodeId(0), StatePart::Data);
    write_index_snapshot(&cluster, NodeId(0));
    let file = File::options().write(true).open(data_directory.join("log/0000000000.segment"));
    let (file, ranges) = (file.unwrap(), list_block_ranges(&data_directory, DAMAGED_PAYLOAD));
    for range in ranges {
        file.write_all_at(&vec![0xff; range.len()], range.start as u64).unwrap();
    }
    for node_id in [0, 1].map(NodeId) {
        check_export(invoke_export(&cluster, node_id, ""), None).await;
    }
    let edits = cluster.generate_nodes(&[4, 5, 6]).await + " --replace 2=4 --replace 3=5";
    let invoke_plan = |edit: &str| {
        let command = format!("recovery plan --output plan.json {edits} {edit} 0.report 1.report");
        cluster.invoke_as_operator(&command)
    };
    let message = "the plan removes node 1, whose history no remaining node has read";
    invoke_plan("--replace 1=6").expect_error(1, message).await;
    invoke_plan("--replace 1=6 --accept-lost-history").expect_error(1, message).await;
    invoke_plan("--promote 6 --demote 1").run().await.expect_exit_code(0);
    fs::remove_file(cluster.resolve_path("plan.json")).unwrap();

    for node_id in [0, 1].map(NodeId) {
        check_export(invoke_export(&cluster, node_id, "--verify-history"), None).await;
    }
    invoke_plan("--replace 1=6").expect_error(1, "no remaining node holds positions 0 to").await;
    invoke_plan("--replace 0=6").run().await.expect_exit_code(0);
}
