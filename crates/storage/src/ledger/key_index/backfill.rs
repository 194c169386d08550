//! Reads the keys of the gaps from the log, newest first, and only those of the retention period.

use std::collections::BTreeSet;
use std::ops::Range;

use nuvale_types::envelope::KEYED_STREAM_ID;
use nuvale_types::{Digest, MemberId, StreamKey};

use super::memtable::{FLUSH_KEY_COUNT, Memtable};
use crate::StorageError;
use crate::ledger::pacer::BACKGROUND_READ_BYTES;
use crate::ledger::{Leaf, Ledger};

/// The gap is selected again after this many positions, because the retention period may have become known.
const STEP_POSITION_COUNT: u64 = 1 << 12;
/// A run is written after this many positions, which bounds the work that a restart loses.
const FLUSH_POSITION_COUNT: u64 = 1 << 20;

impl Ledger {
    /// The streams with an entry on which keys count or have counted, also those of removed members.
    pub(super) fn list_keyed_streams(&self) -> Vec<StreamKey> {
        let committee = self.get_epochs().current().clone();
        let first_id =
            committee.find_keyed_streams().map_or(KEYED_STREAM_ID, |it| it.first_stream_id);
        let (mut keyed_streams, mut next_id) = (Vec::new(), Some(0));
        while let Some(id) = next_id {
            let build_key = |id, stream_id| StreamKey { member_id: MemberId(id), stream_id };
            let streams = &self.index.read().streams;
            let list_streams = |first, last_id| {
                streams.iter_range(first, build_key(last_id, KEYED_STREAM_ID)).map(|it| it.0)
            };
            let Some(first) = list_streams(build_key(id, first_id), u32::MAX).next() else { break };
            let MemberId(id) = first.member_id;
            keyed_streams.extend(list_streams(build_key(id, first_id), id).filter(|it| {
                it.stream_id == KEYED_STREAM_ID || committee.is_keyed_stream(it.stream_id)
            }));
            next_id = id.checked_add(1);
        }
        keyed_streams
    }

    /// The positions that the backfill reads next, from their end.
    pub(super) fn select_key_gap(&self) -> Option<Range<u64>> {
        let tables = self.keys.tables.read();
        let mut gaps = tables.gaps.clone();
        // No run may follow the frozen memtable.
        gaps.retain(|gap| tables.frozen.as_ref().is_none_or(|it| gap.end <= it.positions.start));
        drop(tables);
        // No lookup waits for the positions of a legacy run, which may be in an unreachable archive.
        let start = self.get_retention_start();
        let legacy_end = self.envelopes.find_legacy_end().filter(|end| *end > start);
        legacy_end.into_iter().chain([start]).find_map(|it| self.select_readable_gap(&gaps, it))
    }

    fn read_keys(
        &self,
        mut positions: Range<u64>,
        member_ids: &BTreeSet<MemberId>,
        memtable: &mut Memtable,
    ) -> Result<(), StorageError> {
        let (epochs, format) = (self.get_epochs(), self.keys.backlog.get_format());
        let first_committee = epochs.iter_committees().find(|it| it.find_keyed_streams().is_some());
        let has_keys = |stream_id, position| {
            stream_id == KEYED_STREAM_ID
                || first_committee.is_some_and(|it| {
                    position >= it.genesis_block().checkpoint.size && it.is_keyed_stream(stream_id)
                })
        };
        while !positions.is_empty() {
            let is_read = |member_id, _| member_ids.contains(&member_id);
            let max_bytes = 4 * BACKGROUND_READ_BYTES;
            let leaves = self.get_reader().read_leaves(positions.clone(), max_bytes, is_read)?;
            for (leaf, position) in leaves.into_iter().zip(&mut positions) {
                if let Leaf::Entry(entry) = leaf
                    && has_keys(entry.stream_id, position)
                {
                    memtable.insert_entry(&format, entry.member_id, position, &entry.payload);
                }
            }
        }
        Ok(())
    }
}

/// The end of a gap, as far as it has been read.
struct PartialRun {
    memtable: Memtable,
    /// No other member has a key before the memtable's end, so their entries are not read.
    member_ids: BTreeSet<MemberId>,
}

#[derive(Default)]
pub(super) struct Backfill(Option<PartialRun>);

impl Backfill {
    /// Reads one step of the newest gap, or writes what it has read. Returns whether there is a gap.
    pub fn fill_gap(&mut self, ledger: &Ledger) -> Result<bool, StorageError> {
        let is_loaded = ledger.keys.tables.read().seed.is_some();
        let Some(gap) = is_loaded.then(|| ledger.select_key_gap()).flatten() else {
            self.0 = None;
            return Ok(false);
        };
        // Otherwise the list of keyed streams could lack one that begins in the gap's last commit.
        if gap.end > ledger.index.read().size() {
            return Ok(false);
        }
        self.0.take_if(|run| run.memtable.positions.end != gap.end);
        let PartialRun { memtable, member_ids } = self.0.get_or_insert_with(|| PartialRun {
            memtable: Memtable::new(gap.end, 0),
            member_ids: ledger.list_keyed_streams().iter().map(|it| it.member_id).collect(),
        });
        let Range { start, end } = memtable.positions;
        if member_ids.is_empty() {
            memtable.positions.start = start.min(gap.start);
        } else if gap.start < start
            && memtable.count_keys() < FLUSH_KEY_COUNT
            && end - start < FLUSH_POSITION_COUNT
        {
            let positions = gap.start.max(start.saturating_sub(STEP_POSITION_COUNT))..start;
            ledger.read_keys(positions.clone(), member_ids, memtable)?;
            memtable.positions.start = positions.start;
            return Ok(true);
        }
        // Only the last run needs its root, which may take a lost or archived page.
        let checkpoint = ledger.get_reader().without_archive().compute_checkpoint(end);
        memtable.root = checkpoint.map_or(Digest::ZERO, |it| it.root);
        ledger.check_run_space(0)?;
        ledger.keys.write_memtable(memtable)?;
        self.0 = None;
        Ok(true)
    }
}
