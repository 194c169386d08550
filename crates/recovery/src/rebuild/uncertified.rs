//! Selects the chain above the highest block that a report certifies.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use nuvale_execution::{
    Ancestry, CommittedState, ExecutedBlock, FullBlock, KeyTable, validate_block,
};
use nuvale_types::{Digest, Header, Lock, NodeId, VerifiedCertificate, VerifyError};

use super::certified::find_current_certificate;
use super::reported_blocks::ReportedCopy;
use super::{
    Equivocation, Fork, RebuildError, ReportedBlocks, Survivors, get_lowest_threshold,
    get_min_survivor_count,
};

struct HeldBlock {
    executed: Arc<ExecutedBlock>,
    /// The survivors that report this block or a descendant. A log has the ancestors of each of its
    /// blocks (S3), so a report that omits one changes nothing.
    holders: BTreeSet<NodeId>,
}

impl HeldBlock {
    fn get_header(&self) -> &Header {
        &self.executed.full_block.block.header
    }

    fn list_holders(&self) -> Vec<u16> {
        self.holders.iter().map(|node_id| node_id.0).collect()
    }
}

/// The valid descendants of the state's tip.
struct BlockTree<'report> {
    state: &'report CommittedState,
    /// I4: `None` only if no report has the window. No report that reaches the tip is then complete.
    key_table: Option<KeyTable>,
    reported: &'report ReportedBlocks,
    blocks: BTreeMap<Digest, HeldBlock>,
}

/// The selected blocks, highest first, and the fork that the logs alone do not decide.
type SelectedChain = (Vec<Arc<ExecutedBlock>>, Option<Fork>);

pub(super) fn select_chain(
    state: &CommittedState,
    survivors: &Survivors,
    reported: &ReportedBlocks,
    locks: &[Arc<Lock>],
    certificates: &[VerifiedCertificate],
) -> Result<SelectedChain, RebuildError> {
    let key_table = KeyTable::from_state(state);
    let mut tree = BlockTree { state, key_table, reported, blocks: BTreeMap::new() };
    reported.iter_copies().try_for_each(|copies| tree.add_block(copies))?;
    let (tip, fork) = tree.select_tip(survivors, locks, certificates)?;
    let chain = tree.iter_chain(tip).map(|block| block.executed.clone()).collect();
    Ok((chain, fork))
}

impl BlockTree<'_> {
    /// The block with `digest` and its ancestors above the state's tip, highest first.
    fn iter_chain(&self, digest: Digest) -> impl Iterator<Item = &HeldBlock> {
        let find_parent = |child: &&HeldBlock| self.blocks.get(&child.get_header().parent);
        std::iter::successors(self.blocks.get(&digest), find_parent)
    }

    /// The state is true and an honest node logs only valid blocks, so an invalid copy is forged.
    fn add_block(&mut self, copies: &[ReportedCopy]) -> Result<(), RebuildError> {
        let header = &copies[0].1.block.header;
        let is_connected =
            header.parent == self.state.tip().digest || self.blocks.contains_key(&header.parent);
        // A crash can separate an earlier plan's recovery block from its certificate.
        if !is_connected || header.is_recovery() {
            return Ok(());
        }
        let mut executed: Option<Arc<ExecutedBlock>> = None;
        for (node_id, copy) in copies {
            if executed.as_ref().is_none_or(|known| known.full_block.block != copy.block) {
                let result = self.validate_copy(copy).map_err(|error| match error {
                    VerifyError::UnknownAncestor(height) => RebuildError::MissingHeader(height),
                    error => RebuildError::InvalidBlock {
                        node_id: *node_id,
                        height: header.height,
                        error,
                    },
                });
                executed = Some(result?);
            }
        }
        let executed = executed.expect("a reported block has a copy");
        let mut digest = executed.full_block.id.digest;
        self.blocks.insert(digest, HeldBlock { executed, holders: BTreeSet::new() });
        while let Some(block) = self.blocks.get_mut(&digest) {
            block.holders.extend(copies.iter().map(|(node_id, _)| node_id));
            digest = block.get_header().parent;
        }
        Ok(())
    }

    fn validate_copy(&self, copy: &Arc<FullBlock>) -> Result<Arc<ExecutedBlock>, VerifyError> {
        copy.verify_signatures(self.state.committee())?;
        let ancestors = self.iter_chain(copy.block.header.parent);
        let ancestry = Ancestry {
            key_table: self.key_table.as_ref(),
            state: self.state,
            uncommitted: ancestors.map(|block| &*block.executed).collect(),
            find_committed: &|_, digest| self.reported.find_block(digest),
            is_certified: false,
        };
        validate_block(&ancestry, copy.clone())
    }

    fn select_tip(
        &self,
        survivors: &Survivors,
        locks: &[Arc<Lock>],
        certificates: &[VerifiedCertificate],
    ) -> Result<(Digest, Option<Fork>), RebuildError> {
        let committee = self.state.committee();
        // The base of a view with a view certificate extends all commits of earlier views (V5).
        let certified = find_current_certificate(self.state).map(|certificate| &certificate.header);
        let headers = self.blocks.values().map(HeldBlock::get_header).chain(certified);
        let view = headers.map(|header| header.view).max();
        let mut candidates: Vec<_> =
            self.blocks.values().filter(|block| Some(block.get_header().view) == view).collect();
        candidates.sort_by_key(|block| block.get_header().height);
        // The quorum certificates of a view lie on one chain.
        let prepared = candidates.iter().map(|block| block.get_header().prepared);
        let prepared = prepared.chain([self.state.tip()]).max_by_key(|block| block.height);
        let prepared = prepared.expect("the tip is included").digest;
        candidates.retain(|block| {
            let mut chain = self.iter_chain(block.executed.full_block.id.digest);
            chain.any(|ancestor| ancestor.get_header().parent == prepared)
        });
        if find_conflict(&candidates).is_some() {
            // Above `prepared`, only a one-round certificate can have committed a block. It has
            // this many more signers than the lost nodes and the faulty survivors can account for.
            let min_holder_count =
                committee.get_one_round_threshold() - get_lowest_threshold(committee) + 1;
            candidates.retain(|block| block.holders.len() >= min_holder_count);
            // S8: every block that has committed in this view lies on one chain with each of its locks.
            for lock in locks.iter().filter(|lock| Some(lock.block.view) == view) {
                if committee.has_echo_round() && lock.verify(committee).is_ok() {
                    candidates.retain(|block| !self.conflicts_with(block, lock.block.digest));
                }
            }
        }
        let mut fork = None;
        if let Some([block, _]) = find_conflict(&candidates) {
            let &Header { view, height, .. } = block.get_header();
            let leader_id = committee.get_leader(view);
            // A plan may keep the keys of a node that has a report, so that leader gets an error.
            if !survivors.contains_key(&leader_id) {
                // Committed blocks lie on one chain.
                for committed in certificates.iter().map(VerifiedCertificate::committed_block) {
                    candidates.retain(|block| !self.conflicts_with(block, committed.digest));
                }
                fork = Some(Fork::Resolved(Equivocation { leader_id, view, height }));
            }
        }
        if let Some(conflict) = find_conflict(&candidates) {
            let error = self.describe_conflict(conflict, survivors);
            if error.find_faulty_survivor().is_some() {
                return Err(error);
            }
            // The next epoch then starts below both branches, so clients reject a receipt of either (C4).
            let fork_height = conflict[0].get_header().height;
            candidates.retain(|block| block.get_header().height < fork_height);
            fork = Some(Fork::Dropped(error));
        }
        let tip = candidates.last().map_or(prepared, |tip| tip.executed.full_block.id.digest);
        Ok((tip, fork))
    }

    /// A block counts as its own ancestor.
    fn has_ancestor(&self, digest: Digest, ancestor: Digest) -> bool {
        self.iter_chain(digest).any(|block| block.executed.full_block.id.digest == ancestor)
    }

    /// Whether the tree has the block `other`, on another branch than `block`.
    fn conflicts_with(&self, block: &HeldBlock, other: Digest) -> bool {
        let digest = block.executed.full_block.id.digest;
        self.blocks.contains_key(&other)
            && !self.has_ancestor(other, digest)
            && !self.has_ancestor(digest, other)
    }

    fn describe_conflict(
        &self,
        [first, second]: [&HeldBlock; 2],
        survivors: &Survivors,
    ) -> RebuildError {
        let (committee, &Header { view, height, .. }) =
            (self.state.committee(), first.get_header());
        let leader_id = committee.get_leader(view);
        // The two proposals convict the leader, and without its report one branch may lack holders.
        if survivors.contains_key(&leader_id) && survivors.len() > get_min_survivor_count(committee)
        {
            return RebuildError::EquivocatingLeader { node_id: leader_id, view, height };
        }
        let (first_holders, second_holders) = (first.list_holders(), second.list_holders());
        RebuildError::Ambiguous { leader_id, view, height, first_holders, second_holders }
    }
}

/// Two of `blocks` that have the same height. `blocks` are in ascending order of height and include
/// each one's ancestors above some block, so without such a pair they form one chain.
fn find_conflict<'tree>(blocks: &[&'tree HeldBlock]) -> Option<[&'tree HeldBlock; 2]> {
    let mut pairs = blocks.array_windows();
    pairs.find(|[first, second]| first.get_header().height == second.get_header().height).copied()
}
