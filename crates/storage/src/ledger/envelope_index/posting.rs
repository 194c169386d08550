//! What the index stores: pairs of a term and a position, in that order.
//!
//! A term is a *group* of 48 bits followed by a *party* of 16 bits.
//!
//! | Group | Party | One posting per |
//! |---|---|---|
//! | A member ID | 0 | Recipient. It is exact, so counts need no entry |
//! | `10`, 46 bits of a reference's hash | The low bits of a member ID | Sender and recipient. A member's search so never meets another's entries |
//! | `11`, 46 bits of a [`KeyDigest`] | 0 | Idempotency key on the keyed stream |

use std::ops::RangeInclusive;

use nuvale_types::envelope::{EnvelopeFields, KEYED_STREAM_ID, KeyDigest};
use nuvale_types::{Digest, MemberId, StreamKey};

const PARTY_BITS: u32 = 16;
const HASH_BITS: u32 = 46;
const REFERENCE_TAG: u64 = 0b10 << 62;
const KEY_TAG: u64 = 0b11 << 62;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Term(pub u64);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Posting {
    pub term: Term,
    pub position: u64,
}

impl Term {
    fn from_hash(tag: u64, hash: &[u8]) -> Self {
        let hash = u64::from_le_bytes(*hash.first_chunk().expect("a hash has at least 8 bytes"));
        Self(tag | (hash >> (u64::BITS - HASH_BITS) << PARTY_BITS))
    }

    pub fn from_recipient(member_id: MemberId) -> Self {
        Self(u64::from(member_id.0) << PARTY_BITS)
    }

    pub fn from_key(digest: &KeyDigest) -> Self {
        Self::from_hash(KEY_TAG, &digest.0)
    }

    /// Of party 0.
    pub fn from_reference(reference: &str) -> Self {
        Self::from_hash(REFERENCE_TAG, &Digest::hash_parts(&[reference.as_bytes()]).0)
    }

    pub fn with_party(self, member_id: MemberId) -> Self {
        Self(self.0 | u64::from(member_id.0 as u16))
    }

    /// The terms of all parties of this term's group.
    pub fn get_group_range(self) -> RangeInclusive<Self> {
        self..=self.with_party(MemberId(u32::MAX))
    }

    pub fn get_group(self) -> u64 {
        self.0 >> PARTY_BITS
    }

    /// For a key: its hash, in the high bits. It increases with the term.
    pub fn find_key_hash(self) -> Option<u64> {
        (self.0 >= KEY_TAG).then_some(self.0 << 2)
    }
}

/// A reference's term occurs twice if two of its parties are equal.
pub(super) fn iter_terms(stream: StreamKey, fields: EnvelopeFields) -> impl Iterator<Item = Term> {
    let key = fields.idempotency_key.filter(|_| stream.stream_id == KEYED_STREAM_ID);
    let key = key.map(|key| Term::from_key(&KeyDigest::compute(stream.member_id, key)));
    let references = fields.reference.map(Term::from_reference).into_iter().flat_map(move |term| {
        fields.iter_recipients().chain([stream.member_id]).map(move |party| term.with_party(party))
    });
    fields.iter_recipients().map(Term::from_recipient).chain(key).chain(references)
}
