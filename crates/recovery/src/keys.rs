//! C5: which keys the configuration of a plan may keep.

use std::collections::BTreeMap;

use nuvale_types::{Configuration, Epoch, EpochChain, NodeId};

use crate::{Refusal, ReportKind};

/// `next` may keep the keys of a voting node only if its report is complete. Any other may have lost state,
/// and then cannot vote for a first commit with its old keys (R3).
pub(crate) fn check_retired_keys(
    current: &Configuration,
    next: &Configuration,
    kinds: &BTreeMap<NodeId, ReportKind>,
) -> Result<(), Refusal> {
    for old in &current.nodes {
        let cause = match kinds.get(&old.id) {
            Some(ReportKind::Complete) => continue,
            Some(ReportKind::Unproved) => "has no counter that proves its log complete",
            None => "has no report",
        };
        let mut nodes = next.iter_all_nodes();
        if nodes.any(|node| node.enclave_key == old.enclave_key || node.host_key == old.host_key) {
            return Err(Refusal::KeptKeys { node_id: old.id, cause });
        }
    }
    Ok(())
}

/// `next` takes the number of `dropped_epoch`, so a signature of a dropped epoch would be valid in a new one
/// if they shared a node's key.
pub(crate) fn check_dropped_keys(
    known_epochs: &EpochChain,
    dropped_epoch: Epoch,
    next: &Configuration,
) -> Result<(), Refusal> {
    // C12: a skipped epoch has the nodes of the known one before it.
    let first_dropped = known_epochs.get_certifiers(dropped_epoch)?;
    let later = known_epochs.iter_committees().filter(|it| it.epoch() > dropped_epoch);
    let dropped = std::iter::once(&first_dropped).chain(later);
    let kept = dropped.flat_map(|committee| &committee.configuration().nodes).find_map(|old| {
        let mut nodes = next.iter_all_nodes();
        nodes.find(|node| node.enclave_key == old.enclave_key || node.host_key == old.host_key)
    });
    let cause = "has the keys of a voter of a dropped epoch";
    kept.map_or(Ok(()), |node| Err(Refusal::KeptKeys { node_id: node.id, cause }))
}

/// A node with lost state votes only after a commit (R3), so `next` needs a quorum without the standby
/// nodes that keep their enclave keys and have no complete report.
pub(crate) fn check_promoted_counters(
    current: &Configuration,
    next: &Configuration,
    kinds: &BTreeMap<NodeId, ReportKind>,
) -> Result<(), Refusal> {
    let mut unconfirmed = next.nodes.iter().filter(|node| {
        current.standby_nodes.iter().any(|old| old.enclave_key == node.enclave_key)
            && kinds.get(&node.id) != Some(&ReportKind::Complete)
    });
    let spare_count = next.nodes.len().saturating_sub(next.get_quorums().quorum);
    unconfirmed.nth(spare_count).map_or(Ok(()), |node| Err(Refusal::UnconfirmedCounter(node.id)))
}
