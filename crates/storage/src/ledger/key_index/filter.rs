//! One filter over all runs, in about 2.3 bytes per key. It tells which runs may have a term.
//!
//! A term's first bits select a *shard*, and then a *bucket* with about two *entries*. An entry has 13 more
//! bits of a term, and the *tag* of one of eight ranges of positions. Nothing is ever removed: a shard is built
//! again from the runs once it has grown or has many deleted keys. See `journal/key-index.md`.

use std::ops::{Range, RangeInclusive};

use super::run::Record;

const SHARD_BITS: u32 = 6;
pub(super) const SHARD_COUNT: usize = 1 << SHARD_BITS;
const TAG_BITS: u32 = 3;
pub(super) const TAG_COUNT: usize = 1 << TAG_BITS;
const BUCKETS_PER_GROUP: usize = 56;
const PLANNED_ENTRIES_PER_GROUP: usize = 128;
/// All shards then have room for a few flushes, in 150 KB.
const MIN_GROUP_COUNT: usize = 64;
/// A bucket with this many entries takes no more, and matches every term and tag.
const SATURATED_COUNT: usize = 15;
/// The unused entries after each group, so that an insertion moves few others.
const SPARE_ENTRIES_PER_GROUP: usize = 3;
/// After the last group, which cannot move a successor.
const LAST_SPARE_ENTRY_COUNT: usize = 256;

/// One bit per tag.
pub(super) type TagSet = u8;

pub(super) fn get_shard_index(term: u128) -> usize {
    (term >> (u128::BITS - SHARD_BITS)) as usize
}

pub(super) fn get_shard_terms(shard_index: usize) -> RangeInclusive<u128> {
    let first = (shard_index as u128) << (u128::BITS - SHARD_BITS);
    first..=first | u128::MAX >> SHARD_BITS
}

/// From bits below those that select the bucket.
fn get_fingerprint(term: u128) -> u16 {
    (term >> 40) as u16 >> TAG_BITS
}

/// Consecutive buckets, whose entries are consecutive too.
#[derive(Clone, Copy, Default)]
#[repr(align(32))]
pub(super) struct Group {
    /// Of each bucket, in 4 bits.
    counts: [u32; BUCKETS_PER_GROUP / 8],
    start: u32,
}

impl Group {
    /// The index of the first entry of `bucket`, which may be [`BUCKETS_PER_GROUP`]. It has no branch.
    fn get_offset(&self, bucket: usize) -> usize {
        let mut byte_sums = 0;
        for (index, counts) in self.counts.iter().enumerate() {
            let bit_count = 4 * bucket.saturating_sub(8 * index).min(8);
            let counts = u64::from(*counts) & ((1 << bit_count) - 1);
            byte_sums += (counts & 0x0f0f_0f0f) + (counts >> 4 & 0x0f0f_0f0f);
        }
        let pair_sums = (byte_sums & 0x00ff_00ff) + (byte_sums >> 8 & 0x00ff_00ff);
        self.start as usize + ((pair_sums & 0xffff) + (pair_sums >> 16)) as usize
    }

    fn get_end(&self) -> usize {
        self.get_offset(BUCKETS_PER_GROUP)
    }

    pub fn get_entries(&self, bucket: usize) -> Range<usize> {
        let start = self.get_offset(bucket);
        start..start + (self.counts[bucket / 8] >> (bucket % 8 * 4) & 0xf) as usize
    }

    fn count_entry(&mut self, bucket: usize) {
        self.counts[bucket / 8] += 1 << (bucket % 8 * 4);
    }
}

/// The first position of each tag but the lowest, in ascending order.
pub(super) type TagStarts = [u64; TAG_COUNT - 1];

pub(super) struct Shard {
    group_count: usize,
    groups: Vec<Group>,
    entries: Vec<u16>,
    entry_count: usize,
    tag_starts: TagStarts,
}

impl Shard {
    /// Call [`Self::push_record`] for about `record_count` records, and then [`Self::finish_groups`].
    pub fn new(record_count: usize, tag_starts: TagStarts) -> Self {
        let group_count = MIN_GROUP_COUNT.max(record_count / PLANNED_ENTRIES_PER_GROUP);
        let spare_count = group_count * SPARE_ENTRIES_PER_GROUP + LAST_SPARE_ENTRY_COUNT;
        Self {
            group_count,
            groups: Vec::with_capacity(group_count),
            entries: Vec::with_capacity(record_count + spare_count),
            entry_count: 0,
            tag_starts,
        }
    }

    fn start_groups(&mut self, group_count: usize) {
        while self.groups.len() < group_count {
            self.entries.extend([0; SPARE_ENTRIES_PER_GROUP]);
            self.groups.push(Group { start: self.entries.len() as u32, ..Group::default() });
        }
    }

    /// Terms must increase.
    pub fn push_record(&mut self, record: Record) {
        let (index, bucket) = self.locate_bucket(record.term);
        self.start_groups(index + 1);
        let group = &mut self.groups[index];
        if group.counts[bucket / 8] >> (bucket % 8 * 4) & 0xf < SATURATED_COUNT as u32 {
            group.count_entry(bucket);
            self.entries.push(self.encode_entry(record));
            self.entry_count += 1;
        }
    }

    pub fn finish_groups(&mut self) {
        self.start_groups(self.group_count);
        self.entries.extend([0; LAST_SPARE_ENTRY_COUNT]);
    }

    /// The index of the group, and that of the bucket within it. They do not decrease with `term`.
    fn locate_bucket(&self, term: u128) -> (usize, usize) {
        let hash = term << SHARD_BITS >> u64::BITS;
        let bucket =
            ((hash * (self.group_count * BUCKETS_PER_GROUP) as u128) >> u64::BITS) as usize;
        (bucket / BUCKETS_PER_GROUP, bucket % BUCKETS_PER_GROUP)
    }

    fn get_tag(&self, position: u64) -> usize {
        self.tag_starts.iter().filter(|start| **start <= position).count()
    }

    fn encode_entry(&self, record: Record) -> u16 {
        get_fingerprint(record.term) << TAG_BITS | self.get_tag(record.position) as u16
    }

    /// Returns false if it needs [`Self::copy_with_space`] first.
    pub fn insert_record(&mut self, record: Record) -> bool {
        let ((index, bucket), entry) = (self.locate_bucket(record.term), self.encode_entry(record));
        let entries = self.groups[index].get_entries(bucket);
        if entries.len() == SATURATED_COUNT || self.entries[entries.clone()].contains(&entry) {
            return true;
        }
        let has_space = |&index: &usize| {
            let limit = self.groups.get(index + 1).map_or(self.entries.len(), |it| it.start as _);
            self.groups[index].get_end() < limit
        };
        // With fewer spare entries, the next one would be ever further away.
        let is_sparse = self.entries.len() - self.entry_count > self.group_count;
        let Some(last_index) = (index..self.group_count).take_while(|_| is_sparse).find(has_space)
        else {
            return false;
        };
        self.entries.copy_within(entries.end..self.groups[last_index].get_end(), entries.end + 1);
        self.entries[entries.end] = entry;
        self.groups[index + 1..=last_index].iter_mut().for_each(|group| group.start += 1);
        self.groups[index].count_entry(bucket);
        self.entry_count += 1;
        true
    }

    /// The same content, with new spare entries.
    pub fn copy_with_space(&self) -> Self {
        let spare_count = self.group_count * SPARE_ENTRIES_PER_GROUP + LAST_SPARE_ENTRY_COUNT;
        let mut entries = Vec::with_capacity(self.entry_count + spare_count);
        let copy_group = |group: &Group| {
            let start = entries.len() as u32;
            entries.extend_from_slice(&self.entries[group.start as usize..group.get_end()]);
            entries.extend([0; SPARE_ENTRIES_PER_GROUP]);
            Group { start, ..*group }
        };
        let groups = self.groups.iter().map(copy_group).collect();
        entries.extend([0; LAST_SPARE_ENTRY_COUNT]);
        Self { groups, entries, ..*self }
    }

    pub fn count_entries(&self) -> usize {
        self.entry_count
    }

    /// Whether the buckets are 1.5 times as full as planned, and so match as many more absent keys.
    pub fn is_overfull(&self) -> bool {
        2 * self.entry_count > 3 * self.group_count * PLANNED_ENTRIES_PER_GROUP
    }

    /// The group of `term`, and the index of its bucket. A probe has three steps, so that a caller can overlap
    /// the cache misses of several terms: this, [`Self::prefetch_entries`] and [`Self::match_entries`].
    pub fn load_group(&self, term: u128) -> (Group, usize) {
        let (index, bucket) = self.locate_bucket(term);
        (self.groups[index], bucket)
    }

    pub fn prefetch_entries(&self, entries: &Range<usize>) {
        std::hint::black_box(self.entries.get(entries.start).copied());
    }

    /// The tags that may have `term`, whose bucket has `entries`.
    pub fn match_entries(&self, term: u128, entries: Range<usize>) -> TagSet {
        let saturation = if entries.len() == SATURATED_COUNT { TagSet::MAX } else { 0 };
        self.entries[entries].iter().fold(saturation, |tags, entry| {
            let is_match = entry >> TAG_BITS == get_fingerprint(term);
            tags | TagSet::from(is_match) << (*entry as usize % TAG_COUNT)
        })
    }

    /// Whether one of `positions`, which are not empty, has one of `tags`.
    pub fn has_tag(&self, positions: &Range<u64>, tags: TagSet) -> bool {
        (self.get_tag(positions.start)..=self.get_tag(positions.end - 1))
            .any(|tag| tags >> tag & 1 == 1)
    }
}
