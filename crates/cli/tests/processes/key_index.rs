//! Keyed appends on nodes whose key index lacks part of the ledger.

use std::fs;
use std::time::UNIX_EPOCH;

use nuvale_types::{BlockTime, NodeId};

use crate::reconfiguration::lost_history::recover_with_lost_history;
use crate::support::{TIMEOUT, TestCluster, wait_until};
use crate::system_faults::prepare_fault;
use crate::wipe::invoke_wipe;

/// As member 1. Returns false if the append times out.
async fn commits_key(cluster: &TestCluster, key: &str, timeout: &str) -> bool {
    let arguments = format!("append --timeout {timeout} --idempotency-key {key} -");
    let outcome = cluster.invoke_as_member(1, &arguments).with_input("payment").run().await;
    assert!(matches!(outcome.exit_code, Some(0 | 3)), "{}", outcome.stderr);
    outcome.exit_code == Some(0)
}

/// All lost entries are member 0's.
#[tokio::test]
async fn a_member_without_lost_entries_appends_keys_after_a_signed_loss() {
    let cluster = recover_with_lost_history().await;
    cluster.append_lines(1, "numbered").await;
    assert!(commits_key(&cluster, "new", "60s").await);
}

/// The closed time keeps the ledger's time 29 days ahead after the clocks are corrected.
#[tokio::test]
async fn keys_count_while_wrong_clocks_are_ahead_and_after_they_have_closed_a_time() {
    let mut cluster = TestCluster::create(4).await;
    let clock_file = prepare_fault(&mut cluster, "TEST_CLOCK_FILE");
    cluster.start_and_wait().await;
    let append_key = async || {
        let append = cluster.invoke_as_member(1, "append --timeout 60s --idempotency-key first -");
        append.with_input("payment").read_json().await[0]["position"].clone()
    };
    assert_eq!(append_key().await, 0);

    fs::write(&clock_file, "").unwrap();
    let time_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 + 29 * 86_400_000;
    let cutoff = format!("cutoff {} --timeout 60s", BlockTime::from_timestamp_ms(time_ms));
    cluster.invoke_as_auditor(&cutoff).with_variables(&cluster.node_variables).read_json().await;
    cluster.append_lines(0, "ahead").await;
    cluster.invoke_as_auditor("export --timeout 60s").read_json().await;
    // The client's clock is 30 days behind the nodes'.
    assert_eq!(append_key().await, 0);
    assert!(commits_key(&cluster, "ahead", "60s").await);

    fs::remove_file(&clock_file).unwrap();
    assert_eq!(append_key().await, 0);
    assert!(commits_key(&cluster, "second", "60s").await);
}

/// The client has the true time. The nodes' clocks are 30 days behind from their first start, until they are corrected.
#[tokio::test]
async fn a_key_that_slow_clocks_have_dated_commits_its_entry_once() {
    let mut cluster = TestCluster::create(4).await;
    let clock_file = prepare_fault(&mut cluster, "TEST_CLOCK_FILE");
    let client_clock_file = cluster.resolve_path("client-clock");
    fs::write(&client_clock_file, "").unwrap();
    let mut variables = cluster.node_variables.clone();
    variables.push(("TEST_CLOCK_FILE".into(), Some(client_clock_file.display().to_string())));
    cluster.start_and_wait().await;
    let append_key = async |payload: &str| {
        let append = cluster.invoke_as_member(1, "append --timeout 60s --idempotency-key rent -");
        append.with_variables(&variables).with_input(payload).run().await
    };
    let get_position =
        async |payload| append_key(payload).await.parse_lines()[0]["position"].clone();
    assert_eq!(get_position("first").await, 0);
    append_key("second").await.expect_exit_code(1);

    fs::write(&clock_file, "").unwrap();
    let time_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 + 29 * 86_400_000;
    let cutoff = format!("cutoff {} --timeout 60s", BlockTime::from_timestamp_ms(time_ms));
    cluster.invoke_as_auditor(&cutoff).with_variables(&variables).read_json().await;
    cluster.append_lines(0, "corrected").await;
    assert_eq!(get_position("first").await, 0);
    append_key("second").await.expect_exit_code(1);
}

/// A file at the index's path holds each node in the state that follows a wipe, until the rebuild ends.
async fn block_key_indexes(cluster: &mut TestCluster, node_ids: &[u16]) {
    for node_id in node_ids.iter().copied().map(NodeId) {
        let read = format!("read --count 1 --follow --timeout 60s --node {node_id}");
        cluster.invoke_as_auditor(&read).read_json().await;
        cluster.stop_nodes(&[node_id]).await.unwrap();
        let path = cluster.resolve_path(&format!("nodes/{node_id}/data/index/keys"));
        fs::remove_dir_all(&path).ok();
        fs::write(path, "").unwrap();
        cluster.start_and_wait().await;
    }
}

/// The standby node 4 has a complete copy with its index, and answers no lookup.
#[tokio::test]
async fn neither_a_wipe_nor_a_change_leaves_too_few_voters_with_a_key_index() {
    let mut cluster = TestCluster::start(4).await;
    assert!(commits_key(&cluster, "first", "60s").await);
    cluster.start_standby_nodes(&[4, 5]).await;
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    block_key_indexes(&mut cluster, &[2, 3, 5]).await;
    let refusal = "appends with idempotency keys would stop";
    invoke_wipe(&cluster, NodeId(1), "10s").expect_error(1, refusal).await;
    cluster.prepare_change("--demote 1 --promote 5").await;
    let submit = cluster.invoke_as_operator("configuration submit --timeout 10s change.json");
    submit.expect_error(1, refusal).await;

    cluster.change_configuration("--demote 2 --promote 4").await;
    cluster.change_configuration("--demote 1 --promote 5").await;
    assert!(commits_key(&cluster, "second", "60s").await);
}

#[tokio::test]
async fn the_status_and_a_wipe_count_the_nodes_that_lack_the_key_index() {
    let mut cluster = TestCluster::start(4).await;
    assert!(commits_key(&cluster, "first", "60s").await);
    block_key_indexes(&mut cluster, &[2, 3]).await;
    let wait_for_summary = async |expected: &[&str]| {
        wait_until("the summary is as expected", async || {
            let status = cluster.invoke_as_operator("status --json").run().await.parse_lines();
            expected.iter().all(|text| status[0]["summary"].to_string().contains(text))
        })
        .await
    };
    wait_for_summary(&["one more failure can stop them", "keys is incomplete on nodes 2, 3"]).await;
    assert!(commits_key(&cluster, "second", "60s").await);
    let outcome = invoke_wipe(&cluster, NodeId(1), "3s").run().await;
    assert_ne!(outcome.exit_code, Some(0), "{}", outcome.stderr);

    for node_id in [2, 3] {
        fs::remove_file(cluster.resolve_path(&format!("nodes/{node_id}/data/index/keys"))).unwrap();
    }
    wait_for_summary(&["survive 1 more failure", "No action is needed"]).await;
    invoke_wipe(&cluster, NodeId(1), "60s").run().await.expect_exit_code(0);
    assert_eq!(cluster.wait_for_exit().await.node_id, NodeId(1));
    assert!(commits_key(&cluster, "third", "60s").await);
}
