//! Generates the keys, counters and genesis configuration of a new cluster.

use std::fs;
use std::net::Ipv6Addr;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use nuvale_files::{
    ClusterDirectory, create_file, generate_key, write_cluster_file, write_key_file,
};
use nuvale_types::limits::{MAX_CLIENTS, MAX_NODES, MIN_NODES};
use nuvale_types::{
    AuditorId, ClientIdentity, CommitRule, Configuration, FormatVersion, KeyedStreams, Limits,
    Member, MemberId, NodeId, NodeIdentity, OperatorId, PublicKey, Quorums, SigningKey,
};
use rayon::prelude::*;

/// Node I has the peer port `base_port + 4 * I`, then the client port and the metrics port.
pub const PORTS_PER_NODE: u16 = 4;

const SETTINGS_TEMPLATE: &str = "\
# Settings of this node. Each has a default, so this file may stay empty.

# The default is the port in cluster.toml, on loopback for a loopback address, else on all interfaces.
# peer_listen_address = \"10.0.1.5:7400\"
# client_listen_address = \"10.0.1.5:7401\"

# The number of network threads. The default is the number of cores, at most 4.
# worker_threads = 4
";

/// The shape of a new cluster. It has one operator per node, and one auditor.
#[derive(Clone, Debug)]
pub struct ClusterSpecification {
    pub node_count: u16,
    /// `None` selects the highest value that `node_count` allows.
    pub max_faulty: Option<u16>,
    pub member_count: u32,
    /// Assigned to the nodes round-robin.
    pub hosts: Vec<String>,
    pub base_port: u16,
    pub test_ledger: bool,
    pub commit_rule: CommitRule,
    /// Only tests of an upgrade choose an earlier one.
    pub format_version: FormatVersion,
}

impl Default for ClusterSpecification {
    fn default() -> Self {
        Self {
            node_count: 7,
            max_faulty: None,
            member_count: 400,
            hosts: vec!["127.0.0.1".to_owned()],
            base_port: 7400,
            test_ledger: false,
            commit_rule: CommitRule::Hybrid,
            format_version: FormatVersion::LATEST,
        }
    }
}

/// A valid configuration and its secret keys, not yet on disk.
pub struct GeneratedCluster {
    directory: ClusterDirectory,
    configuration: Configuration,
    key_files: Vec<(PathBuf, SigningKey)>,
}

impl ClusterSpecification {
    /// Generates keys for a cluster in `directory`. Fails if the specification is invalid.
    pub fn generate(&self, directory: &ClusterDirectory) -> anyhow::Result<GeneratedCluster> {
        self.validate()?;
        let mut key_files = Vec::new();
        let mut add_key = |path: PathBuf| -> PublicKey {
            let key = generate_key();
            let public_key = key.public_key();
            key_files.push((path, key));
            public_key
        };
        let nodes = (0..self.node_count).map(NodeId).map(|id| NodeIdentity {
            id,
            peer_address: self.format_address(id, 0),
            client_address: self.format_address(id, 1),
            enclave_key: add_key(directory.get_enclave_key_file(id)),
            host_key: add_key(directory.get_host_key_file(id)),
        });
        let highest_max_faulty = Quorums::get_highest_max_faulty(self.node_count.into()) as u16;
        let configuration = Configuration {
            format_version: self.format_version,
            test_ledger: self.test_ledger,
            commit_rule: self.commit_rule,
            max_faulty: self.max_faulty.unwrap_or(highest_max_faulty),
            limits: Limits::default(),
            keyed_streams: KeyedStreams::DEFAULT,
            nodes: nodes.collect(),
            standby_nodes: Vec::new(),
            operators: (0..self.node_count.into())
                .map(OperatorId)
                .map(|id| ClientIdentity { id, key: add_key(directory.get_operator_key_file(id)) })
                .collect(),
            auditors: vec![ClientIdentity {
                id: AuditorId(0),
                key: add_key(directory.get_auditor_key_file()),
            }],
            members: (0..self.member_count)
                .map(MemberId)
                .map(|id| Member::new(id, add_key(directory.get_member_key_file(id))))
                .collect(),
        };
        configuration.validate()?;
        configuration.validate_new_addresses(None)?;
        Ok(GeneratedCluster { directory: directory.clone(), configuration, key_files })
    }

    /// The checks that must precede key generation and port arithmetic.
    fn validate(&self) -> anyhow::Result<()> {
        let &Self { node_count, member_count, base_port, .. } = self;
        ensure!(
            (MIN_NODES..=MAX_NODES).contains(&node_count.into()),
            "the number of nodes is {node_count}, expected {MIN_NODES} to {MAX_NODES}"
        );
        let max_member_count = MAX_CLIENTS - usize::from(node_count) - 1;
        ensure!(
            member_count as usize <= max_member_count,
            "the number of members is {member_count}, expected at most {max_member_count}"
        );
        ensure!(
            (1..=node_count.into()).contains(&self.hosts.len()),
            "the number of hosts is {}, expected 1 to {node_count}",
            self.hosts.len()
        );
        let max_base_port = u16::MAX - PORTS_PER_NODE * node_count;
        ensure!(
            (1..=max_base_port).contains(&base_port),
            "the base port is {base_port}, expected 1 to {max_base_port} for {node_count} nodes"
        );
        let has_port = |host: &&String| {
            host.contains(':') && host.trim_matches(['[', ']']).parse::<Ipv6Addr>().is_err()
        };
        if let Some(host) = self.hosts.iter().find(has_port) {
            bail!("host {host:?} must be a name or an IP address; the base port sets the ports");
        }
        Ok(())
    }

    fn format_address(&self, node_id: NodeId, port_offset: u16) -> String {
        let host = &self.hosts[usize::from(node_id.0) % self.hosts.len()];
        let port = self.base_port + PORTS_PER_NODE * node_id.0 + port_offset;
        match host.parse::<Ipv6Addr>() {
            Ok(address) => format!("[{address}]:{port}"),
            Err(_) => format!("{host}:{port}"),
        }
    }
}

impl GeneratedCluster {
    /// Writes the cluster's files. Writes nothing if any of them exists.
    ///
    /// `cluster.toml` is written last, so a directory that has it is complete.
    pub fn write(self, state_directory: Option<&Path>) -> anyhow::Result<Configuration> {
        self.check_paths_are_unused(state_directory)?;
        // An unusable state directory must leave no key, which would block the next attempt.
        for node in &self.configuration.nodes {
            let path = self.directory.get_data_directory(node.id, state_directory)?;
            nuvale_storage::create_directory(&path)?;
        }
        self.key_files.par_iter().try_for_each(|(path, key)| write_key_file(path, key))?;
        for node in &self.configuration.nodes {
            self.create_node_state(node, state_directory)
                .with_context(|| format!("cannot create the files of node {}", node.id))?;
        }
        if let Some(state_directory) = state_directory {
            self.directory.record_state_directory(state_directory)?;
        }
        write_cluster_file(self.directory.get_cluster_file(), &self.configuration)?;
        Ok(self.configuration)
    }

    fn check_paths_are_unused(&self, state_directory: Option<&Path>) -> anyhow::Result<()> {
        let directory = &self.directory;
        let mut node_paths = Vec::new();
        for node in &self.configuration.nodes {
            node_paths.extend([
                directory.get_settings_file(node.id),
                directory.get_data_directory(node.id, state_directory)?,
                directory.get_counter_directory(node.id, state_directory)?,
            ]);
        }
        let key_paths = self.key_files.iter().map(|(path, _)| path.clone());
        let mut paths =
            [directory.get_cluster_file()].into_iter().chain(key_paths).chain(node_paths);
        // An empty directory may be a mount point that the operator prepared.
        let is_used = |path: &PathBuf| match fs::read_dir(path) {
            Ok(mut entries) => entries.next().is_some(),
            Err(_) => path.exists(),
        };
        match paths.find(is_used) {
            Some(path) => bail!(
                "{path:?} already exists, and a cluster is never overwritten; choose another directory"
            ),
            None => Ok(()),
        }
    }

    fn create_node_state(
        &self,
        node: &NodeIdentity,
        state_directory: Option<&Path>,
    ) -> std::io::Result<()> {
        let settings_file = self.directory.get_settings_file(node.id);
        create_file(&settings_file, 0o600, SETTINGS_TEMPLATE.as_bytes())?;
        nuvale_enclave::create_counter(
            &self
                .directory
                .get_counter_directory(node.id, state_directory)
                .map_err(std::io::Error::other)?,
            node.enclave_key,
        )
    }
}
