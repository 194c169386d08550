//! Members with several keys, and what rotations leave in receipts.

use std::fs;
use std::time::{Duration, Instant};

use futures::future::join_all;
use nuvale_api::files::read_key_file;
use nuvale_client::{AppendError, ClientOptions, Error, Rejection, StreamOptions, StreamWriter};
use nuvale_types::StreamId;
use serde_json::Value;

use crate::support::{TestCluster, get_numbers};

/// Far above the time in which a refusal must be reported.
const TIMEOUT: Duration = Duration::from_secs(120);

async fn open_writer(cluster: &TestCluster, key_file: &str, stream_id: u32) -> StreamWriter {
    let options = ClientOptions { timeout: TIMEOUT, ..Default::default() };
    let client = cluster.create_client(&cluster.resolve_path(key_file), options).unwrap();
    client.open_stream(StreamId(stream_id), StreamOptions::default()).await.unwrap()
}

/// Appends without a pause until `change` has committed, and returns the next sequence number.
async fn append_during_change(cluster: &TestCluster, writer: &StreamWriter, change: &str) -> u64 {
    let (mut change, mut appends) = (Box::pin(cluster.change_configuration(change)), Vec::new());
    while tokio::time::timeout(Duration::from_millis(2), &mut change).await.is_err() {
        appends.push(writer.append("instruction".into()));
    }
    appends.push(writer.append("instruction".into()));
    let sequences =
        Vec::from_iter(join_all(appends).await.into_iter().map(|it| it.unwrap().sequence));
    assert!(sequences.array_windows().all(|[first, second]| first + 1 == *second));
    sequences.last().unwrap() + 1
}

#[tokio::test]
async fn a_rotation_with_two_keys_fails_no_append_and_the_old_key_then_fails_at_once() {
    let cluster = TestCluster::start(4).await;
    cluster.generate_part("next.toml", "member --id 0 --key next.key").await;
    let old_writer = open_writer(&cluster, "members/0.key", 0).await;
    let next_sequence = append_during_change(&cluster, &old_writer, "--add-key next.toml").await;

    let new_writer = open_writer(&cluster, "next.key", 0).await;
    assert_eq!(new_writer.first_sequence().unwrap(), next_sequence);
    let old_key = read_key_file(cluster.resolve_path("members/0.key")).unwrap().public_key();
    append_during_change(&cluster, &new_writer, &format!("--remove-key {old_key}")).await;

    let start = Instant::now();
    let error = old_writer.append("refused".into()).await.unwrap_err().to_string();
    assert!(error.contains("not registered") && start.elapsed() < TIMEOUT / 4, "{error}");
    let outcome = old_writer.append("refused".into()).await;
    assert!(matches!(outcome, Err(AppendError::Rejected(Rejection::NotSent(_)))), "{outcome:?}");
    cluster.audit_running_nodes("").await;
}

#[tokio::test]
async fn a_writer_that_loses_the_last_stream_to_another_fails_at_once() {
    let cluster = TestCluster::start(4).await;
    cluster.change_configuration("--max-streams-per-member 1").await;
    let (first, second) = (
        open_writer(&cluster, "members/0.key", 0).await,
        open_writer(&cluster, "members/0.key", 1).await,
    );
    first.append("first".into()).await.unwrap();
    let (start, outcome) = (Instant::now(), second.append("second".into()).await);
    assert!(
        matches!(outcome, Err(AppendError::Unknown(Error::TooManyStreams { limit: 1 }))),
        "{outcome:?}"
    );
    assert!(start.elapsed() < TIMEOUT / 4);
}

#[tokio::test]
async fn a_read_key_reads_the_members_payloads_and_cannot_append() {
    let cluster = TestCluster::start(4).await;
    cluster.append_lines(0, "own").await;
    cluster.append_lines(1, "foreign").await;
    cluster.generate_part("reader.toml", "member --id 0 --key reader.key").await;
    cluster.change_configuration("--add-read-key reader.toml").await;
    let mut lines =
        cluster.invoke_as_operator("read --timeout 60s --key reader.key").read_json().await;
    lines.retain(|line| line.get("payload_base64").is_some());
    assert_eq!(get_numbers(&lines, "position"), [0]);
    let append = cluster.invoke_as_operator("append --timeout 60s --key reader.key --lines -");
    append.with_input("refused").expect_error(1, "read_keys").await;
}

#[tokio::test]
async fn rotations_add_nothing_to_receipts_or_the_epoch_file() {
    let cluster = TestCluster::start(4).await;
    let mut receipts = Vec::new();
    for epoch in 1..=4 {
        let keygen = format!("member --id 1 --name DEUTDEFF --key {epoch}.key");
        cluster.generate_part("next.toml", &keygen).await;
        cluster.change_configuration("--rekey next.toml").await;
        let append = cluster
            .invoke_as_operator(&format!("append --timeout 60s --key {epoch}.key --lines -"));
        receipts.extend(append.with_input("instruction").read_json().await);
    }
    let saved: Vec<Value> =
        serde_json::from_slice(&fs::read(cluster.resolve_path("cluster.epochs.json")).unwrap())
            .unwrap();
    assert_eq!(saved.len(), 1);
    cluster.verify_lines(&receipts).await;

    let receipt = cluster
        .invoke_from_genesis("receipt --timeout 60s --key 4.key --sequence 1")
        .read_json()
        .await
        .remove(0);
    assert_eq!(receipt["epoch_proofs"].as_array().unwrap().len(), 1);
    let outcome =
        cluster.invoke_from_genesis("verify --show -").with_input(receipt.to_string()).run().await;
    assert!(
        outcome.stdout.contains("member 1 (\"DEUTDEFF\")"),
        "{}{}",
        outcome.stdout,
        outcome.stderr
    );
    cluster.audit_running_nodes("").await;

    // The removed key was listed only in an epoch that the clients skip.
    cluster.generate_part("added.toml", "member --id 9 --key added.key").await;
    cluster.change_configuration("--add added.toml").await;
    cluster.change_configuration("--revoke member:9").await;
    cluster.generate_part("reused.toml", "member --id 9 --key reused.key").await;
    let propose =
        cluster.invoke_as_operator("configuration propose --add reused.toml --output reused.json");
    propose.expect_error(1, "member 9 was removed after epoch 5").await;
}
