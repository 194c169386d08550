//! Derives the state after the highest block that a report certifies.
//!
//! No certificate covers the stream heads or the key window, so they count only if an honest report must be among those
//! that give them. A report gives them if the certified blocks lead from its state to that block,
//! through any number of epochs. An honest report does if its node has voted for the block.

use std::sync::Arc;

use nuvale_execution::{Commit, CommittedState, ExecutedBlock, FullBlock, Recovered};
use nuvale_types::{Certificate, ControlRecord, Height, NodeId, VerifiedCertificate};

use super::{RebuildError, ReportedBlocks, Survivors, get_min_survivor_count};

/// The survivors whose reports give one state.
struct Group {
    state: CommittedState,
    node_ids: Vec<NodeId>,
}

impl Group {
    fn list_ids(&self) -> Vec<u16> {
        self.node_ids.iter().map(|node_id| node_id.0).collect()
    }
}

pub(super) fn derive_state(
    survivors: &Survivors,
    reported: &ReportedBlocks,
) -> Result<CommittedState, RebuildError> {
    let states = survivors.values().map(|survivor| &survivor.state);
    let highest = states.filter(|state| is_tip_certified(state)).max_by_key(|state| {
        let certified = state.certificate().map(|known| (known.header.epoch, known.header.view));
        (state.committee().epoch(), state.tip().height, certified)
    });
    let epoch = highest.map(|state| state.committee().epoch());
    check_snapshots(survivors, |snapshot| Some(snapshot.committee().epoch()) <= epoch)?;
    let highest = highest.expect("there is a survivor");
    for (&node_id, survivor) in survivors {
        check_committed_chain(node_id, &survivor.state, highest, reported)?;
    }
    check_epoch_is_open(survivors, highest, reported)?;

    let (mut groups, mut window_groups) = (Vec::new(), Vec::new());
    for (&node_id, survivor) in survivors {
        let Some(state) = advance_state(node_id, survivor.state.clone(), highest, reported)? else {
            continue;
        };
        add_to_group(&mut groups, node_id, &state, |other| {
            (other.streams(), other.close_state()) == (state.streams(), state.close_state())
        });
        // J7: a log that was replayed past a loss has no window, and its report is incomplete.
        if state.key_window().is_some() {
            let is_equal = |other: &CommittedState| other.key_window() == state.key_window();
            add_to_group(&mut window_groups, node_id, &state, is_equal);
        }
    }
    let max_faulty_count =
        survivors.len().saturating_sub(get_min_survivor_count(highest.committee()));
    let group = select_group(groups, max_faulty_count)?;
    // A voter whose report does not reach the block is faulty, unless it has joined above that block.
    let is_witness = |id: &&NodeId| {
        group.node_ids.contains(id)
            || has_voted_for_tip(**id, highest)
                && survivors[id].state.get_epoch_and_height() <= highest.get_epoch_and_height()
    };
    if survivors.keys().filter(is_witness).count() <= max_faulty_count {
        let (epoch, node_ids) = (highest.committee().epoch(), group.list_ids());
        return Err(RebuildError::UnconfirmedStreamHeads { epoch, node_ids, max_faulty_count });
    }
    if window_groups.is_empty() {
        return Ok(group.state);
    }
    // One of those witnesses is true and complete, so a window that no report contradicts is true.
    let key_window = select_group(window_groups, max_faulty_count)?.state.key_window().cloned();
    Ok(group.state.with_key_window(key_window))
}

fn add_to_group(
    groups: &mut Vec<Group>,
    node_id: NodeId,
    state: &CommittedState,
    is_equal: impl Fn(&CommittedState) -> bool,
) {
    match groups.iter_mut().find(|group| is_equal(&group.state)) {
        Some(group) => group.node_ids.push(node_id),
        None => groups.push(Group { state: state.clone(), node_ids: vec![node_id] }),
    }
}

/// An adopted snapshot has no certificate (J1).
fn is_tip_certified(state: &CommittedState) -> bool {
    find_current_certificate(state).is_some() || state.tip() == state.committee().genesis_block()
}

/// Names a report whose state has no certificate, and fails `is_confirmed`.
pub(super) fn check_snapshots(
    survivors: &Survivors,
    is_confirmed: impl Fn(&CommittedState) -> bool,
) -> Result<(), RebuildError> {
    survivors.iter().try_for_each(|(&node_id, Recovered { state, .. })| {
        let is_valid = is_tip_certified(state) || is_confirmed(state);
        is_valid.then_some(()).ok_or(RebuildError::UnconfirmedSnapshot { node_id })
    })
}

/// Whether the certificate that commits the state's tip has a vote of the node's current key.
fn has_voted_for_tip(node_id: NodeId, state: &CommittedState) -> bool {
    let certificate = match (find_current_certificate(state), state.epochs().proofs().last()) {
        (Some(certificate), _) => certificate.as_shared(),
        (None, Some(proof)) if !proof.certificate.header.is_recovery() => &proof.certificate,
        (None, _) => return false,
    };
    let find_key = |epoch| {
        let voter = state.epochs().get_committee(epoch).ok()?.get_voter(node_id).ok()?;
        Some(&voter.enclave_key)
    };
    certificate.has_vote_of(node_id)
        && find_key(certificate.header.epoch) == find_key(state.committee().epoch())
}

pub(super) fn find_current_certificate(state: &CommittedState) -> Option<&VerifiedCertificate> {
    state.certificate().filter(|certificate| certificate.header.epoch == state.committee().epoch())
}

/// Both states have verified epoch proofs and certificates, so a conflict is a fork.
fn check_committed_chain(
    node_id: NodeId,
    state: &CommittedState,
    highest: &CommittedState,
    reported: &ReportedBlocks,
) -> Result<(), RebuildError> {
    let (committee, tip) = (highest.committee(), state.tip());
    let epoch = committee.epoch();
    let known = highest.epochs().get_committee(state.committee().epoch());
    let has_same_epoch =
        known.is_ok_and(|known| known.genesis_block() == state.committee().genesis_block());
    let has_other_block = state.committee().epoch() == epoch
        && is_tip_certified(state)
        && (reported.iter_ancestors(highest.tip()))
            .any(|(height, digest)| height == tip.height && digest != tip.digest);
    let is_consistent = has_same_epoch && !has_other_block;
    is_consistent.then_some(()).ok_or(RebuildError::ConflictingCommits(node_id))
}

/// C2: a node that commits a configuration record leaves the epoch. A report that claims otherwise
/// would make the plan start a second epoch with the same number.
fn check_epoch_is_open(
    survivors: &Survivors,
    highest: &CommittedState,
    reported: &ReportedBlocks,
) -> Result<(), RebuildError> {
    let (epoch, chain) =
        (highest.committee().epoch(), reported.list_chain(highest.tip(), Height(0)));
    let has_record = |block: &&Arc<FullBlock>| {
        let mut records = block.batches.iter().flat_map(|batch| &batch.header().control_records);
        records.any(|record| matches!(record, ControlRecord::Configuration(_)))
    };
    let Some(height) = chain.iter().find(has_record).map(|block| block.id.height) else {
        return Ok(());
    };
    let hiding =
        survivors.iter().find(|(_, report)| report.state.get_epoch_and_height() >= (epoch, height));
    Err(RebuildError::HiddenEpoch { node_id: *hiding.expect("the chain ends at a tip").0, height })
}

/// Executes the certified blocks from a survivor's state to the tip of `highest`. Returns `None` if
/// the reported blocks do not lead there.
fn advance_state(
    node_id: NodeId,
    mut state: CommittedState,
    highest: &CommittedState,
    reported: &ReportedBlocks,
) -> Result<Option<CommittedState>, RebuildError> {
    for proof in &highest.epochs().proofs()[state.epochs().proofs().len()..] {
        let epoch = state.committee().epoch();
        let top = highest.epochs().find_last_proposed_block(epoch).expect("the epoch has ended");
        let Some(mut chain) = reported.find_chain_between(state.tip(), top) else {
            return Ok(None);
        };
        if proof.certificate.header.is_recovery() {
            chain.push(Arc::new(FullBlock::from_recovery_proof(proof)));
        }
        let certificate = Certificate::clone(&proof.certificate).verify(state.committee());
        commit_chain(node_id, &mut state, chain, certificate.expect("the proof is verified"))?;
        // The report has passed the epoch's last leaf, and hides that.
        if state.committee().epoch() == epoch {
            return Ok(None);
        }
    }
    if let Some(certificate) = find_current_certificate(highest) {
        let Some(chain) = reported.find_chain_between(state.tip(), highest.tip()) else {
            return Ok(None);
        };
        commit_chain(node_id, &mut state, chain, certificate.clone())?;
    }
    Ok(Some(state).filter(|state| state.tip() == highest.tip()))
}

/// `chain` leads from the state's tip to the block that `certificate` commits.
fn commit_chain(
    node_id: NodeId,
    state: &mut CommittedState,
    chain: Vec<Arc<FullBlock>>,
    certificate: VerifiedCertificate,
) -> Result<(), RebuildError> {
    let mut blocks: Vec<Arc<ExecutedBlock>> = Vec::new();
    for full_block in chain {
        let ancestors: Vec<_> = blocks.iter().rev().map(|block| &block.execution).collect();
        let execution =
            state.execute(&ancestors, &full_block.batches, &full_block.block.skipped_submissions);
        if execution.checkpoint != full_block.block.header.checkpoint {
            return Err(RebuildError::FalseStreamHeads { node_id, height: full_block.id.height });
        }
        blocks.push(Arc::new(ExecutedBlock { full_block, execution }));
    }
    state.apply_commit(&Commit { blocks, certificate });
    Ok(())
}

/// At most `max_faulty_count` reports are false, so a larger group has the true state.
fn select_group(mut groups: Vec<Group>, max_faulty_count: usize) -> Result<Group, RebuildError> {
    groups.sort_by_key(|group| std::cmp::Reverse(group.node_ids.len()));
    let height = groups[0].state.tip().height;
    let total_count: usize = groups.iter().map(|group| group.node_ids.len()).sum();
    match &groups[..] {
        [_] => Ok(groups.remove(0)),
        [largest, other, ..]
            if largest.node_ids.len() > max_faulty_count
                && total_count - largest.node_ids.len() <= max_faulty_count =>
        {
            let (node_id, others) = (other.node_ids[0], largest.list_ids());
            Err(RebuildError::OutnumberedStreamHeads { node_id, height, others, max_faulty_count })
        }
        _ => Err(RebuildError::DisputedStreamHeads {
            height,
            groups: groups.iter().map(Group::list_ids).collect(),
        }),
    }
}
