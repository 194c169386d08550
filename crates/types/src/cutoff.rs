//! T5: proof of the ledger's size at a time.

use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use crate::votes::check_order;
use crate::{
    BlockTime, Checkpoint, Committee, Domain, Epoch, EpochChain, NodeSignature, Position, Receipt,
    VerifyError,
};

/// The shortest prefix of the ledger that has every entry with a block time before `time`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cutoff {
    pub time: BlockTime,
    pub checkpoint: Checkpoint,
}

impl Cutoff {
    /// Whether the entry at `position` is before the cutoff. For a receipt, use [`CutoffProof::includes`].
    pub fn includes(&self, position: Position) -> bool {
        position.0 < self.checkpoint.size
    }

    /// What a voting node of `committee` signs with its host key, once the time is closed (T4).
    pub fn encode_signed_bytes(&self, committee: &Committee) -> Vec<u8> {
        let time_ms = self.time.get_timestamp_ms();
        Domain::Cutoff.encode(&(committee.ledger_id(), committee.epoch(), time_ms, self.checkpoint))
    }

    pub fn verify_signature(
        &self,
        committee: &Committee,
        signed: &NodeSignature,
    ) -> Result<(), VerifyError> {
        let host_key = &committee.get_voter(signed.node_id)?.host_key;
        host_key.verify(&self.encode_signed_bytes(committee), &signed.signature)
    }

    /// Like C4: the voters of `epoch` prove nothing beyond its end. No header precedes a closed time (T2).
    pub fn check_epoch_end(&self, epoch: Epoch, epochs: &EpochChain) -> Result<(), VerifyError> {
        let Some(end) = epochs.find_end_bound(epoch) else { return Ok(()) };
        let is_beyond_end = self.checkpoint.size >= end.size && self.checkpoint != end;
        // A cutoff also states that the next leaf is not before its time.
        epochs.check_unproved_tail(
            epoch,
            self.checkpoint,
            self.checkpoint.size.saturating_add(1),
        )?;
        let end_time = epochs.find_next_proof(epoch).and_then(|proof| proof.certificate.get_time());
        if is_beyond_end || end_time.is_some_and(|end_time| self.time > end_time) {
            return Err(VerifyError::InvalidEpochChange(
                "the cutoff lies beyond the end of the epoch that signed it",
            ));
        }
        Ok(())
    }
}

/// A cutoff with the signatures of a quorum of the voting nodes of `epoch`. It verifies offline
/// against the genesis configuration and the epoch proofs up to `epoch`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "CutoffProofFields", into = "CutoffProofFields")]
pub struct CutoffProof {
    pub cutoff: Cutoff,
    pub epoch: Epoch,
    /// In ascending order of node ID.
    pub signatures: Vec<NodeSignature>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct CutoffProofFields {
    cutoff: BlockTime,
    checkpoint: Checkpoint,
    epoch: Epoch,
    signatures: Vec<NodeSignature>,
    /// Not part of the proof. The SDK's verifier checks them.
    #[serde(default, rename = "epoch_proofs", skip_serializing)]
    _epoch_proofs: IgnoredAny,
}

impl From<CutoffProofFields> for CutoffProof {
    fn from(fields: CutoffProofFields) -> Self {
        let CutoffProofFields { cutoff: time, checkpoint, epoch, signatures, .. } = fields;
        Self { cutoff: Cutoff { time, checkpoint }, epoch, signatures }
    }
}

impl From<CutoffProof> for CutoffProofFields {
    fn from(proof: CutoffProof) -> Self {
        let CutoffProof { cutoff: Cutoff { time, checkpoint }, epoch, signatures } = proof;
        Self { cutoff: time, checkpoint, epoch, signatures, _epoch_proofs: IgnoredAny }
    }
}

impl CutoffProof {
    pub fn verify(&self, epochs: &EpochChain) -> Result<Cutoff, VerifyError> {
        if self.cutoff.time != BlockTime::from_timestamp_ms(self.cutoff.time.get_timestamp_ms()) {
            return Err(VerifyError::Malformed("`cutoff` is not a whole millisecond".into()));
        }
        let committee = &epochs.get_certifiers(self.epoch)?;
        let (actual, required) = (self.signatures.len(), committee.quorums().quorum);
        if actual < required {
            return Err(VerifyError::WrongSignatureCount { actual, required });
        }
        check_order(&self.signatures)?;
        (self.signatures.iter().try_for_each(|it| self.cutoff.verify_signature(committee, it)))
            .map_err(|error| epochs.add_earlier_loss(self.epoch, error))?;
        self.cutoff.check_epoch_end(self.epoch, epochs).map(|()| self.cutoff)
    }

    /// Whether the entry of `receipt` is before the cutoff. Verifies both against `epochs`, because a recovery
    /// may have dropped the entries of either since it was last verified.
    pub fn includes(&self, receipt: &Receipt, epochs: &EpochChain) -> Result<bool, VerifyError> {
        receipt.verify(epochs)?;
        Ok(self.verify(epochs)?.includes(receipt.position))
    }
}
