use nuvale_types::{Epoch, Height, NodeId, VerifyError, View};

/// Why the survivors' reports do not determine a chain.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RebuildError {
    #[error(
        "the committed chain of node {0} conflicts with that of another survivor: the ledger has \
         forked, so more than max_faulty enclaves are broken"
    )]
    ConflictingCommits(NodeId),
    #[error("node {node_id} reports an invalid block at height {height}: {error}")]
    InvalidBlock { node_id: NodeId, height: Height, error: VerifyError },
    #[error(
        "node {node_id} reports that it committed the configuration record at height {height}, and \
         omits the epoch that the record starts"
    )]
    HiddenEpoch { node_id: NodeId, height: Height },
    #[error(
        "node {node_id} reports stream heads with which the certified block at height {height} \
         does not give its checkpoint"
    )]
    FalseStreamHeads { node_id: NodeId, height: Height },
    #[error(
        "node {node_id} reports other stream heads or keys at height {height} than nodes {others:?}, which \
         are more than the {max_faulty_count} whose reports may be false"
    )]
    OutnumberedStreamHeads {
        node_id: NodeId,
        height: Height,
        others: Vec<u16>,
        max_faulty_count: usize,
    },
    #[error(
        "the groups of nodes {groups:?} report different stream heads or keys at height {height}, and the \
         reports do not show which are true; leave out none of them: start the survivors so that \
         the others catch up, stop them, and export all reports again"
    )]
    DisputedStreamHeads { height: Height, groups: Vec<Vec<u16>> },
    #[error(
        "only the reports of nodes {node_ids:?} reach the start of epoch {epoch}, and \
         {max_faulty_count} may be false, so its stream heads are unconfirmed; leave out none of \
         them: start the survivors so that the others catch up, stop them, and export all reports again"
    )]
    UnconfirmedStreamHeads { epoch: Epoch, node_ids: Vec<u16>, max_faulty_count: usize },
    #[error(
        "no report has the committed header at height {0}, so every report that reaches that \
         height is incomplete"
    )]
    MissingHeader(Height),
    #[error(
        "node {node_id} has logged no certificate since it joined from a snapshot, and the other \
         reports do not confirm that snapshot's block"
    )]
    UnconfirmedSnapshot { node_id: NodeId },
    #[error("node {node_id} proposed two blocks at height {height} of view {view}")]
    EquivocatingLeader { node_id: NodeId, view: View, height: Height },
    #[error(
        "the survivors' data is ambiguous: node {leader_id} proposed two blocks at height {height} \
         of view {view}, which nodes {first_holders:?} and {second_holders:?} hold, and either \
         may have been acknowledged; add the report of another node or, if node {leader_id} has no \
         report, pass each member's newest receipt with --receipts"
    )]
    Ambiguous {
        leader_id: NodeId,
        view: View,
        height: Height,
        first_holders: Vec<u16>,
        second_holders: Vec<u16>,
    },
}

impl RebuildError {
    /// The survivor that the error shows to be faulty. A rebuild without its report is safe.
    pub fn find_faulty_survivor(&self) -> Option<NodeId> {
        match *self {
            Self::InvalidBlock { node_id, .. }
            | Self::UnconfirmedSnapshot { node_id }
            | Self::HiddenEpoch { node_id, .. }
            | Self::FalseStreamHeads { node_id, .. }
            | Self::OutnumberedStreamHeads { node_id, .. }
            | Self::EquivocatingLeader { node_id, .. } => Some(node_id),
            _ => None,
        }
    }
}
