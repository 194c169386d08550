//! J6: checks the selection of boundaries for every small history, with one false report.

use std::ops::Range;

use nuvale_execution::BlockKey;
use nuvale_recovery::{BoundaryClaim, BoundaryError, find_common_gaps, select_boundaries};
use nuvale_types::{BlockRef, Checkpoint, Digest, Epoch, Height, NodeId};
use rayon::prelude::*;

/// Every node has this block, and may lack each earlier one.
const TIP: u64 = 4;
const FALSE_NODE_ID: NodeId = NodeId(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Mutation {
    None,
    /// As many equal reports as may be false suffice.
    LowerThreshold,
    /// A claim without a proof qualifies.
    IgnoredProof,
    /// Each claim of one node counts as a report.
    CountedClaims,
    /// A node attests a boundary that it has from an earlier loss, where it was unconfirmed.
    AttestedHearsay,
    /// A block that any node lacks is lost.
    UnionOfGaps,
}

fn build_key(height: u64) -> BlockKey {
    (Epoch(0), Height(height))
}

/// Each block has one entry. Only a `size` up to `TIP` with the zero `root` is a prefix of the ledger.
fn build_block(height: u64, digest: u8, size: u64, root: u8) -> BlockRef {
    let checkpoint = Checkpoint { size, root: Digest([root; 32]) };
    BlockRef { height: Height(height), digest: Digest([digest; 32]), checkpoint }
}

fn build_true_block(height: u64) -> BlockRef {
    build_block(height, 0, height, 0)
}

fn is_prefix(block: BlockRef) -> bool {
    block.checkpoint.root == Digest::ZERO
}

fn lacks_block(missing_mask: u8, height: u64) -> bool {
    height > 0 && missing_mask >> (height - 1) & 1 == 1
}

fn list_gaps(missing_mask: u8) -> Vec<Range<BlockKey>> {
    let heights = (1..TIP).filter(|height| lacks_block(missing_mask, *height));
    heights.map(|height| build_key(height)..build_key(height + 1)).collect()
}

fn build_claim(node_id: NodeId, block: BlockRef, is_proved: bool) -> BoundaryClaim {
    let key = build_key(block.height.0);
    BoundaryClaim { node_id, key, block, is_proved, is_attested: true, has_snapshot: true }
}

/// As `recovery export` lists them.
fn list_honest_claims(node_id: NodeId, missing_mask: u8, has_proofs: bool) -> Vec<BoundaryClaim> {
    let build_boundary = |height| {
        let [is_missing, is_next_missing] =
            [height, height + 1].map(|it| lacks_block(missing_mask, it));
        let claim = build_claim(node_id, build_true_block(height), has_proofs || height == TIP);
        let claim = BoundaryClaim { has_snapshot: is_missing || height == TIP, ..claim };
        (is_missing != is_next_missing || height == TIP).then_some(claim)
    };
    (1..=TIP).filter_map(build_boundary).collect()
}

/// A false report can prove any prefix at any height, and nothing else.
fn list_false_claims() -> Vec<BoundaryClaim> {
    let list_blocks = |height| {
        let other_sizes =
            [height - 1, TIP.min(height + 1)].map(|size| build_block(height, 0, size, 0));
        let others = [build_block(height, 1, height, 0), build_block(height, 1, height, 1)];
        other_sizes.into_iter().chain(others).chain([build_true_block(height)])
    };
    let blocks = (1..=TIP).flat_map(list_blocks);
    blocks.map(|block| build_claim(FALSE_NODE_ID, block, is_prefix(block))).collect()
}

struct Case {
    /// Of the honest nodes 0 and 1, and of the false report.
    missing_masks: [u8; 3],
    has_proofs: bool,
    false_claims: [BoundaryClaim; 2],
    /// Whether node 0 repeats the first false claim, which an earlier loss had as unconfirmed.
    has_hearsay: bool,
}

impl Case {
    fn list_claims(&self, mutation: Mutation) -> Vec<BoundaryClaim> {
        let list_claims = |id: u16| {
            list_honest_claims(NodeId(id), self.missing_masks[id as usize], self.has_proofs)
        };
        let mut claims = [list_claims(0), list_claims(1), self.false_claims.to_vec()].concat();
        if mutation == Mutation::CountedClaims {
            claims.last_mut().unwrap().node_id = NodeId(3);
        }
        let is_attested = mutation == Mutation::AttestedHearsay;
        let hearsay = BoundaryClaim { node_id: NodeId(0), is_attested, ..self.false_claims[0] };
        claims.extend((self.has_hearsay && is_prefix(hearsay.block)).then_some(hearsay));
        claims.iter_mut().for_each(|claim| claim.is_proved |= mutation == Mutation::IgnoredProof);
        claims
    }

    fn find_violation(&self, mutation: Mutation) -> Option<&'static str> {
        let masks = match mutation {
            Mutation::UnionOfGaps => [self.missing_masks.iter().fold(0, |union, it| union | it); 3],
            _ => self.missing_masks,
        };
        let gaps = find_common_gaps(&(build_key(1)..build_key(TIP + 1)), masks.map(list_gaps));
        let geneses = [(build_key(0), build_true_block(0))];
        let max_false_count = usize::from(mutation != Mutation::LowerThreshold);
        let ranges = match select_boundaries(
            &gaps,
            &geneses,
            &self.list_claims(mutation),
            max_false_count,
        ) {
            Ok(ranges) => ranges,
            Err(BoundaryError::Contradiction { node_ids, .. }) => {
                let is_named = node_ids.contains(&FALSE_NODE_ID.0) || mutation != Mutation::None;
                return (!is_named).then_some("a refusal names only honest nodes");
            }
            Err(BoundaryError::NoResume(_)) => return Some("no resume qualifies"),
        };
        for boundary in ranges.as_flattened() {
            if !is_prefix(boundary.block) {
                return Some("a boundary is no prefix of the ledger");
            }
            if boundary.is_confirmed && boundary.block != build_true_block(boundary.key.1.0) {
                return Some("a confirmed boundary is false");
            }
        }
        (1..=TIP).find_map(|height| {
            let key = build_key(height);
            let is_lost =
                ranges.iter().any(|[before, resume]| before.key < key && key <= resume.key);
            let lacks_block = self.missing_masks.map(|mask| lacks_block(mask, height));
            if !is_lost && lacks_block == [true; 3] {
                return Some("a block that every report lacks is not lost");
            }
            let is_held = self.has_proofs && lacks_block[..2] == [false; 2];
            (is_lost && is_held).then_some("a block that every honest node holds is lost")
        })
    }
}

fn find_violation(mutation: Mutation) -> Option<&'static str> {
    let (false_claims, mask_count) = (list_false_claims(), 1u32 << (TIP - 1));
    (0..mask_count.pow(3) * 4).into_par_iter().find_map_first(|index| {
        let missing_masks =
            [0, 1, 2].map(|node| (index / 4 / mask_count.pow(node) % mask_count) as u8);
        let (has_proofs, has_hearsay) = (index & 1 == 1, index & 2 == 2);
        let pairs =
            false_claims.iter().flat_map(|left| false_claims.iter().map(|right| [*left, *right]));
        let mut cases =
            pairs.map(|false_claims| Case { missing_masks, has_proofs, false_claims, has_hearsay });
        cases.find_map(|case| case.find_violation(mutation))
    })
}

#[test]
fn one_false_report_neither_falsifies_a_boundary_nor_loses_a_held_block() {
    assert_eq!(find_violation(Mutation::None), None);
}

#[test]
fn each_mutation_of_the_boundary_rule_has_a_violation() {
    use Mutation::*;
    for mutation in [LowerThreshold, IgnoredProof, CountedClaims, AttestedHearsay, UnionOfGaps] {
        assert!(find_violation(mutation).is_some(), "{mutation:?} has no violation");
    }
}
