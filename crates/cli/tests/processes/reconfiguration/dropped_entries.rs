//! J5: `nuvale wipe` keeps a log with entries that a recovery has dropped.

use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};

use nuvale_storage::{LogItem, LogOffset, LogReader};
use nuvale_testkit::local_cluster::StatePart;
use nuvale_types::{Epoch, NodeId};

use super::disaster::install_plan;
use super::lost_state::{check_export, invoke_export};
use crate::support::{TIMEOUT, TestCluster, generate_lines};
use crate::system_faults::prepare_fault;
use crate::wipe::invoke_wipe;

const SURVIVOR_ID: NodeId = NodeId(0);
const RETURNING_ID: NodeId = NodeId(3);
const DROPPED_PAYLOAD: &str = "acknowledged after the survivor has stopped";

/// The plan has only the report of `SURVIVOR_ID`, which precedes `DROPPED_PAYLOAD`. With `drops_epoch`, that
/// entry is in a later epoch than the report.
async fn recover_with_dropped_entry(drops_epoch: bool) -> TestCluster {
    let mut cluster = TestCluster::start(4).await;
    cluster.append_lines(0, "kept").await;
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    cluster.stop_nodes(&[SURVIVOR_ID]).await.unwrap();
    if drops_epoch {
        cluster.prepare_change("--revoke member:3").await;
        cluster.run_as_operator("configuration submit --timeout 60s change.json").await;
    }
    // The quorum needs the vote of `RETURNING_ID`, so its log has the entry.
    cluster.append_lines(1, DROPPED_PAYLOAD).await;
    cluster.kill_all_nodes();
    fs::remove_file(cluster.resolve_path("cluster.epochs.json")).ok();
    check_export(invoke_export(&cluster, SURVIVOR_ID, ""), None).await;
    let edits = cluster.generate_nodes(&[4, 5, 6]).await
        + " --replace 1=4 --replace 2=5 --replace 3=6 --accept-unproved-tail";
    install_plan(&cluster, &["0.report".into()], &edits).await;
    cluster.start_and_wait().await;
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    cluster
}

fn get_segment_path(cluster: &TestCluster, node_id: NodeId) -> PathBuf {
    cluster.get_state_path(node_id, StatePart::Data).join("log/0000000000.segment")
}

async fn assert_wipe_is_refused(cluster: &TestCluster) {
    assert_file_is_kept(cluster, &get_segment_path(cluster, RETURNING_ID)).await;
}

async fn assert_file_is_kept(cluster: &TestCluster, path: &Path) {
    let key_file = cluster.resolve_path("operators/0.key");
    let wipe = invoke_wipe(cluster, RETURNING_ID, "60s").with_path("--key", key_file);
    wipe.expect_error(1, "which a recovery may have dropped").await;
    let bytes = fs::read(path).unwrap();
    assert!(memchr::memmem::find(&bytes, DROPPED_PAYLOAD.as_bytes()).is_some());
}

#[tokio::test]
async fn a_log_with_a_dropped_entry_is_not_wiped_and_that_of_the_survivor_is() {
    let cluster = recover_with_dropped_entry(false).await;
    assert_wipe_is_refused(&cluster).await;

    // A node acknowledges an entry before it logs the certificate.
    let path = get_segment_path(&cluster, RETURNING_ID);
    let log = LogReader::open(&cluster.get_state_path(RETURNING_ID, StatePart::Data)).unwrap();
    let block_end = log.scan(LogOffset::START).find_map(|item| match item.unwrap() {
        LogItem::Record(record) => memchr::memmem::find(&record.body, DROPPED_PAYLOAD.as_bytes())
            .map(|_| record.extent.get_end().byte as usize),
        _ => None,
    });
    fs::write(&path, &fs::read(&path).unwrap()[..block_end.unwrap()]).unwrap();
    assert_wipe_is_refused(&cluster).await;

    fs::remove_file(cluster.resolve_path("cluster.recovery-0.blocks")).unwrap();
    invoke_wipe(&cluster, SURVIVOR_ID, "60s").run().await.expect_exit_code(0);
    assert!(!get_segment_path(&cluster, SURVIVOR_ID).exists());
}

/// Zeros replace the blocks of epoch 0, which a node that has joined in the dropped epoch lacks too.
#[tokio::test]
async fn a_log_with_only_blocks_of_a_dropped_epoch_is_not_wiped() {
    let cluster = recover_with_dropped_entry(true).await;
    let log = LogReader::open(&cluster.get_state_path(RETURNING_ID, StatePart::Data)).unwrap();
    let mut headers = log.scan(LogOffset::START).into_headers().map(Result::unwrap);
    let (offset, _) = headers.find(|(_, header)| header.epoch == Epoch(1)).unwrap();
    let path = get_segment_path(&cluster, RETURNING_ID);
    let mut bytes = fs::read(&path).unwrap();
    bytes[LogOffset::START.byte as usize..offset.byte as usize].fill(0);
    fs::write(path, bytes).unwrap();
    assert_wipe_is_refused(&cluster).await;
}

#[tokio::test]
async fn a_segment_is_compared_without_its_header_and_at_any_path() {
    let cluster = recover_with_dropped_entry(false).await;
    let directory = cluster.get_state_path(RETURNING_ID, StatePart::Data);
    let path = get_segment_path(&cluster, RETURNING_ID);
    let mut bytes = fs::read(&path).unwrap();
    fs::remove_file(directory.join("log.end")).ok();
    bytes[..LogOffset::START.byte as usize + 16].fill(0);
    fs::write(&path, &bytes).unwrap();
    assert_wipe_is_refused(&cluster).await;

    let nested_path = directory.join("log/log/0000000000.segment.bak");
    fs::create_dir(directory.join("log/log")).unwrap();
    fs::rename(&path, &nested_path).unwrap();
    assert_file_is_kept(&cluster, &nested_path).await;

    // No record is readable, as in a compressed or an encrypted file.
    fs::write(&nested_path, Vec::from_iter(bytes.iter().map(|byte| byte | 0x80))).unwrap();
    let key_file = cluster.resolve_path("operators/0.key");
    let wipe = invoke_wipe(&cluster, RETURNING_ID, "60s").with_path("--key", key_file);
    wipe.expect_error(1, "cannot read the records of").await;
    assert!(nested_path.exists());

    // A copy without a header is erased if the ledger has all its blocks.
    let mut bytes = fs::read(get_segment_path(&cluster, SURVIVOR_ID)).unwrap();
    bytes[..LogOffset::START.byte as usize].fill(0);
    fs::write(&nested_path, bytes).unwrap();
    let key_file = cluster.resolve_path("operators/0.key");
    let wipe = invoke_wipe(&cluster, RETURNING_ID, "60s").with_path("--key", key_file);
    wipe.run().await.expect_exit_code(0);
    assert!(!nested_path.exists());
}

#[tokio::test]
async fn a_segment_whose_reads_all_fail_is_not_wiped() {
    let mut cluster = recover_with_dropped_entry(false).await;
    fs::write(prepare_fault(&mut cluster, "TEST_UNREADABLE_LOG_FILE"), "").unwrap();
    let key_file = cluster.resolve_path("operators/0.key");
    let wipe = invoke_wipe(&cluster, RETURNING_ID, "60s").with_path("--key", key_file);
    wipe.with_variables(&cluster.node_variables)
        .expect_error(1, "cannot read the records of")
        .await;
    assert!(get_segment_path(&cluster, RETURNING_ID).exists());
}

/// The byte range of the last record in the first segment of `node_id` that has `payload`.
fn find_record_range(cluster: &TestCluster, node_id: NodeId, payload: &str) -> Range<usize> {
    let log = LogReader::open(&cluster.get_state_path(node_id, StatePart::Data)).unwrap();
    let extents = log.scan(LogOffset::START).filter_map(|item| match item.unwrap() {
        LogItem::Record(record) => {
            memchr::memmem::find(&record.body, payload.as_bytes()).map(|_| record.extent)
        }
        _ => None,
    });
    let extent = extents.last().unwrap();
    extent.offset.byte as usize..extent.get_end().byte as usize
}

async fn assert_file_is_unreadable(cluster: &TestCluster, path: &Path) {
    let key_file = cluster.resolve_path("operators/0.key");
    let wipe = invoke_wipe(cluster, RETURNING_ID, "60s").with_path("--key", key_file);
    wipe.expect_error(1, "cannot read the records of").await;
    assert!(path.exists());
}

#[tokio::test]
async fn a_log_whose_only_dropped_block_is_damaged_is_not_wiped() {
    let cluster = recover_with_dropped_entry(false).await;
    let (path, range) = (
        get_segment_path(&cluster, RETURNING_ID),
        find_record_range(&cluster, RETURNING_ID, DROPPED_PAYLOAD),
    );
    let mut bytes = fs::read(&path).unwrap();
    bytes[range.end..].fill(0);
    bytes[range.start + 20] ^= 1;
    fs::write(&path, &bytes).unwrap();
    assert_file_is_unreadable(&cluster, &path).await;
}

#[tokio::test]
async fn damage_after_a_block_of_the_new_epoch_prevents_no_wipe() {
    let mut cluster = recover_with_dropped_entry(false).await;
    cluster.append_lines(2, "first of the new epoch").await;
    cluster.append_lines(3, "second of the new epoch").await;
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    cluster.stop_nodes(&[SURVIVOR_ID]).await.unwrap();
    let path = get_segment_path(&cluster, SURVIVOR_ID);
    let mut bytes = fs::read(&path).unwrap();
    bytes[find_record_range(&cluster, SURVIVOR_ID, "second of the new epoch").start + 20] ^= 1;
    fs::write(&path, &bytes).unwrap();
    invoke_wipe(&cluster, SURVIVOR_ID, "60s").run().await.expect_exit_code(0);
    assert!(!path.exists());
}

#[tokio::test]
async fn a_file_with_any_name_in_the_log_directory_is_compared() {
    let cluster = recover_with_dropped_entry(false).await;
    let path = get_segment_path(&cluster, RETURNING_ID);
    let (archive_path, bytes) = (path.with_file_name("backup.tar"), fs::read(&path).unwrap());
    fs::remove_file(&path).unwrap();
    fs::write(&archive_path, [&[b'x'; 512][..], &bytes].concat()).unwrap();
    assert_file_is_kept(&cluster, &archive_path).await;

    fs::write(&archive_path, Vec::from_iter(bytes.iter().map(|byte| byte | 0x80))).unwrap();
    assert_file_is_unreadable(&cluster, &archive_path).await;
}

#[tokio::test]
async fn a_node_that_has_joined_after_an_unproved_tail_is_wiped() {
    let (mut cluster, node_id) = (recover_with_dropped_entry(false).await, NodeId(4));
    cluster.append_lines(2, &generate_lines(20, 200)).await;
    cluster.stop_nodes(&[node_id]).await.unwrap();
    cluster.wipe_state(node_id, &[StatePart::Data]).unwrap();
    let settings_file = cluster.get_directory().get_settings_file(node_id);
    fs::write(settings_file, "[join]\nmin_lag_entries = 100").unwrap();
    cluster.start_and_wait().await;
    let snapshot_file = cluster.get_state_path(node_id, StatePart::Data).join("log/join.snapshot");
    assert!(snapshot_file.exists());
    // Stand-ins for the other files without records that a node writes there.
    for name in ["copy.manifest", "copy.loss"] {
        fs::copy(&snapshot_file, snapshot_file.with_file_name(name)).unwrap();
    }
    invoke_wipe(&cluster, node_id, "60s").run().await.expect_exit_code(0);
    assert!(!snapshot_file.exists());
}
