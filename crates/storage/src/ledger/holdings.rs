//! J7: the map of what a node holds. A copy is complete exactly if it holds every block outside the signed
//! losses.

use std::ops::Range;
use std::sync::Arc;

use nuvale_execution::{BlockKey, LostRanges, merge_ranges};

use super::Ledger;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Holding {
    /// Intact in the data directory.
    Local,
    /// Intact only in the archive.
    Archived,
    /// In the log, and unreadable in both tiers.
    Damaged,
    /// Not yet fetched.
    Missing,
    /// Damaged or missing, and within the signed losses.
    AcceptedLoss,
}

impl Holding {
    pub fn is_readable(self) -> bool {
        matches!(self, Self::Local | Self::Archived)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HoldingRange {
    /// A block without entries has no position, and catch-up and audits still need it.
    pub blocks: Range<BlockKey>,
    pub positions: Range<u64>,
    pub holding: Holding,
}

/// Parts of the log may repeat a few blocks, so ranges may overlap. The unreadable one then counts.
#[derive(Clone, Debug, Default)]
pub struct Holdings(Vec<HoldingRange>);

impl Holdings {
    pub(super) fn new(ranges: impl IntoIterator<Item = HoldingRange>, lost: &LostRanges) -> Self {
        let classify_range = |mut range: HoldingRange| {
            if !range.holding.is_readable() && lost.contains_blocks(&range.blocks) {
                range.holding = Holding::AcceptedLoss;
            }
            range
        };
        Self(ranges.into_iter().filter(|it| !it.blocks.is_empty()).map(classify_range).collect())
    }

    pub fn iter_ranges(&self, holding: Holding) -> impl Iterator<Item = &HoldingRange> {
        self.0.iter().filter(move |range| range.holding == holding)
    }

    pub fn contains_holding(&self, holding: Holding) -> bool {
        self.iter_ranges(holding).next().is_some()
    }

    /// Ascending and disjoint.
    pub(super) fn list_positions(&self, holding: Holding) -> Vec<Range<u64>> {
        merge_ranges(self.iter_ranges(holding).map(|it| it.positions.clone()))
    }

    pub fn count_entries(&self, holding: Holding) -> u64 {
        self.list_positions(holding).iter().map(|range| range.end - range.start).sum()
    }

    pub(super) fn iter_unreadable_ranges(&self) -> impl Iterator<Item = &HoldingRange> {
        self.0.iter().filter(|range| !range.holding.is_readable())
    }

    /// Ascending and disjoint.
    pub fn list_unreadable_blocks(&self) -> Vec<Range<BlockKey>> {
        merge_ranges(self.iter_unreadable_ranges().map(|range| range.blocks.clone()))
    }

    /// Ascending and disjoint.
    pub fn list_unreadable_positions(&self) -> Vec<Range<u64>> {
        merge_ranges(self.iter_unreadable_ranges().map(|range| range.positions.clone()))
    }
}

impl Ledger {
    /// The gaps and the destroyed blocks of signed losses, without I/O. Other damage is in the repair queues, and
    /// [`Ledger::scan_holdings`] finds all of it.
    pub fn get_holdings(&self) -> Holdings {
        let ranges = self.iter_stores().flat_map(|store| {
            let gap = store.history.as_ref().map(|history| history.get_gap());
            gap.into_iter().chain(store.destroyed_ranges.lock().clone())
        });
        Holdings::new(ranges, &self.get_lost_ranges())
    }

    /// The positions that the node is known not to hold.
    pub fn list_history_gaps(&self) -> Vec<Range<u64>> {
        self.get_holdings().list_unreadable_positions()
    }

    pub fn get_lost_ranges(&self) -> Arc<LostRanges> {
        self.lost_ranges.lock().clone()
    }

    /// The caller has verified the signatures of `lost`.
    pub fn set_lost_ranges(&self, lost: &Arc<LostRanges>) {
        self.iter_stores().for_each(|store| *store.lost_ranges.lock() = lost.clone());
    }
}
