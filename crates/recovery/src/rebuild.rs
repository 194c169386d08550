//! C6: rebuilds the chain of an epoch from the reports of its surviving nodes.
//!
//! A node logs a block and its ancestors before it votes (S3), so a survivor that signed a commit
//! certificate holds the committed block, even if it never saw that certificate. The rebuilt chain
//! contains every block that may be committed. `docs/reference/threat-model.md` has the
//! assumptions, and `journal/disaster-recovery.md` the argument.
//!
//! A survivor controls every field of its report. Only its epoch proofs, its certificate and the
//! Merkle frontier that the certificate covers are verified when the report is decoded.

mod certified;
mod error;
mod reported_blocks;
mod uncertified;

use std::collections::BTreeMap;
use std::sync::Arc;

use nuvale_execution::{
    Commit, CommittedState, ExecutedBlock, FullBlock, KeyWindow, Recovered, SnapshotId, StreamTable,
};
use nuvale_types::{
    Batch, BlockRef, Certificate, Committee, Configuration, ConfigurationChange,
    ConfigurationRecord, Epoch, EpochChain, EpochProof, Height, Lock, NodeId, RecoveryPlan,
    SkipList, VerifiedCertificate, View,
};

pub use self::error::RebuildError;
use self::reported_blocks::ReportedBlocks;

/// Each survivor's report. Its `uncommitted_blocks` may also list the last committed blocks.
type Survivors = BTreeMap<NodeId, Recovered>;

/// Two proposals of one leader for the same view and height.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Equivocation {
    pub leader_id: NodeId,
    pub view: View,
    pub height: Height,
}

/// Two branches that may each have committed, by the survivors' logs.
#[derive(Debug)]
enum Fork {
    Resolved(Equivocation),
    Dropped(RebuildError),
}

/// The chain that contains every committed block of the survivors' newest epoch.
#[derive(Debug)]
pub struct RebuiltChain {
    /// The state after the highest block that a survivor certifies.
    state: CommittedState,
    /// The rest of the chain, highest first.
    uncertified: Vec<Arc<ExecutedBlock>>,
    fork: Option<Fork>,
    reported: ReportedBlocks,
    committed_heights: BTreeMap<NodeId, (Epoch, Height)>,
}

/// The end of the rebuilt chain, which a plan carries to the nodes (C5).
#[derive(Debug, Default)]
pub struct CarriedBlocks {
    /// Lowest first.
    pub blocks: Vec<Arc<FullBlock>>,
    /// The survivors that also need older blocks, which only another survivor's log has.
    pub lagging_survivors: Vec<NodeId>,
}

/// The fewest votes in a commit certificate.
fn get_lowest_threshold(committee: &Committee) -> usize {
    committee.quorums().quorum.min(committee.get_one_round_threshold())
}

/// The fewest survivors that include a signer of every commit certificate. With each further
/// survivor, one more of their reports may be false or incomplete.
pub fn get_min_survivor_count(committee: &Committee) -> usize {
    committee.quorums().node_count - get_lowest_threshold(committee) + 1
}

impl RebuiltChain {
    /// The valid ones among `locks` can decide any fork, and `certificates`, from receipts and standby nodes,
    /// one whose leader is not in `survivors`.
    /// The result has every committed block only if enough of the logs are complete, and if
    /// [`Self::find_dropped_fork`] is `None`. [`crate::plan_recovery`] checks both.
    ///
    /// # Panics
    /// If `survivors` is empty.
    pub fn from_logs(
        survivors: &Survivors,
        locks: &[Arc<Lock>],
        certificates: &[VerifiedCertificate],
    ) -> Result<Self, RebuildError> {
        let reported = ReportedBlocks::new(survivors)?;
        let state = certified::derive_state(survivors, &reported)?;
        let (uncertified, fork) =
            uncertified::select_chain(&state, survivors, &reported, locks, certificates)?;
        // A true snapshot is of a committed block, which some survivor holds as one of its voters.
        certified::check_snapshots(survivors, |snapshot| {
            snapshot.get_epoch_and_height() <= state.get_epoch_and_height()
                || uncertified.iter().any(|it| it.full_block.id.digest == snapshot.tip().digest)
        })?;
        let get_height = |(&node_id, Recovered { state, .. }): (_, &Recovered)| {
            (node_id, (state.committee().epoch(), state.tip().height))
        };
        let committed_heights = survivors.iter().map(get_height).collect();
        Ok(Self { state, uncertified, fork, reported, committed_heights })
    }

    /// The equivocation that only the `certificates` of [`Self::from_logs`] have decided.
    pub fn find_resolved_equivocation(&self) -> Option<Equivocation> {
        let Some(Fork::Resolved(equivocation)) = self.fork else { return None };
        Some(equivocation)
    }

    /// The fork before which the chain ends, although either branch may have committed.
    pub fn find_dropped_fork(&self) -> Option<&RebuildError> {
        let Some(Fork::Dropped(error)) = &self.fork else { return None };
        Some(error)
    }

    /// Makes [`Self::list_carried_blocks`] serve a standby node like a survivor. Its `state` has no
    /// effect on the chain.
    pub(crate) fn add_standby_node(&mut self, node_id: NodeId, state: &CommittedState) {
        self.committed_heights.insert(node_id, state.get_epoch_and_height());
    }

    /// Whether a plan from this chain voids the block that `certificate` commits, which shows that
    /// too many survivors are faulty. False for an epoch after this chain's, which the plan does not
    /// end, and for a block below the reported headers, which only a fork can have replaced.
    pub fn is_certificate_voided(&self, certificate: &VerifiedCertificate) -> bool {
        let (epoch, block) = (certificate.header.epoch, certificate.committed_block());
        if epoch > self.state.committee().epoch() || certificate.header.is_recovery() {
            return false;
        }
        let top = self.epochs().find_last_proposed_block(epoch).unwrap_or(self.get_tip());
        // C2: the blocks after a configuration record add no leaf, so an epoch may end at any of them.
        let is_sealed =
            epoch < self.state.committee().epoch() || self.find_pending_record().is_some();
        if is_sealed && block.checkpoint == top.checkpoint {
            return false;
        }
        block.height > top.height
            || (self.reported.iter_ancestors(top))
                .any(|(height, digest)| height == block.height && digest != block.digest)
    }

    /// The epochs up to the one that the recovery ends.
    pub fn epochs(&self) -> &EpochChain {
        self.state.epochs()
    }

    /// The size of the longest ledger for which a survivor holds a commit certificate.
    pub fn get_certified_size(&self) -> u64 {
        self.state.tip().checkpoint.size
    }

    /// The stream heads of that ledger.
    pub fn get_certified_heads(&self) -> &StreamTable {
        self.state.streams()
    }

    /// The configuration record in the rebuilt chain, if it has one. It may be committed, so it
    /// ends the epoch (C2) and the recovery cannot choose another configuration.
    pub fn find_pending_record(&self) -> Option<&Arc<ConfigurationRecord>> {
        self.uncertified.first()?.execution.seal.as_ref().map(|seal| &seal.record)
    }

    /// Ends the chain below the block of [`Self::find_pending_record`].
    pub(crate) fn drop_pending_record(&mut self) {
        self.uncertified.retain(|block| block.execution.seal.is_none());
    }

    /// Commits the recovery block of `proof`, so that the next plan ends the following epoch at its
    /// genesis block. Returns false, and changes nothing, unless that block is a child of this chain's tip.
    ///
    /// # Panics
    /// If `proof` is not a verified proof that ends this chain's epoch.
    pub fn apply_recovery_proof(&mut self, proof: &EpochProof) -> bool {
        let header = &proof.certificate.header;
        if !header.is_recovery() || header.prepared != self.get_tip() {
            return false;
        }
        let full_block = Arc::new(FullBlock::from_recovery_proof(proof));
        let ancestors: Vec<_> = self.uncertified.iter().map(|block| &block.execution).collect();
        let execution = self.state.execute(
            &ancestors,
            &full_block.batches,
            &full_block.block.skipped_submissions,
        );
        let recovery_block = Arc::new(ExecutedBlock { full_block, execution });
        let blocks = self.uncertified.drain(..).rev().chain([recovery_block]).collect();
        let certificate = Certificate::clone(&proof.certificate).verify(self.state.committee());
        let certificate = certificate.expect("the proof is verified");
        self.state.apply_commit(&Commit { blocks, certificate });
        true
    }

    /// The plan that ends the epoch with the pending record, or else with `configuration`.
    pub fn build_plan(&self, configuration: Configuration) -> RecoveryPlan {
        let committee = self.state.committee();
        let change = ConfigurationChange::new(committee, configuration);
        let record = Arc::new(ConfigurationRecord { change, signatures: Vec::new() });
        let batch = Arc::new(Batch::from_recovery_record(committee.epoch(), record));
        let ancestors: Vec<_> = self.uncertified.iter().map(|block| &block.execution).collect();
        let execution = self.state.execute(&ancestors, &[batch], SkipList::EMPTY);
        let seal = execution.seal.expect("the batch has a configuration record");
        let (record, inclusion_proof) = (seal.record.clone(), seal.inclusion_proof.clone());
        RecoveryPlan::new(committee, self.get_tip(), record, inclusion_proof, execution.checkpoint)
    }

    /// J2: names the state with which the epoch of `next`, the result of a plan, starts.
    pub fn compute_snapshot_id(&self, next: &Committee) -> SnapshotId {
        let streams = self.compute_heads();
        let close_state = self.uncertified.first().map(|tip| tip.execution.close_state);
        let close_state = close_state.unwrap_or(self.state.close_state());
        let key_window = KeyWindow::default();
        SnapshotId::compute(next, next.genesis_block(), &streams, Some(&key_window), close_state)
    }

    /// The stream heads after the whole chain.
    pub(crate) fn compute_heads(&self) -> StreamTable {
        let mut streams = self.state.streams().clone();
        self.uncertified.iter().rev().for_each(|block| streams.apply_block(block));
        streams
    }

    fn get_tip(&self) -> BlockRef {
        let tip = self.uncertified.first();
        tip.map_or(self.state.tip(), |tip| tip.full_block.block.header.compute_ref())
    }

    /// The blocks that some survivor has not committed, as far back as the reports have them. With
    /// these, a survivor ends the epoch although the node that reported them stays down.
    pub fn list_carried_blocks(&self) -> CarriedBlocks {
        let (lowest_epoch, lowest_height) =
            *self.committed_heights.values().min().expect("there is a survivor");
        let mut carried = CarriedBlocks::default();
        // The newest block that a survivor needs and no report has.
        let mut missing = None;
        for epoch in (lowest_epoch.0..=self.state.committee().epoch().0).map(Epoch) {
            let top = self.epochs().find_last_proposed_block(epoch).unwrap_or(self.get_tip());
            let floor = if epoch == lowest_epoch { lowest_height } else { Height(0) };
            let committee = self.epochs().get_committee(epoch).expect("the epoch is known");
            let blocks = self.reported.list_signed_chain(top, floor, committee);
            let missing_height = Height(top.height.0 - blocks.len() as u64);
            if missing_height > floor {
                missing = Some((epoch, missing_height));
            }
            carried.blocks.extend(blocks);
        }
        let lagging = self.committed_heights.iter().filter(|(_, height)| Some(**height) < missing);
        carried.lagging_survivors = lagging.map(|(node_id, _)| *node_id).collect();
        carried
    }
}
