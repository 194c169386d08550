//! The pages of a run's file: one header, the pages of a Bloom filter over its keys, and a B-tree in post-order.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_types::Digest;
use nuvale_types::encoding::encode;

use super::posting::{Posting, Term};
use crate::file::{PAGE_BYTES, compute_checksum};

/// A page ends with its checksum.
pub(super) const CONTENT_BYTES: usize = PAGE_BYTES - 4;
/// Part of every checksum, so that a run of another version is derived again.
const VERSION: u32 = 1;
/// With 8 probes, a search for an absent key reads the tree of one run in 1,700.
const FILTER_BITS_PER_KEY: u64 = 16;
const FILTER_PROBE_COUNT: u32 = 8;
const FILTER_PAGE_BITS: u64 = 8 * CONTENT_BYTES as u64;
/// The height of a tree page (`u8`), and its item count (`u16`).
const TREE_HEADER_BYTES: usize = 3;
/// A child's first posting, and its page number.
const CHILD_BYTES: usize = 24;
/// A leaf has two LEB128 numbers per posting, which take at most as much as a child.
const MAX_ITEM_BYTES: usize = CHILD_BYTES;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct RunHeader {
    /// Of the ledger's first `positions.end` leaves. It shows whether a run describes the present log.
    pub root: Digest,
    pub posting_count: u64,
    pub key_count: u64,
    /// The last page is the root of the tree, if there is a posting.
    pub page_count: u64,
}

/// Covers the page's address too, so that a misplaced page is invalid.
pub(super) fn compute_page_checksum(positions: &Range<u64>, page: u64, content: &[u8]) -> [u8; 4] {
    let fields = (VERSION, positions.start, positions.end, page, compute_checksum(content));
    compute_checksum(&encode(&fields)).to_le_bytes()
}

pub(super) fn get_filter_pages(key_count: u64) -> Range<u64> {
    1..1 + (key_count * FILTER_BITS_PER_KEY).div_ceil(FILTER_PAGE_BITS)
}

/// The page does not decrease with `key_hash`, so a merge holds one at a time.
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

    /// Stores the difference of the terms, and the position relative to the previous one of that term, or else
    /// to `run_start`.
    pub fn push_posting(&mut self, posting: Posting, run_start: u64) {
        let is_same_term = self.item_count > 0 && posting.term == self.last.term;
        let base = if is_same_term { self.last.position } else { run_start };
        for mut number in [posting.term.0 - self.last.term.0, posting.position - base] {
            while number >= 0x80 {
                self.content.push(number as u8 | 0x80);
                number >>= 7;
            }
            self.content.push(number as u8);
        }
        self.count_item(posting);
    }

    pub fn push_child(&mut self, first: Posting, page: u64) {
        self.content
            .extend([first.term.0, first.position, page].into_iter().flat_map(u64::to_le_bytes));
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
pub(super) fn find_child_page(content: &[u8], posting: Posting) -> Option<u64> {
    let (1.., count, items) = split_tree_page(content) else { return None };
    let children = &items.as_chunks::<8>().0.as_chunks::<3>().0[..count];
    let index = children.partition_point(|child| {
        let [term, position, _] = child.map(u64::from_le_bytes);
        Posting { term: Term(term), position } <= posting
    });
    Some(u64::from_le_bytes(children[index.saturating_sub(1)][2]))
}

/// Yields nothing unless the page is a leaf.
pub(super) fn iter_postings(content: &[u8], run_start: u64) -> impl Iterator<Item = Posting> {
    let (height, count, items) = split_tree_page(content);
    let mut bytes = items.iter();
    let mut read_number = move || {
        let mut number = 0;
        for (shift, byte) in (0..u64::BITS).step_by(7).zip(&mut bytes) {
            number |= u64::from(byte & 0x7f) << shift;
            if *byte < 0x80 {
                break;
            }
        }
        number
    };
    let mut last = Posting { term: Term(0), position: run_start };
    (0..if height == 0 { count } else { 0 }).map(move |_| {
        let difference = read_number();
        let base = if difference == 0 { last.position } else { run_start };
        last = Posting { term: Term(last.term.0 + difference), position: base + read_number() };
        last
    })
}
