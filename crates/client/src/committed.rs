//! An entry whose position is proved.

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use nuvale_flow::{ProvedEntry, SaltSource};
use nuvale_types::envelope::EnvelopeFields;
use nuvale_types::merkle::{PartialTree, prove_inclusion};
use nuvale_types::{
    Digest, Entry, EnvelopeFormat, Position, Receipt, StreamHead, StreamKey, VerifiedCertificate,
};

/// What one response proved about a stream. All entries of the response share it.
pub(crate) struct StreamProof {
    pub stream: StreamKey,
    pub tree: PartialTree,
    pub certificate: VerifiedCertificate,
    pub envelope_format: EnvelopeFormat,
    /// Whether headers have shown that no certificate of the entries is much earlier.
    pub is_timely: bool,
}

/// A verified acknowledgement. Cheap to clone.
#[derive(Clone)]
pub struct CommittedEntry {
    pub position: Position,
    pub sequence: u64,
    pub leaf_hash: Digest,
    /// As stored, with any envelope. [`Self::build_entry`] separates them.
    pub payload: Bytes,
    pub(crate) salt: SaltSource,
    pub(crate) proof: Arc<StreamProof>,
}

impl CommittedEntry {
    pub fn stream(&self) -> StreamKey {
        self.proof.stream
    }

    /// Commits a checkpoint that includes the entry.
    pub fn certificate(&self) -> &VerifiedCertificate {
        &self.proof.certificate
    }

    /// The entry's envelope, if it has one, and the rest of its stored bytes.
    pub fn split_payload(&self) -> (Option<EnvelopeFields<'_>>, &[u8]) {
        let (envelope, payload) =
            self.proof.envelope_format.parse_entry(self.position, &self.payload).unzip();
        (envelope, payload.unwrap_or(&self.payload))
    }

    /// The fields that `leaf_hash` commits.
    pub fn build_entry(&self) -> Entry {
        let stream = self.stream();
        let entry = Entry {
            member_id: stream.member_id,
            stream_id: stream.stream_id,
            sequence: self.sequence,
            salt: match self.salt {
                SaltSource::Entry(salt) => salt,
                SaltSource::Submission(salt) => salt.derive_entry_salt(self.sequence),
            },
            envelope: None,
            payload: self.payload.clone(),
        };
        self.proof.envelope_format.split_envelope(self.position, entry)
    }

    /// Extracts the proof that verifies offline. Needs no node.
    pub fn build_receipt(&self) -> Receipt {
        let (StreamProof { tree, certificate, .. }, entry) = (&*self.proof, self.build_entry());
        let inclusion_proof = prove_inclusion(tree, self.position.0, certificate.checkpoint().size)
            .expect("the verified tree holds the entry's path");
        let certificate = certificate.as_shared().clone();
        Receipt { position: self.position, entry, inclusion_proof, certificate }
    }

    /// The head of the stream directly after this entry.
    pub(crate) fn get_next_head(&self) -> StreamHead {
        StreamHead {
            next_sequence: self.sequence.saturating_add(1),
            last_leaf_hash: self.leaf_hash,
        }
    }
}

impl From<ProvedEntry<Arc<StreamProof>>> for CommittedEntry {
    fn from(entry: ProvedEntry<Arc<StreamProof>>) -> Self {
        let ProvedEntry { position, sequence, leaf_hash, payload, salt, proof } = entry;
        Self { position, sequence, leaf_hash, payload, salt, proof }
    }
}

impl From<CommittedEntry> for ProvedEntry<Arc<StreamProof>> {
    fn from(entry: CommittedEntry) -> Self {
        let CommittedEntry { position, sequence, leaf_hash, payload, salt, proof } = entry;
        Self { position, sequence, leaf_hash, payload, salt, proof }
    }
}

impl fmt::Debug for CommittedEntry {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("CommittedEntry")
            .field("position", &self.position)
            .field("sequence", &self.sequence)
            .field("leaf_hash", &self.leaf_hash)
            .finish_non_exhaustive()
    }
}
