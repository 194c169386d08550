//! C5: a quorum of operators ends an epoch whose nodes can no longer form a quorum.
//!
//! The epoch gets a last block that no node proposed or voted for. Its header has view 0, its only
//! batch holds the configuration record, and operators sign its certificate. The result is an
//! ordinary [`EpochProof`], so storage, clients and the audit need no second way to end an epoch.

use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Batch, BatchHeader, Block, BlockRef, Certificate, Checkpoint, Committee, ConfigurationRecord,
    ControlRecord, Digest, Domain, Epoch, EpochProof, Header, Height, NodeId, NodeSignature,
    OperatorId, OperatorSignature, Signature, SigningKey, VerifyError, View,
};

/// No node signs a header of this view.
const RECOVERY_VIEW: View = View(0);

impl Header {
    /// Whether this is the header of a recovery block.
    pub fn is_recovery(&self) -> bool {
        self.view == RECOVERY_VIEW
    }

    /// The position at which the unproved tail of this recovery header starts.
    pub fn get_certified_size(&self) -> u64 {
        self.prepared.checkpoint.size.saturating_sub(self.timestamp_ms)
    }
}

/// The nonce of a recovery block's batch is 0, or this if the reports do not prove that the plan keeps every
/// acknowledged entry (C6). The signed header covers it, so no epoch proof can omit it.
pub(crate) const UNPROVED_TAIL_NONCE: u64 = 1;

impl Batch {
    /// The only batch of a recovery block that ends `epoch` with `record`, and whose tail is proved.
    pub fn from_recovery_record(epoch: Epoch, record: Arc<ConfigurationRecord>) -> Self {
        build_recovery_batch(epoch, record, 0)
    }

    /// The only batch of the recovery block with `header` and `record`.
    pub fn from_recovery_header(header: &Header, record: &Arc<ConfigurationRecord>) -> Self {
        let nonce = if has_unproved_tail(header, record) { UNPROVED_TAIL_NONCE } else { 0 };
        build_recovery_batch(header.epoch, record.clone(), nonce)
    }
}

fn build_recovery_batch(epoch: Epoch, record: Arc<ConfigurationRecord>, nonce: u64) -> Batch {
    let control_records = vec![ControlRecord::Configuration(record)];
    Batch::new(BatchHeader { epoch, origin: NodeId(0), nonce, control_records }, Vec::new())
}

fn hash_unproved_batch_list(epoch: Epoch, record: &Arc<ConfigurationRecord>) -> Digest {
    let batch = build_recovery_batch(epoch, record.clone(), UNPROVED_TAIL_NONCE);
    Header::hash_batch_list(&[batch.digest()])
}

fn has_unproved_tail(header: &Header, record: &Arc<ConfigurationRecord>) -> bool {
    header.is_recovery()
        && header.batch_list_digest == hash_unproved_batch_list(header.epoch, record)
}

impl EpochProof {
    /// Whether the operators have signed that the newest acknowledged entries of the ended epoch may be lost.
    pub fn has_unproved_tail(&self) -> bool {
        has_unproved_tail(&self.certificate.header, &self.record)
    }
}

impl Block {
    /// The recovery block with `header`, whose batch is `batch`.
    pub fn from_recovery_header(header: Header, batch: &Batch) -> Self {
        Self {
            header,
            batch_digests: vec![batch.digest()],
            proposal_signature: Signature::ZERO,
            justification: None,
            skipped_submissions: crate::SkipList::default(),
        }
    }
}

/// What operators sign. Every quorum of signatures on one plan starts the same epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RecoveryPlan {
    /// Needs no signatures of its own: the header's checkpoint covers it.
    pub record: Arc<ConfigurationRecord>,
    /// Shows that `record` is the last leaf of the header's checkpoint.
    pub inclusion_proof: Vec<Digest>,
    /// Its `prepared` is its parent, which is the last block of the rebuilt chain.
    pub header: Header,
}

impl RecoveryPlan {
    /// `checkpoint` is the result of executing the record's batch on `parent`.
    pub fn new(
        committee: &Committee,
        parent: BlockRef,
        record: Arc<ConfigurationRecord>,
        inclusion_proof: Vec<Digest>,
        checkpoint: Checkpoint,
    ) -> Self {
        let batch = Batch::from_recovery_record(committee.epoch(), record.clone());
        let header = Header {
            format_version: committee.format_version(),
            ledger_id: committee.ledger_id(),
            epoch: committee.epoch(),
            view: RECOVERY_VIEW,
            height: parent.height.next(),
            parent: parent.digest,
            batch_list_digest: Header::hash_batch_list(&[batch.digest()]),
            checkpoint,
            prepared: parent,
            timestamp_ms: 0,
        };
        Self { record, inclusion_proof, header }
    }

    /// C6: states that the plan may drop acknowledged entries.
    pub fn mark_unproved_tail(&mut self) {
        self.header.batch_list_digest = hash_unproved_batch_list(self.header.epoch, &self.record);
    }

    /// C6: states that no certificate covers the parent's entries from `certified_size` on, so that other
    /// entries may have been acknowledged at their positions. Valid only with an unproved tail. A recovery
    /// block has no time, and `timestamp_ms` has the count of those entries.
    pub fn set_certified_size(&mut self, certified_size: u64) {
        self.header.timestamp_ms = self.header.prepared.checkpoint.size - certified_size;
    }

    pub fn has_unproved_tail(&self) -> bool {
        has_unproved_tail(&self.header, &self.record)
    }

    /// Checks that the plan may end the epoch of `committee`, and returns the next committee.
    pub fn validate(&self, committee: &Committee) -> Result<Committee, VerifyError> {
        self.record.change.validate(committee)?;
        self.derive_next_committee(committee)
    }

    /// Like [`RecoveryPlan::validate`], for a change that is known to follow `committee`.
    pub(crate) fn derive_next_committee(
        &self,
        committee: &Committee,
    ) -> Result<Committee, VerifyError> {
        let Self { record, inclusion_proof, header } = self.clone();
        let Header { prepared: parent, checkpoint, .. } = header;
        let is_canonical = parent.height.0 < u64::MAX && {
            let mut expected = Self::new(committee, parent, record, inclusion_proof, checkpoint);
            if self.has_unproved_tail() {
                expected.mark_unproved_tail();
                expected.set_certified_size(header.get_certified_size());
            }
            *self == expected
        };
        if !is_canonical {
            return Err(VerifyError::InvalidEpochChange(
                "the header is not that of a recovery block of this epoch",
            ));
        }
        self.record.change.configuration.validate()?;
        let next = self.record.derive_next_committee(committee, &self.inclusion_proof, checkpoint);
        next.map(Committee::mark_recovery)
    }

    pub fn sign(&self, operator_id: OperatorId, key: &SigningKey) -> OperatorSignature {
        OperatorSignature { operator_id, signature: key.sign(&self.encode_signed_bytes()) }
    }

    pub fn encode_signed_bytes(&self) -> Vec<u8> {
        Domain::Recovery.encode(&self.header)
    }

    /// Combines the plan with `signatures`, which are in ascending order of operator ID.
    pub fn build_proof(
        &self,
        committee: &Committee,
        signatures: &[OperatorSignature],
    ) -> Result<EpochProof, VerifyError> {
        let operators = &committee.configuration().operators;
        let convert = |&OperatorSignature { operator_id, signature }| {
            let index = operators.binary_search_by_key(&operator_id, |operator| operator.id);
            let index = index.map_err(|_| VerifyError::UnknownOperator(operator_id))?;
            Ok::<_, VerifyError>(NodeSignature { node_id: NodeId(index as u16), signature })
        };
        let votes = signatures.iter().map(convert).collect::<Result<_, _>>()?;
        Ok(EpochProof {
            record: self.record.clone(),
            inclusion_proof: self.inclusion_proof.clone(),
            certificate: Arc::new(Certificate { header: self.header, votes }),
        })
    }
}

/// J2: the digest of the snapshot with which a plan starts its epoch. The nodes that could attest it
/// are fewer than a quorum, so the operators sign it with the plan.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PlannedSnapshot {
    pub digest: Digest,
    pub signatures: Vec<OperatorSignature>,
}

impl PlannedSnapshot {
    /// `header` is the plan's.
    pub fn encode_signed_bytes(&self, header: &Header) -> Vec<u8> {
        Domain::RecoverySnapshot.encode(&(header, self.digest))
    }
}

/// J7: a signed loss without boundaries, as releases 0.5.0 to 0.7.0 stored it with a plan.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(deny_unknown_fields)]
pub struct AcceptedLoss {
    pub blocks: Vec<Range<(Epoch, Height)>>,
    pub signatures: Vec<OperatorSignature>,
}

impl AcceptedLoss {
    /// `header` is the plan's.
    pub fn encode_signed_bytes(&self, header: &Header) -> Vec<u8> {
        Domain::RecoveryLoss.encode(&(header, &self.blocks))
    }
}

impl Certificate {
    /// The signers of a recovery certificate are indexes into the epoch's list of operators.
    pub(crate) fn verify_operator_votes(&self, committee: &Committee) -> Result<(), VerifyError> {
        self.header.validate_scope(committee)?;
        let operators = &committee.configuration().operators;
        let convert = |vote: &NodeSignature| {
            let operator = operators.get(usize::from(vote.node_id.0));
            let operator = operator.ok_or(VerifyError::InvalidEpochChange(
                "a signer's index is beyond the list of operators",
            ))?;
            Ok(OperatorSignature { operator_id: operator.id, signature: vote.signature })
        };
        let signatures: Vec<_> =
            self.votes.iter().map(convert).collect::<Result<_, VerifyError>>()?;
        committee.verify_operator_quorum(&Domain::Recovery.encode(&self.header), &signatures)
    }
}
