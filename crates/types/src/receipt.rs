//! Proof that an entry is committed at a position.

use std::sync::Arc;

use bytes::Bytes;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use crate::encoding::base64_bytes;
use crate::merkle::verify_inclusion;
use crate::{
    Certificate, Digest, Entry, EpochChain, MemberId, Position, Salt, StreamId,
    VerifiedCertificate, VerifyError,
};

/// Verifies offline against the genesis configuration and the epoch proofs up to
/// `certificate.header.epoch`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "ReceiptFields")]
pub struct Receipt {
    pub position: Position,
    #[serde(flatten)]
    pub entry: Entry,
    /// The RFC 9162 inclusion proof in the checkpoint that the certificate commits.
    pub inclusion_proof: Vec<Digest>,
    pub certificate: Arc<Certificate>,
}

/// Unlike a flattened [`Entry`], this refuses the fields that verification would not cover.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ReceiptFields {
    position: Position,
    member_id: MemberId,
    stream_id: StreamId,
    sequence: u64,
    salt: Salt,
    #[serde(rename = "payload_base64", with = "base64_bytes")]
    payload: Bytes,
    inclusion_proof: Vec<Digest>,
    certificate: Arc<Certificate>,
    /// Not part of the receipt. `nuvale_client::verify_receipt` verifies them.
    #[serde(default, rename = "epoch_proofs")]
    _epoch_proofs: IgnoredAny,
}

impl From<ReceiptFields> for Receipt {
    fn from(fields: ReceiptFields) -> Self {
        let ReceiptFields { member_id, stream_id, sequence, salt, payload, .. } = fields;
        Self {
            position: fields.position,
            entry: Entry { member_id, stream_id, sequence, salt, payload },
            inclusion_proof: fields.inclusion_proof,
            certificate: fields.certificate,
        }
    }
}

impl Receipt {
    pub fn verify(&self, epochs: &EpochChain) -> Result<VerifiedCertificate, VerifyError> {
        let certificate = epochs.verify_certificate(Certificate::clone(&self.certificate))?;
        self.verify_with(&certificate)?;
        Ok(certificate)
    }

    /// Verifies the receipt, given that its certificate is already verified as `certificate`.
    pub fn verify_with(&self, certificate: &VerifiedCertificate) -> Result<(), VerifyError> {
        if self.certificate != *certificate.as_shared() {
            return Err(VerifyError::InvalidProof("the receipt has another certificate"));
        }
        let leaf_hash = self.entry.compute_leaf_hash();
        verify_inclusion(
            leaf_hash,
            self.position.0,
            &self.inclusion_proof,
            certificate.checkpoint(),
        )
    }
}
