//! The leaves of the ledger's Merkle tree.

use std::borrow::Cow;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::encoding::{base64_bytes, define_byte_string};
use crate::envelope::{EncodedEnvelope, EnvelopeFields};
use crate::merkle::LEAF_PREFIX;
use crate::{Digest, MemberId, StreamId};

/// Independent of the epoch's format version, so that an entry has the same leaf in every epoch.
const LEAF_VERSION: u8 = 1;
const ENTRY_LEAF_TYPE: u8 = 0;
const CONFIGURATION_LEAF_TYPE: u8 = 1;

define_byte_string! {
    /// Random bytes that keep a leaf hash from revealing a guessable payload.
    Salt(16)
}

impl Salt {
    /// Derives an entry's salt from its submission's. A receipt then discloses nothing about the
    /// neighboring entries whose leaf hashes are in its proof.
    pub fn derive_entry_salt(&self, sequence: u64) -> Self {
        Self::from_digest(self.hash_salt_parts(sequence, Digest::hash_parts))
    }

    /// Passes `hash` the message whose digest gives the salt of an entry.
    #[inline(always)]
    pub(crate) fn hash_salt_parts<T>(&self, sequence: u64, hash: impl FnOnce(&[&[u8]]) -> T) -> T {
        hash(&[&self.0, &sequence.to_le_bytes()])
    }

    pub(crate) fn from_digest(digest: Digest) -> Self {
        Self(*digest.0.first_chunk().expect("a digest is longer than a salt"))
    }
}

/// Names one stream among all members' streams.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct StreamKey {
    pub member_id: MemberId,
    pub stream_id: StreamId,
}

/// The fields of a leaf that a member appended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub member_id: MemberId,
    pub stream_id: StreamId,
    pub sequence: u64,
    pub salt: Salt,
    /// The stored bytes are these, followed by `payload`. It is absent until
    /// [`crate::EnvelopeFormat::split_envelope`], which the SDK calls for every entry that it returns.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub envelope: Option<EncodedEnvelope>,
    #[serde(rename = "payload_base64", with = "base64_bytes")]
    pub payload: Bytes,
}

impl Entry {
    pub fn compute_leaf_hash(&self) -> Digest {
        let stream = StreamKey { member_id: self.member_id, stream_id: self.stream_id };
        hash_leaf_parts(
            stream,
            self.sequence,
            &self.salt,
            &self.get_stored_bytes(),
            Digest::hash_parts,
        )
    }

    pub fn get_envelope(&self) -> Option<EnvelopeFields<'_>> {
        self.envelope.as_ref().map(EncodedEnvelope::get_fields)
    }

    /// The envelope, followed by the payload.
    pub fn get_stored_bytes(&self) -> Cow<'_, [u8]> {
        match &self.envelope {
            Some(envelope) => [envelope.as_bytes(), &self.payload].concat().into(),
            None => self.payload[..].into(),
        }
    }
}

/// Passes `hash` the message whose digest is the leaf hash of an entry.
#[inline(always)]
pub(crate) fn hash_leaf_parts<T>(
    stream: StreamKey,
    sequence: u64,
    salt: &Salt,
    payload: &[u8],
    hash: impl FnOnce(&[&[u8]]) -> T,
) -> T {
    hash(&[
        &[LEAF_PREFIX, LEAF_VERSION, ENTRY_LEAF_TYPE],
        &stream.member_id.0.to_le_bytes(),
        &stream.stream_id.0.to_le_bytes(),
        &sequence.to_le_bytes(),
        &salt.0,
        payload,
    ])
}

pub(crate) fn hash_configuration_leaf(encoded_record: &[u8]) -> Digest {
    Digest::hash_parts(&[&[LEAF_PREFIX, LEAF_VERSION, CONFIGURATION_LEAF_TYPE], encoded_record])
}
