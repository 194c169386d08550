//! Clusters of real node processes on one machine, for `nuvale dev`, `nuvale demo` and tests.

mod clients;
mod control;
mod links;
mod ports;
mod process;
mod state;

use std::collections::BTreeMap;
use std::fs::File;
use std::path::PathBuf;
use std::process::{Command, ExitStatus};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use nuvale_api::epoch_file::read_epochs;
use nuvale_api::files::{ClusterDirectory, read_cluster_file};
use nuvale_api::link_proxy::PROXY_VARIABLE;
use nuvale_client::{Client, ClientOptions, Cluster};
pub use nuvale_setup::ClusterSpecification;
use nuvale_types::{Configuration, NodeId};
use rustix::process::{Signal, kill_process};
use tempfile::TempDir;

pub use self::clients::WaitError;
pub use self::control::{ControlClient, ControlServer, NodeAction};
pub use self::links::{LinkProxy, LinkShape};
pub use self::ports::PortReservation;
use self::process::NodeProcess;
pub use self::process::exit_with_supervisor;
pub use self::state::{StateBackup, StatePart, copy_directory};

const POLL_INTERVAL: Duration = Duration::from_millis(25);
/// How long a node may take from SIGTERM to its exit before it gets SIGKILL.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(4);

/// Supervises the node processes of one cluster directory. Dropping it kills them.
pub struct LocalCluster {
    /// Declared first, so that the processes end before their files and ports are released.
    processes: BTreeMap<NodeId, NodeProcess>,
    /// Runs the nodes that are started from now on.
    pub executable: PathBuf,
    directory: ClusterDirectory,
    state_directory: Option<PathBuf>,
    genesis: Configuration,
    operator_client: Client,
    /// Without it, a second supervisor would mistake the first one's nodes for its own.
    _directory_lock: File,
    _temporary_resources: Option<(TempDir, PortReservation)>,
    added_ports: Vec<PortReservation>,
    link_proxy: Option<LinkProxy>,
    /// Set, or removed if `None`, in the environment of each node that starts from now on.
    pub node_variables: Vec<(String, Option<String>)>,
    /// Applies to each node that starts from now on.
    pub compresses_batches: bool,
}

/// A node process that ended although the supervisor did not stop it.
#[derive(Debug, thiserror::Error)]
#[error("node {node_id} ended with {status}; the end of {}:\n{log_tail}", log_file.display())]
pub struct NodeExit {
    pub node_id: NodeId,
    pub status: ExitStatus,
    pub log_file: PathBuf,
    pub log_tail: String,
}

impl LocalCluster {
    /// Supervises an existing cluster, whose nodes run as `executable node ...`. Starts no node.
    pub fn open(
        executable: impl Into<PathBuf>,
        directory: ClusterDirectory,
        state_directory: Option<PathBuf>,
    ) -> anyhow::Result<Self> {
        let genesis = read_cluster_file(directory.get_cluster_file())?;
        directory.read_recorded_state_directory()?;
        let lock = File::open(directory.get_cluster_file())?;
        lock.try_lock().with_context(|| {
            format!("another process is already running the cluster in {:?}", directory.path())
        })?;
        let cluster = Cluster::open(directory.get_cluster_file())?;
        let key = directory.read_operator_key(&cluster.get_committee())?;
        let operator_client = Client::new(cluster, key, ClientOptions::default());
        Ok(Self {
            processes: BTreeMap::new(),
            executable: executable.into(),
            directory,
            state_directory,
            genesis,
            operator_client,
            _directory_lock: lock,
            _temporary_resources: None,
            added_ports: Vec::new(),
            link_proxy: None,
            node_variables: Vec::new(),
            compresses_batches: true,
        })
    }

    /// Creates a cluster in a temporary directory, on free ports instead of the specification's
    /// `base_port`. Starts no node.
    pub fn create_temporary(
        executable: impl Into<PathBuf>,
        specification: ClusterSpecification,
    ) -> anyhow::Result<Self> {
        let temporary_directory = TempDir::with_prefix("nuvale-")?;
        let ports = PortReservation::acquire(specification.node_count)?;
        let directory = ClusterDirectory::new(temporary_directory.path());
        let specification = ClusterSpecification { base_port: ports.base_port, ..specification };
        specification.generate(&directory)?.write(None)?;
        let cluster = Self::open(executable, directory, None)?;
        Ok(Self { _temporary_resources: Some((temporary_directory, ports)), ..cluster })
    }

    /// Makes the nodes that start from now on dial each other through a [`LinkProxy`].
    pub fn shape_links(&mut self) -> anyhow::Result<()> {
        ensure!(self.genesis.test_ledger, "only a test ledger can shape its links");
        let proxy = self.link_proxy.insert(LinkProxy::start()?);
        self.node_variables.push((PROXY_VARIABLE.into(), Some(proxy.get_address().to_string())));
        Ok(())
    }

    pub fn get_links(&self) -> anyhow::Result<&LinkProxy> {
        (self.link_proxy.as_ref())
            .context("link faults need a cluster from `nuvale dev --test-ledger --shape-links`")
    }

    pub fn get_directory(&self) -> &ClusterDirectory {
        &self.directory
    }

    pub fn get_genesis(&self) -> &Configuration {
        &self.genesis
    }

    /// The nodes of the newest known configuration, running or not.
    pub fn list_nodes(&self) -> Vec<NodeId> {
        let committee = self.operator_client.cluster().get_committee();
        committee.configuration().iter_all_nodes().map(|node| node.id).collect()
    }

    /// Takes up the epochs that were saved in the directory since it was opened.
    pub fn reload_epochs(&self) -> anyhow::Result<()> {
        let epochs = read_epochs(self.directory.get_cluster_file())?;
        let cluster = self.operator_client.cluster();
        Ok(epochs.proofs().iter().try_for_each(|proof| cluster.add_epoch_proof(proof.clone()))?)
    }

    /// Returns a peer address and a client address that stay free while the cluster exists.
    pub fn reserve_node_addresses(&mut self) -> anyhow::Result<[String; 2]> {
        let ports = PortReservation::acquire(1)?;
        let addresses = [0, 1].map(|offset| format!("127.0.0.1:{}", ports.base_port + offset));
        self.added_ports.push(ports);
        Ok(addresses)
    }

    pub fn list_running_nodes(&self) -> Vec<NodeId> {
        self.processes.keys().copied().collect()
    }

    pub fn get_log_file(&self, node_id: NodeId) -> PathBuf {
        self.directory.get_node_directory(node_id).join("node.log")
    }

    pub fn get_pid(&self, node_id: NodeId) -> anyhow::Result<i32> {
        Ok(self.get_process(node_id)?.get_pid().as_raw_pid())
    }

    pub fn start_node(&mut self, node_id: NodeId) -> anyhow::Result<()> {
        self.spawn_node(node_id, &[])
    }

    /// Starts the node with `--restored`, which declares lost state (R2).
    pub fn start_restored_node(&mut self, node_id: NodeId) -> anyhow::Result<()> {
        self.spawn_node(node_id, &["--restored"])
    }

    /// Starts every node of the newest known configuration that is not running.
    pub fn start_all_nodes(&mut self) -> anyhow::Result<()> {
        let mut node_ids = self.list_nodes();
        node_ids.retain(|node_id| !self.processes.contains_key(node_id));
        node_ids.into_iter().try_for_each(|node_id| self.start_node(node_id))
    }

    /// Sends SIGKILL to all of `node_ids`, then waits for their exits.
    pub fn kill_nodes(&mut self, node_ids: &[NodeId]) -> anyhow::Result<()> {
        for &node_id in node_ids {
            self.get_process(node_id)?.send_signal(Signal::KILL)?;
        }
        self.processes.retain(|node_id, _| !node_ids.contains(node_id));
        Ok(())
    }

    /// Sends SIGTERM to all of `node_ids`, and waits for their exits. Kills those that are late.
    pub async fn stop_nodes(&mut self, node_ids: &[NodeId]) -> anyhow::Result<()> {
        for &node_id in node_ids {
            self.get_process(node_id)?.send_signal(Signal::TERM)?;
            self.resume_node(node_id)?;
        }
        let mut stopping: Vec<_> =
            node_ids.iter().filter_map(|node_id| self.processes.remove(node_id)).collect();
        let deadline = Instant::now() + SHUTDOWN_TIMEOUT;
        while !stopping.is_empty() && Instant::now() < deadline {
            tokio::time::sleep(POLL_INTERVAL).await;
            stopping.retain_mut(|process| process.poll_exit().is_none());
        }
        Ok(())
    }

    /// Sends SIGSTOP to the node.
    pub fn pause_node(&self, node_id: NodeId) -> anyhow::Result<()> {
        Ok(self.get_process(node_id)?.send_signal(Signal::STOP)?)
    }

    pub fn resume_node(&self, node_id: NodeId) -> anyhow::Result<()> {
        Ok(self.get_process(node_id)?.send_signal(Signal::CONT)?)
    }

    pub fn find_enclave_pid(&self, node_id: NodeId) -> anyhow::Result<i32> {
        Ok(self.get_process(node_id)?.find_enclave_pid()?.as_raw_pid())
    }

    /// Sends SIGKILL to the node's enclave process only.
    pub fn kill_enclave(&self, node_id: NodeId) -> anyhow::Result<()> {
        Ok(kill_process(self.get_process(node_id)?.find_enclave_pid()?, Signal::KILL)?)
    }

    /// Returns a node that has ended by itself, if there is one, and no longer counts it as running.
    pub fn poll_exit(&mut self) -> Option<NodeExit> {
        let mut processes = self.processes.iter_mut();
        let (node_id, status) =
            processes.find_map(|(node_id, process)| Some((*node_id, process.poll_exit()?)))?;
        let process = self.processes.remove(&node_id)?;
        let log_tail = process.read_log_tail().unwrap_or_else(|error| error.to_string());
        Some(NodeExit { node_id, status, log_file: self.get_log_file(node_id), log_tail })
    }

    /// Waits until a node ends by itself.
    pub async fn wait_for_exit(&mut self) -> NodeExit {
        loop {
            if let Some(exit) = self.poll_exit() {
                return exit;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// The command line of a node.
    pub fn build_node_command(&self, node_id: NodeId) -> Command {
        let mut command = Command::new(&self.executable);
        command.arg("node").arg("--cluster-dir").arg(self.directory.path());
        command.arg("--node").arg(node_id.to_string());
        if let Some(state_directory) = &self.state_directory {
            command.arg("--state-dir").arg(state_directory);
        }
        if !self.compresses_batches {
            // Earlier releases ignore the variable, and would refuse the option.
            command.env("NUVALE_NO_COMPRESSION", "true");
        }
        for (name, value) in &self.node_variables {
            command.env_remove(name).envs(value.iter().map(|value| (name, value)));
        }
        command
    }

    fn spawn_node(&mut self, node_id: NodeId, extra_arguments: &[&str]) -> anyhow::Result<()> {
        ensure!(!self.processes.contains_key(&node_id), "node {node_id} is already running");
        let mut command = self.build_node_command(node_id);
        let process =
            NodeProcess::spawn(command.args(extra_arguments), &self.get_log_file(node_id))?;
        self.processes.insert(node_id, process);
        Ok(())
    }

    fn get_process(&self, node_id: NodeId) -> anyhow::Result<&NodeProcess> {
        self.processes.get(&node_id).with_context(|| format!("node {node_id} is not running"))
    }
}
