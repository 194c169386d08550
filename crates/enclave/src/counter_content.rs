//! Selects the counter among the records that this release and earlier ones have left in a file.

use std::ops::Range;

use crate::counter_record::{
    MAGIC, MIRROR_START, PAGE_BYTES, RING_MAGIC, RING_START, Record, SLOT_BYTES, SLOT_COUNT,
    SLOTS_START,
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

/// The intact records that start in `range`, oldest first.
fn list_records(file: &[u8], range: Range<usize>) -> Vec<StoredRecord<'_>> {
    let decode_record = |offset: usize| {
        let (record, attachment) = Record::decode(file.get(offset..)?)?;
        Some(StoredRecord { offset, record, attachment })
    };
    let mut records: Vec<_> = range.step_by(PAGE_BYTES).filter_map(decode_record).collect();
    records.sort_by_key(|it| it.record.write_count);
    records
}

pub(crate) fn has_downgrade_guards(file: &[u8]) -> bool {
    let records = list_records(file, 0..RING_START);
    records.iter().map(|it| it.record).eq([Record::build_downgrade_guard(); SLOT_COUNT])
}

/// Whether no other page of `file` can have a newer counter than its slots.
pub(crate) fn has_record_in_each_slot(file: &[u8]) -> bool {
    let mut starts = (SLOTS_START..).step_by(SLOT_BYTES).take(SLOT_COUNT);
    has_downgrade_guards(file)
        && starts.all(|start| !list_records(file, start..start + SLOT_BYTES).is_empty())
}

impl<'file> Content<'file> {
    pub fn decode(file: &'file [u8]) -> Option<Self> {
        let mut slots = list_records(file, SLOTS_START..SLOTS_START + SLOT_COUNT * SLOT_BYTES);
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
                last.record
            }
            _ => slot.record,
        });
        // A torn write can leave the mirror behind, so it counts only if it is newer than an intact slot.
        let mirror =
            list_records(file, MIRROR_START..MIRROR_START + PAGE_BYTES).pop().filter(|it| {
                (it.record.magic, it.record.secret) == (MAGIC, secret)
                    && slots
                        .last()
                        .is_some_and(|slot| it.record.write_count > slot.record.write_count)
            });
        let mut newest = mirror.as_ref().or(slots.last()).map(|it| it.record).or(legacy)?;
        // R2: a conversion first copies the counter unchanged, so two formats differ only if an earlier
        // release has run on the file afterward. Neither has all that the key has signed then.
        newest.counter.has_lost_state |= legacy.is_some_and(|it| it.counter != newest.counter)
            || matches!(&legacy_slots[..], [older, newer]
                if older.record.magic != newer.record.magic && older.record.counter != newer.record.counter);
        Some(Self {
            newest,
            newest_slot_index: slots.last().map_or(0, |it| (it.offset - SLOTS_START) / SLOT_BYTES),
            newest_legacy_slot_index: legacy_slots.last().map_or(0, |it| it.offset / PAGE_BYTES),
            attachments: ring.iter().map(|it| it.attachment).collect(),
        })
    }

    /// Oldest first.
    pub fn copy_attachments(&self) -> Vec<Vec<u8>> {
        self.attachments.iter().map(|attachment| attachment.to_vec()).collect()
    }
}
