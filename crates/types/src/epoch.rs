//! Configuration changes (C1 to C4).

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::encoding::encode;
use crate::leaf::hash_configuration_leaf;
use crate::merkle::verify_inclusion;
use crate::{
    BlockRef, Certificate, Checkpoint, Committee, Configuration, ConfigurationError, Digest,
    Domain, Epoch, Height, LedgerId, OperatorId, PossiblyDroppedEpoch, RecoveryPlan, Signature,
    SigningKey, VerifiedCertificate, VerifyError,
};

/// What operators sign.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ConfigurationChange {
    pub ledger_id: LedgerId,
    /// The epoch that the change starts.
    pub epoch: Epoch,
    pub previous_configuration_digest: Digest,
    pub configuration: Configuration,
}

impl ConfigurationChange {
    /// The change from the epoch of `committee` to `configuration`.
    pub fn new(committee: &Committee, configuration: Configuration) -> Self {
        Self {
            ledger_id: committee.ledger_id(),
            epoch: committee.epoch().next(),
            previous_configuration_digest: committee.configuration_digest(),
            configuration,
        }
    }

    pub fn sign(&self, operator_id: OperatorId, key: &SigningKey) -> OperatorSignature {
        OperatorSignature { operator_id, signature: key.sign(&self.encode_signed_bytes()) }
    }

    pub fn encode_signed_bytes(&self) -> Vec<u8> {
        Domain::ConfigurationChange.encode(self)
    }

    /// Checks that the change may follow the epoch of `committee`.
    pub fn validate(&self, committee: &Committee) -> Result<(), VerifyError> {
        if self.ledger_id != committee.ledger_id() {
            return Err(VerifyError::WrongLedger {
                actual: self.ledger_id,
                expected: committee.ledger_id(),
            });
        }
        if self.epoch != committee.epoch().next() {
            return Err(VerifyError::WrongEpoch {
                actual: self.epoch,
                expected: committee.epoch().next(),
            });
        }
        if self.previous_configuration_digest != committee.configuration_digest() {
            return Err(VerifyError::InvalidEpochChange(
                "it does not follow the current configuration",
            ));
        }
        let (old, new) = (committee.configuration(), &self.configuration);
        if (old.test_ledger, old.commit_rule) != (new.test_ledger, new.commit_rule) {
            return Err(VerifyError::InvalidEpochChange(
                "test_ledger and commit_rule are fixed at genesis",
            ));
        }
        if new.format_version < old.format_version {
            return Err(VerifyError::InvalidEpochChange("format_version never decreases"));
        }
        Ok(new.validate()?)
    }
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct OperatorSignature {
    pub operator_id: OperatorId,
    pub signature: Signature,
}

/// C1: a change with signatures in ascending order of operator ID.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ConfigurationRecord {
    pub change: ConfigurationChange,
    pub signatures: Vec<OperatorSignature>,
}

impl ConfigurationRecord {
    pub fn compute_leaf_hash(&self) -> Digest {
        hash_configuration_leaf(&encode(self))
    }

    /// Verifies that a quorum of the operators of `committee` signed a change that may follow it.
    pub fn verify(&self, committee: &Committee) -> Result<(), VerifyError> {
        self.change.validate(committee)?;
        committee.verify_operator_quorum(&self.change.encode_signed_bytes(), &self.signatures)
    }

    /// C2: verifies that the record is the last leaf of `checkpoint`, where the next epoch starts.
    pub(crate) fn derive_next_committee(
        &self,
        committee: &Committee,
        inclusion_proof: &[Digest],
        checkpoint: Checkpoint,
    ) -> Result<Committee, VerifyError> {
        if checkpoint.size <= committee.genesis_block().checkpoint.size {
            return Err(VerifyError::InvalidEpochChange("the epoch has no leaf"));
        }
        verify_inclusion(
            self.compute_leaf_hash(),
            checkpoint.size - 1,
            inclusion_proof,
            checkpoint,
        )?;
        let ConfigurationChange { ledger_id, epoch, configuration, .. } = self.change.clone();
        Ok(Committee::new(ledger_id, epoch, configuration, checkpoint)?)
    }
}

/// C3: shows that `record` is the last leaf of the epoch that it ends.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EpochProof {
    pub record: Arc<ConfigurationRecord>,
    pub inclusion_proof: Vec<Digest>,
    pub certificate: Arc<Certificate>,
}

impl EpochProof {
    /// Verifies the proof against the epoch that it ends, and returns the next committee.
    pub fn verify(&self, committee: &Committee) -> Result<Committee, VerifyError> {
        let certificate = Certificate::clone(&self.certificate).verify(committee)?;
        if certificate.header.is_recovery() {
            let Self { record, inclusion_proof, .. } = self.clone();
            return RecoveryPlan { record, inclusion_proof, header: certificate.header }
                .validate(committee);
        }
        self.record.verify(committee)?;
        self.record.derive_next_committee(
            committee,
            &self.inclusion_proof,
            certificate.checkpoint(),
        )
    }
}

/// C4: the committees of all epochs up to the newest known one, verified in order from genesis.
#[derive(Clone, Debug)]
pub struct EpochChain {
    committees: Vec<Arc<Committee>>,
    proofs: Vec<Arc<EpochProof>>,
}

impl EpochChain {
    pub fn new(genesis: Configuration) -> Result<Self, ConfigurationError> {
        Committee::from_genesis(genesis).map(Self::from_committee)
    }

    /// Starts a chain at `committee`, which must be that of epoch 0.
    pub fn from_committee(committee: Committee) -> Self {
        assert_eq!(committee.epoch(), Epoch(0));
        Self { committees: vec![Arc::new(committee)], proofs: Vec::new() }
    }

    pub fn ledger_id(&self) -> LedgerId {
        self.committees[0].ledger_id()
    }

    /// The committee of the newest known epoch.
    pub fn current(&self) -> &Arc<Committee> {
        self.committees.last().expect("the chain starts at genesis")
    }

    /// Oldest first.
    pub(crate) fn iter_committees(&self) -> impl DoubleEndedIterator<Item = &Arc<Committee>> {
        self.committees.iter()
    }

    /// The proof at index `e` ends epoch `e`.
    pub fn proofs(&self) -> &[Arc<EpochProof>] {
        &self.proofs
    }

    /// The proof that ends `epoch`, if that is known and was signed by operators (C5).
    pub fn find_recovery_proof(&self, epoch: Epoch) -> Option<&Arc<EpochProof>> {
        let proof = self.proofs.get(usize::try_from(epoch.0).ok()?)?;
        proof.certificate.header.is_recovery().then_some(proof)
    }

    /// The position from which a recovery may have dropped or replaced acknowledged entries of `epoch` (C6).
    pub fn find_unproved_tail(&self, epoch: Epoch) -> Option<u64> {
        let proof = self.find_recovery_proof(epoch).filter(|proof| proof.has_unproved_tail())?;
        Some(proof.certificate.header.get_certified_size())
    }

    /// Each epoch for which [`Self::find_unproved_tail`] has a position, with that position.
    pub fn iter_unproved_tails(&self) -> impl Iterator<Item = (Epoch, u64)> {
        let epochs = (0..self.current().epoch().0).map(Epoch);
        epochs.filter_map(|epoch| Some((epoch, self.find_unproved_tail(epoch)?)))
    }

    /// The last committed block of `epoch` apart from a recovery block, if the epoch has ended.
    pub fn find_last_proposed_block(&self, epoch: Epoch) -> Option<BlockRef> {
        let index = usize::try_from(epoch.0).ok()?;
        let certificate = &self.proofs.get(index)?.certificate;
        Some(match certificate.header.is_recovery() {
            true => certificate.header.prepared,
            false => certificate.get_claim(&self.committees[index]).expect("it is verified").1,
        })
    }

    pub fn get_committee(&self, epoch: Epoch) -> Result<&Arc<Committee>, VerifyError> {
        let index = usize::try_from(epoch.0).ok();
        index.and_then(|index| self.committees.get(index)).ok_or(VerifyError::UnknownEpoch(epoch))
    }

    /// Verifies `proof` and adds the epoch that it starts, unless that epoch is already known.
    pub fn extend(&mut self, proof: Arc<EpochProof>) -> Result<(), VerifyError> {
        let epoch = proof.record.change.epoch;
        let previous_epoch =
            epoch.0.checked_sub(1).ok_or(VerifyError::InvalidEpochChange("it starts epoch 0"))?;
        let committee = proof.verify(self.get_committee(Epoch(previous_epoch))?)?;
        match self.get_committee(epoch) {
            Ok(known) if known.genesis_block() == committee.genesis_block() => {}
            Ok(_) => {
                return Err(VerifyError::InvalidEpochChange("it conflicts with a known epoch"));
            }
            Err(_) => {
                self.committees.push(Arc::new(committee));
                self.proofs.push(proof);
            }
        }
        Ok(())
    }

    /// Verifies a certificate of any known epoch, and that it lies within that epoch's positions.
    pub fn verify_certificate(
        &self,
        certificate: Certificate,
    ) -> Result<VerifiedCertificate, VerifyError> {
        let epoch = certificate.header.epoch;
        let committee = self.get_committee(epoch)?;
        let verified =
            certificate.verify(committee).map_err(|error| self.add_earlier_loss(epoch, error))?;
        // C5: operators certify the end of an epoch and nothing else.
        if verified.header.is_recovery()
            && self.get_committee(epoch.next())?.genesis_block().checkpoint != verified.checkpoint()
        {
            return Err(VerifyError::InvalidEpochChange("it conflicts with a known epoch"));
        }
        self.check_position(&verified).map(|()| verified)
    }

    /// C6: fails if `checkpoint` of `epoch` ends in an unproved tail, where the epoch's proof shows only
    /// two checkpoints to be in the ledger: those of the recovery block and of its parent. Any other
    /// passes if the first `required_size` leaves are certified.
    pub fn check_unproved_tail(
        &self,
        epoch: Epoch,
        checkpoint: Checkpoint,
        required_size: u64,
    ) -> Result<(), VerifyError> {
        let Some(position) = self.find_unproved_tail(epoch) else { return Ok(()) };
        let end = &self.proofs[epoch.0 as usize].certificate.header;
        if [end.prepared.checkpoint, end.checkpoint].contains(&checkpoint) {
            return Ok(());
        }
        if required_size > position {
            return Err(VerifyError::LostTail { epoch, position });
        }
        // An epoch without a proposed block may share its number and its keys with a dropped one.
        let previous_epoch = epoch.0.checked_sub(1).filter(|_| end.prepared.height == Height(0));
        previous_epoch
            .map_or(Ok(()), |it| self.check_unproved_tail(Epoch(it), checkpoint, required_size))
    }

    /// C6: the newest unproved tail before `epoch`, whose recovery may have dropped an epoch with that number.
    /// This chain has no key of a dropped epoch, so it cannot distinguish its signatures from invalid ones.
    pub fn find_earlier_loss(&self, epoch: Epoch) -> Option<PossiblyDroppedEpoch> {
        let (epoch, position) = self.iter_unproved_tails().filter(|it| it.0 < epoch).last()?;
        Some(PossiblyDroppedEpoch { epoch, position })
    }

    /// Adds [`Self::find_earlier_loss`] to `cause`, with which a statement of `epoch` has failed.
    pub(crate) fn add_earlier_loss(&self, epoch: Epoch, cause: VerifyError) -> VerifyError {
        match self.find_earlier_loss(epoch) {
            Some(loss) => VerifyError::InvalidOrDropped { cause: cause.into(), loss },
            None => cause,
        }
    }

    /// C4: checks that `verified` lies within the positions of its epoch.
    pub fn check_position(&self, verified: &VerifiedCertificate) -> Result<(), VerifyError> {
        let epoch = verified.header.epoch;
        let start = self.get_committee(epoch)?.genesis_block().checkpoint.size;
        let end = self.get_committee(epoch.next()).ok().map(|next| next.genesis_block().checkpoint);
        let checkpoint = verified.checkpoint();
        let is_beyond_end = end.is_some_and(|end| checkpoint.size >= end.size && checkpoint != end);
        self.check_unproved_tail(epoch, checkpoint, checkpoint.size)?;
        if checkpoint.size < start || is_beyond_end {
            return Err(VerifyError::InvalidEpochChange(
                "the certificate's size lies outside its epoch",
            ));
        }
        Ok(())
    }
}
