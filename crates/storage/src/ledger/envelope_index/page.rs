//! The pages of a run's file: one header, and a B-tree in post-order. In a run of release 0.8.0, the pages of a
//! Bloom filter over its keys precede the tree.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_types::Digest;

use super::posting::{Posting, Term};
use crate::file::PAGE_BYTES;
use crate::ledger::run_file::{CONTENT_BYTES, RunVersion};

/// With 8 probes, a search for an absent key reads the tree of one run in 1,700.
const FILTER_BITS_PER_KEY: u64 = 16;
const FILTER_PROBE_COUNT: u32 = 8;
const FILTER_PAGE_BITS: u64 = 8 * CONTENT_BYTES as u64;
/// The height of a tree page (`u8`), and its item count (`u16`).
const TREE_HEADER_BYTES: usize = 3;
/// A child has the group, party and position of its first posting, and its page number, in 8 bytes each. A posting
/// of a leaf has up to three LEB128 numbers, which take less.
const MAX_ITEM_BYTES: usize = 32;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct RunHeader {
    pub root: Digest,
    pub posting_count: u64,
    /// 0 since release 0.9.0.
    pub key_count: u64,
    /// The last page is the root of the tree, if there is a posting.
    pub page_count: u64,
}

pub(super) fn get_filter_pages(key_count: u64) -> Range<u64> {
    1..1 + (key_count * FILTER_BITS_PER_KEY).div_ceil(FILTER_PAGE_BITS)
}

pub(super) fn get_filter_page(key_count: u64, key_hash: u64) -> u64 {
    let pages = get_filter_pages(key_count);
    pages.start + scale_hash(key_hash, pages.end - pages.start)
}

/// The byte index and the mask of each of a key's bits in its filter page.
pub(super) fn iter_filter_bits(mut key_hash: u64) -> impl Iterator<Item = (usize, u8)> {
    (0..FILTER_PROBE_COUNT).map(move |_| {
        key_hash = key_hash.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let bit = scale_hash(key_hash, FILTER_PAGE_BITS);
        ((bit / 8) as usize, 1 << (bit % 8))
    })
}

fn scale_hash(hash: u64, count: u64) -> u64 {
    ((u128::from(hash) * u128::from(count)) >> u64::BITS) as u64
}

/// Fills one page of a tree.
pub(super) struct TreePageBuilder {
    content: Vec<u8>,
    pub item_count: u16,
    pub first: Posting,
    last: Posting,
}

impl TreePageBuilder {
    /// A leaf has height 0.
    pub fn new(height: u8) -> Self {
        let mut content = Vec::with_capacity(PAGE_BYTES);
        content.extend([height, 0, 0]);
        Self { content, item_count: 0, first: Posting::default(), last: Posting::default() }
    }

    pub fn is_full(&self) -> bool {
        self.content.len() + MAX_ITEM_BYTES > CONTENT_BYTES
    }

    /// For the previous term, stores 0 and the difference of the positions. For another, stores the difference of
    /// the groups plus 1, the party, and the position relative to `run_start`.
    pub fn push_posting(&mut self, posting: Posting, run_start: u64) {
        let Posting { term, position } = posting;
        if self.item_count > 0 && term == self.last.term {
            self.push_number(0);
            self.push_number((position - self.last.position).into());
        } else {
            self.push_number(u128::from(term.group - self.last.term.group) + 1);
            self.push_number(term.party.into());
            self.push_number((position - run_start).into());
        }
        self.count_item(posting);
    }

    fn push_number(&mut self, mut number: u128) {
        while number >= 0x80 {
            self.content.push(number as u8 | 0x80);
            number >>= 7;
        }
        self.content.push(number as u8);
    }

    pub fn push_child(&mut self, first: Posting, page: u64) {
        let fields = [first.term.group, first.term.party.into(), first.position, page];
        self.content.extend(fields.into_iter().flat_map(u64::to_le_bytes));
        self.count_item(first);
    }

    fn count_item(&mut self, posting: Posting) {
        if self.item_count == 0 {
            self.first = posting;
        }
        (self.item_count, self.last) = (self.item_count + 1, posting);
    }

    pub fn into_content(mut self) -> Vec<u8> {
        self.content[1..TREE_HEADER_BYTES].copy_from_slice(&self.item_count.to_le_bytes());
        self.content
    }
}

fn split_tree_page(content: &[u8]) -> (u8, usize, &[u8]) {
    let (&[height, low, high], items) = content.split_first_chunk().expect("a page has a header");
    (height, u16::from_le_bytes([low, high]).into(), items)
}

/// The child at which a search for `posting` continues, or `None` in a leaf.
pub(super) fn find_child_page(
    version: RunVersion,
    content: &[u8],
    posting: Posting,
) -> Option<u64> {
    let (1.., count, items) = split_tree_page(content) else { return None };
    let fields = items.as_chunks::<8>().0;
    Some(match version {
        RunVersion::ShortTerms => select_child(fields, count, |[bits, position, _]| {
            Posting { term: Term::from_short_bits(bits), position } <= posting
        }),
        _ => select_child(fields, count, |[group, party, position, _]| {
            Posting { term: Term { group, party: party as u32 }, position } <= posting
        }),
    })
}

/// The page number of the last of `count` children that `is_reached`, or else of the first.
fn select_child<const FIELD_COUNT: usize>(
    fields: &[[u8; 8]],
    count: usize,
    is_reached: impl Fn([u64; FIELD_COUNT]) -> bool,
) -> u64 {
    let children = &fields.as_chunks::<FIELD_COUNT>().0[..count];
    let index = children.partition_point(|child| is_reached(child.map(u64::from_le_bytes)));
    u64::from_le_bytes(children[index.saturating_sub(1)][FIELD_COUNT - 1])
}

/// Yields nothing unless the page is a leaf.
pub(super) fn iter_postings(
    version: RunVersion,
    content: &[u8],
    run_start: u64,
) -> impl Iterator<Item = Posting> {
    let (height, count, items) = split_tree_page(content);
    let mut bytes = items.iter();
    let mut read_number = move || {
        let mut number = 0;
        for (shift, byte) in (0..u64::BITS).step_by(7).zip(&mut bytes) {
            number |= u128::from(byte & 0x7f) << shift;
            if *byte < 0x80 {
                break;
            }
        }
        number
    };
    let mut last = Posting { term: Term::default(), position: run_start };
    (0..if height == 0 { count } else { 0 }).map(move |_| {
        let Term { group, party } = last.term;
        let (term, base) = match (read_number(), version) {
            (0, _) => (last.term, last.position),
            (difference, RunVersion::ShortTerms) => {
                (Term::from_short_bits(group + u64::from(party) + difference as u64), run_start)
            }
            (number, _) => {
                let group = group + (number - 1) as u64;
                (Term { group, party: read_number() as u32 }, run_start)
            }
        };
        last = Posting { term, position: base + read_number() as u64 };
        last
    })
}
