//! `nuvale init`.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use nuvale_api::files::{ClusterDirectory, read_cluster_file, read_key_file};
use nuvale_types::{MemberId, NodeId, OperatorId};
use tempfile::TempDir;

use crate::support::Invocation;

fn build_init(directory: &Path, options: &str) -> Invocation {
    Invocation::new(&format!("init {options}")).with_path("--cluster-dir", directory)
}

#[tokio::test]
async fn writes_private_keys_and_assigns_hosts_round_robin() {
    let temporary_directory = TempDir::new().unwrap();
    let directory = ClusterDirectory::new(temporary_directory.path().join("a cluster"));
    let state_directory = temporary_directory.path().join("state");
    let options = "--nodes 5 --members 2 --hosts localhost,::1 --base-port 9000";
    let init = build_init(directory.path(), options).with_path("--state-dir", &state_directory);
    assert_eq!(init.run().await.expect_exit_code(0).stdout, "");

    let genesis = read_cluster_file(directory.get_cluster_file()).unwrap();
    assert_eq!((genesis.max_faulty, genesis.operators.len(), genesis.test_ledger), (1, 5, false));
    assert_eq!(genesis.nodes[3].peer_address, "[::1]:9012");
    assert_eq!(genesis.nodes[4].client_address, "localhost:9017");
    let keys = [
        (directory.get_member_key_file(MemberId(1)), &genesis.members[1].key),
        (directory.get_operator_key_file(OperatorId(4)), &genesis.operators[4].key),
        (directory.get_auditor_key_file(), &genesis.auditors[0].key),
        (directory.get_host_key_file(NodeId(2)), &genesis.nodes[2].host_key),
        (directory.get_enclave_key_file(NodeId(2)), &genesis.nodes[2].enclave_key),
    ];
    for (path, expected_key) in keys {
        assert_eq!(&read_key_file(&path).unwrap().public_key(), expected_key);
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
    }
    assert!(state_directory.join("4/enclave").is_dir());
    assert!(!directory.get_node_directory(NodeId(4)).join("enclave").exists());
    let default_counter_directory = directory.get_counter_directory(NodeId(4), None).unwrap();
    assert_eq!(
        default_counter_directory,
        state_directory.canonicalize().unwrap().join("4/enclave")
    );
}

#[tokio::test]
async fn an_inner_state_directory_moves_with_the_cluster_directory() {
    let temporary_directory = TempDir::new().unwrap();
    let [original, moved] = ["original", "moved"].map(|name| temporary_directory.path().join(name));
    let init =
        build_init(&original, "--members 1").with_path("--state-dir", original.join("state"));
    init.run().await.expect_exit_code(0);
    fs::rename(original, &moved).unwrap();
    let data_directory = ClusterDirectory::new(&moved).get_data_directory(NodeId(0), None).unwrap();
    assert_eq!(data_directory, moved.join("state/0/data"));
}

#[tokio::test]
async fn an_unusable_state_directory_does_not_block_the_next_attempt() {
    let directory = TempDir::new().unwrap();
    let build_attempt = || build_init(directory.path(), "--members 1");
    build_attempt().with_path("--state-dir", "/dev/null").expect_error(1, "/dev/null/0/data").await;
    build_attempt().run().await.expect_exit_code(0);
}

#[tokio::test]
async fn never_overwrites_a_cluster_or_its_state() {
    let temporary_directory = TempDir::new().unwrap();
    let [first, second, state] =
        ["first", "second", "state"].map(|name| temporary_directory.path().join(name));
    build_init(&first, "--members 1")
        .with_path("--state-dir", &state)
        .run()
        .await
        .expect_exit_code(0);
    let genesis = fs::read(first.join("cluster.toml")).unwrap();

    build_init(&first, "--members 2").expect_error(1, "cluster.toml\" already exists").await;
    assert_eq!(fs::read(first.join("cluster.toml")).unwrap(), genesis);
    assert!(!first.join("members/1.key").exists());
    build_init(&second, "")
        .with_path("--state-dir", &state)
        .expect_error(1, "already exists")
        .await;
    assert!(!second.exists());
}

#[tokio::test]
async fn invalid_options_write_nothing() {
    let directory = TempDir::new().unwrap();
    let cases = [
        ("--nodes 3", "nodes is 3, expected 4 to 256"),
        ("--max-faulty 3", "needs at least 10 nodes"),
        ("--members 4000000000", "members is 4000000000"),
        ("--base-port 65530", "base port is 65530"),
        ("--hosts localhost:9000", "must be a name or an IP address"),
        ("--commit-rule enclave-only", "test_ledger"),
    ];
    for (options, message) in cases {
        build_init(directory.path(), options).expect_error(2, message).await;
    }
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
}
