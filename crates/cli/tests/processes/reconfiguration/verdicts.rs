//! What an append reports when the configuration, or its own input, has changed since an earlier attempt.

use std::time::Duration;

use nuvale_client::{
    AppendError, ClientOptions, Envelope, EnvelopeError, Error, MemberId, Rejection, StreamId,
    StreamOptions,
};
use nuvale_types::NodeId;
use serde_json::json;

use crate::support::{TestCluster, get_numbers, wait_until};

const TIMEOUT: Duration = Duration::from_secs(60);

fn write_file(cluster: &TestCluster, name: &str, text: &str) -> String {
    let path = cluster.get_directory().get_member_key_file(MemberId(0)).with_file_name(name);
    std::fs::write(&path, text).unwrap();
    path.display().to_string()
}

/// Each record has a key, a recipient, and a payload of that many times 3 bytes.
fn write_records(cluster: &TestCluster, records: &[(&str, u32, usize)]) -> String {
    let format_record = |&(key, recipient_id, length): &(&str, u32, usize)| {
        let payload = "cGF5".repeat(length);
        format!(
            "{}\n",
            json!({"idempotency_key": key, "recipients": [recipient_id], "payload_base64": payload})
        )
    };
    write_file(cluster, "records.jsonl", &String::from_iter(records.iter().map(format_record)))
}

async fn count_entries(cluster: &TestCluster) -> usize {
    cluster.invoke_as_member(0, "list --timeout 60s").read_json().await.len()
}

#[tokio::test]
async fn a_keyed_command_applies_the_current_entry_limit_to_its_whole_input() {
    let cluster = TestCluster::start(4).await;
    let append = |options: &str| {
        cluster.invoke_from_genesis(&format!("append --timeout 60s --key members/0.key {options}"))
    };
    cluster.change_configuration("--max-entry-bytes 200000").await;
    let path = write_file(&cluster, "payment", &"x".repeat(100_000));
    let large_entry = format!("--idempotency-key large {path}");
    let positions = get_numbers(&append(&large_entry).read_json().await, "position");
    append(&format!("--records {}", write_records(&cluster, &[("record", 1, 30_000)])))
        .read_json()
        .await;

    cluster.change_configuration("--max-entry-bytes 1000").await;
    assert_eq!(get_numbers(&append(&large_entry).read_json().await, "position"), positions);
    let path = write_records(&cluster, &[("a", 1, 1), ("b", 1, 1000), ("c", 1, 1)]);
    append(&format!("--records {path}")).expect_error(1, "nothing was appended: entry 2").await;
    assert_eq!(count_entries(&cluster).await, 2);
}

#[tokio::test]
async fn an_input_above_a_lowered_entry_limit_is_repeated_without_a_quorum() {
    let mut cluster = TestCluster::start(4).await;
    let records = write_records(&cluster, &[("a", 1, 1000), ("b", 1, 1000)]);
    let lines = write_file(&cluster, "lines", &format!("{}\n", "x".repeat(3000)).repeat(2));
    let append_inputs = async |cluster: &TestCluster| {
        let mut positions = Vec::new();
        for input in
            [format!("--records {records}"), format!("--idempotency-key c --lines {lines}")]
        {
            let arguments = format!("append --timeout 60s --key members/0.key {input}");
            let receipts = cluster.invoke_from_genesis(&arguments).read_json().await;
            positions.extend(get_numbers(&receipts, "position"));
        }
        positions
    };
    let expected_positions = append_inputs(&cluster).await;
    cluster.change_configuration("--max-entry-bytes 1000").await;
    cluster.append_lines(1, "after the change").await;
    for node_id in cluster.list_nodes() {
        let arguments = format!("read --timeout 60s --node {node_id} --min-size 6");
        cluster.invoke_as_member(1, &arguments).read_json().await;
    }
    cluster.stop_nodes(&[2, 3].map(NodeId)).await.unwrap();
    assert_eq!(append_inputs(&cluster).await, expected_positions);
}

#[tokio::test]
async fn a_revoked_recipient_gets_no_new_entry_and_repeats_keep_their_receipts() {
    let cluster = TestCluster::start(4).await;
    let append = |options: &str| {
        let arguments =
            format!("append --timeout 60s --key members/0.key --to 3 --lines - {options}");
        cluster.invoke_from_genesis(&arguments).with_input("first\nsecond")
    };
    let mut repeats = Vec::new();
    for options in ["--first-sequence 0", "--idempotency-key a"] {
        repeats.push((options, get_numbers(&append(options).read_json().await, "position")));
    }
    cluster.change_configuration("--revoke member:3").await;
    for node_id in cluster.list_nodes() {
        cluster
            .invoke_as_member(1, &format!("read --timeout 60s --node {node_id} --min-size 5"))
            .read_json()
            .await;
    }
    for (options, positions) in repeats {
        assert_eq!(get_numbers(&append(options).read_json().await, "position"), positions);
    }
    for options in ["--first-sequence 2", "--idempotency-key b", "--stream 1"] {
        append(options).expect_error(1, "the recipient 3 is not a member").await;
    }
    assert_eq!(count_entries(&cluster).await, 4);
}

#[tokio::test]
async fn an_idle_writer_appends_nothing_for_a_revoked_recipient() {
    let cluster = TestCluster::start(4).await;
    let key =
        nuvale_client::read_key_file(cluster.get_directory().get_member_key_file(MemberId(0)))
            .unwrap();
    let ledger = nuvale_client::Cluster::new(cluster.get_genesis().clone()).unwrap();
    let client = nuvale_client::Client::new(
        ledger,
        key,
        ClientOptions { timeout: TIMEOUT, ..Default::default() },
    );
    let options = StreamOptions { accepts_envelopes: true, ..Default::default() };
    let writer = client.open_stream(StreamId(0), options).await.unwrap();
    let envelope = Envelope { recipients: vec![MemberId(3)], ..Default::default() };
    let stored = client.encode_entry(&envelope, "payment".into()).await.unwrap();
    writer.append(stored.clone()).await.unwrap();
    cluster.change_configuration("--revoke member:3").await;
    for node_id in cluster.list_nodes() {
        let append = format!("append --timeout 60s --node {node_id} --lines -");
        cluster.invoke_as_member(1, &append).with_input("instruction").read_json().await;
    }
    let result = writer.append(stored).await;
    let expected = EnvelopeError::UnknownRecipient(MemberId(3));
    assert!(
        matches!(&result, Err(AppendError::Rejected(Rejection::InvalidEnvelope(error))) if *error == expected),
        "{result:?}"
    );
    writer.append("without recipients".into()).await.unwrap();
}

#[tokio::test]
async fn a_keyed_repeat_in_an_outage_has_an_unknown_outcome() {
    let cluster = TestCluster::create(4).await;
    // A later epoch may have added the recipient, or raised the limit.
    for record in [("a", 40, 1), ("a", 1, 30_000)] {
        let arguments =
            format!("append --timeout 1s --records {}", write_records(&cluster, &[record]));
        cluster.invoke_as_member(0, &arguments).expect_error(3, "no verified result").await;
    }
}

#[tokio::test]
async fn an_open_writer_appends_again_once_its_member_is_resumed() {
    let cluster = TestCluster::start(4).await;
    let key_file = cluster.get_directory().get_member_key_file(MemberId(0));
    let client = cluster
        .create_client(&key_file, ClientOptions { timeout: TIMEOUT, ..Default::default() })
        .unwrap();
    let writer = client.open_stream(StreamId(0), StreamOptions::default()).await.unwrap();
    writer.append("before".into()).await.unwrap();
    cluster.change_configuration("--suspend member:0").await;
    wait_until("the key is refused", async || {
        let result = writer.append("suspended".into()).await;
        matches!(
            result,
            Err(AppendError::Rejected(Rejection::NotSent(
                Error::Refused { .. } | Error::UnknownKey
            )))
        )
    })
    .await;
    cluster.change_configuration("--resume member:0").await;
    wait_until("the writer appends", async || writer.append("resumed".into()).await.is_ok()).await;
}

#[tokio::test]
async fn a_changed_list_under_one_idempotency_key_appends_nothing() {
    let cluster = TestCluster::start(4).await;
    let append =
        |options: &str| cluster.invoke_as_member(0, &format!("append --timeout 60s {options}"));
    let append_files = |key: &str, names: &str| {
        let paths = names.split(' ').map(|name| write_file(&cluster, name, name));
        append(&format!("--idempotency-key {key}")).with_arguments(paths)
    };
    append_files("K", "a b c").read_json().await;
    append_files("K", "a a2 b c").expect_error(1, "another payload").await;
    append("--idempotency-key K --lines -")
        .with_input("a\na2\nb\nc")
        .expect_error(1, "another payload")
        .await;
    assert_eq!(count_entries(&cluster).await, 3);

    // An attempt with `a b c` has committed only its first and third entry.
    append_files("L", "a").read_json().await;
    append_files("L/3", "c").read_json().await;
    append_files("L", "a c").expect_error(1, "entry 3 of this idempotency key is committed").await;
    append_files("L", "a c d").expect_error(1, "another payload").await;
    let append_pipe = |lines: &str| append("--idempotency-key L --lines -").with_input(lines);
    append_pipe("a\nc").expect_error(1, "entry 3 of this idempotency key is committed").await;
    append_pipe("a\nc\nd").expect_error(1, "another payload").await;
    assert_eq!(count_entries(&cluster).await, 5);
    assert_eq!(get_numbers(&append_pipe("a\nb\nc\nd").read_json().await, "position")[2], 4);
    assert_eq!(count_entries(&cluster).await, 7);

    append_files("M", "a").read_json().await;
    append_files("M/3", "c").read_json().await;
    assert_eq!(get_numbers(&append_files("M", "a b c").read_json().await, "position"), [7, 9, 8]);

    append_files("N/2", "c").read_json().await;
    let one_line =
        append("--idempotency-key N --lines").with_arguments([write_file(&cluster, "c", "c")]);
    one_line.expect_error(1, "entry 2 of this idempotency key is committed").await;
}

/// An attempt with the files `a c` has committed only its second entry.
#[tokio::test]
async fn a_list_that_has_shrunk_to_one_file_appends_nothing() {
    let cluster = TestCluster::start(4).await;
    let append_file = |key: &str, name: &str| {
        let append = format!("append --timeout 60s --idempotency-key {key}");
        cluster.invoke_as_member(0, &append).with_arguments([write_file(&cluster, name, name)])
    };
    append_file("K/2", "c").read_json().await;
    append_file("K", "c").expect_error(1, "is committed as entry 2").await;
    assert_eq!(count_entries(&cluster).await, 1);
    append_file("K", "a").read_json().await;
    assert_eq!(count_entries(&cluster).await, 2);
}
