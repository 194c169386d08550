//! What keeps a node from its role. `docs/operate/runbooks.md` has the action for each kind.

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
    AwaitingQuorum,
    HistoryMissing,
    DataDamaged,
    ArchiveFailing,
    ClockWrong,
    BlockTimeAhead,
    KeyIndexIncomplete,
    StatementStoreBlocked,
}

/// A cause despite which a node votes. Every other cause makes it unavailable.
pub(crate) struct Impairment {
    pub kind: CauseKind,
    /// The summary continues it with "on nodes 1, 2".
    pub description: &'static str,
    /// A heading of `docs/operate/runbooks.md`.
    pub runbook: &'static str,
}

pub(crate) const IMPAIRMENTS: &[Impairment] = &[
    Impairment {
        kind: CauseKind::StatementStoreBlocked,
        description: "The statement store is blocked",
        runbook: "Node not ready",
    },
    Impairment {
        kind: CauseKind::ArchiveFailing,
        description: "The archive is failing",
        runbook: "Archive failing",
    },
    Impairment {
        kind: CauseKind::HistoryMissing,
        description: "History is missing",
        runbook: "Incomplete copies",
    },
    Impairment {
        kind: CauseKind::DataDamaged,
        description: "Data awaits repair",
        runbook: "Incomplete copies",
    },
    Impairment {
        kind: CauseKind::KeyIndexIncomplete,
        description: "The index of idempotency keys is incomplete",
        runbook: "Incomplete key index",
    },
    Impairment {
        kind: CauseKind::ClockWrong,
        description: "The clock differs from the cluster's",
        runbook: "Wrong clocks",
    },
    Impairment {
        kind: CauseKind::BlockTimeAhead,
        description: "Block times are ahead of the clock",
        runbook: "Wrong clocks",
    },
];

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Cause {
    pub kind: CauseKind,
    pub message: String,
}

impl CauseKind {
    pub(crate) fn is_impairment(self) -> bool {
        IMPAIRMENTS.iter().any(|impairment| impairment.kind == self)
    }

    /// Whether a node with this cause may be unable to supply some committed entry. If the cause is an
    /// impairment, the node is ready as long as enough other nodes have complete copies.
    pub(crate) fn is_copy_incomplete(self) -> bool {
        use CauseKind::*;
        matches!(
            self,
            DiskUnavailable | CatchingUp | Lagging | AwaitingQuorum | HistoryMissing | DataDamaged
        )
    }

    pub fn with_message(self, message: impl Into<String>) -> Cause {
        Cause { kind: self, message: message.into() }
    }
}
