//! Why [`crate::plan_recovery`] gives no plan. Each message says how to proceed.

use nuvale_types::{Epoch, Height, NodeId, VerifyError};

use crate::RebuildError;

/// The error of [`crate::PlanOptions::edit_configuration`].
pub type EditError = Box<dyn std::error::Error + Send + Sync>;

#[derive(Debug, thiserror::Error)]
pub enum Refusal {
    #[error(
        "the report {name:?} is not signed by the host key of node {node_id} of epoch {epoch}; if a rotation \
         of that node's keys is unfinished, run `nuvale keygen activate` there and export again, and otherwise leave it out"
    )]
    WrongSigner { name: String, node_id: NodeId, epoch: Epoch },
    #[error(
        "format version 3 needs 1,024 consecutive stream IDs that no member uses; omit --format-version"
    )]
    NoFreeKeyedStreams,
    #[error("node {node_id} has two reports, {:?} and {:?}", names[0], names[1])]
    DuplicateReport { node_id: NodeId, names: [String; 2] },
    #[error("cannot use the epoch proofs of the report {name:?}")]
    InvalidEpochProof { name: String, source: VerifyError },
    #[error(
        "the report {name:?} may precede the recovery that ended epoch {epoch}; leave it out, or if its \
         node has survived, give that node the newest cluster.epochs.json and export it again"
    )]
    StaleReport { name: String, node_id: NodeId, epoch: Epoch },
    #[error("leave out the report {name:?}, and treat node {node_id} as compromised")]
    FalseReport { name: String, node_id: NodeId, source: RebuildError },
    /// A wiped log gives it too, so it is no sign of a compromise.
    #[error("leave out the report {name:?}")]
    UnconfirmedSnapshot { name: String, node_id: NodeId, source: RebuildError },
    #[error("cannot rebuild the chain")]
    Rebuild(#[source] RebuildError),
    #[error(
        "the report {name:?} certifies {size} entries at height {height} of epoch {epoch}, and the \
         rebuilt chain lacks that block, so too many survivors have incomplete logs; do not leave that \
         report out: start node {node_id} and the survivors so that they catch up, stop them, and export \
         all reports again"
    )]
    VoidedReport { name: String, node_id: NodeId, epoch: Epoch, height: Height, size: u64 },
    #[error(
        "{0}. If that is impossible, pass --accept-unproved-tail: the operators then sign that the \
         newest acknowledged entries may be lost, which clients and audits report"
    )]
    UnprovedTail(UnprovedTail),
    #[error(
        "node {node_id} {cause}, so its keys must be retired with --remove, --replace or --rekey"
    )]
    KeptKeys { node_id: NodeId, cause: &'static str },
    #[error(
        "the plan drops a change that has revoked or suspended these keys, so repeat it with --revoke, \
         --rekey, --remove-key, --suspend or --remove:{0}"
    )]
    RevokedKeys(String),
    #[error(
        "the plan drops a change of members, and no input lists the resulting members: pass --cluster \
         with a newer cluster.epochs.json, or make exactly that change, or pass --suspend member:ID \
         for each of the members {0:?}, and resume their valid keys after the recovery"
    )]
    UnknownMemberChanges(Vec<u32>),
    #[error(
        "the new epoch cannot start without standby node {0}, which may have lost its counter: add \
         its report, or give it new keys with --rekey"
    )]
    UnconfirmedCounter(NodeId),
    #[error("the plan that started epoch {0} has another chain; pass the reports of that plan")]
    OtherChain(Epoch),
    #[error(
        "the new epoch could not start, because it removes nodes {0:?}, which alone can end the old \
         one; keep one of them, with --rekey if its keys must be retired"
    )]
    NoChainHolder(Vec<u16>),
    #[error(
        "{0}; add the report of a node that has them, and keep that node, or export again if an \
         archive was skipped or unreachable, or pass --accept-lost-history"
    )]
    LostHistory(String),
    #[error(
        "the plan removes node {0}, whose history no remaining node has read, so it may have the only \
         intact copy; keep it as a standby node with --demote, and remove it once appends have resumed, \
         or export the remaining nodes with --verify-history"
    )]
    UnreadHistory(NodeId),
    #[error("leave out the report {name:?}, which has an invalid boundary of its missing history")]
    InvalidBoundary { name: String, source: VerifyError },
    #[error(transparent)]
    Boundary(#[from] crate::BoundaryError),
    #[error(
        "a loss needs the reports of at least {required} voting nodes that have reached epoch {epoch}"
    )]
    TooFewHistoryReports { required: usize, epoch: Epoch },
    #[error(transparent)]
    InvalidEdit(EditError),
    #[error("the change is refused")]
    InvalidChange(#[from] VerifyError),
}

/// Why the reports do not prove that a plan keeps every acknowledged entry.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UnprovedTail {
    #[error(
        "epoch {epoch} has {actual} survivors, expected at least {required}: the other nodes alone could \
         have acknowledged entries that no survivor holds{}; add the reports of its other voters",
        describe_uncounted(unproved_ids, outdated_ids)
    )]
    TooFewSurvivors {
        epoch: Epoch,
        actual: usize,
        required: usize,
        /// The voters with a [`crate::ReportKind::Unproved`].
        unproved_ids: Vec<u16>,
        /// The voters whose logs lack a block for which another report or a receipt has their vote.
        outdated_ids: Vec<u16>,
    },
    #[error(
        "a receipt in {name:?} certifies {size} entries at height {height} of epoch {epoch}, and the \
         rebuilt chain lacks that block, so too many survivors have incomplete logs; add the report of \
         a node that has it"
    )]
    VoidedReceipt { name: String, epoch: Epoch, height: Height, size: u64 },
    #[error(
        "the survivors' logs do not reach epoch {0}, which is known to have started, so a plan drops \
         that epoch and all later ones, with their changes of members and keys; add the report of a \
         node that has reached it"
    )]
    DroppedEpoch(Epoch),
    /// A [`RebuildError::Ambiguous`].
    #[error("{0}")]
    Fork(RebuildError),
}

fn describe_uncounted(unproved_ids: &[u16], outdated_ids: &[u16]) -> String {
    let causes = [
        (unproved_ids, "have no counter that proves them complete"),
        (outdated_ids, "lack blocks for which a certificate has their votes"),
    ];
    let causes = causes.into_iter().filter(|(node_ids, _)| !node_ids.is_empty());
    causes
        .map(|(node_ids, cause)| format!(", and the logs of nodes {node_ids:?} {cause}"))
        .collect()
}
