//! The result of an audit.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_types::{BlockTime, Checkpoint, EpochChain, NodeId, Position, VerifiedEvidence};

use crate::{AuditCheckpoint, RangeSummary};

#[derive(Debug)]
pub struct Report {
    /// The prefix that passed every check.
    pub verified: Totals,
    /// The part of `verified` that an earlier audit covered and this one skipped.
    pub skipped: Totals,
    pub copies: Vec<CopySummary>,
    /// Bad responses after which the audit continued on another node.
    pub node_defects: Vec<NodeDefect>,
    /// The first positions at which a block is dated before its predecessor.
    pub backward_time_positions: Vec<u64>,
    /// The expected cutoffs whose last entries have no block time in the audited blocks.
    pub unchecked_cutoffs: Vec<BlockTime>,
    /// For [`Audit::times`](crate::Audit::times), unless the audit has a finding.
    pub range: Option<RangeSummary>,
    /// The epochs that the longest copy proves.
    pub epochs: EpochChain,
    /// Where a later audit can resume, or the first defect.
    pub outcome: Result<AuditCheckpoint, Finding>,
}

impl Report {
    /// The valid entries beyond `verified`, in the copy that has the most.
    pub fn count_uncertified_entries(&self) -> u64 {
        let ends = self.copies.iter().map(|copy| copy.entry_count + copy.uncertified_entry_count);
        ends.max().unwrap_or(0).saturating_sub(self.verified.checkpoint.size)
    }

    /// Whether the copies show that acknowledged entries may follow `verified`.
    pub fn may_be_incomplete(&self) -> bool {
        let size = self.verified.checkpoint.size;
        let mut longest_copies = self.copies.iter().filter(|copy| copy.entry_count >= size);
        self.count_uncertified_entries() > 0
            || longest_copies.all(|copy| {
                copy.has_torn_tail
                    || copy.lacks_attachments
                    || copy.lacks_later_segments
                    || copy.is_archive
            })
    }
}

#[derive(Clone, Debug)]
pub struct NodeDefect {
    /// Absent if the records came from any node. The description then names their senders.
    pub node_id: Option<NodeId>,
    pub finding: Finding,
}

/// A prefix of the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Totals {
    pub checkpoint: Checkpoint,
    pub payload_byte_count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CopySummary {
    pub name: String,
    pub entry_count: u64,
    /// Entries in the last logged blocks, which pass every check but that of a certificate.
    pub uncertified_entry_count: u64,
    /// Whether the log ends in an incomplete write (R5).
    pub has_torn_tail: bool,
    /// Whether release 0.3.0 may have left the last blocks in a counter file that the audit has not read (S3).
    pub lacks_attachments: bool,
    /// Whether the last record says that the log continues in another segment.
    pub lacks_later_segments: bool,
    /// An archive lacks the newest segments.
    pub is_archive: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct Progress {
    pub totals: Totals,
    /// An estimate from 0 to 1.
    pub fraction: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FindingKind {
    /// A checksum is wrong, or a segment is missing or misplaced.
    Damaged,
    /// A hash, signature, sequence number or certificate is wrong.
    Invalid,
    /// A copy ends before a receipt or an earlier audit.
    Truncated,
    /// Valid certificates commit different ledgers.
    Fork,
    /// A receipt or a copy has blocks that a recovery has dropped, as its operators have signed that it may.
    LostTail,
    /// A cutoff proof contradicts the ledger's checkpoints or block times.
    FalseCutoff,
    /// The signed counts of a statement differ from the ledger's.
    FalseStatement,
}

impl fmt::Display for FindingKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Damaged => "damaged",
            Self::Invalid => "invalid",
            Self::Truncated => "truncated",
            Self::Fork => "fork",
            Self::LostTail => "lost_tail",
            Self::FalseCutoff => "false_cutoff",
            Self::FalseStatement => "false_statement",
        })
    }
}

#[derive(Clone, Debug, thiserror::Error)]
#[error("the first bad position is {position} ({kind}): {description}")]
pub struct Finding {
    pub kind: FindingKind,
    pub position: Position,
    pub description: String,
    /// P5: for a fork, one proof per node and kind of conflict.
    pub evidence: Vec<VerifiedEvidence>,
}

impl Finding {
    pub(crate) fn new(kind: FindingKind, position: u64, description: String) -> Self {
        Self { kind, position: Position(position), description, evidence: Vec::new() }
    }
}
