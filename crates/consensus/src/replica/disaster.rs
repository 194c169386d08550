//! Ends an epoch with the recovery block that its operators signed (C5).

use std::sync::Arc;

use nuvale_execution::FullBlock;
use nuvale_types::{Certificate, Epoch, EpochChain, EpochProof, Height, VerifyError};

use super::Replica;
use crate::core::get_parent_key;

impl Replica {
    /// Adds the recovery proofs in `epochs`, which the node's operator has installed. Call it
    /// before the first [`Replica::advance`].
    pub fn add_recovery_proofs(&mut self, epochs: &EpochChain) {
        let ended_epochs = (0..epochs.current().epoch().0).map(Epoch);
        self.recovery_proofs.extend(
            ended_epochs
                .filter_map(|epoch| Some((epoch, epochs.find_recovery_proof(epoch)?.clone()))),
        );
    }

    /// Accepts a peer's proof that the operators ended the current epoch.
    pub(super) fn handle_recovery_proof(
        &mut self,
        proof: Arc<EpochProof>,
    ) -> Result<(), VerifyError> {
        let committee = &self.config.committee;
        if proof.certificate.header.is_recovery() && !self.is_epoch_terminated() {
            proof.verify(committee)?;
            tracing::warn!(epoch = %committee.epoch(), "the operators have ended this epoch");
            self.recovery_proofs.insert(committee.epoch(), proof);
            self.rejoin.restart();
        }
        Ok(())
    }

    /// Whether the node knows that the operators ended its epoch. It then signs nothing in it.
    pub(super) fn is_epoch_terminated(&self) -> bool {
        self.recovery_proofs.contains_key(&self.config.committee.epoch())
    }

    /// The height of the rebuilt chain, if the operators ended the epoch.
    pub(super) fn find_recovered_height(&self) -> Option<Height> {
        let proof = self.recovery_proofs.get(&self.config.committee.epoch())?;
        Some(proof.certificate.header.prepared.height)
    }

    /// Commits the recovery block once its parent is validated.
    pub(super) fn commit_recovery_block(&mut self) {
        let committee = self.config.committee.clone();
        let Some(proof) = self.recovery_proofs.get(&committee.epoch()) else { return };
        let header = proof.certificate.header;
        if self.core.chain().find_extendable(get_parent_key(&header)).is_none() {
            return;
        }
        let full_block = Arc::new(FullBlock::from_recovery_proof(proof));
        let executed = match self.core.chain().execute_block(full_block) {
            Ok(executed) => executed,
            Err(error) => return tracing::error!(%error, "cannot commit the recovery block"),
        };
        let certificate = Certificate::clone(&proof.certificate).verify(&committee);
        self.core.append_block(executed, &mut self.environment.outbox);
        self.certificate_records.record_block(self.environment.now());
        self.try_commit(certificate.expect("the proof is verified"), false);
    }
}
