//! R5: a replay lacks a damaged block, and the connected peers lack it too.

use std::fs;

use nuvale_storage::{LogItem, LogOffset, LogReader, RecordKind};
use nuvale_testkit::local_cluster::StatePart;
use nuvale_types::{Committee, NodeId};
use serde_json::Value;

use crate::reconfiguration::lost_state::{check_export, invoke_export};
use crate::support::{TestCluster, generate_lines, generate_text, wait_until};

const DAMAGED_PAYLOAD: &str = "in the damaged block";
pub const SET_ASIDE_MESSAGE: &str = "moving the rest of the log";

fn damage_block(cluster: &TestCluster, node_id: NodeId) {
    let data_directory = cluster.get_state_path(node_id, StatePart::Data);
    let segment_file = data_directory.join("log/0000000000.segment");
    let mut bytes = fs::read(&segment_file).unwrap();
    let offsets = Vec::from_iter(memchr::memmem::find_iter(&bytes, DAMAGED_PAYLOAD));
    offsets.into_iter().for_each(|offset| bytes[offset] ^= 1);
    fs::write(segment_file, bytes).unwrap();
}

/// The replay of `node_id` then ends with fewer entries than that of a peer with the same damaged block.
fn damage_earlier_certificates(cluster: &TestCluster, node_id: NodeId) {
    let data_directory = cluster.get_state_path(node_id, StatePart::Data);
    let segment_file = data_directory.join("log/0000000000.segment");
    let mut bytes = fs::read(&segment_file).unwrap();
    for item in LogReader::open(&data_directory).unwrap().scan_segment(0) {
        let LogItem::Record(record) = item.unwrap() else { break };
        if record.kind == RecordKind::Certificate {
            bytes[record.extent.get_end().byte as usize - 1] ^= 1;
        }
    }
    fs::write(segment_file, bytes).unwrap();
}

async fn start_filled_cluster() -> (TestCluster, Vec<Value>) {
    let cluster = TestCluster::start(4).await;
    let mut receipts = cluster.append_lines(0, "in an earlier block").await;
    receipts.extend(cluster.append_lines(0, DAMAGED_PAYLOAD).await);
    for _ in 0..3 {
        receipts.extend(cluster.append_lines(0, "in a later block").await);
    }
    cluster.assert_ledger_equals(&receipts).await;
    (cluster, receipts)
}

/// The replay of node 0 lacks a block that is damaged on the running nodes 1 and 2. Node 3 is stopped.
pub async fn start_replay_with_damaged_peers() -> (TestCluster, Vec<Value>) {
    let (mut cluster, receipts) = start_filled_cluster().await;
    cluster.stop_nodes(&[0, 3].map(NodeId)).await.unwrap();
    (0..3).for_each(|index| damage_block(&cluster, NodeId(index)));
    fs::remove_dir_all(cluster.get_state_path(NodeId(0), StatePart::Data).join("index")).unwrap();
    cluster.start_node(NodeId(0)).unwrap();
    (cluster, receipts)
}

/// Returns a stopped cluster, in which `node_ids` have one damaged block and no index, and the receipts.
pub async fn create_damaged_cluster(node_ids: &[NodeId]) -> (TestCluster, Vec<Value>) {
    let (mut cluster, receipts) = start_filled_cluster().await;
    cluster.stop_nodes(&[0, 1, 2, 3].map(NodeId)).await.unwrap();
    for node_id in node_ids {
        let data_directory = cluster.get_state_path(*node_id, StatePart::Data);
        damage_block(&cluster, *node_id);
        fs::remove_dir_all(data_directory.join("index")).unwrap();
    }
    (cluster, receipts)
}

pub fn has_logged(cluster: &TestCluster, node_id: NodeId, text: &str) -> bool {
    fs::read_to_string(cluster.get_log_file(node_id)).unwrap().contains(text)
}

/// The other nodes start after the stall timeout.
async fn check_later_blocks_are_kept(damaged_ids: &[NodeId]) {
    let (mut cluster, receipts) = create_damaged_cluster(damaged_ids).await;
    damage_earlier_certificates(&cluster, damaged_ids[0]);
    damaged_ids.iter().for_each(|node_id| cluster.start_node(*node_id).unwrap());
    let has_any_logged =
        |cluster: &TestCluster, text| damaged_ids.iter().any(|id| has_logged(cluster, *id, text));
    wait_until("the stall timeout expires", async || {
        [SET_ASIDE_MESSAGE, "waiting for more voters"].iter().any(|it| has_any_logged(&cluster, it))
    })
    .await;
    cluster.start_and_wait().await;
    assert!(!has_any_logged(&cluster, SET_ASIDE_MESSAGE));
    cluster.assert_ledger_equals(&receipts).await;
}

#[tokio::test]
async fn nodes_that_start_before_a_quorum_keep_the_blocks_after_a_damaged_one() {
    check_later_blocks_are_kept(&[0, 1].map(NodeId)).await;
}

#[tokio::test]
async fn a_quorum_that_lacks_a_damaged_block_keeps_the_later_blocks() {
    check_later_blocks_are_kept(&[0, 1, 2].map(NodeId)).await;
}

#[tokio::test]
async fn a_node_stops_waiting_for_a_block_that_a_quorum_lacks() {
    let (mut cluster, receipts) = start_replay_with_damaged_peers().await;
    cluster.wait_for_log(NodeId(0), SET_ASIDE_MESSAGE).await;
    cluster.start_and_wait().await;
    cluster.assert_ledger_equals(&receipts).await;
}

#[tokio::test]
async fn a_replay_fetches_only_a_missing_segment_that_ends_an_epoch() {
    let (mut cluster, node_id) = (TestCluster::create(4).await, NodeId(0));
    let settings_file = cluster.get_directory().get_settings_file(node_id);
    fs::write(settings_file, "[storage]\nsegment_bytes = 200_000\n").unwrap();
    cluster.start_and_wait().await;
    cluster.append_lines(0, "in the first epoch").await;
    cluster.change_configuration("--max-streams-per-member 9").await;
    for _ in 0..10 {
        cluster.append_lines(0, &generate_lines(50_000, 1)).await;
    }
    let data_directory = cluster.get_state_path(node_id, StatePart::Data);
    wait_until("the second segment has a block", async || {
        let bytes = fs::read(data_directory.join("log/0000000001.segment")).unwrap_or_default();
        memchr::memmem::find(&bytes, &generate_text(0, 50_000).as_bytes()[..100]).is_some()
    })
    .await;
    cluster.stop_nodes(&[node_id]).await.unwrap();
    fs::remove_file(data_directory.join("log/0000000000.segment")).unwrap();
    fs::remove_dir_all(data_directory.join("index")).unwrap();
    cluster.start_and_wait().await;
    cluster.wait_for_log(node_id, "repaired the blocks that the replay lacked").await;
    assert!(!has_logged(&cluster, node_id, SET_ASIDE_MESSAGE));
}

/// As after segments of two backups were mixed, no damaged bytes have space for the block.
#[tokio::test]
async fn a_replay_inserts_a_block_that_the_log_omits() {
    let ((mut cluster, mut receipts), node_id) = (start_filled_cluster().await, NodeId(0));
    cluster.stop_nodes(&[node_id]).await.unwrap();
    let data_directory = cluster.get_state_path(node_id, StatePart::Data);
    let items = LogReader::open(&data_directory).unwrap().scan(LogOffset::START);
    let records = Vec::from_iter(items.filter_map(|item| match item.unwrap() {
        LogItem::Record(it)
            if memchr::memmem::find(&it.body, DAMAGED_PAYLOAD.as_bytes()).is_none() =>
        {
            it.decode().unwrap()
        }
        _ => None,
    }));
    cluster.wipe_state(node_id, &[StatePart::Data]).unwrap();
    let genesis = Committee::from_genesis(cluster.get_genesis().clone()).unwrap();
    let mut storage =
        nuvale_storage::open(&data_directory, genesis, Default::default(), drop).unwrap();
    storage.log.migrate_records(records).unwrap();
    drop(storage);

    cluster.start_and_wait().await;
    cluster.wait_for_log(node_id, "repaired the blocks that the replay lacked").await;
    assert!(!has_logged(&cluster, node_id, SET_ASIDE_MESSAGE));
    cluster.kill_nodes(&[NodeId(1)]).unwrap();
    receipts.extend(cluster.append_lines(0, "with the vote of node 0").await);
    cluster.start_and_wait().await;
    cluster.assert_ledger_equals(&receipts).await;
    cluster.stop_nodes(&[node_id]).await.unwrap();
    cluster.invoke_offline_audit(node_id).run().await.expect_exit_code(0);
}

/// The procedure of "A damaged survivor" in the manual.
#[tokio::test]
async fn a_survivor_that_is_truncated_at_its_damage_needs_an_unproved_tail() {
    let node_id = NodeId(0);
    let (mut cluster, _) = create_damaged_cluster(&[node_id]).await;
    let data_directory = cluster.get_state_path(node_id, StatePart::Data);
    // The first error names the record that needs the damaged block, and the second the damage.
    for _ in 0..3 {
        fs::write(cluster.get_log_file(node_id), "").unwrap();
        cluster.start_node(node_id).unwrap();
        cluster.wait_for_log(node_id, "starting node_id=0").await;
        cluster.kill_all_nodes();
        let outcome = invoke_export(&cluster, node_id, "").run().await;
        if outcome.exit_code == Some(0) {
            break;
        }
        assert!(outcome.stderr.contains("A damaged survivor"), "{}", outcome.stderr);
        let (prefix, _) = outcome.stderr.split_once(" of segment 0").expect(&outcome.stderr);
        let length = prefix.rsplit(' ').next().unwrap().parse().unwrap();
        let segment_file = data_directory.join("log/0000000000.segment");
        fs::File::options().write(true).open(segment_file).unwrap().set_len(length).unwrap();
    }
    check_export(invoke_export(&cluster, node_id, ""), Some("its log has lost records")).await;
    check_export(invoke_export(&cluster, NodeId(1), ""), None).await;
    let plan = cluster.invoke_as_operator("recovery plan --output plan.json 0.report 1.report");
    plan.expect_error(1, "--accept-unproved-tail").await;
}
