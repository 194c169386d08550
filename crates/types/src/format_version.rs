//! The version of an epoch's signed formats and rules (C11).

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::limits::MAX_BATCH_CONTROL_RECORDS;
use crate::recovery::UNPROVED_TAIL_NONCE;
use crate::{BatchHeader, ControlRecord, Header};

/// Selects the encodings and the rules of an epoch. It is the first byte of the epoch's configuration
/// and of each of its headers, and never decreases from one epoch to the next.
///
/// A rule that depends on the version has a predicate here, so that this file lists every difference
/// between the versions. Other code calls the predicate, and compares no versions.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(transparent)]
pub struct FormatVersion(pub u8);

impl FormatVersion {
    /// The only version of releases 0.1.0 to 0.7.0.
    pub const V1: Self = Self(1);
    /// Since release 0.8.0.
    pub const V2: Self = Self(2);
    /// Since release 0.9.0.
    pub const V3: Self = Self(3);
    /// The version of new ledgers, and the highest that this release runs and verifies.
    pub const LATEST: Self = Self::V3;

    pub fn is_supported(self) -> bool {
        (Self::V1..=Self::LATEST).contains(&self)
    }

    /// C12: whether members have names and further keys, digests cover only the root of their list, and
    /// verifiers may skip the epochs that change only members and auditors.
    pub fn has_member_tree(self) -> bool {
        self >= Self::V2
    }

    /// Whether a batch may have the encoding of [`crate::compression`].
    pub fn allows_compressed_batches(self) -> bool {
        self >= Self::V2
    }

    /// Whether an entry that starts with the ledger's marker has an [`crate::Envelope`].
    pub fn has_envelopes(self) -> bool {
        self >= Self::V2
    }

    /// T3: whether the blocks before the ledger's first close record have the times of releases before 0.8.0.
    pub fn may_have_legacy_block_times(self) -> bool {
        self == Self::V1
    }

    /// S4, S8: whether `quorum` votes commit a header's own checkpoint.
    pub fn commits_in_one_round(self) -> bool {
        self >= Self::V2
    }

    /// S8: whether there is an echo round also where `quorum` votes commit without one. It keeps a header
    /// that is dated ahead out of every base (B4).
    pub fn has_echoes_at_every_size(self) -> bool {
        self >= Self::V3
    }

    /// I1 to I6: whether keyed submissions have read versions, the voters decide their conflicts, and blocks
    /// have a [`crate::SkipList`].
    pub fn has_key_conflicts(self) -> bool {
        self >= Self::V3
    }
}

impl Header {
    /// The lowest version that a reader must support to verify this header's block, which has `batches`.
    /// It exceeds `format_version` for an activation, an unproved tail (C6) and a long close record (T1).
    pub fn compute_reader_version<'a>(
        &self,
        batches: impl IntoIterator<Item = &'a BatchHeader>,
    ) -> FormatVersion {
        let mut version = self.format_version;
        for batch in batches {
            if batch.control_records.len() > MAX_BATCH_CONTROL_RECORDS
                || (self.is_recovery() && batch.nonce == UNPROVED_TAIL_NONCE)
            {
                version = version.max(FormatVersion::V2);
            }
            for record in &batch.control_records {
                if let ControlRecord::Configuration(record) = record {
                    version = version.max(record.change.configuration.format_version);
                }
            }
        }
        version
    }
}

impl Default for FormatVersion {
    fn default() -> Self {
        Self::V1
    }
}

impl fmt::Display for FormatVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}
