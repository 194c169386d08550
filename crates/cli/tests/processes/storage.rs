//! Damage, repair, backups and a failed write, on nodes whose segments are small.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use nuvale_execution::LogRecord;
use nuvale_storage::{LogOffset, LogReader, StorageOptions};
use nuvale_testkit::local_cluster::StatePart;
use nuvale_types::{Committee, NodeId};
use rustix::fs::OFlags;
use serde_json::Value;
use tokio::process::Command;

use crate::support::{Load, Outcome, TestCluster, decode_payload, generate_text, wait_until};

/// The node whose files the tests change.
const NODE: NodeId = NodeId(2);
const ROUND_COUNT: usize = 8;
const LINES_PER_ROUND: usize = 100;
const NO_SCRUBBER: &str = "scrub_bytes_per_second = 0";

fn format_payload(index: usize) -> String {
    generate_text(index, 500)
}

fn write_settings(cluster: &TestCluster, storage_settings: &str) {
    let settings = format!("[storage]\n{storage_settings}\n");
    fs::write(cluster.get_directory().get_settings_file(NODE), settings).unwrap();
}

/// Returns a cluster in which [`NODE`] has logged several segments, and the receipts.
async fn start_filled_cluster(storage_settings: &str) -> (TestCluster, Vec<Value>) {
    let mut cluster = TestCluster::create(4).await;
    write_settings(&cluster, &format!("segment_bytes = 40000\n{storage_settings}"));
    cluster.start_and_wait().await;
    let mut receipts = Vec::new();
    for _ in 0..ROUND_COUNT {
        let indexes = receipts.len()..receipts.len() + LINES_PER_ROUND;
        let lines: Vec<_> = indexes.map(format_payload).collect();
        receipts.extend(cluster.append_lines(3, &lines.join("\n")).await);
    }
    wait_until_intact(&cluster, receipts.len()).await;
    (cluster, receipts)
}

/// The offline audit reads the files, so it makes the node find or repair nothing.
async fn wait_until_intact(cluster: &TestCluster, size: usize) {
    let is_intact = async || {
        let outcome = cluster.invoke_offline_audit(NODE).run().await;
        outcome.exit_code == Some(0) && outcome.parse_lines()[0]["entry_count"] == size
    };
    wait_until("the log is complete and intact", is_intact).await;
}

fn list_segments(cluster: &TestCluster) -> Vec<PathBuf> {
    let entries = fs::read_dir(cluster.get_state_path(NODE, StatePart::Data).join("log")).unwrap();
    let mut paths: Vec<_> = entries.map(|entry| entry.unwrap().path()).collect();
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "segment"));
    paths.sort();
    paths
}

/// Flips a bit of the entry at `position`, also in blocks that a leader change discarded.
fn damage_entry(cluster: &TestCluster, position: usize) {
    let (payload, mut flip_count) = (format_payload(position), 0);
    for path in list_segments(cluster) {
        let file = File::options().write(true).open(&path).unwrap();
        for offset in memchr::memmem::find_iter(&fs::read(&path).unwrap(), &payload) {
            file.write_all_at(&[payload.as_bytes()[0] ^ 1], offset as u64).unwrap();
            flip_count += 1;
        }
        file.sync_all().unwrap();
    }
    assert!(flip_count > 0, "the log lacks position {position}");
}

#[tokio::test]
async fn a_read_finds_a_damaged_entry_and_gets_it_repaired() {
    let (mut cluster, receipts) = start_filled_cluster(NO_SCRUBBER).await;
    // Until it restarts, the node reads these few entries from memory.
    cluster.kill_nodes(&[NODE]).unwrap();
    cluster.start_and_wait().await;
    damage_entry(&cluster, 250);
    let audit = cluster.invoke_offline_audit(NODE).expect_error(1, "(damaged)").await;
    assert_eq!(audit.parse_lines()[0]["first_bad_position"], 250);

    // The client would discard a damaged entry, so only the node's log shows that none was sent.
    let read = cluster
        .invoke_as_auditor(&format!("read --node {NODE} --from 250 --count 1 --timeout 60s"));
    assert_eq!(decode_payload(&read.read_json().await[0]), format_payload(250).as_bytes());
    let log = fs::read_to_string(cluster.get_log_file(NODE)).unwrap();
    assert!(log.contains("is damaged until repaired"), "{log}");
    wait_until_intact(&cluster, receipts.len()).await;
    cluster.assert_ledger_equals(&receipts).await;
}

#[tokio::test]
async fn the_scrubber_repairs_a_damaged_entry_and_a_deleted_segment_that_nobody_reads() {
    let (cluster, receipts) = start_filled_cluster("scrub_pause_ms = 50").await;
    damage_entry(&cluster, 450);
    fs::remove_file(&list_segments(&cluster)[1]).unwrap();
    wait_until_intact(&cluster, receipts.len()).await;
    for name in
        ["storage_damage_found_total", "storage_repaired_blocks_total", "scrub_passes_total"]
    {
        wait_until(name, async || cluster.read_metric(NODE, &format!("nuvale_{name}")).await > 0.0)
            .await;
    }
    cluster.assert_ledger_equals(&receipts).await;
}

#[tokio::test]
async fn a_rebuild_of_the_index_fetches_only_the_damaged_blocks() {
    let (mut cluster, mut receipts) = start_filled_cluster(NO_SCRUBBER).await;
    cluster.kill_nodes(&[NODE]).unwrap();
    damage_entry(&cluster, 550);
    fs::remove_file(&list_segments(&cluster)[1]).unwrap();
    fs::remove_dir_all(cluster.get_state_path(NODE, StatePart::Data).join("index")).unwrap();
    cluster.start_and_wait().await;
    let log = fs::read_to_string(cluster.get_log_file(NODE)).unwrap();
    assert!(!log.contains("moving the rest of the log"), "{log}");
    receipts.extend(cluster.append_lines(3, "after the repair").await);
    wait_until_intact(&cluster, receipts.len()).await;
    cluster.assert_ledger_equals(&receipts).await;
}

#[tokio::test]
async fn a_node_votes_again_after_the_repair_of_the_tip_of_its_snapshot() {
    let settings = format!("{NO_SCRUBBER}\n[join]\nenabled = false");
    let (mut cluster, mut receipts) = start_filled_cluster(&settings).await;
    cluster.kill_nodes(&[NODE]).unwrap();
    let path = cluster.get_state_path(NODE, StatePart::Data);
    let genesis = Committee::from_genesis(cluster.get_genesis().clone()).unwrap();
    let options = StorageOptions { snapshot_interval_bytes: 0, ..StorageOptions::default() };
    let mut storage = nuvale_storage::open(&path, genesis, options, drop).unwrap();
    // With a later write, the damage does not look like a torn one.
    let certificate = storage.ledger.get_certificate().unwrap();
    storage.log.append(vec![LogRecord::Certificate(certificate.as_shared().clone())]);
    drop(storage);
    let headers = LogReader::open(&path).unwrap().scan(LogOffset::START).into_headers();
    let tip_digest = certificate.committed_block().digest;
    for (offset, _) in headers.map(Result::unwrap).filter(|it| it.1.compute_digest() == tip_digest)
    {
        let segment =
            File::options().write(true).open(&list_segments(&cluster)[offset.segment as usize]);
        segment.unwrap().write_all_at(&[0; 100], offset.byte.into()).unwrap();
    }

    // Every commit now needs the vote of the damaged node.
    cluster.kill_nodes(&[NodeId(3)]).unwrap();
    cluster.start_node(NODE).unwrap();
    cluster.wait_for_log(NODE, "repaired a block").await;
    receipts.extend(cluster.append_lines(0, "after the repair").await);
    cluster.start_and_wait().await;
    cluster.assert_ledger_equals(&receipts).await;
}

#[tokio::test]
async fn a_start_is_repeated_if_a_write_lacks_space() {
    let mut cluster = TestCluster::create(4).await;
    let log_directory = cluster.get_state_path(NODE, StatePart::Data).join("log");
    fs::create_dir_all(&log_directory).unwrap();
    // The first segment's creation gets ENOSPC, and then removes this link as its temporary file.
    std::os::unix::fs::symlink("/dev/full", log_directory.join("0000000000.tmp")).unwrap();
    (0..3).for_each(|node_id| cluster.start_node(NodeId(node_id)).unwrap());
    cluster.wait_for_log(NODE, "No space left on device").await;
    assert_eq!(cluster.append_lines(0, "needs all three votes").await[0]["position"], 0);
}

#[tokio::test]
async fn deleted_indexes_are_rebuilt_and_find_the_oldest_receipt() {
    let (mut cluster, receipts) = start_filled_cluster(NO_SCRUBBER).await;
    let node_ids = cluster.list_nodes();
    cluster.kill_nodes(&node_ids).unwrap();
    for node_id in node_ids {
        fs::remove_dir_all(cluster.get_state_path(node_id, StatePart::Data).join("index")).unwrap();
    }
    cluster.start_and_wait().await;
    cluster.assert_ledger_equals(&receipts).await;
    for sequence in [0, 399, receipts.len() - 1] {
        let arguments = format!("receipt --node {NODE} --stream 0 --sequence {sequence}");
        let fetched = cluster.invoke_as_member(3, &arguments).read_json().await;
        for field in ["position", "payload_base64"] {
            assert_eq!(fetched[0][field], receipts[sequence][field], "{field}");
        }
        cluster.verify_lines(&fetched).await;
    }
}

#[tokio::test]
async fn sealed_segments_copied_under_load_restore_another_node() {
    let (mut cluster, receipts) = start_filled_cluster(NO_SCRUBBER).await;
    let load = Load::start_after(&cluster, receipts).await;
    let backup = cluster.get_directory().path().join("backup");
    fs::create_dir_all(backup.join("log")).unwrap();
    for path in list_segments(&cluster).iter().rev().skip(2) {
        fs::copy(path, backup.join("log").join(path.file_name().unwrap())).unwrap();
    }
    let audit = cluster.invoke_as_auditor("audit --json").with_path("--data-dir", &backup);
    let report = audit.expect_error(3, "its log continues in segments").await.parse_lines();
    assert!(report[0]["entry_count"].as_u64() > Some(0) && report[0]["finding"].is_null());

    let restored = NodeId(0);
    cluster.kill_nodes(&[restored]).unwrap();
    cluster.wipe_state(restored, &[StatePart::Data]).unwrap();
    fs::rename(backup, cluster.get_state_path(restored, StatePart::Data)).unwrap();
    cluster.start_restored_node(restored).unwrap();
    cluster.start_and_wait().await;
    // The restored node is now part of every quorum.
    cluster.kill_nodes(&[NODE]).unwrap();
    load.finish_and_check(&cluster).await;
    cluster.invoke_offline_audit(restored).read_json().await;
}

/// A file size limit makes writes fail.
#[tokio::test]
async fn a_failed_write_stops_the_node_and_loses_nothing() {
    let mut cluster = TestCluster::start(4).await;
    let load = Load::start(&cluster).await;
    cluster.kill_nodes(&[NODE, NodeId(3)]).unwrap();
    // With node 3 down, nothing commits without the vote of the node whose disk fills.
    let node = cluster.build_node_command(NODE);
    let mut limited = Command::new("sh");
    limited.args(["-c", r#"trap '' XFSZ; ulimit -f 2000; exec "$@""#, "sh"]);
    limited.arg(node.get_program()).args(node.get_args()).stderr(Stdio::piped()).kill_on_drop(true);
    let outcome = Outcome::collect(limited.spawn().unwrap()).await.expect_exit_code(1);
    assert!(outcome.stderr.contains("File too large"), "{}", outcome.stderr);
    cluster.invoke_offline_audit(NODE).read_json().await;

    cluster.start_node(NODE).unwrap();
    load.finish_and_check(&cluster).await;
}

#[tokio::test]
async fn direct_io_false_covers_the_log_and_the_counter() {
    let mut cluster = TestCluster::create(4).await;
    write_settings(&cluster, "[tuning]\ndirect_io = false");
    cluster.start_and_wait().await;
    let node_pid = cluster.get_pid(NODE).unwrap().to_string();
    let enclave_pid = cluster.find_enclave_pid(NODE).unwrap().to_string();
    for pid in [node_pid, enclave_pid] {
        let parse_flags = |entry: fs::DirEntry| {
            let text = fs::read_to_string(entry.path()).ok()?;
            let flags = text.lines().find_map(|line| line.strip_prefix("flags:"))?;
            Some(OFlags::from_bits_retain(u32::from_str_radix(flags.trim(), 8).unwrap()))
        };
        let entries = fs::read_dir(format!("/proc/{pid}/fdinfo")).unwrap().flatten();
        let all_flags: OFlags = entries.filter_map(parse_flags).collect();
        assert!(all_flags.contains(OFlags::DSYNC) && !all_flags.contains(OFlags::DIRECT));
    }
}

#[tokio::test]
async fn an_export_refuses_a_log_that_was_truncated_after_a_crash() {
    const PAYLOAD: &str = "acknowledged with the vote of node 0";
    let mut cluster = TestCluster::start(4).await;
    cluster.kill_nodes(&[NodeId(3)]).unwrap();
    cluster.append_lines(0, PAYLOAD).await;
    cluster.kill_all_nodes();
    let path = cluster.get_state_path(NodeId(0), StatePart::Data).join("log/0000000000.segment");
    let offset = memchr::memmem::find(&fs::read(&path).unwrap(), PAYLOAD.as_bytes()).unwrap();
    fs::File::options().write(true).open(path).unwrap().set_len(offset as u64).unwrap();
    let export = "recovery export --cluster-dir . --node 0 --output 0.report";
    cluster.invoke_as_operator(export).expect_error(1, "has lost records").await;
}

const UNREAD_PAYLOAD: &str = "an entry that no challenge is likely to select";

/// Prepares a change that replaces node 3 with node 4. No node scrubs.
pub async fn start_with_unread_entry() -> TestCluster {
    start_with_unread_entry_and_settings("").await
}

pub async fn start_with_unread_entry_and_settings(storage_settings: &str) -> TestCluster {
    let mut cluster = TestCluster::create(4).await;
    for node_id in cluster.list_nodes() {
        let settings_file = cluster.get_directory().get_settings_file(node_id);
        fs::write(settings_file, format!("[storage]\n{NO_SCRUBBER}\n{storage_settings}")).unwrap();
    }
    cluster.start_and_wait().await;
    cluster.start_standby_nodes(&[4]).await;
    cluster.append_lines(0, UNREAD_PAYLOAD).await;
    cluster.append_lines(0, &"entry\n".repeat(3000)).await;
    cluster.prepare_change("--replace 3=4").await;
    assert_copies_are_verified(&cluster).await;
    cluster
}

async fn assert_copies_are_verified(cluster: &TestCluster) {
    let status = cluster.invoke_as_operator("status --verify --json --timeout 60s");
    let nodes = status.read_json().await.remove(0)["nodes"].take();
    assert!(nodes.as_array().unwrap().iter().all(|node| node["is_copy_verified"] == true));
}

pub fn find_unread_payload(path: impl AsRef<Path>) -> Option<usize> {
    memchr::memmem::find(&fs::read(path).unwrap(), UNREAD_PAYLOAD.as_bytes())
}

/// Returns the path of the altered segment.
pub fn alter_unread_payload(cluster: &TestCluster, node_id: u16) -> PathBuf {
    let path = cluster.get_state_path(NodeId(node_id), StatePart::Data);
    let path = path.join("log/0000000000.segment");
    let file = File::options().write(true).open(&path).unwrap();
    file.write_all_at(b"altered", find_unread_payload(&path).unwrap() as u64).unwrap();
    file.sync_all().unwrap();
    assert_eq!(find_unread_payload(&path), None);
    path
}

#[tokio::test]
async fn altered_bytes_that_nothing_has_read_are_repaired_before_a_removal() {
    let cluster = start_with_unread_entry().await;
    let alter_copy = |node_id| alter_unread_payload(&cluster, node_id);
    let paths = [0, 1, 2].map(alter_copy);
    assert_copies_are_verified(&cluster).await;
    assert!(paths.iter().all(|path| find_unread_payload(path).is_some()));

    let paths = [0, 1, 2, 4].map(alter_copy);
    let submit = cluster.invoke_as_operator("configuration submit --timeout 60s change.json");
    let stderr = submit.run().await.expect_exit_code(0).stderr;
    assert!(stderr.contains("keep the data of node 3"), "{stderr}");
    assert!(paths.iter().filter_map(find_unread_payload).count() >= 2);
}

#[tokio::test]
async fn altered_bytes_that_no_peer_can_repair_fail_the_verification_and_the_removal() {
    let cluster = start_with_unread_entry().await;
    (0..5).for_each(|node_id| drop(alter_unread_payload(&cluster, node_id)));
    let status = cluster.invoke_as_operator("status --verify --json --timeout 5s");
    let nodes = status.expect_error(1, "erase no disk").await.parse_lines()[0]["nodes"].take();
    let results =
        Vec::from_iter(nodes.as_array().unwrap().iter().map(|it| &it["is_copy_verified"]));
    assert_eq!(results, [false; 5]);
    let submit = cluster.invoke_as_operator("configuration submit --timeout 5s change.json");
    submit.expect_error(1, "--demote").await;
    let receipt = cluster.append_lines(1, "after the refusal").await.remove(0);
    assert_eq!(receipt["certificate"]["header"]["epoch"], 1);
}
