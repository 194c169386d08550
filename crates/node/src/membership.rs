//! This node's identity and its view of the committee. The committer publishes each new epoch.

use std::sync::Arc;

use nuvale_types::{Committee, NodeId, PublicKey};
use tokio::sync::watch;

#[derive(Clone)]
pub struct Membership {
    pub node_id: NodeId,
    host_key: PublicKey,
    committee: watch::Receiver<Arc<Committee>>,
    initial_committee: Arc<Committee>,
}

impl Membership {
    /// `committee` follows the readable ledger's epoch. `initial_committee` is the newest that is known
    /// at the start, which the readable ledger may not have reached.
    pub fn new(
        node_id: NodeId,
        host_key: PublicKey,
        committee: watch::Receiver<Arc<Committee>>,
        initial_committee: Arc<Committee>,
    ) -> Self {
        Self { node_id, host_key, committee, initial_committee }
    }

    /// The committee of the readable ledger's epoch.
    pub fn get_committee(&self) -> Arc<Committee> {
        self.committee.borrow().clone()
    }

    /// The committee that tells which peers exist and where they are.
    pub fn get_newest_committee(&self) -> Arc<Committee> {
        std::cmp::max_by_key(self.initial_committee.clone(), self.get_committee(), |committee| {
            committee.epoch()
        })
    }

    /// Completes when the readable ledger has reached another epoch since the previous call.
    pub async fn wait_for_epoch_change(&mut self) {
        if self.committee.changed().await.is_err() {
            std::future::pending().await
        }
    }

    /// Whether the readable ledger's epoch has removed this node or replaced its keys.
    pub fn is_retired(&self) -> bool {
        !self.is_listed_in(&self.committee.borrow())
    }

    pub fn is_listed_in(&self, committee: &Committee) -> bool {
        committee.find_node(self.node_id).is_some_and(|node| node.host_key == self.host_key)
    }
}
