//! The version of an epoch's signed formats and rules (C11).

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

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
    /// The version of new ledgers, and the highest that this release runs and verifies.
    pub const LATEST: Self = Self::V2;

    pub fn is_supported(self) -> bool {
        (Self::V1..=Self::LATEST).contains(&self)
    }

    /// T3: whether the blocks before the ledger's first close record have the times of releases before 0.8.0.
    pub fn may_have_legacy_block_times(self) -> bool {
        self == Self::V1
    }

    /// Whether a client that cannot verify evidence with omitted headers gets the other evidence alone.
    /// Otherwise it gets all, and fails.
    pub fn hides_distant_evidence_from_old_clients(self) -> bool {
        self == Self::V1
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
