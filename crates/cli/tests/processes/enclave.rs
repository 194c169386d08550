//! The enclave's executable, and the node's connection to it.

use std::fs;
use std::os::unix::net::UnixListener;
use std::path::{Path, PathBuf};

use memchr::memmem;
use nuvale_testkit::local_cluster::{ClusterSpecification, LocalCluster};
use nuvale_types::NodeId;
use tempfile::TempDir;

use crate::support::{
    EXECUTABLE, Invocation, TIMEOUT, TestCluster, acquire_cluster_permit, wait_until,
};

const ENCLAVE_EXECUTABLE: &str = env!("CARGO_BIN_EXE_nuvale-enclave");

fn find_enclave_executable(cluster: &LocalCluster) -> PathBuf {
    fs::read_link(format!("/proc/{}/exe", cluster.find_enclave_pid(NodeId(0)).unwrap())).unwrap()
}

/// Runs node 0 with the enclave at `socket`.
fn invoke_node(cluster: &TestCluster, socket: &Path) -> Invocation {
    cluster.invoke_in_directory("node --node 0").with_path("--enclave-socket", socket)
}

#[test]
fn the_enclave_links_no_node_network_or_test_code() {
    let [enclave, node] = [ENCLAVE_EXECUTABLE, EXECUTABLE].map(|path| fs::read(path).unwrap());
    for name in ["nuvale_node", "nuvale_consensus", "nuvale_testkit", "tokio", "rustls", "tonic"] {
        // A symbol has each part of its path after that part's length.
        let symbol = format!("{}{name}", name.len());
        let is_linked = |file: &Vec<u8>| memmem::find(file, symbol.as_bytes()).is_some();
        assert_eq!([&enclave, &node].map(is_linked), [false, true], "{name}");
    }
}

#[tokio::test]
async fn a_node_runs_the_enclave_that_is_installed_beside_it() {
    let cluster = TestCluster::start(4).await;
    assert_eq!(find_enclave_executable(&cluster), fs::canonicalize(ENCLAVE_EXECUTABLE).unwrap());
}

#[tokio::test]
async fn a_node_runs_its_own_copy_without_an_enclave_executable_of_its_version() {
    let _permit = acquire_cluster_permit().await;
    let directory = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let executable = directory.path().canonicalize().unwrap().join("nuvale");
    fs::hard_link(EXECUTABLE, &executable).unwrap();
    for has_other_version in [false, true] {
        if has_other_version {
            fs::hard_link(EXECUTABLE, directory.path().join("nuvale-enclave")).unwrap();
        }
        let specification =
            ClusterSpecification { node_count: 4, member_count: 1, ..Default::default() };
        let mut cluster = LocalCluster::create_temporary(&executable, specification).unwrap();
        cluster.start_all_nodes().unwrap();
        cluster.wait_until_active(TIMEOUT).await.unwrap();
        assert_eq!(find_enclave_executable(&cluster), executable);
    }
}

#[tokio::test]
async fn a_node_outlives_enclaves_that_are_killed_while_they_start() {
    let mut cluster = TestCluster::start(4).await;
    cluster.kill_nodes(&[NodeId(3)]).unwrap();
    let mut killed_pids = Vec::new();
    while killed_pids.len() < 30 {
        assert!(cluster.poll_exit().is_none());
        if let Ok(pid) = cluster.find_enclave_pid(NodeId(0))
            && !killed_pids.contains(&pid)
            && cluster.kill_enclave(NodeId(0)).is_ok()
        {
            killed_pids.push(pid);
        }
    }
    assert_eq!(cluster.append_lines(0, "needs the vote of node 0").await[0]["position"], 0);
}

#[tokio::test]
async fn a_node_outlives_connections_to_a_dying_enclave() {
    let mut cluster = TestCluster::create(4).await;
    let socket = cluster.get_directory().path().join("enclave.sock");
    let dying_enclave = UnixListener::bind(&socket).unwrap();
    dying_enclave.set_nonblocking(true).unwrap();
    let _node = invoke_node(&cluster, &socket).spawn();
    for _ in 0..10 {
        wait_until("the node connects", async || dying_enclave.accept().is_ok()).await;
    }
    drop(dying_enclave);
    let _enclave =
        cluster.invoke_in_directory("enclave --node 0").with_path("--socket", &socket).spawn();
    [1, 2].into_iter().for_each(|node_id| cluster.start_node(NodeId(node_id)).unwrap());
    assert_eq!(cluster.append_lines(0, "needs the vote of node 0").await[0]["position"], 0);
}

#[tokio::test]
async fn a_node_refuses_an_enclave_of_another_protocol() {
    let cluster = TestCluster::create(4).await;
    let socket = cluster.get_directory().path().join("enclave.sock");
    let enclave = UnixListener::bind(&socket).unwrap();
    std::thread::spawn(move || nuvale_enclave::write_frame(enclave.accept()?.0, &999u32));
    invoke_node(&cluster, &socket).expect_error(1, "enclave protocol 999, expected").await;
}

#[tokio::test]
async fn a_read_error_of_an_enclaves_file_is_no_usage_error() {
    let cluster = TestCluster::create(4).await;
    let directory = cluster.get_directory().path();
    fs::remove_file(directory.join("cluster.toml")).unwrap();
    // A read at offset 0 of this file fails with EIO.
    std::os::unix::fs::symlink("/proc/self/mem", directory.join("cluster.toml")).unwrap();
    let enclave = cluster.invoke_in_directory("enclave --node 0");
    enclave
        .with_path("--socket", directory.join("enclave.sock"))
        .expect_error(1, "cluster.toml")
        .await;
}
