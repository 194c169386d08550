//! Proof that an entry is committed at a position.

use std::sync::Arc;

use bytes::Bytes;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize, Serializer};

use crate::encoding::base64_bytes;
use crate::envelope::EncodedEnvelope;
use crate::merkle::verify_inclusion;
use crate::{
    BlockTime, Certificate, Digest, Entry, EpochChain, MemberId, Position, Salt, StreamId,
    VerifiedCertificate, VerifyError,
};

/// Verifies offline against the genesis configuration and the epoch proofs up to
/// `certificate.header.epoch`.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "ReceiptFields")]
pub struct Receipt {
    pub position: Position,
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
    recorded_at: Option<BlockTime>,
    member_id: MemberId,
    stream_id: StreamId,
    sequence: u64,
    salt: Salt,
    envelope: Option<EncodedEnvelope>,
    #[serde(rename = "payload_base64", with = "base64_bytes")]
    payload: Bytes,
    inclusion_proof: Vec<Digest>,
    certificate: Arc<Certificate>,
    /// Not part of the receipt. `nuvale_client::verify_receipt` verifies them.
    #[serde(default, rename = "epoch_proofs")]
    _epoch_proofs: IgnoredAny,
}

impl TryFrom<ReceiptFields> for Receipt {
    type Error = VerifyError;

    fn try_from(fields: ReceiptFields) -> Result<Self, VerifyError> {
        fields.certificate.check_time(fields.recorded_at)?;
        let ReceiptFields { member_id, stream_id, sequence, salt, envelope, payload, .. } = fields;
        Ok(Self {
            position: fields.position,
            entry: Entry { member_id, stream_id, sequence, salt, envelope, payload },
            inclusion_proof: fields.inclusion_proof,
            certificate: fields.certificate,
        })
    }
}

#[derive(Serialize)]
struct PrintedReceipt<'receipt, C> {
    position: Position,
    #[serde(skip_serializing_if = "Option::is_none")]
    recorded_at: Option<BlockTime>,
    #[serde(flatten)]
    entry: &'receipt Entry,
    inclusion_proof: &'receipt [Digest],
    certificate: C,
}

impl Serialize for Receipt {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.with_serialized_certificate(&self.certificate).serialize(serializer)
    }
}

impl Certificate {
    /// Checks a receipt's `recorded_at`, which those of version 0.1.0 lack.
    pub fn check_time(&self, recorded_at: Option<BlockTime>) -> Result<(), VerifyError> {
        (recorded_at.is_none() || recorded_at == self.get_time()).then_some(()).ok_or_else(|| {
            VerifyError::Malformed("`recorded_at` is not the certificate's time".into())
        })
    }
}

impl Receipt {
    /// The time by which the entry was recorded.
    pub fn recorded_at(&self) -> Option<BlockTime> {
        self.certificate.get_time()
    }

    /// Serializes like the receipt, given a `certificate` that serializes like the receipt's.
    pub fn with_serialized_certificate(&self, certificate: impl Serialize) -> impl Serialize {
        let Self { position, ref entry, ref inclusion_proof, .. } = *self;
        PrintedReceipt {
            position,
            recorded_at: self.recorded_at(),
            entry,
            inclusion_proof,
            certificate,
        }
    }

    pub fn verify(&self, epochs: &EpochChain) -> Result<VerifiedCertificate, VerifyError> {
        let certificate = epochs.verify_certificate(Certificate::clone(&self.certificate))?;
        self.verify_with(&certificate)?;
        epochs.get_envelope_format().check_entry(self.position, &self.entry)?;
        Ok(certificate)
    }

    /// Verifies the receipt, given that its certificate is already verified as `certificate`. Only
    /// [`Self::verify`] checks that the first of the entry's bytes count as an envelope.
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
