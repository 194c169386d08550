//! Selects the counter among the records that this release and earlier ones have left in a file.

use std::ops::Range;

use crate::counter_record::{
    Layout, MAGIC, PAGE_BYTES, RING_MAGIC, RING_START, Record, SLOT_COUNT, SLOTS_START,
};

/// What a file with at least one intact slot holds.
pub(crate) struct Content<'file> {
    pub newest: Record,
    pub newest_slot_index: usize,
    pub newest_legacy_slot_index: usize,
    attachments: Vec<&'file [u8]>,
}

struct StoredRecord<'file> {
    offset: usize,
    record: Record,
    attachment: &'file [u8],
}

/// The intact records that start at a page of `range`, oldest first.
fn list_records(file: &[u8], range: Range<usize>) -> Vec<StoredRecord<'_>> {
    list_records_at(file, range.step_by(PAGE_BYTES))
}

/// The host chooses the bytes of a lock, so no other page of a slot is read as a record.
fn iter_copy_offsets(layout: Layout, slot_index: usize) -> impl Iterator<Item = usize> {
    layout.get_slot_range(slot_index).step_by(layout.copy_bytes)
}

fn list_records_at(file: &[u8], offsets: impl Iterator<Item = usize>) -> Vec<StoredRecord<'_>> {
    let decode_record = |offset: usize| {
        let (record, attachment) = Record::decode(file.get(offset..)?)?;
        Some(StoredRecord { offset, record, attachment })
    };
    let mut records: Vec<_> = offsets.filter_map(decode_record).collect();
    records.sort_by_key(|it| it.record.write_count);
    records
}

pub(crate) fn has_downgrade_guards(file: &[u8]) -> bool {
    let records = list_records(file, 0..RING_START);
    records.iter().map(|it| &it.record).eq([&Record::build_downgrade_guard(); SLOT_COUNT])
}

/// Whether no other page of `file` can have a newer counter than its slots.
/// A slot has a record in only one layout, so each other layout must be readable.
pub(crate) fn has_record_in_each_slot(file: &[u8], unreadable_offsets: &[usize]) -> bool {
    let has_record =
        |layout: Layout, index| !list_records_at(file, iter_copy_offsets(layout, index)).is_empty();
    let is_readable = |range: Range<usize>| !unreadable_offsets.iter().any(|it| range.contains(it));
    has_downgrade_guards(file)
        && (0..SLOT_COUNT).all(|index| {
            let is_known = |layout: Layout| {
                has_record(layout, index) || is_readable(layout.get_slot_range(index))
            };
            Layout::ALL.into_iter().any(|layout| has_record(layout, index))
                && Layout::ALL.into_iter().all(is_known)
        })
}

impl<'file> Content<'file> {
    pub fn decode(file: &'file [u8]) -> Option<Self> {
        let iter_slot =
            |index| Layout::ALL.into_iter().flat_map(move |it| iter_copy_offsets(it, index));
        let mut slots = list_records_at(file, (0..SLOT_COUNT).flat_map(iter_slot));
        slots.retain(|it| it.record.magic == MAGIC);
        let mut legacy_slots = list_records(file, 0..RING_START);
        legacy_slots.retain(|it| it.record != Record::build_downgrade_guard());
        let secret = slots.last().or(legacy_slots.last())?.record.secret;
        let is_of_ring =
            |it: &StoredRecord| (it.record.magic, it.record.secret) == (RING_MAGIC, secret);
        let mut ring = list_records(file, RING_START..SLOTS_START);
        ring.retain(is_of_ring);

        let legacy = legacy_slots.last().map(|slot| match ring.last() {
            Some(last) if is_of_ring(slot) && last.record.write_count > slot.record.write_count => {
                &last.record
            }
            _ => &slot.record,
        });
        // A torn write can leave the mirror behind, so it counts only if it is newer than an intact slot.
        // The other layout's mirror can be from before a loss of both slots, with a higher write count.
        let mirrors = list_records_at(file, Layout::ALL.iter().map(|it| it.mirror_start));
        let mirror = mirrors.into_iter().rfind(|it| {
            (it.record.magic, it.record.secret) == (MAGIC, secret)
                && slots.last().is_some_and(|slot| it.record.write_count > slot.record.write_count)
        });
        let mut newest = mirror.as_ref().or(slots.last()).map(|it| &it.record).or(legacy)?.clone();
        // R2: a conversion first copies the counter unchanged, so two formats differ only if an earlier
        // release has run on the file afterward. Neither has all that the key has signed then.
        newest.counter.has_lost_state |= legacy.is_some_and(|it| it.counter != newest.counter)
            || matches!(&legacy_slots[..], [older, newer]
                if older.record.magic != newer.record.magic && older.record.counter != newer.record.counter);
        Some(Self {
            newest,
            newest_slot_index: (0..SLOT_COUNT)
                .find(|&index| {
                    iter_slot(index).any(|offset| Some(offset) == slots.last().map(|it| it.offset))
                })
                .unwrap_or(0),
            newest_legacy_slot_index: legacy_slots.last().map_or(0, |it| it.offset / PAGE_BYTES),
            attachments: ring.iter().map(|it| it.attachment).collect(),
        })
    }

    /// Oldest first.
    pub fn copy_attachments(&self) -> Vec<Vec<u8>> {
        self.attachments.iter().map(|attachment| attachment.to_vec()).collect()
    }
}
