//! Counts the voters that confirm an offer. Until a quorum holds a batch, its delay may be that of its
//! origin, of the links or of everybody's verification, so the leader is not responsible for it (V1).

use std::collections::BTreeSet;

use nuvale_types::NodeId;

use crate::Timestamp;
use crate::epoch_config::EpochConfig;

#[derive(Clone, Debug, Default)]
pub(super) struct Confirmations {
    holders: BTreeSet<NodeId>,
    /// When the holders and this node became a quorum.
    pub confirmed_at: Option<Timestamp>,
}

impl Confirmations {
    pub fn has_holder(&self, voter_id: NodeId) -> bool {
        self.holders.contains(&voter_id)
    }

    /// `voter_id` is a peer.
    pub fn record_holder(&mut self, voter_id: NodeId, config: &EpochConfig, now: Timestamp) {
        self.holders.insert(voter_id);
        if self.holders.len() + 1 >= config.quorums().quorum {
            self.confirmed_at.get_or_insert(now);
        }
    }
}
