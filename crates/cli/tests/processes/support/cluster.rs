//! A local test ledger and the commands that address it.

use std::net::SocketAddr;
use std::num::NonZero;
use std::ops::{Deref, DerefMut};
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::{fs, thread};

use nuvale_api::files::ClusterDirectory;
use nuvale_testkit::local_cluster::{ClusterSpecification, LocalCluster, StatePart};
use nuvale_types::{MemberId, NodeId};
use serde_json::Value;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::{Semaphore, SemaphorePermit};

use super::{EXECUTABLE, Invocation, TIMEOUT, wait_until};

/// Nodes run with their default timers, which a crowded machine would miss.
const CORES_PER_PERMIT: usize = 4;
const NODES_PER_PERMIT: u16 = 7;
const MAX_PERMIT_COUNT: usize = 6;
const PRINTED_LOG_LINES: usize = 40;

/// Waits until the machine has room for another cluster of up to 7 nodes.
pub async fn acquire_cluster_permit() -> SemaphorePermit<'static> {
    acquire_permits(NODES_PER_PERMIT).await
}

async fn acquire_permits(node_count: u16) -> SemaphorePermit<'static> {
    static PERMIT_COUNT: LazyLock<usize> = LazyLock::new(|| {
        let core_count = thread::available_parallelism().map_or(1, NonZero::get);
        (core_count / CORES_PER_PERMIT).clamp(1, MAX_PERMIT_COUNT)
    });
    static PERMITS: LazyLock<Semaphore> = LazyLock::new(|| Semaphore::new(*PERMIT_COUNT));
    let permit_count = usize::from(node_count.div_ceil(NODES_PER_PERMIT)).min(*PERMIT_COUNT);
    PERMITS.acquire_many(permit_count as u32).await.unwrap()
}

/// Prints the ends of the node logs if the test fails.
pub struct TestCluster {
    cluster: LocalCluster,
    /// Runs the commands that take a key.
    pub client_executable: PathBuf,
    _permit: SemaphorePermit<'static>,
}

impl TestCluster {
    /// Creates a test ledger with 4 members, and starts no node.
    pub async fn create(node_count: u16) -> Self {
        let specification = ClusterSpecification {
            node_count,
            member_count: 4,
            test_ledger: true,
            ..Default::default()
        };
        Self::create_from(specification).await
    }

    pub async fn create_from(specification: ClusterSpecification) -> Self {
        let permit = acquire_permits(specification.node_count).await;
        let cluster = LocalCluster::create_temporary(EXECUTABLE, specification).unwrap();
        Self { cluster, client_executable: EXECUTABLE.into(), _permit: permit }
    }

    /// Supervises the existing cluster in `directory`, and starts no node.
    pub async fn open(directory: &Path) -> Self {
        let permit = acquire_cluster_permit().await;
        let cluster =
            LocalCluster::open(EXECUTABLE, ClusterDirectory::new(directory), None).unwrap();
        Self { cluster, client_executable: EXECUTABLE.into(), _permit: permit }
    }

    pub async fn start(node_count: u16) -> Self {
        let mut cluster = Self::create(node_count).await;
        cluster.start_and_wait().await;
        cluster
    }

    /// Like [`Self::start`], with links that `get_links` can partition and slow.
    pub async fn start_with_shaped_links(node_count: u16) -> Self {
        let mut cluster = Self::create(node_count).await;
        cluster.shape_links().unwrap();
        cluster.start_and_wait().await;
        cluster
    }

    /// Starts the nodes that are down, and waits until all are active.
    pub async fn start_and_wait(&mut self) {
        self.start_all_nodes().unwrap();
        self.wait_until_active(TIMEOUT).await.unwrap();
    }

    /// Audits the data directory of a running or stopped node.
    pub fn invoke_offline_audit(&self, node_id: NodeId) -> Invocation {
        let audit =
            Invocation::new("audit --json").with_path("--cluster", self.get_directory().path());
        audit
            .with_variables(&self.node_variables)
            .with_path("--data-dir", self.get_state_path(node_id, StatePart::Data))
    }

    /// The running nodes other than the leader.
    pub async fn find_followers(&self) -> Vec<NodeId> {
        let leader = self.find_leader().await.unwrap();
        self.list_running_nodes().into_iter().filter(|&node_id| node_id != leader).collect()
    }

    pub async fn wait_for_log(&self, node_id: NodeId, text: &str) {
        let has_text =
            async || fs::read_to_string(self.get_log_file(node_id)).unwrap().contains(text);
        wait_until(&format!("node {node_id} logs {text:?}"), has_text).await;
    }

    /// Waits until the node's cause starts with `expected`, or until it is ready if that is `None`.
    pub async fn wait_for_cause(&self, node_id: NodeId, expected: Option<&str>) {
        let has_cause = async || {
            let report = self.get_operator_client().get_status().await.remove(node_id.0.into());
            report.status.is_ok_and(|status| match (status.cause, expected) {
                (Some(cause), Some(expected)) => cause.starts_with(expected),
                (cause, _) => cause.as_deref() == expected,
            })
        };
        wait_until(&format!("the cause of node {node_id} is {expected:?}"), has_cause).await;
    }

    pub fn get_monitor_address(&self, node_id: NodeId) -> SocketAddr {
        let client_address = &self.get_genesis().nodes[usize::from(node_id.0)].client_address;
        let mut address: SocketAddr = client_address.parse().unwrap();
        address.set_port(address.port() + 1);
        address
    }

    /// Returns the status line, headers and body of a GET request to the node's monitoring port.
    pub async fn request_monitor(&self, node_id: NodeId, path: &str) -> String {
        let address = self.get_monitor_address(node_id);
        let (mut socket, mut response) =
            (TcpStream::connect(address).await.unwrap(), String::new());
        socket.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).await.unwrap();
        socket.read_to_string(&mut response).await.unwrap();
        response
    }

    /// `name` includes the labels, if the metric has any.
    pub async fn read_metric(&self, node_id: NodeId, name: &str) -> f64 {
        let response = self.request_monitor(node_id, "/metrics").await;
        let value = response.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
        value.unwrap_or_else(|| panic!("node {node_id} has no metric {name}")).parse().unwrap()
    }

    /// Runs a command that takes `--cluster-dir`.
    pub fn invoke_in_directory(&self, arguments: &str) -> Invocation {
        Invocation::new(arguments).with_path("--cluster-dir", self.get_directory().path())
    }

    pub fn invoke_with_key(&self, key_file: &Path, arguments: &str) -> Invocation {
        let invocation = Invocation::from_executable(&self.client_executable, arguments)
            .with_variable("NUVALE_KEY", key_file);
        invocation.with_variable("NUVALE_CLUSTER", self.get_directory().get_cluster_file())
    }

    pub fn invoke_as_member(&self, member_id: u32, arguments: &str) -> Invocation {
        self.invoke_with_key(
            &self.get_directory().get_member_key_file(MemberId(member_id)),
            arguments,
        )
    }

    pub fn invoke_as_auditor(&self, arguments: &str) -> Invocation {
        self.invoke_with_key(&self.get_directory().get_auditor_key_file(), arguments)
    }

    /// Appends the lines of `input` to stream 0, and returns their receipts.
    pub async fn append_lines(&self, member_id: u32, input: &str) -> Vec<Value> {
        let append = self.invoke_as_member(member_id, "append --timeout 60s --lines -");
        append.with_input(input).read_json().await
    }

    /// Expects `nuvale verify` to accept `lines`.
    pub async fn verify_lines(&self, lines: &[Value]) {
        let input: String = lines.iter().map(|line| format!("{line}\n")).collect();
        self.invoke_as_auditor("verify -").with_input(input).run().await.expect_exit_code(0);
    }

    /// Expects that each running node holds the entries of `receipts` at their positions and no
    /// other entry, and that it has no evidence against any node.
    pub async fn assert_ledger_equals(&self, receipts: &[Value]) {
        let size = receipts.len();
        self.verify_lines(receipts).await;
        for node_id in self.list_running_nodes() {
            let options = format!("--node {node_id} --timeout 60s");
            let read = self.invoke_as_auditor(&format!("read {options} --min-size {size}"));
            let lines = read.read_json().await;
            assert_eq!(lines.len(), size + 1, "the line count from node {node_id}");
            for receipt in receipts {
                let line = &lines[receipt["position"].as_u64().unwrap() as usize];
                for field in ["position", "member_id", "stream_id", "sequence", "payload_base64"] {
                    assert_eq!(line[field], receipt[field], "{field} from node {node_id}");
                }
            }
            let evidence = self.invoke_as_auditor(&format!("evidence {options}")).read_json().await;
            assert!(evidence.is_empty(), "node {node_id} has {evidence:?}");
        }
    }
}

impl Deref for TestCluster {
    type Target = LocalCluster;

    fn deref(&self) -> &LocalCluster {
        &self.cluster
    }
}

impl DerefMut for TestCluster {
    fn deref_mut(&mut self) -> &mut LocalCluster {
        &mut self.cluster
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        if !thread::panicking() {
            return;
        }
        for node_id in self.list_nodes() {
            let log = fs::read_to_string(self.get_log_file(node_id)).unwrap_or_default();
            let lines: Vec<_> = log.lines().collect();
            let tail = &lines[lines.len().saturating_sub(PRINTED_LOG_LINES)..];
            eprintln!("log of node {node_id}:\n{}", tail.join("\n"));
        }
    }
}
