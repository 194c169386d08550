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
    #[error("some nodes are not ready after {timeout:?}: {description}")]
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
        self.wait_for_nodes(timeout, |status| match status.state {
            NodeState::Active | NodeState::Standby => None,
            _ => {
                Some(format!("recovering, view {}, {} entries", status.view, status.committed_size))
            }
        })
        .await
    }

    /// Waits until each running node is ready, and counts the others as available.
    pub async fn wait_until_ready(&mut self, timeout: Duration) -> Result<(), WaitError> {
        let running_ids = self.list_running_nodes();
        self.wait_for_nodes(timeout, |status| {
            let peer_id = status.unavailable_node_ids.iter().find(|id| running_ids.contains(id));
            status.cause.clone().or(peer_id.map(|peer_id| format!("waits for node {peer_id}")))
        })
        .await
    }

    async fn wait_for_nodes(
        &mut self,
        timeout: Duration,
        find_cause: impl Fn(&NodeStatus) -> Option<String>,
    ) -> Result<(), WaitError> {
        let describe_inactive_node = |NodeReport { node_id, status }: &NodeReport| {
            let cause = status.as_ref().map_or_else(|error| Some(error.to_string()), &find_cause);
            Some(format!("{node_id} ({})", cause?))
        };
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
