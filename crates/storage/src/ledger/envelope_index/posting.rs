//! What the index stores: pairs of a term and a position, in that order.
//!
//! A term is a *group* of 64 bits followed by a *party*, which is a member ID.
//!
//! | Group | Party | One posting per |
//! |---|---|---|
//! | A member ID, times 2^16 | 0 | Recipient. It is exact, so counts need no entry |
//! | `10`, 62 bits of a reference's hash | The sender or a recipient | Sender and recipient. A member's search so never meets another's entries |
//! | `11`, 62 bits of a [`KeyDigest`] | 0 | Idempotency key, only in a run of release 0.8.0 |

use std::ops::RangeInclusive;

use nuvale_types::envelope::{EnvelopeFields, KeyDigest};
use nuvale_types::{Digest, MemberId, StreamKey};

const TAG_BITS: u32 = 2;
/// A term of version 1 has 64 bits: the low bits of the party replace as many of the group.
const SHORT_PARTY_BITS: u32 = 16;
const REFERENCE_TAG: u64 = 0b10 << 62;
const KEY_TAG: u64 = 0b11 << 62;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Term {
    pub group: u64,
    pub party: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Posting {
    pub term: Term,
    pub position: u64,
}

impl Term {
    fn from_hash(tag: u64, hash: &[u8]) -> Self {
        let hash = u64::from_le_bytes(*hash.first_chunk().expect("a hash has at least 8 bytes"));
        Self { group: tag | (hash >> TAG_BITS), party: 0 }
    }

    pub fn from_recipient(member_id: MemberId) -> Self {
        Self { group: u64::from(member_id.0) << SHORT_PARTY_BITS, party: 0 }
    }

    pub fn from_key(digest: &KeyDigest) -> Self {
        Self::from_hash(KEY_TAG, &digest.0)
    }

    /// Of party 0.
    pub fn from_reference(reference: &str) -> Self {
        Self::from_hash(REFERENCE_TAG, &Digest::hash_parts(&[reference.as_bytes()]).0)
    }

    /// Decodes a term of a run of version 1.
    pub fn from_short_bits(bits: u64) -> Self {
        Self { group: bits >> SHORT_PARTY_BITS << SHORT_PARTY_BITS, party: (bits as u16).into() }
    }

    /// The term under which a run of version 1 has this term's postings, among those of others.
    pub fn truncate_bits(self) -> Self {
        Self { party: (self.party as u16).into(), ..Self::from_short_bits(self.group) }
    }

    pub fn with_party(self, member_id: MemberId) -> Self {
        Self { party: member_id.0, ..self }
    }

    /// The terms of all parties of this term's group.
    pub fn get_group_range(self) -> RangeInclusive<Self> {
        self.with_party(MemberId(0))..=self.with_party(MemberId(u32::MAX))
    }

    /// For a key: its hash, in the high bits. It does not decrease with the term.
    pub fn find_key_hash(self) -> Option<u64> {
        (self.group >= KEY_TAG).then_some(self.group << TAG_BITS)
    }
}

/// A reference's term occurs twice if two of its parties are equal.
pub(super) fn iter_terms(stream: StreamKey, fields: EnvelopeFields) -> impl Iterator<Item = Term> {
    let references = fields.reference.map(Term::from_reference).into_iter().flat_map(move |term| {
        fields.iter_recipients().chain([stream.member_id]).map(move |party| term.with_party(party))
    });
    fields.iter_recipients().map(Term::from_recipient).chain(references)
}
