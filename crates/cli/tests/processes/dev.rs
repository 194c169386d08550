//! `nuvale dev` and `nuvale demo`.

use std::fs;
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Child;

use crate::support::{
    Invocation, Outcome, TIMEOUT, TestCluster, acquire_cluster_permit, wait_until,
};

/// The processes whose command line contains `directory` and `text`, with arguments joined by spaces.
fn find_processes(directory: &Path, text: &str) -> Vec<Pid> {
    let match_process = |entry: fs::DirEntry| {
        let pid = Pid::from_raw(entry.file_name().to_str()?.parse().ok()?)?;
        let command_line =
            fs::read_to_string(entry.path().join("cmdline")).ok()?.replace('\0', " ");
        (command_line.contains(directory.to_str()?) && command_line.contains(text)).then_some(pid)
    };
    fs::read_dir("/proc").unwrap().flatten().filter_map(match_process).collect()
}

/// A cluster on reserved ports for `nuvale dev` to create.
struct DevCluster {
    directory: TempDir,
    /// Never started. It only holds the ports.
    port_owner: TestCluster,
}

impl DevCluster {
    async fn prepare() -> Self {
        Self { directory: TempDir::new().unwrap(), port_owner: TestCluster::create(4).await }
    }

    fn build_dev(&self) -> Invocation {
        let (_, base_port) =
            self.port_owner.get_genesis().nodes[0].peer_address.split_once(':').unwrap();
        Invocation::new(&format!("dev --nodes 4 --members 1 --base-port {base_port}"))
            .with_path("--cluster-dir", self.directory.path())
            .with_path("--state-dir", self.directory.path().join("state"))
    }

    async fn start(&self) -> Child {
        let mut dev = self.build_dev().spawn();
        let mut lines = BufReader::new(dev.stdout.take().unwrap()).lines();
        let line = tokio::time::timeout(TIMEOUT, lines.next_line()).await.unwrap().unwrap();
        assert_eq!(line.as_deref(), Some("ready"));
        dev
    }

    async fn append_entry(&self) -> u64 {
        let append = Invocation::new("append --timeout 60s --lines -")
            .with_path("--cluster", self.directory.path().join("cluster.toml"))
            .with_path("--key", self.directory.path().join("members/0.key"));
        append.with_input("entry").read_json().await[0]["position"].as_u64().unwrap()
    }

    async fn wait_until_no_process_is_left(&self) {
        let is_empty = async || find_processes(self.directory.path(), "").is_empty();
        wait_until("all nodes and enclaves have exited", is_empty).await;
    }
}

#[tokio::test]
async fn dev_outlives_a_node_and_leaves_no_process_after_any_signal() {
    let cluster = DevCluster::prepare().await;
    let cases = [(Signal::INT, Some(0)), (Signal::TERM, Some(0)), (Signal::KILL, None)];
    for (expected_position, (signal, expected_exit_code)) in (0..).zip(cases) {
        let dev = cluster.start().await;
        cluster.build_dev().expect_error(1, "already running").await;
        let node_processes = find_processes(cluster.directory.path(), " node --cluster-dir");
        assert_eq!(node_processes.len(), 4);
        kill_process(node_processes[2], Signal::KILL).unwrap();
        assert_eq!(cluster.append_entry().await, expected_position);

        kill_process(Pid::from_raw(dev.id().unwrap() as i32).unwrap(), signal).unwrap();
        assert_eq!(Outcome::collect(dev).await.exit_code, expected_exit_code);
        cluster.wait_until_no_process_is_left().await;
    }
}

#[tokio::test]
async fn only_its_user_can_read_the_segments_of_a_node() {
    let cluster = DevCluster::prepare().await;
    let mut dev = cluster.start().await;
    cluster.append_entry().await;
    let segment = cluster.directory.path().join("state/0/data/log/0000000000.segment");
    assert_eq!(segment.metadata().unwrap().permissions().mode() & 0o077, 0);
    let node_id = find_processes(cluster.directory.path(), " node --cluster-dir")[0];
    let status = fs::read_to_string(format!("/proc/{}/status", node_id.as_raw_nonzero())).unwrap();
    assert!(status.contains("Umask:\t0077"), "{status}");
    dev.kill().await.unwrap();
    cluster.wait_until_no_process_is_left().await;
}

#[tokio::test]
async fn dev_reports_a_port_in_use() {
    let cluster = DevCluster::prepare().await;
    let address = &cluster.port_owner.get_genesis().nodes[2].client_address;
    let _listener = TcpListener::bind(address).unwrap();
    let (_, port) = address.split_once(':').unwrap();
    let outcome = cluster.build_dev().expect_error(1, port).await;
    assert!(
        outcome.stderr.contains("node 2") && outcome.stderr.contains("in use"),
        "{}",
        outcome.stderr
    );
    assert_eq!(outcome.stdout, "");
    cluster.wait_until_no_process_is_left().await;
}

#[tokio::test]
async fn demo_succeeds_and_cleans_up() {
    let _permit = acquire_cluster_permit().await;
    let directory = TempDir::new().unwrap();
    let demo = Invocation::new("demo").with_variable("TMPDIR", directory.path());
    let outcome = demo.run().await.expect_exit_code(0);
    for expected in ["-> position 0", "rejected", "conflicting-", "$ nuvale audit"] {
        assert!(outcome.stdout.contains(expected), "{expected:?} is not in {}", outcome.stdout);
    }
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
    wait_until("all nodes have exited", async || find_processes(directory.path(), "").is_empty())
        .await;
}
