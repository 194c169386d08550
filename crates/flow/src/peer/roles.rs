//! The jobs that single nodes do for a large cluster.

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_types::NodeId;

/// Only routing depends on it, so nodes that disagree lose time and nothing else.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Roles {
    pub leader_id: NodeId,
    /// Receives the echoes, and sends their certificate to all nodes. The leader, until it names another.
    pub collector_id: NodeId,
    /// The nodes that writers should use. They receive all votes. Empty in a small cluster.
    pub ingress_ids: Vec<NodeId>,
    /// The nodes that should relay batches, fastest first. If it is empty, all without another role do.
    pub relay_ids: Vec<NodeId>,
    /// The nodes that should have no writers in a cluster without ingress nodes. Each node finds them itself.
    #[borsh(skip)]
    pub slow_ids: Vec<NodeId>,
}

impl Roles {
    pub fn from_leader(leader_id: NodeId) -> Self {
        let [ingress_ids, relay_ids, slow_ids] = Default::default();
        Self { leader_id, collector_id: leader_id, ingress_ids, relay_ids, slow_ids }
    }

    pub fn is_ingress(&self, node_id: NodeId) -> bool {
        self.ingress_ids.contains(&node_id)
    }

    /// Other than that of a relay.
    pub fn has_role(&self, node_id: NodeId) -> bool {
        [self.leader_id, self.collector_id].contains(&node_id) || self.is_ingress(node_id)
    }
}
