//! C5 and C6: which nodes count as survivors, and which plans operators may sign.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_consensus::{get_min_survivor_count, lacks_last_vote};
use nuvale_enclave::Counter;
use nuvale_execution::Recovered;
use nuvale_types::{
    Committee, Configuration, Epoch, EpochChain, Height, NodeId, RecoveryPlan, VerifiedCertificate,
    View,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
pub enum ReportKind {
    Ordinary = 1,
    /// The node may have lost state, and then cannot vote for a first commit with its old keys (R3).
    CounterIgnored = 2,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SurvivorError {
    #[error(
        "its counter was lost or restored, and it has not voted since; leave it out, or pass \
         --ignore-counter if its data directory was neither wiped nor restored"
    )]
    LostCounter,
    #[error(
        "its log was wiped or restored: it certifies height {height} of epoch {epoch}, and lacks what \
         its enclave has signed up to view {counter_view} of epoch {counter_epoch}; leave it out"
    )]
    IncompleteLog { epoch: Epoch, height: Height, counter_epoch: Epoch, counter_view: View },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PlanError {
    #[error(
        "node {node_id} {cause}, so its keys must be retired with --remove, --replace or --rekey"
    )]
    KeptKeys { node_id: NodeId, cause: &'static str },
    #[error(
        "the new epoch cannot start without standby node {0}, which may have lost its counter: add \
         its report, or give it new keys with --rekey"
    )]
    UnconfirmedCounter(NodeId),
    #[error("the survivors' logs do not reach epoch {0}, which is known to have started")]
    ConflictingEpoch(Epoch),
}

/// Only the counter shows a wipe or a restore (R4). A node that has lost state may have caught up,
/// and still lack the last blocks that it voted for.
pub fn check_counter(counter: &Counter, recovered: &Recovered) -> Result<(), SurvivorError> {
    if counter.has_lost_state {
        return Err(SurvivorError::LostCounter);
    }
    let (epoch, height) = recovered.state.get_epoch_and_height();
    let (counter_epoch, counter_view) = (counter.epoch, counter.view);
    (counter_epoch <= epoch && !lacks_last_vote(recovered, counter))
        .then_some(())
        .ok_or(SurvivorError::IncompleteLog { epoch, height, counter_epoch, counter_view })
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the logs of nodes {0:?} lack blocks for which a certificate has their votes, so too few survivors \
     have complete logs; export their newest data directories, or add the reports of other nodes"
)]
pub struct UnloggedVotesError(Vec<u16>);

/// S3: a node logs a block before it votes, so its vote in a certificate shows an earlier copy of its log
/// even without its counter. Such a report does not count toward the survivors of `committee`. Returns
/// the IDs of those nodes.
pub fn check_logged_votes(
    committee: &Committee,
    reports: &BTreeMap<NodeId, Recovered>,
    other_certificates: &[VerifiedCertificate],
) -> Result<Vec<u16>, UnloggedVotesError> {
    let lacks_vote = |&(node_id, report): &(&NodeId, &Recovered)| {
        let blocks =
            report.uncommitted_blocks.iter().map(|it| (it.block.header.epoch, it.id.height));
        // C6 has its own rule for a log that has no certificate since its snapshot.
        if report.state.certificate().is_none() && report.state.tip().height > Height(0) {
            return false;
        }
        let log_end = blocks.fold(report.state.get_epoch_and_height(), Ord::max);
        let logged_blocks = report.uncommitted_blocks.iter().map(|it| &it.block);
        let last_view = logged_blocks.chain(&report.recent_blocks).map(|it| it.header.view).max();
        let certificates = reports.values().filter_map(|it| it.state.certificate());
        certificates.chain(other_certificates).any(|certificate| {
            // A later view may have discarded the voted block, but none that its certificate commits.
            let logged_height = match last_view > Some(certificate.header.view) {
                true => certificate.committed_block().height,
                false => certificate.header.height,
            };
            certificate.header.epoch == committee.epoch()
                && !certificate.header.is_recovery()
                && (committee.epoch(), logged_height) > log_end
                && certificate.votes.iter().any(|vote| vote.node_id == *node_id)
        })
    };
    let node_ids = Vec::from_iter(reports.iter().filter(lacks_vote).map(|(id, _)| id.0));
    let has_enough = reports.len() - node_ids.len() >= get_min_survivor_count(committee);
    if has_enough { Ok(node_ids) } else { Err(UnloggedVotesError(node_ids)) }
}

/// `next` may keep the keys of a voting node only if `kinds` has an ordinary report of it.
pub fn check_retired_keys(
    current: &Configuration,
    next: &Configuration,
    kinds: &BTreeMap<NodeId, ReportKind>,
) -> Result<(), PlanError> {
    for old in &current.nodes {
        let cause = match kinds.get(&old.id) {
            Some(ReportKind::Ordinary) => continue,
            Some(ReportKind::CounterIgnored) => "was exported with --ignore-counter",
            None => "has no report",
        };
        let mut nodes = next.iter_all_nodes();
        if nodes.any(|node| node.enclave_key == old.enclave_key || node.host_key == old.host_key) {
            return Err(PlanError::KeptKeys { node_id: old.id, cause });
        }
    }
    Ok(())
}

/// A node with lost state votes only after a commit (R3), so `next` needs a quorum without the standby
/// nodes that keep their enclave keys and have no ordinary report in `kinds`.
pub fn check_promoted_counters(
    current: &Configuration,
    next: &Configuration,
    kinds: &BTreeMap<NodeId, ReportKind>,
) -> Result<(), PlanError> {
    let mut unconfirmed = next.nodes.iter().filter(|node| {
        current.standby_nodes.iter().any(|old| old.enclave_key == node.enclave_key)
            && kinds.get(&node.id) != Some(&ReportKind::Ordinary)
    });
    let spare_count = next.nodes.len().saturating_sub(next.get_quorums().quorum);
    unconfirmed.nth(spare_count).map_or(Ok(()), |node| Err(PlanError::UnconfirmedCounter(node.id)))
}

/// A plan for an epoch that has ended must start the same successor.
pub fn check_known_epochs(plan: &RecoveryPlan, known_epochs: &EpochChain) -> Result<(), PlanError> {
    match known_epochs.get_committee(plan.header.epoch.next()) {
        Ok(known) if known.genesis_block().checkpoint != plan.header.checkpoint => {
            Err(PlanError::ConflictingEpoch(known.epoch()))
        }
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use nuvale_execution::fixtures::Branch;
    use nuvale_types::fixtures::{build_certificate, build_committee};

    use super::*;

    #[test]
    fn a_log_is_outdated_without_a_voted_block_unless_it_has_a_later_view() {
        let committee = build_committee(7, 1);
        let prefix = Branch::new(committee.clone()).add_entries(&["first", "prepared"]);
        let voted = prefix.add_entries(&["uncommitted"]).add_pipelined_entry("voted");
        let certificate = build_certificate(&committee, *voted.find_tip_header().unwrap(), 5);
        let certificates = [certificate.verify(&committee).unwrap()];
        let later_view = prefix.enter_view(View(2)).add_entries(&["fork"]);
        let logs = [&voted, &voted, &later_view, &prefix].map(Branch::replay_log);
        let reports = (0..).map(NodeId).zip(logs).collect();
        assert_eq!(check_logged_votes(&committee, &reports, &certificates), Ok(vec![3]));
    }
}
