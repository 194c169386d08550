//! The records of the counter file. `docs/storage.md` has the layout.

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_types::encoding::{decode_prefix, encode};
use nuvale_types::{Digest, LedgerId, PublicKey};

use crate::Counter;

const MAGIC: [u8; 8] = *b"nuvcnt02";
/// That format has no ring, and zeros in place of the fields that a ring needs.
const FIRST_MAGIC: [u8; 8] = *b"nuvcnt01";
pub(crate) const PAGE_BYTES: usize = 4096;
/// One sector, which a disk writes atomically.
pub(crate) const HEADER_BYTES: usize = 512;
const DIGEST_OFFSET: usize = HEADER_BYTES - 32;
/// Of the attachment's length and checksum, the secret and the owner.
const TRAILER_OFFSET: usize = DIGEST_OFFSET - (4 + 4 + 32 + 64);
pub(crate) const SLOT_COUNT: usize = 2;
pub(crate) const RING_START: usize = SLOT_COUNT * PAGE_BYTES;

pub(crate) const fn get_record_bytes(attachment_bytes: usize) -> usize {
    (HEADER_BYTES + attachment_bytes).next_multiple_of(PAGE_BYTES)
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

#[derive(Clone, Copy)]
pub(crate) struct Record {
    pub write_count: u64,
    pub counter: Counter,
    pub owner: Owner,
    /// Equal in all records of a file, and unknown to the host. An attachment therefore cannot imitate a
    /// record, which would roll the counter back.
    pub secret: Digest,
}

impl Record {
    /// Writes the header of `pages`, in which the attachment follows it.
    pub fn encode(&self, pages: &mut [u8], attachment_bytes: usize) {
        let (header, attachment) = pages.split_at_mut(HEADER_BYTES);
        let checksum = crc_fast::crc32_iscsi(&attachment[..attachment_bytes]);
        let mut content = encode(&(MAGIC, self.write_count, self.counter));
        assert!(content.len() <= TRAILER_OFFSET);
        content.resize(TRAILER_OFFSET, 0);
        content.extend(encode(&(attachment_bytes as u32, checksum, self.secret, self.owner)));
        content.extend(Digest::hash_parts(&[&content]).0);
        header.copy_from_slice(&content);
    }

    /// Decodes the record at the start of `bytes`. Its attachment is `None` if that is torn or overwritten.
    fn decode(bytes: &[u8]) -> Option<(Self, Option<&[u8]>)> {
        let (header, rest) = bytes.split_at_checked(HEADER_BYTES)?;
        let (content, digest) = header.split_at(DIGEST_OFFSET);
        let mut fields = content.strip_prefix(&MAGIC).or(content.strip_prefix(&FIRST_MAGIC))?;
        (Digest::hash_parts(&[content]).0 == digest).then_some(())?;
        let (write_count, counter) = decode_prefix(&mut fields).ok()?;
        let (length, checksum, secret, owner): (u32, u32, _, _) =
            decode_prefix(&mut &content[TRAILER_OFFSET..]).ok()?;
        let attachment =
            rest.get(..length as usize).filter(|it| crc_fast::crc32_iscsi(it) == checksum);
        Some((Self { write_count, counter, owner, secret }, attachment))
    }
}

/// What a file with at least one intact slot holds.
pub(crate) struct Content<'file> {
    pub newest: Record,
    /// Includes a torn record. A later write may complete that by chance, and must then outrank it.
    pub write_count: u64,
    pub newest_slot_index: usize,
    pub stale_slot_count: usize,
    /// The end of the ring's newest intact record.
    pub ring_offset: usize,
    attachments: Vec<&'file [u8]>,
}

impl<'file> Content<'file> {
    pub fn decode(file: &'file [u8]) -> Option<Self> {
        let decode_record = |offset: usize| Some((offset, Record::decode(&file[offset..])?));
        let mut records: Vec<_> =
            (0..file.len()).step_by(PAGE_BYTES).filter_map(decode_record).collect();
        records.sort_by_key(|(_, (record, _))| record.write_count);
        let &(offset, (slot, _)) = records.iter().rfind(|(offset, _)| *offset < RING_START)?;
        let mut content = Self {
            newest: slot,
            write_count: slot.write_count,
            newest_slot_index: offset / PAGE_BYTES,
            stale_slot_count: SLOT_COUNT,
            ring_offset: RING_START,
            attachments: Vec::new(),
        };
        records
            .retain(|(_, (record, _))| record.secret == slot.secret && slot.secret != Digest::ZERO);
        for (offset, (record, attachment)) in records {
            content.write_count = content.write_count.max(record.write_count);
            if offset < RING_START {
                content.stale_slot_count -= 1;
            } else if let Some(attachment) = attachment {
                content.attachments.push(attachment);
                content.ring_offset = offset + get_record_bytes(attachment.len());
                content.newest = std::cmp::max_by_key(content.newest, record, |it| it.write_count);
            }
        }
        Some(content)
    }

    /// Oldest first.
    pub fn copy_attachments(&self) -> Vec<Vec<u8>> {
        self.attachments.iter().map(|attachment| attachment.to_vec()).collect()
    }
}
