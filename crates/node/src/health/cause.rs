//! Why a node is not ready. `docs/runbooks.md` has the action for each kind.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use strum::{IntoStaticStr, VariantArray};

/// The name is the `cause` label of `nuvale_not_ready`. Peers exchange the index, so new kinds go last.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    IntoStaticStr,
    VariantArray,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum CauseKind {
    Starting,
    Removed,
    ConsensusBlocked,
    DiskUnavailable,
    EnclaveUnavailable,
    Disconnected,
    CatchingUp,
    Rejoining,
    Lagging,
    VotesNotCounted,
    NoQuorum,
    CommitsStalled,
    DiskFull,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Cause {
    pub kind: CauseKind,
    pub message: String,
}

impl CauseKind {
    pub fn with_message(self, message: impl Into<String>) -> Cause {
        Cause { kind: self, message: message.into() }
    }
}
