//! Derives the state after the highest block that a report certifies.
//!
//! No certificate covers the stream heads, so no single report may supply them. An honest survivor
//! voted for that block, so its report reaches it. The heads are therefore true if all reports that
//! reach the block agree on them.

use std::sync::Arc;

use nuvale_execution::{Commit, CommittedState, ExecutedBlock, FullBlock};
use nuvale_types::{ControlRecord, NodeId};

use super::{RebuildError, ReportedBlocks, Survivors, get_min_survivor_count};

/// The survivors whose reports give one state.
struct Group {
    state: CommittedState,
    node_ids: Vec<NodeId>,
}

pub(super) fn derive_state(
    survivors: &Survivors,
    reported: &ReportedBlocks,
) -> Result<CommittedState, RebuildError> {
    let states = survivors.values().map(|survivor| &survivor.state);
    let highest = states.max_by_key(|state| {
        let certified = state.certificate().map(|known| (known.header.epoch, known.header.view));
        (state.committee().epoch(), state.tip().height, certified)
    });
    let highest = highest.expect("there is a survivor");
    for (&node_id, survivor) in survivors {
        check_committed_chain(node_id, &survivor.state, highest, reported)?;
    }
    let (actual, required) = (survivors.len(), get_min_survivor_count(highest.committee()));
    if actual < required {
        return Err(RebuildError::TooFewSurvivors { actual, required });
    }

    // A survivor in an earlier epoch has signed nothing in this one (C3), and still counts.
    let mut states: Vec<_> =
        survivors.iter().map(|(node_id, survivor)| (*node_id, &survivor.state)).collect();
    states.retain(|(_, state)| state.committee().epoch() == highest.committee().epoch());
    let lowest_height = states.iter().map(|(_, state)| state.tip().height).min();
    let chain = reported.list_chain(highest.tip(), lowest_height.expect("one state is highest"));
    check_epoch_is_open(&states, &chain)?;
    let mut groups: Vec<Group> = Vec::new();
    for (node_id, state) in states {
        let Some(state) = advance_state(node_id, state, &chain, highest)? else { continue };
        match groups.iter_mut().find(|group| group.state.streams() == state.streams()) {
            Some(group) => group.node_ids.push(node_id),
            None => groups.push(Group { state, node_ids: vec![node_id] }),
        }
    }
    select_group(groups, actual - required)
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
    committee.get_voter(node_id).map_err(|_| RebuildError::NotVoter { node_id, epoch })?;
    let known = highest.epochs().get_committee(state.committee().epoch());
    let has_same_epoch =
        known.is_ok_and(|known| known.genesis_block() == state.committee().genesis_block());
    let has_other_block = state.committee().epoch() == epoch
        && (reported.iter_ancestors(highest.tip()))
            .any(|(height, digest)| height == tip.height && digest != tip.digest);
    let is_consistent = has_same_epoch && !has_other_block;
    is_consistent.then_some(()).ok_or(RebuildError::ConflictingCommits(node_id))
}

/// C2: a node that commits a configuration record leaves the epoch. A report that claims otherwise
/// would make the plan start a second epoch with the same number.
fn check_epoch_is_open(
    states: &[(NodeId, &CommittedState)],
    chain: &[Arc<FullBlock>],
) -> Result<(), RebuildError> {
    let has_record = |block: &&Arc<FullBlock>| {
        let mut records = block.batches.iter().flat_map(|batch| &batch.header().control_records);
        records.any(|record| matches!(record, ControlRecord::Configuration(_)))
    };
    let Some(height) = chain.iter().find(has_record).map(|block| block.id.height) else {
        return Ok(());
    };
    let hiding = states.iter().find(|(_, state)| state.tip().height >= height);
    Err(RebuildError::HiddenEpoch { node_id: hiding.expect("the chain ends at a tip").0, height })
}

/// Executes the certified `chain` on a survivor's state. Returns `None` if it starts above that state.
fn advance_state(
    node_id: NodeId,
    state: &CommittedState,
    chain: &[Arc<FullBlock>],
    highest: &CommittedState,
) -> Result<Option<CommittedState>, RebuildError> {
    let lag = highest.tip().height.0 - state.tip().height.0;
    let Some(start) = (chain.len() as u64).checked_sub(lag) else { return Ok(None) };
    let mut blocks: Vec<Arc<ExecutedBlock>> = Vec::new();
    for full_block in chain[start as usize..].iter().cloned() {
        let ancestors: Vec<_> = blocks.iter().rev().map(|block| &block.execution).collect();
        let execution = state.execute(&ancestors, &full_block.batches);
        if execution.checkpoint != full_block.block.header.checkpoint {
            return Err(RebuildError::FalseStreamHeads { node_id, height: full_block.id.height });
        }
        blocks.push(Arc::new(ExecutedBlock { full_block, execution }));
    }
    let mut state = state.clone();
    let epoch = state.committee().epoch();
    if let Some(certificate) = highest.certificate().filter(|known| known.header.epoch == epoch) {
        state.apply_commit(&Commit { blocks, certificate: certificate.clone() });
    }
    Ok(Some(state))
}

/// At most `max_faulty_count` reports are false, so a larger group has the true state.
fn select_group(
    mut groups: Vec<Group>,
    max_faulty_count: usize,
) -> Result<CommittedState, RebuildError> {
    groups.sort_by_key(|group| std::cmp::Reverse(group.node_ids.len()));
    let list_ids = |group: &Group| group.node_ids.iter().map(|node_id| node_id.0).collect();
    let height = groups[0].state.tip().height;
    let total_count: usize = groups.iter().map(|group| group.node_ids.len()).sum();
    match &groups[..] {
        [_] => Ok(groups.remove(0).state),
        [largest, other, ..]
            if largest.node_ids.len() > max_faulty_count
                && total_count - largest.node_ids.len() <= max_faulty_count =>
        {
            let (node_id, others) = (other.node_ids[0], list_ids(largest));
            Err(RebuildError::OutnumberedStreamHeads { node_id, height, others, max_faulty_count })
        }
        _ => Err(RebuildError::DisputedStreamHeads {
            height,
            groups: groups.iter().map(list_ids).collect(),
        }),
    }
}
