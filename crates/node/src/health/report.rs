//! What each node tells its peers about once a second.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_types::NodeId;

use super::cause::CauseKind;

/// The sender's own claims. No rule of the protocol reads them.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HealthReport {
    pub version: String,
    /// What keeps the sender from voting, whatever the other nodes do.
    pub own_cause: Option<CauseKind>,
    pub committed_size: u64,
    /// Entries per second that the sender has committed lately.
    pub append_rate: u64,
    /// Connected voters that report no cause, and whose votes the sender has not been counting.
    pub missing_voter_ids: BTreeSet<NodeId>,
    /// False for a follower that sees only the votes in certificates.
    pub receives_all_votes: bool,
}

impl HealthReport {
    /// Whether peers should get this report at once if they have `previous`.
    pub fn is_urgent_after(&self, previous: &Self) -> bool {
        self.own_cause != previous.own_cause
            || self.missing_voter_ids != previous.missing_voter_ids
            || self.receives_all_votes != previous.receives_all_votes
    }
}
