//! What format version 3 and release 0.9.0 have added to the stored clusters.
//!
//! The stored keys count on any date, because the time for which a ledger is stopped is no running time (I7).

use std::fs;
use std::time::Duration;

use nuvale_consensus::SpooledVote;
use nuvale_node::StoredWitness;
use nuvale_storage::{LogItem, LogOffset, LogReader, RecordKind, Spool, StoredBlock};
use nuvale_testkit::local_cluster::StatePart;
use nuvale_types::NodeId;
use nuvale_types::encoding::decode;
use serde_json::{Value, json};

use super::stored_data::{assert_no_damage, open_archived_fixture};
use super::{open_fixture, read_lines};
use crate::support::{Invocation, TIMEOUT, TestCluster};

const UPGRADED_FIXTURE: &str = "0.9.0-upgrade";

fn invoke_keyed_append(
    cluster: &TestCluster,
    member_id: u32,
    key: &str,
    timeout: &str,
) -> Invocation {
    let arguments = format!("append --timeout {timeout} --idempotency-key {key} -");
    cluster.invoke_as_member(member_id, &arguments).with_input("new payment")
}

/// Expects `key_count` stored receipts with a key. All are member 1's.
async fn check_stored_keys(cluster: &TestCluster, key_count: usize) {
    let mut receipts = read_lines(cluster, "expected/receipts.jsonl");
    receipts.retain(|it| it["envelope"]["idempotency_key"].is_string());
    assert_eq!(receipts.len(), key_count);
    let format_record = |receipt: &Value| {
        let mut record = json!({ "payload_base64": receipt["payload_base64"] });
        for field in ["idempotency_key", "recipients", "reference"] {
            record[field] = receipt["envelope"][field].clone();
        }
        format!("{record}\n")
    };
    let records: String = receipts.iter().map(format_record).collect();
    let append = cluster.invoke_as_member(1, "append --timeout 60s --records -");
    let repeats = append.with_input(records).read_json().await;
    let list_positions =
        |lines: &[Value]| Vec::from_iter(lines.iter().map(|line| line["position"].clone()));
    assert_eq!(list_positions(&repeats), list_positions(&receipts));
    for receipt in [&receipts[0], &receipts[key_count - 1]] {
        let key = receipt["envelope"]["idempotency_key"].as_str().unwrap();
        let message = format!("belongs to the entry at position {}", receipt["position"]);
        invoke_keyed_append(cluster, 1, key, "60s").expect_error(1, &message).await;
    }
}

/// First from the stored key index, and then from one that the nodes derive from the log and the archive.
async fn check_keyed_fixture(name: &str, key_count: usize) {
    let (_guard, mut cluster) = open_archived_fixture(name).await;
    let node_ids = cluster.list_nodes();
    for key in ["with-stored-index", "with-derived-index"] {
        cluster.start_all_nodes().unwrap();
        cluster.wait_until_ready(TIMEOUT).await.unwrap();
        check_stored_keys(&cluster, key_count).await;
        let receipts = invoke_keyed_append(&cluster, 1, key, "60s").read_json().await;
        let repeats = invoke_keyed_append(&cluster, 1, key, "60s").read_json().await;
        assert_eq!(repeats[0]["position"], receipts[0]["position"]);
        assert_no_damage(&cluster);
        cluster.stop_nodes(&node_ids).await.unwrap();
        for &node_id in &node_ids {
            let data_directory = cluster.get_state_path(node_id, StatePart::Data);
            fs::remove_dir_all(data_directory.join("index")).unwrap();
        }
    }
}

#[tokio::test]
async fn keys_of_a_ledger_that_started_in_version_3_still_count() {
    check_keyed_fixture("0.9.0-cluster", 3).await;
}

/// Release 0.8.0 has appended 3 keys, and release 0.9.0 has appended 3 more before the activation.
#[tokio::test]
async fn keys_from_before_and_after_the_activation_still_count() {
    check_keyed_fixture(UPGRADED_FIXTURE, 19).await;
}

/// Member 4 has a key in the signed loss, so no node knows which of its keys are free.
#[tokio::test]
async fn a_signed_loss_still_stops_only_the_keys_of_its_members() {
    let (_guard, mut cluster) = open_fixture("releases/0.9.0-loss.tar.xz").await;
    cluster.start_all_nodes().unwrap();
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    invoke_keyed_append(&cluster, 1, "new", "60s").read_json().await;
    invoke_keyed_append(&cluster, 4, "lost", "2s").run().await.expect_exit_code(3);
}

#[tokio::test]
async fn saved_lists_verify_and_show_a_missing_line() {
    let (_guard, cluster) = open_archived_fixture(UPGRADED_FIXTURE).await;
    let invoke_verify = |text: &str| cluster.invoke_as_auditor("verify -").with_input(text);
    let read_text = |name: &str| fs::read_to_string(cluster.resolve_path(name)).unwrap();
    for name in ["cutoff.json", "statement.jsonl", "gateway-find.jsonl"] {
        invoke_verify(&read_text(&format!("expected/{name}"))).run().await.expect_exit_code(0);
    }
    for name in ["inbox", "stream", "entries", "statement"] {
        let text = read_text(&format!("expected/gateway-{name}.jsonl"));
        invoke_verify(&text).run().await.expect_exit_code(0);
        let mut lines = Vec::from_iter(text.split_inclusive('\n'));
        lines.remove(2);
        invoke_verify(&lines.concat()).run().await.expect_exit_code(1);
    }
}

/// A node starts without a witness or a spool that it cannot decode, so only this shows a changed format.
#[tokio::test]
async fn the_counter_witness_the_vote_spool_and_a_skip_list_decode() {
    let (_guard, cluster) = open_archived_fixture(UPGRADED_FIXTURE).await;
    for node_id in cluster.list_nodes() {
        let data_directory = cluster.get_state_path(node_id, StatePart::Data);
        assert!(StoredWitness::read_file(&data_directory).witness.is_some(), "node {node_id}");
        let (_, records) = Spool::read_files(&data_directory, Duration::ZERO);
        let votes = records.iter().flat_map(|it| decode::<Vec<SpooledVote>>(it).unwrap());
        assert!(votes.count() > 0, "node {node_id}");
    }
    let log = LogReader::open(&cluster.get_state_path(NodeId(2), StatePart::Data)).unwrap();
    let has_skip_list = |item: LogItem| match item {
        LogItem::Record(record) if record.kind == RecordKind::Block => {
            !StoredBlock::decode(record.body).unwrap().block.skipped_submissions.is_empty()
        }
        _ => false,
    };
    assert!(log.scan(LogOffset::START).map(Result::unwrap).any(has_skip_list));
}

/// A start replays more of the log without a snapshot that it cannot decode. Both have a key window.
#[tokio::test]
async fn a_start_uses_the_local_snapshot_or_else_the_archived_one() {
    for has_local_snapshot in [true, false] {
        let (_guard, mut cluster) = open_archived_fixture(UPGRADED_FIXTURE).await;
        let node_id = NodeId(0);
        if !has_local_snapshot {
            let data_directory = cluster.get_state_path(node_id, StatePart::Data);
            fs::remove_file(data_directory.join("index/snapshot")).unwrap();
        }
        cluster.start_node(node_id).unwrap();
        cluster.wait_for_log(node_id, "committed_size=").await;
        let log = fs::read_to_string(cluster.get_log_file(node_id)).unwrap();
        assert!(!log.contains("no usable snapshot"));
        assert_eq!(log.contains("replaying from an archived snapshot"), !has_local_snapshot);
    }
}
