//! What each node tells its peers about once a second.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_types::encoding::{decode, decode_prefix, encode};
use nuvale_types::{Digest, NodeId};

use crate::cause::{CauseKind, IMPAIRMENTS};
use crate::measurements::Measurements;

pub const VERSION: &str = env!("CARGO_PKG_VERSION");
/// It has the same peer protocol, and drops a report that has an extension.
const VERSION_WITHOUT_ARCHIVE_ID: &str = "0.3.0";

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
    /// Equal for nodes that share an archive.
    #[borsh(skip)]
    pub archive_id: Option<Digest>,
    /// The digests of the archive's URL and of a random object at it, which differs between servers.
    #[borsh(skip)]
    pub archive_instance_id: Option<(Digest, Digest)>,
    /// The part of `committed_size` that the sender could lose by a restart.
    #[borsh(skip)]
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
            archive_instance_id: measurements.archive_instance_id,
            ..Self::default()
        }
    }

    /// The skipped fields follow as an extension, unless they have their defaults.
    /// `peer_report` is the last report of the recipient.
    pub fn encode_for_peer(&self, peer_report: Option<&Self>) -> Vec<u8> {
        let is_supported = peer_report.is_none_or(|it| it.version != VERSION_WITHOUT_ARCHIVE_ID);
        let extension = (self.archive_id, self.archive_instance_id, self.unwritten_entry_count);
        if is_supported && extension != (None, None, 0) {
            encode(&(self, extension))
        } else {
            encode(self)
        }
    }

    pub fn decode_from_peer(mut bytes: &[u8]) -> Option<Self> {
        let report = decode_prefix(&mut bytes).ok()?;
        let (archive_id, archive_instance_id, unwritten_entry_count) =
            if bytes.is_empty() { (None, None, 0) } else { decode(bytes).ok()? };
        Some(Self { archive_id, archive_instance_id, unwritten_entry_count, ..report })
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

    /// Whether peers should get this report at once if they have `previous`.
    pub fn is_urgent_after(&self, previous: &Self) -> bool {
        self.causes != previous.causes
            || (self.append_rate == 0) != (previous.append_rate == 0)
            || self.missing_voter_ids != previous.missing_voter_ids
            || self.archive_id != previous.archive_id
            || self.archive_instance_id != previous.archive_instance_id
            || self.receives_all_votes != previous.receives_all_votes
    }
}
