//! This node's identity and its view of the committee. The committer publishes each new epoch.

use std::sync::Arc;

use nuvale_types::{Committee, NodeId, PublicKey};
use tokio::sync::watch;

#[derive(Clone)]
pub struct Membership {
    pub node_id: NodeId,
    host_key: PublicKey,
    committee: watch::Receiver<Arc<Committee>>,
    /// The newest that epoch proofs have shown, which the readable ledger may not have reached.
    known_committee: (watch::Sender<Arc<Committee>>, watch::Receiver<Arc<Committee>>),
}

impl Membership {
    /// `committee` follows the readable ledger's epoch.
    pub fn new(
        node_id: NodeId,
        host_key: PublicKey,
        committee: watch::Receiver<Arc<Committee>>,
        known_committee: Arc<Committee>,
    ) -> Self {
        Self { node_id, host_key, committee, known_committee: watch::channel(known_committee) }
    }

    /// The committee of the readable ledger's epoch.
    pub fn get_committee(&self) -> Arc<Committee> {
        self.committee.borrow().clone()
    }

    /// The committee that tells which peers exist and where they are.
    pub fn get_newest_committee(&self) -> Arc<Committee> {
        std::cmp::max_by_key(
            self.known_committee.1.borrow().clone(),
            self.get_committee(),
            |committee| committee.epoch(),
        )
    }

    pub fn publish_known_committee(&self, committee: &Arc<Committee>) {
        if committee.epoch() > self.get_newest_committee().epoch() {
            self.known_committee.0.send_replace(committee.clone());
        }
    }

    /// Completes when either committee has changed since the previous call.
    pub async fn wait_for_epoch_change(&mut self) {
        tokio::select! {
            biased;
            Ok(()) = self.committee.changed() => {}
            _ = self.known_committee.1.changed() => {}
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
