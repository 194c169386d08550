//! J6: selects the boundaries of the lost ranges from the claims of reports, of which some may be false.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use nuvale_execution::{BlockKey, get_next_key, merge_ranges};
use nuvale_types::{BlockRef, NodeId};

/// A report's statement that `block` is committed at `key`.
#[derive(Clone, Copy, Debug)]
pub struct BoundaryClaim {
    pub node_id: NodeId,
    pub key: BlockKey,
    pub block: BlockRef,
    /// Whether a verified proof covers the block's checkpoint.
    pub is_proved: bool,
    /// False if the node knows the block only as an unconfirmed boundary of an earlier loss.
    pub is_attested: bool,
    pub has_snapshot: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SelectedBoundary {
    pub key: BlockKey,
    pub block: BlockRef,
    /// If false, only the checkpoint is known to be true.
    pub is_confirmed: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BoundaryError {
    #[error(
        "the reports of nodes {node_ids:?} contradict each other about block {} of epoch {}, which \
         borders on lost blocks; add other reports, or leave out the false one",
        key.1, key.0
    )]
    Contradiction { key: BlockKey, node_ids: Vec<u16> },
    #[error(
        "no report has a proved snapshot after lost block {} of epoch {}; export the reports again with \
         this release, after their nodes have committed a block",
        .0.1, .0.0
    )]
    NoResume(BlockKey),
}

/// The values within `bounds` that are in a gap of every node, as ascending, disjoint ranges. A node's
/// gaps come from its report, so they may overlap and be in any order.
pub fn find_common_gaps<T: Copy + Ord>(
    bounds: &Range<T>,
    gaps_by_node: impl IntoIterator<Item = Vec<Range<T>>>,
) -> Vec<Range<T>> {
    let held = gaps_by_node.into_iter().flat_map(|gaps| invert_ranges(gaps, bounds));
    invert_ranges(held.collect(), bounds)
}

/// The values within `bounds` that are in none of `ranges`.
fn invert_ranges<T: Copy + Ord>(ranges: Vec<Range<T>>, bounds: &Range<T>) -> Vec<Range<T>> {
    let ranges = merge_ranges(ranges).into_iter().filter(|range| range.start < bounds.end);
    let (mut inverted, mut start) = (Vec::new(), bounds.start);
    for range in ranges.chain(Some(bounds.end..bounds.end)) {
        inverted.extend((start < range.start).then_some(start..range.start));
        start = start.max(range.end);
    }
    inverted
}

/// Widens each of the ascending `gaps` to the nearest boundaries that qualify, and returns its `before` and
/// `resume`. `geneses` start with that of epoch 0. At most `max_false_count` nodes make false claims.
pub fn select_boundaries(
    gaps: &[Range<BlockKey>],
    geneses: &[(BlockKey, BlockRef)],
    claims: &[BoundaryClaim],
    max_false_count: usize,
) -> Result<Vec<[SelectedBoundary; 2]>, BoundaryError> {
    let mut claims_by_key = BTreeMap::<_, Vec<_>>::new();
    claims_by_key.extend(geneses.iter().map(|(key, _)| (*key, Vec::new())));
    claims.iter().for_each(|claim| claims_by_key.entry(claim.key).or_default().push(claim));
    let select_at = |(key, claims): (&BlockKey, &Vec<&BoundaryClaim>)| match geneses
        .iter()
        .find(|(genesis_key, _)| genesis_key == key)
    {
        Some(&(key, block)) => Some(Ok(SelectedBoundary { key, block, is_confirmed: true })),
        None => select_block(*key, claims, max_false_count).transpose(),
    };
    let has_snapshot = |selected: &SelectedBoundary| {
        claims_by_key[&selected.key].iter().any(|it| it.block == selected.block && it.has_snapshot)
    };
    let mut ranges = Vec::<[SelectedBoundary; 2]>::new();
    for gap in gaps {
        let before = claims_by_key.range(..gap.start).rev().find_map(select_at);
        let before = before.expect("the genesis block precedes every gap")?;
        let later = claims_by_key.iter().filter(|(key, _)| get_next_key(**key) >= gap.end);
        let resume = later.filter_map(select_at).find(|it| it.as_ref().map_or(true, has_snapshot));
        let resume = resume.ok_or(BoundaryError::NoResume(gap.start))??;
        match ranges.last_mut() {
            Some([_, last_resume]) if before.key <= last_resume.key => *last_resume = resume,
            _ => ranges.push([before, resume]),
        }
    }
    // A proof does not show at which height its checkpoint is.
    let sizes_decrease =
        |it: &&[SelectedBoundary]| it[0].block.checkpoint.size > it[1].block.checkpoint.size;
    match ranges.as_flattened().windows(2).find(sizes_decrease) {
        Some(pair) => {
            let claims = pair.iter().flat_map(|selected| &claims_by_key[&selected.key]);
            Err(build_contradiction(pair[0].key, claims.copied()))
        }
        None => Ok(ranges),
    }
}

/// Prefers the block that more than `max_false_count` nodes claim to one that has only a proof.
fn select_block(
    key: BlockKey,
    claims: &[&BoundaryClaim],
    max_false_count: usize,
) -> Result<Option<SelectedBoundary>, BoundaryError> {
    let has_honest_node = |block: BlockRef, needs_attestation: bool| {
        let equal = claims.iter().filter(|it| it.block == block);
        let counted = equal.filter(|it| it.is_attested || !needs_attestation);
        BTreeSet::from_iter(counted.map(|claim| claim.node_id)).len() > max_false_count
    };
    let get_rank = |claim: &BoundaryClaim| match has_honest_node(claim.block, false) {
        true => Some(1 + u8::from(has_honest_node(claim.block, true))),
        false => claim.is_proved.then_some(0),
    };
    let Some(max_rank) = claims.iter().filter_map(|claim| get_rank(claim)).max() else {
        return Ok(None);
    };
    let best = Vec::from_iter(claims.iter().copied().filter(|it| get_rank(it) == Some(max_rank)));
    let block = best[0].block;
    match best.iter().all(|claim| claim.block == block) {
        true => {
            Ok(Some(SelectedBoundary { key, block, is_confirmed: has_honest_node(block, true) }))
        }
        false => Err(build_contradiction(key, best)),
    }
}

fn build_contradiction<'claim>(
    key: BlockKey,
    claims: impl IntoIterator<Item = &'claim BoundaryClaim>,
) -> BoundaryError {
    let node_ids = BTreeSet::from_iter(claims.into_iter().map(|claim| claim.node_id.0));
    BoundaryError::Contradiction { key, node_ids: node_ids.into_iter().collect() }
}
