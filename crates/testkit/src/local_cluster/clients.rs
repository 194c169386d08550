//! Clients of a local cluster, and the state that its nodes report.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Context;
use nuvale_api::files::read_key_file;
use nuvale_client::{
    Client, ClientOptions, Cluster, NodeReport, NodeState, NodeStatus, find_newest_status,
};
use nuvale_types::NodeId;

use super::{LocalCluster, NodeExit, POLL_INTERVAL};

#[derive(Debug, thiserror::Error)]
pub enum WaitError {
    #[error(transparent)]
    Exit(NodeExit),
    #[error("some nodes are not active after {timeout:?}: {description}")]
    Timeout { timeout: Duration, description: String },
}

impl LocalCluster {
    /// A client that shares no state with other clients. [`LocalCluster::get_directory`] has the
    /// paths of the keys.
    pub fn create_client(&self, key_file: &Path, options: ClientOptions) -> anyhow::Result<Client> {
        Ok(Client::new(Cluster::new(self.genesis.clone())?, read_key_file(key_file)?, options))
    }

    /// The client of the first operator whose key is in the directory.
    pub fn get_operator_client(&self) -> &Client {
        &self.operator_client
    }

    pub async fn find_leader(&self) -> anyhow::Result<NodeId> {
        let reports = self.operator_client.get_status().await;
        Ok(find_newest_status(&reports).context("no node answered")?.leader_id)
    }

    /// Waits until each running node is active, or has caught up as a standby node.
    pub async fn wait_until_active(&mut self, timeout: Duration) -> Result<(), WaitError> {
        let start = Instant::now();

        loop {
            let reports = self.operator_client.get_status().await;
            if let Some(exit) = self.poll_exit() {
                return Err(WaitError::Exit(exit));
            }
            let running =
                reports.iter().filter(|report| self.processes.contains_key(&report.node_id));
            let inactive: Vec<_> = running.filter_map(describe_inactive_node).collect();
            if inactive.is_empty() {
                return Ok(());
            }
            if start.elapsed() >= timeout {
                return Err(WaitError::Timeout { timeout, description: inactive.join(", ") });
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

fn describe_inactive_node(NodeReport { node_id, status }: &NodeReport) -> Option<String> {
    match status {
        Ok(NodeStatus { state: NodeState::Active | NodeState::Standby, .. }) => None,
        Ok(NodeStatus { view, committed_size, .. }) => {
            Some(format!("{node_id} (recovering, view {view}, {committed_size} entries)"))
        }
        Err(error) => Some(format!("{node_id} ({error})")),
    }
}
