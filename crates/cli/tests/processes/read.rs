//! `nuvale read` and `nuvale prove`.

use std::time::Duration;

use nuvale_client::{ClientOptions, Error};
use nuvale_testkit::local_cluster::StatePart;
use nuvale_types::{Checkpoint, Digest, MemberId, OperatorId, Position, StreamId, merkle};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader, Lines};
use tokio::process::ChildStdout;

use crate::support::{
    Outcome, TIMEOUT, TestCluster, decode_payload, generate_lines, get_numbers, wait_until,
};

#[tokio::test]
async fn members_read_only_their_own_payloads() {
    let cluster = TestCluster::start(4).await;
    cluster.append_lines(0, "of member 0").await;
    cluster.append_lines(1, "of member 1").await;
    let audited = cluster.invoke_as_auditor("read --min-size 2").read_json().await;
    assert_eq!(get_numbers(&audited, "member_id"), [0, 1]);

    let lines = cluster.invoke_as_member(1, "read").read_json().await;
    let hash_only = serde_json::json!({"position": 0, "leaf_hash": audited[0]["leaf_hash"]});
    assert_eq!(lines[0], hash_only);
    assert_eq!(decode_payload(&lines[1]), b"of member 1");
    let operator_key_file = cluster.get_directory().get_operator_key_file(OperatorId(0));
    let lines = cluster.invoke_with_key(&operator_key_file, "read --min-size 2").read_json().await;
    assert!(lines.iter().all(|line| line.get("payload_base64").is_none()));
    cluster.invoke_as_member(1, "list --member 0").run().await.expect_exit_code(1);
}

#[tokio::test]
async fn ranges_end_with_the_checkpoint() {
    let cluster = TestCluster::start(4).await;
    assert_eq!(cluster.invoke_as_member(0, "read").read_json().await[0]["checkpoint"]["size"], 0);
    cluster.append_lines(0, "a\nb\nc\nd\ne").await;
    let lines = cluster.invoke_as_member(0, "read").read_json().await;
    let parse_hash = |line: &Value| serde_json::from_value(line["leaf_hash"].clone()).unwrap();
    let mut frontier = merkle::Frontier::default();
    frontier.push_leaves(&lines[..5].iter().map(parse_hash).collect::<Vec<Digest>>());
    let checkpoint: Checkpoint = serde_json::from_value(lines[5]["checkpoint"].clone()).unwrap();
    assert_eq!(checkpoint, frontier.compute_checkpoint());

    let ranges: [(_, &[u64]); 4] = [
        ("--from 1 --count 2", &[1, 2]),
        ("--from 3 --count 9", &[3, 4]),
        ("--from 9", &[]),
        ("--count 0", &[]),
    ];
    for (options, expected_positions) in ranges {
        let lines = cluster.invoke_as_member(0, &format!("read {options}")).read_json().await;
        assert_eq!(get_numbers(&lines, "position"), expected_positions);
        assert_eq!(lines.last().unwrap()["checkpoint"]["size"], 5);
    }
    let beyond_the_end = cluster.invoke_as_member(0, "read --min-size 6 --timeout 500ms");
    assert_eq!(beyond_the_end.run().await.expect_exit_code(3).stdout, "");
}

/// The next line of `read --follow` that is not a checkpoint.
async fn read_entry(lines: &mut Lines<BufReader<ChildStdout>>) -> Value {
    loop {
        let line = tokio::time::timeout(TIMEOUT, lines.next_line()).await.unwrap().unwrap();
        let line: Value = serde_json::from_str(&line.unwrap()).unwrap();
        if line.get("checkpoint").is_none() {
            return line;
        }
    }
}

#[tokio::test]
async fn follow_prints_later_entries() {
    let cluster = TestCluster::start(4).await;
    let mut follower = cluster.invoke_as_auditor("read --follow").spawn();
    let mut lines = BufReader::new(follower.stdout.take().unwrap()).lines();
    for payload in ["first", "second"] {
        cluster.append_lines(0, payload).await;
        let entry = read_entry(&mut lines).await;
        assert_eq!(decode_payload(&entry), payload.as_bytes());
    }
}

#[tokio::test]
async fn follow_has_no_gap_or_repeat_while_each_node_in_turn_is_killed() {
    let mut cluster = TestCluster::start(4).await;
    let mut follower = cluster.invoke_as_auditor("read --follow --timeout 60s").spawn();
    let mut lines = BufReader::new(follower.stdout.take().unwrap()).lines();
    for node_id in cluster.list_nodes() {
        let mut receipts = cluster.append_lines(0, &"before\n".repeat(500)).await;
        cluster.kill_nodes(&[node_id]).unwrap();
        receipts.extend(cluster.append_lines(1, &"after\n".repeat(500)).await);
        for receipt in receipts {
            let entry = read_entry(&mut lines).await;
            for field in ["position", "payload_base64"] {
                assert_eq!(entry[field], receipt[field], "{field}");
            }
        }
        cluster.start_and_wait().await;
    }
}

#[tokio::test]
async fn following_an_idle_ledger_ends_when_stdout_closes() {
    let cluster = TestCluster::start(4).await;
    cluster.append_lines(0, "only").await;
    let mut follower = cluster.invoke_as_member(0, "read --follow").spawn();
    let mut lines = BufReader::new(follower.stdout.take().unwrap()).lines();
    assert_eq!(read_entry(&mut lines).await["position"], 0);
    drop(lines);
    Outcome::collect(follower).await.expect_exit_code(0);
}

#[tokio::test]
async fn proofs_verify_offline() {
    let cluster = TestCluster::start(4).await;
    cluster.append_lines(0, "a\nb\nc").await;
    let lines = cluster.invoke_as_member(0, "read").read_json().await;
    cluster.append_lines(1, "d\ne").await;

    let inclusion = cluster.invoke_as_member(1, "prove inclusion --position 1").read_json().await;
    assert_eq!(inclusion[0]["leaf_hash"], lines[1]["leaf_hash"]);
    let build_proof = |line: &Value| {
        let command = cluster.invoke_as_member(1, "prove consistency --old-size 3 --old-root");
        command.with_arguments(line.as_str())
    };
    let consistency = build_proof(&lines[3]["checkpoint"]["root"]).read_json().await;
    assert_eq!(consistency[0]["certificate"]["header"]["checkpoint"]["size"], 5);
    cluster.verify_lines(&[inclusion, consistency].concat()).await;
    cluster.invoke_as_member(1, "prove inclusion --position 5").expect_error(1, "5 entries").await;
}

/// Rolling back every node exceeds the fault model. The persisted checkpoint still detects it.
#[tokio::test]
async fn the_persisted_checkpoint_refuses_a_shorter_or_different_ledger() {
    let mut cluster = TestCluster::start(4).await;
    let node_ids = cluster.list_nodes();
    cluster.kill_nodes(&node_ids).unwrap();
    let back_up = |&node_id| cluster.back_up_state(node_id, &StatePart::ALL).unwrap();
    let backups: Vec<_> = node_ids.iter().map(back_up).collect();
    cluster.start_and_wait().await;
    cluster.append_lines(0, "acknowledged").await;
    cluster.kill_nodes(&node_ids).unwrap();
    backups.iter().for_each(|backup| cluster.roll_back_state(backup).unwrap());
    cluster.start_and_wait().await;

    let read_shorter = cluster.invoke_as_member(0, "read --timeout 1s");
    assert_eq!(read_shorter.run().await.expect_exit_code(3).stdout, "");
    cluster.append_lines(1, "different").await;
    let read_different = cluster.invoke_as_member(0, "read --timeout 3s");
    assert_eq!(read_different.expect_error(1, "the ledger has forked").await.stdout, "");
}

#[tokio::test]
async fn read_output_verifies_offline_only_unaltered() {
    let cluster = TestCluster::start(4).await;
    // About 1.2 MB each, so that a read by member 0 has several pages.
    let input = generate_lines(60_000, 21);
    for member_id in [0, 1, 0, 0] {
        cluster.append_lines(member_id, &input).await;
    }
    let mut all_lines = Vec::new();
    for options in ["", "--from 5", "--from 3 --count 70", "--count 0", "--follow --count 80"] {
        all_lines.extend(cluster.invoke_as_member(0, &format!("read {options}")).read_json().await);
    }
    cluster.verify_lines(&all_lines).await;

    let lines = cluster.invoke_as_member(0, "read --from 19 --count 4").read_json().await;
    let alterations: [fn(&mut Vec<Value>); 7] = [
        |lines| lines[0]["payload_base64"] = "eQ==".into(),
        |lines| lines[2]["leaf_hash"] = lines[3]["leaf_hash"].clone(),
        |lines| lines[2]["member_id"] = 0.into(),
        |lines| lines[4]["checkpoint"]["size"] = 23.into(),
        |lines| drop(lines.remove(1)),
        |lines| drop(lines.remove(3)),
        |lines| drop(lines.remove(4)),
    ];
    for alter in alterations {
        let mut altered = lines.clone();
        alter(&mut altered);
        let input: String = altered.iter().map(|line| format!("{line}\n")).collect();
        let message = format!("{0} of {0} lines are invalid", altered.len());
        cluster.invoke_as_auditor("verify -").with_input(input).expect_error(1, &message).await;
    }
}

#[tokio::test]
async fn a_damaged_checkpoint_file_or_a_mistyped_root_is_named_and_is_no_fork() {
    let cluster = TestCluster::start(4).await;
    cluster.append_lines(0, "a\nb\nc").await;
    let path = cluster.get_directory().path().join("members/0.key.checkpoint");
    let intact: Value = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
    let (ledger_id, record) = intact.as_object().unwrap().iter().next().unwrap();
    let mut uncertified = record.clone();
    uncertified.as_object_mut().unwrap().remove("certificate").unwrap();
    let write_record =
        |record: &Value| std::fs::write(&path, json!({ ledger_id: record }).to_string()).unwrap();

    for (record, pointer, value, exit_code) in [
        (record, "/checkpoint/root", json!(Digest::ZERO), 2),
        (record, "/checkpoint/size", json!(9), 2),
        (record, "/certificate/header/timestamp_ms", json!(1), 2),
        (record, "/epoch", json!(1), 2),
        (&uncertified, "/checkpoint/root", json!(Digest::ZERO), 1),
        (&uncertified, "/checkpoint/size", json!(9), 3),
    ] {
        let mut damaged = record.clone();
        *damaged.pointer_mut(pointer).unwrap() = value;
        write_record(&damaged);
        let timeout = if exit_code == 3 { "500ms" } else { "60s" };
        let read = cluster.invoke_as_member(0, &format!("read --timeout {timeout}"));
        let outcome = read.expect_error(exit_code, "0.key.checkpoint").await;
        assert!(!outcome.stderr.contains("fork"), "{pointer}: {}", outcome.stderr);
    }

    // Version 0.1.0 saved no certificate. The first command adds one.
    write_record(&uncertified);
    let arguments = format!("prove consistency --old-size 2 --old-root {}", Digest::ZERO);
    let outcome = cluster.invoke_as_member(0, &arguments).expect_error(1, "--old-root").await;
    assert!(!outcome.stderr.contains("fork"), "{}", outcome.stderr);
    assert!(std::fs::read_to_string(&path).unwrap().contains("certificate"));
}

/// Two nodes have validated a block. For all they know, the other two have committed and acknowledged it.
#[tokio::test]
async fn no_read_ends_before_a_block_that_may_be_committed() {
    let cluster = TestCluster::start_with_shaped_links(4).await;
    cluster.append_lines(0, "first").await;
    let key_file = cluster.get_directory().get_member_key_file(MemberId(0));
    let create_client = |pinned_node, timeout| {
        let options = ClientOptions { pinned_node, timeout, ..Default::default() };
        cluster.create_client(&key_file, options).unwrap()
    };
    let followers = cluster.find_followers().await;
    let client = create_client(Some(followers[0]), TIMEOUT);
    let writer = client.open_stream(StreamId(1), Default::default()).await.unwrap();
    cluster.get_links().unwrap().set_partition(&followers[1..]);
    let pending = writer.append("second".into());
    wait_until("two nodes have validated the entry", async || {
        let reports = cluster.get_operator_client().get_status().await;
        let statuses = reports.into_iter().filter_map(|report| report.status.ok());
        statuses.filter(|status| status.uncommitted_entry_count > 0).count() == 2
    })
    .await;

    let client = create_client(None, Duration::from_secs(2));
    let (sequence, page) =
        tokio::join!(client.get_next_sequence(writer.stream()), client.read(Position(0), 2, 0));
    for error in [sequence.err(), page.err()] {
        assert!(matches!(error, Some(Error::Timeout { .. })), "{error:?}");
    }
    let client = create_client(None, TIMEOUT);
    assert_eq!(client.read(Position(0), 1, 0).await.unwrap().leaves.len(), 1);
    cluster.get_links().unwrap().restore_links();
    pending.await.unwrap();
    assert_eq!(client.get_next_sequence(writer.stream()).await.unwrap(), 1);
}
