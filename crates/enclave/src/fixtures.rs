//! Counter files of earlier releases.

use nuvale_types::Digest;

use crate::Counter;
use crate::counter_record::{FIRST_MAGIC, Owner, PAGE_BYTES, RING_MAGIC, Record};

const OWNER: Owner = Owner { key: Digest::ZERO, ledger_id: Digest::ZERO };

fn encode_pages(record: Record, attachment: &[u8]) -> Vec<u8> {
    let mut pages = [&record.encode(attachment), attachment].concat();
    pages.resize(pages.len().next_multiple_of(PAGE_BYTES), 0);
    pages
}

/// One slot as release 0.1.0 writes it.
pub fn encode_first_slot(write_count: u64, counter: Counter) -> Vec<u8> {
    encode_pages(
        Record { magic: FIRST_MAGIC, write_count, counter, owner: OWNER, secret: Digest::ZERO },
        &[],
    )
}

/// A file of release 0.3.0: two slots with a fresh counter, and then each of `votes` with its attachment.
pub fn encode_ring_file(secret: Digest, votes: &[(Counter, &[u8])]) -> Vec<u8> {
    let slots = [(); 2].map(|()| (Counter::default(), &[][..]));
    let encode_record = |(write_count, (counter, attachment))| {
        encode_pages(
            Record { magic: RING_MAGIC, write_count, counter, owner: OWNER, secret },
            attachment,
        )
    };
    (1..).zip(slots.iter().chain(votes).cloned()).flat_map(encode_record).collect()
}
