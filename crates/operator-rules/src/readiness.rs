//! C8: a change needs voting nodes that can commit as soon as its epoch starts.

use std::collections::{BTreeMap, BTreeSet};

use nuvale_types::{Committee, Configuration, FormatVersion, NodeId, NodeIdentity};

/// What a node says about itself in the epoch that the change ends.
#[derive(Clone, Debug)]
pub struct ReportedStatus {
    /// Whether it is active or a standby node. Neither has lost state (R2).
    pub has_rejoined: bool,
    pub committed_size: u64,
    pub max_format_version: FormatVersion,
    /// The nodes that it does not reach or that report a fault, itself included.
    pub unavailable_ids: Vec<NodeId>,
}

pub type ReportedStatuses = BTreeMap<NodeId, ReportedStatus>;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadinessError {
    #[error(
        "node {0} would vote without having been a standby node with these keys and addresses; add \
         it in an earlier change, and let it catch up"
    )]
    NotStandby(NodeId),
    #[error("standby node {0} has not caught up: it does not answer in the current epoch")]
    NoStatus(NodeId),
    #[error("standby node {node_id} has not caught up: it has {actual} of {expected} entries")]
    Behind { node_id: NodeId, actual: u64, expected: u64 },
    #[error("standby node {0} could not vote; `nuvale status` shows the cause")]
    Unavailable(NodeId),
    #[error("standby node {0} reaches no quorum of the new epoch's voting nodes")]
    Disconnected(NodeId),
    #[error(
        "the new epoch needs {quorum} voting nodes, and would have {ready_count}: nodes \
         {unready_ids:?} are unavailable, behind or disconnected, or get new keys or addresses"
    )]
    NoQuorum { quorum: usize, ready_count: usize, unready_ids: Vec<u16> },
    #[error(
        "nodes {node_ids:?} do not report support for format version {version}; upgrade and start \
         them, or demote and stop them"
    )]
    UnsupportedVersion { version: FormatVersion, node_ids: Vec<u16> },
}

/// The part of [`check_readiness`] that no status can change.
pub fn check_promotions(current: &Committee, next: &Configuration) -> Result<(), ReadinessError> {
    let is_unknown = |node: &&NodeIdentity| {
        current.get_voter(node.id).is_err() && current.find_node(node.id) != Some(node)
    };
    next.nodes
        .iter()
        .find(is_unknown)
        .map_or(Ok(()), |node| Err(ReadinessError::NotStandby(node.id)))
}

/// The highest size that more voting nodes claim than may be faulty.
pub fn find_reference_size(current: &Committee, statuses: &ReportedStatuses) -> Option<u64> {
    let voters = current.configuration().nodes.iter();
    let mut sizes: Vec<_> =
        voters.filter_map(|node| Some(statuses.get(&node.id)?.committed_size)).collect();
    sizes.sort_unstable();
    sizes.into_iter().nth_back(current.quorums().max_faulty)
}

/// Every promoted node, and a quorum of the voting nodes of `next`, must be available, have
/// `reference_size` entries, and reach a quorum of such nodes.
pub fn check_readiness(
    current: &Committee,
    next: &Configuration,
    statuses: &ReportedStatuses,
    reference_size: u64,
) -> Result<(), ReadinessError> {
    check_format_version(current, next, statuses)?;
    let is_promoted = |node_id| current.get_voter(node_id).is_err();
    let mut available_ids = BTreeSet::new();
    for node in &next.nodes {
        match check_node(current, node, statuses.get(&node.id), reference_size) {
            Ok(()) => drop(available_ids.insert(node.id)),
            Err(error) if is_promoted(node.id) => return Err(error),
            Err(_) => {}
        }
    }
    check_quorum(next, &available_ids)?;
    let (connected_ids, disconnected_ids): (BTreeSet<_>, _) =
        available_ids.iter().partition(|id| {
            let reached =
                available_ids.iter().filter(|peer| !statuses[id].unavailable_ids.contains(peer));
            reached.count() >= next.get_quorums().quorum
        });
    match disconnected_ids.into_iter().find(|node_id| is_promoted(*node_id)) {
        Some(node_id) => Err(ReadinessError::Disconnected(node_id)),
        None => check_quorum(next, &connected_ids),
    }
}

/// C11: an activation is final, so it needs the support of every node that runs in both epochs. A standby
/// node that does not answer is exempt: no quorum needs it, and J5 may forbid its removal.
fn check_format_version(
    current: &Committee,
    next: &Configuration,
    statuses: &ReportedStatuses,
) -> Result<(), ReadinessError> {
    let version = next.format_version;
    let lacks_support = |node_id: &NodeId| {
        let is_voter = next.nodes.iter().any(|node| node.id == *node_id);
        statuses.get(node_id).map_or(is_voter, |status| status.max_format_version < version)
    };
    let node_ids = next.iter_all_nodes().map(|node| node.id).filter(lacks_support);
    let node_ids = Vec::from_iter(node_ids.map(|node_id| node_id.0));
    if version == current.format_version() || node_ids.is_empty() {
        return Ok(());
    }
    Err(ReadinessError::UnsupportedVersion { version, node_ids })
}

fn check_node(
    current: &Committee,
    node: &NodeIdentity,
    status: Option<&ReportedStatus>,
    expected: u64,
) -> Result<(), ReadinessError> {
    let node_id = node.id;
    if current.find_node(node_id) != Some(node) {
        return Err(ReadinessError::NotStandby(node_id));
    }
    let status = status.ok_or(ReadinessError::NoStatus(node_id))?;
    if status.committed_size < expected {
        return Err(ReadinessError::Behind { node_id, actual: status.committed_size, expected });
    }
    let is_available = status.has_rejoined && !status.unavailable_ids.contains(&node_id);
    is_available.then_some(()).ok_or(ReadinessError::Unavailable(node_id))
}

fn check_quorum(next: &Configuration, ready_ids: &BTreeSet<NodeId>) -> Result<(), ReadinessError> {
    let (ready_count, quorum) = (ready_ids.len(), next.get_quorums().quorum);
    let unready = next.nodes.iter().filter(|node| !ready_ids.contains(&node.id));
    let unready_ids = unready.map(|node| node.id.0).collect();
    (ready_count >= quorum).then_some(()).ok_or(ReadinessError::NoQuorum {
        quorum,
        ready_count,
        unready_ids,
    })
}
