//! What is constant for one node during one epoch.

use std::sync::Arc;

use nuvale_types::{Committee, Epoch, NodeId, Quorums, View};

use crate::{ReplicaOptions, Settings};

#[derive(Clone, Debug)]
pub(crate) struct EpochConfig {
    pub committee: Arc<Committee>,
    pub settings: Settings,
    pub node_id: NodeId,
    pub is_voter: bool,
}

impl EpochConfig {
    pub fn new(committee: Arc<Committee>, options: &ReplicaOptions) -> Self {
        let keys = (options.host_key.public_key(), options.enclave_key);
        Self {
            settings: Settings::derive(committee.quorums().node_count, &options.overrides),
            node_id: options.node_id,
            is_voter: committee
                .get_voter(options.node_id)
                .is_ok_and(|node| (node.host_key, node.enclave_key) == keys),
            committee,
        }
    }

    pub fn epoch(&self) -> Epoch {
        self.committee.epoch()
    }

    pub fn quorums(&self) -> Quorums {
        self.committee.quorums()
    }

    /// S1: whether this node leads `view`.
    pub fn is_leader_of(&self, view: View) -> bool {
        self.is_voter && self.committee.get_leader(view) == self.node_id
    }
}
