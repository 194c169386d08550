//! Ends an epoch with the recovery block that its operators signed (C5).

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use nuvale_execution::FullBlock;
use nuvale_types::{Certificate, Epoch, EpochChain, EpochProof, Height, VerifyError};

use super::Replica;
use crate::Output;
use crate::core::{get_key, get_parent_key};

/// What this node knows of the operators' recovery plans.
#[derive(Clone, Debug, Default)]
pub(super) struct RecoveryPlans {
    /// Verified and durable, by the epoch that they end.
    proofs: BTreeMap<Epoch, Arc<EpochProof>>,
    /// The certificates that ended other epochs. Every node that logged one may be lost or down.
    epoch_certificates: BTreeMap<Epoch, Arc<Certificate>>,
    /// The blocks that the plans carry, lowest first. Their signatures are not verified yet.
    blocks: VecDeque<Arc<FullBlock>>,
}

impl Replica {
    /// Adds the proofs in `epochs`, which are durable, and the blocks that recovery plans carry,
    /// lowest first. Call it before the first [`Replica::advance`].
    pub fn install_recovery_plans(&mut self, epochs: &EpochChain, blocks: Vec<Arc<FullBlock>>) {
        let plans = &mut self.recovery_plans;
        for proof in epochs.proofs() {
            let (certificate, epoch) = (&proof.certificate, proof.certificate.header.epoch);
            if certificate.header.is_recovery() {
                plans.proofs.insert(epoch, proof.clone());
            } else {
                plans.epoch_certificates.insert(epoch, certificate.clone());
            }
        }
        plans.blocks = blocks.into();
    }

    /// Accepts a peer's proof that the operators ended the current epoch.
    pub(super) fn handle_recovery_proof(
        &mut self,
        proof: Arc<EpochProof>,
    ) -> Result<(), VerifyError> {
        if proof.certificate.header.is_recovery() && !self.is_epoch_terminated() {
            let (epoch, mut epochs) =
                (self.config.epoch(), self.committed_state().epochs().clone());
            self.config.committee.check_epoch(proof.certificate.header.epoch)?;
            epochs.extend(proof.clone())?;
            tracing::warn!(%epoch, "the operators have ended this epoch");
            // P5: the write blocks the driver for as long as the disk is full or hung.
            self.witness.relay_statements(&epochs);
            self.apply_witness_events();
            self.environment.outbox.push(Output::StoreEpochs(Box::new(epochs)));
            self.recovery_plans.proofs.insert(epoch, proof);
        }
        Ok(())
    }

    fn find_recovery_proof(&self) -> Option<&Arc<EpochProof>> {
        self.recovery_plans.proofs.get(&self.config.epoch())
    }

    /// Whether the node knows that the operators ended its epoch. It then signs nothing in it, and
    /// serves no client.
    pub(super) fn is_epoch_terminated(&self) -> bool {
        self.find_recovery_proof().is_some()
    }

    /// The height of the rebuilt chain, if the operators ended the epoch.
    pub(super) fn find_recovered_height(&self) -> Option<Height> {
        Some(self.find_recovery_proof()?.certificate.header.prepared.height)
    }

    pub(super) fn advance_recovery_plans(&mut self) {
        let saved = self.recovery_plans.epoch_certificates.remove(&self.config.epoch());
        if let Some(certificate) = saved {
            self.handle_certificate(certificate).expect("an epoch proof has a valid certificate");
        }
        while let Some(full_block) = self.take_carried_block() {
            match self.core.validate_carried_block(full_block, &mut self.environment.outbox) {
                Ok(validated) => self.apply_validated_block(validated),
                Err(error) => tracing::error!(%error, "a block of the recovery plan is invalid"),
            }
        }
        self.commit_recovery_block();
    }

    /// The lowest carried block that this node lacks, once it has validated the parent.
    fn take_carried_block(&mut self) -> Option<Arc<FullBlock>> {
        let (blocks, chain) = (&mut self.recovery_plans.blocks, self.core.chain());
        let epoch = self.config.epoch();
        let is_known = |block: &mut Arc<FullBlock>| {
            (block.block.header.epoch, block.id.height) <= (epoch, chain.committed_height())
                || chain.find_valid_block(get_key(block.id)).is_some()
        };
        while blocks.pop_front_if(is_known).is_some() {}
        blocks.pop_front_if(|block| {
            block.block.header.epoch == epoch
                && !self.core.is_log_full()
                && chain.find_extendable(get_parent_key(&block.block.header)).is_some()
        })
    }

    /// Commits the recovery block once its parent is validated.
    fn commit_recovery_block(&mut self) {
        let Some(proof) = self.find_recovery_proof().cloned() else { return };
        if self.core.chain().find_extendable(get_parent_key(&proof.certificate.header)).is_none() {
            return;
        }
        let full_block = Arc::new(FullBlock::from_recovery_proof(&proof));
        let executed = match self.core.chain().validate_block(full_block, None, || true) {
            Ok(executed) => executed,
            Err(error) => return tracing::error!(%error, "cannot commit the recovery block"),
        };
        let certificate = Certificate::clone(&proof.certificate).verify(&self.config.committee);
        self.core.append_block(executed, &mut self.environment.outbox);
        self.certificate_records.record_block(self.environment.now());
        // R1: the next epoch may have run for long without this node.
        self.rejoin.restart();
        self.try_commit(certificate.expect("the proof is verified"), false);
    }
}
