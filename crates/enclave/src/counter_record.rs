//! The records of the counter file. `docs/internals/storage.md` has the layout.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_types::encoding::{decode, decode_prefix, encode};
use nuvale_types::{Digest, LedgerId, PublicKey};

use crate::Counter;

/// Of releases 0.1.0 and 0.2.0, which have only the legacy slots.
pub(crate) const FIRST_MAGIC: [u8; 8] = *b"nuvcnt01";
/// Of release 0.3.0, which has the legacy slots and the ring.
pub(crate) const RING_MAGIC: [u8; 8] = *b"nuvcnt02";
pub(crate) const MAGIC: [u8; 8] = *b"nuvcnt03";
pub(crate) const PAGE_BYTES: usize = 4096;
pub(crate) const HEADER_BYTES: usize = 512;
const DIGEST_OFFSET: usize = HEADER_BYTES - 32;
/// Of the attachment's length and checksum, the secret and the owner.
const TRAILER_OFFSET: usize = DIGEST_OFFSET - (4 + 4 + 32 + 64);
pub(crate) const SLOT_COUNT: usize = 2;
/// Of [`Layout::SHORT`]. Each page has a copy of the record.
#[cfg(test)]
pub(crate) const SLOT_BYTES: usize = 2 * PAGE_BYTES;
pub(crate) const RING_START: usize = SLOT_COUNT * PAGE_BYTES;
/// The end of the ring. Release 0.3.0 has reserved the space after it too.
pub(crate) const SLOTS_START: usize = RING_START + (6 << 20) + 2 * PAGE_BYTES;
/// Of a third copy of the newest record, apart from the slots so that one fault does not damage both.
pub(crate) const MIRROR_START: usize = SLOTS_START + (256 << 10);

/// Where the records of one size are. A write goes to one slot of one layout, and to its mirror.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Layout {
    slots_start: usize,
    pub mirror_start: usize,
    /// Of one copy of a record. A slot has two.
    pub copy_bytes: usize,
}

impl Layout {
    /// For a lock of up to 53 signatures.
    pub const SHORT: Self =
        Self { slots_start: SLOTS_START, mirror_start: MIRROR_START, copy_bytes: PAGE_BYTES };
    /// For any lock.
    pub const LONG: Self = Self {
        slots_start: SLOTS_START + (64 << 10),
        mirror_start: MIRROR_START + PAGE_BYTES,
        copy_bytes: 3 * PAGE_BYTES,
    };
    pub const ALL: [Self; 2] = [Self::SHORT, Self::LONG];

    pub fn get_slot_range(self, slot_index: usize) -> Range<usize> {
        let start = self.slots_start + slot_index * 2 * self.copy_bytes;
        start..start + 2 * self.copy_bytes
    }

    pub fn get_mirror_range(self) -> Range<usize> {
        self.mirror_start..self.mirror_start + self.copy_bytes
    }
}

/// The public key and the ledger that a counter belongs to. Each is zero until it is known, which in
/// a file of version 0.1.0 is when the counter next moves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Owner {
    pub key: Digest,
    pub ledger_id: LedgerId,
}

impl Owner {
    pub fn new(key: PublicKey, ledger_id: LedgerId) -> Self {
        Self { key: Digest(*key.as_bytes()), ledger_id }
    }
}

#[derive(Clone, PartialEq, Eq)]
pub(crate) struct Record {
    pub magic: [u8; 8],
    pub write_count: u64,
    pub counter: Counter,
    pub owner: Owner,
    /// Equal in all records of a file, and unknown to the host. An attachment therefore cannot imitate a
    /// record, which would roll the counter back.
    pub secret: Digest,
}

impl Record {
    /// Fills the legacy slots. Releases 0.2.0 and 0.3.0 refuse to start because of its owner, and release
    /// 0.1.0 finds lost state in it.
    pub fn build_downgrade_guard() -> Self {
        Self {
            magic: FIRST_MAGIC,
            write_count: 1 << 62,
            counter: Counter::from_lost_state(),
            owner: Owner { key: Digest([0xff; 32]), ledger_id: LedgerId::ZERO },
            secret: Digest::ZERO,
        }
    }

    /// The header, and then the counter's lock as its attachment.
    pub fn encode_with_lock(&self) -> Vec<u8> {
        let attachment = self.counter.lock.as_ref().map(encode).unwrap_or_default();
        [self.encode(&attachment), attachment].concat()
    }

    /// Returns the header, which `attachment` must follow.
    pub fn encode(&self, attachment: &[u8]) -> Vec<u8> {
        let checksum = crc_fast::crc32_iscsi(attachment);
        let counter = Counter { lock: None, ..self.counter };
        let mut content = encode(&(self.magic, self.write_count, counter));
        assert!(content.len() <= TRAILER_OFFSET);
        content.resize(TRAILER_OFFSET, 0);
        content.extend(encode(&(attachment.len() as u32, checksum, self.secret, self.owner)));
        content.extend(Digest::hash_parts(&[&content]).0);
        content
    }

    /// Decodes the record at the start of `bytes`, and its attachment, if both are intact.
    pub fn decode(bytes: &[u8]) -> Option<(Self, &[u8])> {
        let (header, rest) = bytes.split_at_checked(HEADER_BYTES)?;
        let (content, digest) = header.split_at(DIGEST_OFFSET);
        let magic =
            [MAGIC, RING_MAGIC, FIRST_MAGIC].into_iter().find(|it| content.starts_with(it))?;
        (Digest::hash_parts(&[content]).0 == digest).then_some(())?;
        let (write_count, mut counter): (_, Counter) =
            decode_prefix(&mut &content[magic.len()..]).ok()?;
        let (length, checksum, secret, owner): (u32, u32, _, _) =
            decode_prefix(&mut &content[TRAILER_OFFSET..]).ok()?;
        let attachment =
            rest.get(..length as usize).filter(|it| crc_fast::crc32_iscsi(it) == checksum)?;
        if magic == MAGIC && !attachment.is_empty() {
            counter.lock = Some(decode(attachment).ok()?);
        }
        Some((Self { magic, write_count, counter, owner, secret }, attachment))
    }
}
