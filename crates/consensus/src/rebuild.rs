//! C6: rebuilds the chain of an epoch from the logs of its surviving nodes.
//!
//! A node logs a block and its ancestors before it votes (S3), so a survivor that signed a commit
//! certificate holds the committed block, even if it never saw that certificate. The rebuilt chain
//! contains every block that may be committed. `journal/disaster-recovery.md` has the argument.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use nuvale_execution::{CommittedState, FullBlock, Recovered};
use nuvale_types::{
    Batch, Committee, Configuration, ConfigurationChange, ConfigurationRecord, Epoch, EpochChain,
    Header, Height, NodeId, RecoveryPlan, VerifiedBatch, VerifyError, View,
};

use crate::BlockKey;
use crate::core::{Chain, get_key, get_parent_key, get_ref_key};

/// Why the survivors' logs do not determine a chain.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RebuildError {
    #[error("node {node_id} is not a voting node of epoch {epoch}; leave it out")]
    NotVoter { node_id: NodeId, epoch: Epoch },
    #[error(
        "there are {actual} survivors, expected at least {required}: the other nodes alone could \
         have acknowledged entries that no survivor holds"
    )]
    TooFewSurvivors { actual: usize, required: usize },
    #[error(
        "the committed chain of node {0} conflicts with that of another survivor: the ledger has \
         forked, so more than max_faulty enclaves are broken"
    )]
    ConflictingCommits(NodeId),
    #[error("node {node_id} logged an invalid block at height {height}: {error}")]
    InvalidBlock { node_id: NodeId, height: Height, error: VerifyError },
    #[error(
        "the survivors' data is ambiguous: node {leader_id} proposed two blocks at height {height} \
         of view {view}, which nodes {first_holders:?} and {second_holders:?} hold, and either \
         may have been acknowledged"
    )]
    Ambiguous {
        leader_id: NodeId,
        view: View,
        height: Height,
        first_holders: Vec<u16>,
        second_holders: Vec<u16>,
    },
}

/// The chain that contains every committed block of the survivors' newest epoch.
#[derive(Debug)]
pub struct RebuiltChain {
    chain: Chain,
    tip: BlockKey,
    /// The survivors whose logs hold each block above the highest committed one.
    holders: BTreeMap<BlockKey, BTreeSet<NodeId>>,
}

/// The fewest votes in a commit certificate.
fn get_lowest_threshold(committee: &Committee) -> usize {
    committee.quorums().quorum.min(committee.get_one_round_threshold())
}

/// The fewest survivors that include a signer of every commit certificate. With each further
/// survivor, one more of their logs may be incomplete.
pub fn get_min_survivor_count(committee: &Committee) -> usize {
    committee.quorums().node_count - get_lowest_threshold(committee) + 1
}

impl RebuiltChain {
    /// # Panics
    /// If `survivors` is empty.
    pub fn new(survivors: &BTreeMap<NodeId, Recovered>) -> Result<Self, RebuildError> {
        let newest = survivors.values().max_by_key(|survivor| {
            let state = &survivor.state;
            (state.committee().epoch(), state.tip().height)
        });
        let Recovered { state, recent_blocks, .. } = newest.expect("there is a survivor");
        let mut rebuilt = Self {
            chain: Chain::new(state.clone(), recent_blocks.clone()),
            tip: get_ref_key(state.tip()),
            holders: BTreeMap::new(),
        };
        let (actual, required) = (survivors.len(), get_min_survivor_count(state.committee()));
        if actual < required {
            return Err(RebuildError::TooFewSurvivors { actual, required });
        }
        for (&node_id, survivor) in survivors {
            rebuilt.check_committed_state(node_id, &survivor.state)?;
            for block in &survivor.uncommitted_blocks {
                let height = block.id.height;
                let result = rebuilt.add_block(node_id, block);
                result.map_err(|error| RebuildError::InvalidBlock { node_id, height, error })?;
            }
        }
        rebuilt.tip = rebuilt.select_tip()?;
        Ok(rebuilt)
    }

    /// The epochs up to the one that the recovery ends.
    pub fn epochs(&self) -> &EpochChain {
        self.chain.state().epochs()
    }

    /// The size of the longest ledger for which a survivor holds a commit certificate.
    pub fn get_certified_size(&self) -> u64 {
        self.chain.state().tip().checkpoint.size
    }

    /// The configuration record in the rebuilt chain, if it has one. It may be committed, so it
    /// ends the epoch (C2) and the recovery cannot choose another configuration.
    pub fn find_pending_record(&self) -> Option<&Arc<ConfigurationRecord>> {
        let tip = self.chain.iter_uncommitted(self.tip).next()?;
        tip.execution.seal.as_ref().map(|seal| &seal.record)
    }

    /// The plan that ends the epoch with the pending record, or else with `configuration`.
    pub fn build_plan(&self, configuration: Configuration) -> RecoveryPlan {
        let committee = self.epochs().current();
        let change = ConfigurationChange::new(committee, configuration);
        let record = Arc::new(ConfigurationRecord { change, signatures: Vec::new() });
        let batch = Arc::new(Batch::from_recovery_record(committee.epoch(), record));
        let execution = self.chain.execute(self.tip, &[batch]);
        let seal = execution.seal.expect("the batch has a configuration record");
        let parent = self.chain.find_extendable(self.tip).expect("the tip is validated");
        let (record, inclusion_proof) = (seal.record.clone(), seal.inclusion_proof.clone());
        RecoveryPlan::new(committee, parent, record, inclusion_proof, execution.checkpoint)
    }

    /// A survivor in an earlier epoch has signed nothing in this one (C3), and still counts.
    fn check_committed_state(
        &self,
        node_id: NodeId,
        state: &CommittedState,
    ) -> Result<(), RebuildError> {
        let (committee, tip) = (self.epochs().current(), state.tip());
        let epoch = committee.epoch();
        committee.get_voter(node_id).map_err(|_| RebuildError::NotVoter { node_id, epoch })?;
        let known = self.epochs().get_committee(state.committee().epoch());
        let has_same_epoch =
            known.is_ok_and(|known| known.genesis_block() == state.committee().genesis_block());
        let has_other_block = state.committee().epoch() == epoch
            && self.chain.find_committed_id(tip.height).is_some_and(|id| id.digest != tip.digest);
        let is_consistent = has_same_epoch && !has_other_block;
        is_consistent.then_some(()).ok_or(RebuildError::ConflictingCommits(node_id))
    }

    /// Repeats the checks of S2 on a block that extends the highest committed one.
    fn add_block(
        &mut self,
        holder: NodeId,
        full_block: &Arc<FullBlock>,
    ) -> Result<(), VerifyError> {
        let (committee, block) = (self.epochs().current().clone(), &full_block.block);
        if block.header.epoch != committee.epoch() || block.header.is_recovery() {
            return Ok(());
        }
        let key = get_key(block.verify_proposal(&committee)?);
        let parent = get_parent_key(&block.header);
        if self.chain.find_extendable(parent).is_none() {
            return Ok(());
        }
        if !self.holders.contains_key(&key) {
            self.chain.check_prepared(block)?;
            if let Some(justification) = &block.justification {
                justification.verify(&block.header, &committee)?;
            }
            VerifiedBatch::verify_all(full_block.batches.clone(), &committee)?;
            let executed = self.chain.execute_block(full_block.clone())?;
            self.chain.insert_validated(executed);
        }
        self.holders.entry(key).or_default().insert(holder);
        Ok(())
    }

    fn select_tip(&self) -> Result<BlockKey, RebuildError> {
        let state = self.chain.state();
        let iter_headers =
            || self.chain.iter_validated().map(|block| &block.full_block.block.header);
        // The base of a view with a view certificate extends all commits of earlier views (V5).
        let certified = state.certificate().map(|certificate| &certificate.header);
        let certified = certified.filter(|header| header.epoch == state.committee().epoch());
        let view = iter_headers().chain(certified).map(|header| header.view).max();
        let mut candidates: Vec<_> =
            iter_headers().filter(|header| Some(header.view) == view).collect();
        // The quorum certificates of a view lie on one chain.
        let prepared = candidates.iter().map(|header| get_ref_key(header.prepared));
        let prepared = prepared.fold(self.tip, BlockKey::max);
        candidates.retain(|header| {
            let mut ancestors = self.chain.iter_uncommitted(get_header_key(header));
            ancestors.any(|block| get_parent_key(&block.full_block.block.header) == prepared)
        });
        if find_conflicting_headers(&candidates).is_some() {
            // Above `prepared`, only a one-round certificate can have committed a block. It has
            // this many more signers than the lost nodes and the incomplete logs can account for.
            let committee = state.committee();
            let min_holder_count =
                committee.get_one_round_threshold() - get_lowest_threshold(committee) + 1;
            candidates.retain(|header| self.list_holders(header).len() >= min_holder_count);
        }
        if let Some([first, second]) = find_conflicting_headers(&candidates) {
            return Err(RebuildError::Ambiguous {
                leader_id: state.committee().get_leader(first.view),
                view: first.view,
                height: first.height,
                first_holders: self.list_holders(first),
                second_holders: self.list_holders(second),
            });
        }
        Ok(candidates.last().map_or(prepared, |header| get_header_key(header)))
    }

    fn list_holders(&self, header: &Header) -> Vec<u16> {
        self.holders[&get_header_key(header)].iter().map(|node_id| node_id.0).collect()
    }
}

fn get_header_key(header: &Header) -> BlockKey {
    (header.height, header.compute_digest())
}

/// Two of `headers`, which are in ascending order of height, that have the same height.
fn find_conflicting_headers<'chain>(headers: &[&'chain Header]) -> Option<[&'chain Header; 2]> {
    headers.array_windows().find(|[first, second]| first.height == second.height).copied()
}
