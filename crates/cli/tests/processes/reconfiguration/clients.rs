//! Changes of the members, auditors and operators.

use nuvale_client::ClientOptions;
use nuvale_types::Position;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};

use crate::support::{Load, Outcome, TestCluster};

#[tokio::test]
async fn added_and_rekeyed_members_append_from_the_genesis() {
    let cluster = TestCluster::start(4).await;
    let mut receipts = cluster.append_lines(0, "with the old key").await;
    cluster.generate_part("added.toml", "member --id 40 --key added.key").await;
    cluster.generate_part("rekeyed.toml", "member --id 0 --key rekeyed.key").await;
    let append = |key: &str| {
        let arguments = format!("append --timeout 60s --key {key} --lines -");
        cluster.invoke_from_genesis(&arguments).with_input("instruction")
    };
    append("added.key").expect_error(1, "not registered").await;

    cluster.change_configuration("--add added.toml --rekey rekeyed.toml").await;
    receipts.extend(append("added.key").read_json().await);
    receipts.extend(append("rekeyed.key").read_json().await);
    let fields = |index: usize| {
        ["position", "member_id", "sequence"].map(|name| receipts[index][name].clone())
    };
    assert_eq!([fields(1), fields(2)], [[2, 40, 0], [3, 0, 1]]);
    append("members/0.key").expect_error(1, "not registered").await;
    for receipt in receipts {
        cluster.verify_from_genesis(&[receipt]).await;
    }
}

#[tokio::test]
async fn revoked_keys_cannot_connect_append_read_or_sign() {
    let cluster = TestCluster::start(4).await;
    let load = Load::start(&cluster).await;
    let auditor_key = cluster.get_directory().get_auditor_key_file();
    let connected = cluster.create_client(&auditor_key, ClientOptions::default()).unwrap();
    connected.read(Position(0), 1, 0).await.unwrap();
    // The command sends its second entry again until the timeout, and no attempt may commit.
    let mut appender = cluster.invoke_as_member(3, "append --timeout 15s --lines -").spawn();
    let mut input = appender.stdin.take().unwrap();
    let mut receipts = BufReader::new(appender.stdout.take().unwrap()).lines();
    input.write_all(b"before the revocation\n").await.unwrap();
    receipts.next_line().await.unwrap().expect("the append before the revocation has a receipt");

    cluster.change_configuration("--revoke member:3 --revoke auditor:0 --revoke operator:3").await;
    // A receipt from each node shows that all of them are in the new epoch.
    for node_id in cluster.list_nodes() {
        let append = format!("append --stream 1 --node {node_id} --timeout 60s --lines -");
        cluster.invoke_as_member(0, &append).with_input("instruction").read_json().await;
    }
    let error = connected.read(Position(0), 1, 0).await.unwrap_err().to_string();
    assert!(error.contains("not registered"), "{error}");
    input.write_all(b"after the revocation\n").await.unwrap();
    drop(input);
    assert_eq!(receipts.next_line().await.unwrap(), None);
    assert_ne!(Outcome::collect(appender).await.exit_code, Some(0));
    for key in ["members/3.key", "auditor.key", "operators/3.key"] {
        let read = cluster.invoke_from_genesis(&format!("read --key {key}"));
        read.expect_error(1, "not registered").await;
    }
    cluster.run_as_operator("configuration propose --revoke member:2 --output next.json").await;
    let sign = cluster.invoke_as_operator("configuration sign --key operators/3.key next.json");
    sign.expect_error(1, "not that of an operator of epoch 1").await;
    cluster.verify_from_genesis(&load.finish().await).await;
}

#[tokio::test]
async fn the_remedy_for_too_many_streams_works() {
    let cluster = TestCluster::start(4).await;
    cluster.change_configuration("--max-streams-per-member 1").await;
    let append = |stream_id: u32| {
        let arguments = format!("append --timeout 60s --stream {stream_id} --lines -");
        cluster.invoke_as_member(0, &arguments).with_input("instruction")
    };
    append(5).read_json().await;
    append(0).expect_error(1, "--max-streams-per-member").await;
    cluster.change_configuration("--max-streams-per-member 2").await;
    assert_eq!(append(0).read_json().await[0]["stream_id"], 0);
}
