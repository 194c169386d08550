//! What each node tells its peers about once a second.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_types::{ArchiveId, NodeId};

use crate::cause::{CauseKind, IMPAIRMENTS};
use crate::measurements::Measurements;

pub const VERSION: &str = env!("CARGO_PKG_VERSION");

/// The sender's own claims. No rule of the protocol reads them.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HealthReport {
    pub version: String,
    /// What keeps the sender from its role, whatever the other nodes do.
    pub causes: Vec<CauseKind>,
    pub committed_size: u64,
    /// Entries per second that the sender has committed lately.
    pub append_rate: u64,
    /// Connected voters that report no cause, and whose votes the sender has not been counting.
    pub missing_voter_ids: BTreeSet<NodeId>,
    /// False for a follower that sees only the votes in certificates.
    pub receives_all_votes: bool,
    /// `None` if all data is on the sender's own disk.
    pub archive_id: Option<ArchiveId>,
    /// The part of `committed_size` that the sender could lose by a restart.
    pub unwritten_entry_count: u64,
}

impl HealthReport {
    /// The report of a node that has seen no append and misses no vote.
    pub fn new(measurements: &Measurements) -> Self {
        Self {
            version: VERSION.to_owned(),
            causes: measurements.list_causes().iter().map(|cause| cause.kind).collect(),
            committed_size: measurements.committed_size,
            archive_id: measurements.archive_id,
            ..Self::default()
        }
    }

    pub fn get_durable_size(&self) -> u64 {
        self.committed_size.saturating_sub(self.unwritten_entry_count)
    }

    /// The first cause that keeps the sender from voting.
    pub fn find_unavailability(&self) -> Option<CauseKind> {
        self.causes.iter().copied().find(|kind| !kind.is_impairment())
    }

    pub(crate) fn list_impairments(&self) -> Vec<CauseKind> {
        let kinds = IMPAIRMENTS.iter().map(|impairment| impairment.kind);
        kinds.filter(|kind| self.causes.contains(kind)).collect()
    }

    pub(crate) fn has_complete_copy(&self) -> bool {
        !self.causes.iter().any(|kind| kind.is_copy_incomplete())
    }

    /// The same report for a peer of release 0.8.0, which discards one with a cause that it does not know.
    pub fn replace_new_causes(&self) -> Self {
        let replace_cause = |&kind| match kind {
            CauseKind::KeyIndexIncomplete => Some(CauseKind::HistoryMissing),
            CauseKind::StatementStoreBlocked => None,
            kind => Some(kind),
        };
        Self { causes: self.causes.iter().filter_map(replace_cause).collect(), ..self.clone() }
    }

    /// Whether peers should get this report at once if they have `previous`.
    pub fn is_urgent_after(&self, previous: &Self) -> bool {
        self.causes != previous.causes
            || (self.append_rate == 0) != (previous.append_rate == 0)
            || self.missing_voter_ids != previous.missing_voter_ids
            || self.archive_id != previous.archive_id
            || self.receives_all_votes != previous.receives_all_votes
    }
}
