//! The submissions that one node collected, addressed by digest.
//!
//! Encoding: the header, the submission count (`u32`), then the submissions.

use std::ops::Deref;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Buf, Bytes};

use crate::encoding::{decode_prefix, encode};
use crate::limits::{MAX_BATCH_BYTES, MAX_BATCH_CONTROL_RECORDS};
use crate::{
    Committee, ConfigurationRecord, Digest, Domain, Epoch, NodeId, Signature, SignatureBatch,
    SigningKey, Submission, VerifiedSubmission, VerifyError,
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchHeader {
    pub epoch: Epoch,
    /// The node that claims to have collected the batch. No safety rule depends on it.
    pub origin: NodeId,
    /// Gives a new digest to content that its origin sends again.
    pub nonce: u64,
    pub control_records: Vec<ControlRecord>,
}

/// A request of the nodes or operators that is ordered with the members' entries.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ControlRecord {
    Rejoin(RejoinRecord),
    Configuration(Arc<ConfigurationRecord>),
}

/// R3: marks the start of a voting or standby node. It takes no ledger position. A nonce that names no
/// view requests a block (B6), or is part of a [`crate::CloseRecord`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RejoinRecord {
    pub node_id: NodeId,
    pub nonce: Digest,
    pub signature: Signature,
}

impl RejoinRecord {
    pub fn sign(
        committee: &Committee,
        node_id: NodeId,
        nonce: Digest,
        host_key: &SigningKey,
    ) -> Self {
        let signature = host_key.sign(&Self::encode_signed_bytes(committee, nonce));
        Self { node_id, nonce, signature }
    }

    fn encode_signed_bytes(committee: &Committee, nonce: Digest) -> Vec<u8> {
        Domain::Rejoin.encode(&(committee.ledger_id(), committee.epoch(), nonce))
    }

    pub(crate) fn verify(&self, committee: &Committee) -> Result<(), VerifyError> {
        let node = committee.find_node(self.node_id);
        let host_key = &node.ok_or(VerifyError::UnknownNode(self.node_id))?.host_key;
        host_key.verify(&Self::encode_signed_bytes(committee, self.nonce), &self.signature)
    }
}

/// A well-formed batch with its digest. Its signatures may be invalid.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Batch {
    header: BatchHeader,
    submissions: Vec<Submission>,
    digest: Digest,
    encoded: Bytes,
}

impl Batch {
    /// Copies `submissions` into one buffer. The caller keeps the total within `MAX_BATCH_BYTES`.
    pub fn new(header: BatchHeader, mut submissions: Vec<Submission>) -> Self {
        let mut encoded = encode(&(&header, submissions.len() as u32));
        let mut offset = encoded.len();
        encoded
            .reserve_exact(submissions.iter().map(|submission| submission.encoded().len()).sum());
        for submission in &submissions {
            encoded.extend_from_slice(submission.encoded());
        }
        let encoded = Bytes::from(encoded);
        for submission in &mut submissions {
            let end = offset + submission.encoded().len();
            submission.relocate(encoded.slice(offset..end));
            offset = end;
        }
        Self::from_parts(header, submissions, encoded)
    }

    /// Decodes and hashes a batch that occupies all of `encoded`, without copying payloads.
    pub fn decode(encoded: Bytes) -> Result<Self, VerifyError> {
        VerifyError::check_limit("the batch's length", encoded.len(), MAX_BATCH_BYTES)?;
        let mut after_header = &encoded[..];
        let (header, submission_count): (BatchHeader, u32) = decode_prefix(&mut after_header)?;
        let mut remaining = encoded.clone();
        remaining.advance(encoded.len() - after_header.len());
        let most_submissions = remaining.len() / Submission::FIXED_BYTES;
        let mut submissions = Vec::with_capacity(most_submissions.min(submission_count as usize));
        for _ in 0..submission_count {
            submissions.push(Submission::decode_prefix(&mut remaining)?);
        }
        if !remaining.is_empty() {
            return Err(VerifyError::Malformed("bytes follow the batch".into()));
        }
        Ok(Self::from_parts(header, submissions, encoded))
    }

    fn from_parts(header: BatchHeader, submissions: Vec<Submission>, encoded: Bytes) -> Self {
        let contents: Vec<_> = submissions
            .iter()
            .map(|submission| (submission.digest(), submission.signature()))
            .collect();
        let digest = Domain::Batch.hash(&(&header, contents));
        Self { header, submissions, digest, encoded }
    }

    pub fn header(&self) -> &BatchHeader {
        &self.header
    }

    pub fn submissions(&self) -> &[Submission] {
        &self.submissions
    }

    /// Determines every byte of the encoding.
    pub fn digest(&self) -> Digest {
        self.digest
    }

    pub fn encoded(&self) -> &Bytes {
        &self.encoded
    }

    /// The offset of each submission within [`Batch::encoded`].
    pub fn iter_submission_offsets(&self) -> impl Iterator<Item = usize> + '_ {
        let lengths = || self.submissions.iter().map(|submission| submission.encoded().len());
        let first_offset = self.encoded.len() - lengths().sum::<usize>();
        lengths()
            .scan(first_offset, |offset, length| Some(std::mem::replace(offset, *offset + length)))
    }

    /// Verifies the control records and adds the member signatures to `signatures`.
    pub fn queue_verification<'key>(
        &self,
        committee: &'key Committee,
        signatures: &mut SignatureBatch<'key>,
    ) -> Result<(), VerifyError> {
        committee.check_epoch(self.header.epoch)?;
        VerifyError::check_limit("the batch's length", self.encoded.len(), MAX_BATCH_BYTES)?;
        let records = &self.header.control_records;
        if self.find_close_time_ms(committee).is_none() {
            let limit = MAX_BATCH_CONTROL_RECORDS;
            VerifyError::check_limit("the control record count", records.len(), limit)?;
        }
        for record in records {
            match record {
                ControlRecord::Rejoin(record) => record.verify(committee)?,
                ControlRecord::Configuration(record) => record.verify(committee)?,
            }
        }
        self.submissions
            .iter()
            .try_for_each(|submission| submission.queue_verification(committee, signatures))
    }
}

/// A batch whose every signature is valid in its epoch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedBatch(Arc<Batch>);

impl VerifiedBatch {
    pub fn verify(batch: Arc<Batch>, committee: &Committee) -> Result<Self, VerifyError> {
        Ok(Self::verify_all(vec![batch], committee)?.remove(0))
    }

    /// Verifies the signatures of all `batches` together.
    pub fn verify_all(
        batches: Vec<Arc<Batch>>,
        committee: &Committee,
    ) -> Result<Vec<Self>, VerifyError> {
        let mut signatures = SignatureBatch::default();
        for batch in &batches {
            batch.queue_verification(committee, &mut signatures)?;
        }
        signatures.verify()?;
        Ok(batches.into_iter().map(Self).collect())
    }

    /// Builds a batch from submissions that were verified against `committee`.
    pub fn from_submissions(
        committee: &Committee,
        origin: NodeId,
        nonce: u64,
        submissions: Vec<VerifiedSubmission>,
    ) -> Self {
        let is_current = |verified: &VerifiedSubmission| verified.1 == committee.epoch();
        assert!(submissions.iter().all(is_current), "a submission was verified in another epoch");
        let header =
            BatchHeader { epoch: committee.epoch(), origin, nonce, control_records: Vec::new() };
        Self(Arc::new(Batch::new(
            header,
            submissions.into_iter().map(|verified| verified.0).collect(),
        )))
    }

    /// Verifies `record` and builds a batch that holds it alone.
    pub fn from_control_record(
        committee: &Committee,
        origin: NodeId,
        nonce: u64,
        record: ControlRecord,
    ) -> Result<Self, VerifyError> {
        let header =
            BatchHeader { epoch: committee.epoch(), origin, nonce, control_records: vec![record] };
        Self::verify(Arc::new(Batch::new(header, Vec::new())), committee)
    }

    pub fn as_shared(&self) -> &Arc<Batch> {
        &self.0
    }
}

impl Deref for VerifiedBatch {
    type Target = Batch;

    fn deref(&self) -> &Batch {
        &self.0
    }
}
