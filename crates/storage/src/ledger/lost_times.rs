//! J7: what the headers around lost blocks show of their times, which do not decrease within an epoch (B3).

use std::ops::Range;

use nuvale_types::{Epoch, Header};

use super::time_index::Run;
use super::{History, Ledger, LedgerReader};
use crate::StorageError;

impl History {
    /// A header of `epoch` that is not below any block of the gap that has a leaf.
    fn find_gap_end_header(&self, epoch: Epoch) -> Option<Header> {
        let header = match self.state().epochs().proofs().get(epoch.0 as usize) {
            Some(proof) => proof.certificate.header,
            None => self.snapshot.get_recent_blocks().last()?.header,
        };
        (!header.is_recovery()).then_some(header)
    }
}

impl Ledger {
    /// One run per gap and epoch. `last_heights` has one item per epoch.
    pub(super) fn list_lost_runs(&self, last_heights: &[u64]) -> Vec<Run> {
        let mut runs = Vec::new();
        for history in self.iter_lost_gaps() {
            for (epoch, last_height) in (0..).map(Epoch).zip(last_heights) {
                let Range { start, end } = history.get_gap_heights(epoch);
                let last_ms =
                    history.find_gap_end_header(epoch).map_or(u64::MAX, |it| it.timestamp_ms);
                runs.push(Run {
                    epoch,
                    heights: start..end.min(last_height + 1),
                    first_ms: 0,
                    last_ms,
                });
            }
        }
        runs.retain(|run| !run.heights.is_empty());
        runs
    }

    /// A recovery block has no time. Lost blocks before one count as earlier than the next proposed block.
    pub(super) fn bound_lost_runs(&self, runs: &mut [Run]) {
        let mut bound_ms = u64::MAX;
        for run in runs.iter_mut().rev() {
            if self.find_lost_gap(run.epoch, run.heights.start).is_none() {
                bound_ms = run.first_ms.saturating_sub(1);
            } else if run.last_ms == u64::MAX {
                run.last_ms = bound_ms;
            } else {
                bound_ms = run.last_ms;
            }
        }
    }

    pub(super) fn find_lost_gap(&self, epoch: Epoch, height: u64) -> Option<&History> {
        self.iter_lost_gaps().find(|history| history.get_gap_heights(epoch).contains(&height))
    }

    /// Whether one epoch's `runs` reach `time_ms` before a gap that has the epoch's last leaf.
    pub(super) fn precedes_lost_leaf(&self, runs: &[Run], time_ms: u64) -> bool {
        let [.., kept, last] = runs else { return false };
        let epochs = self.get_epochs();
        let end_size = epochs
            .get_committee(last.epoch.next())
            .map_or(0, |it| it.genesis_block().checkpoint.size);
        time_ms <= kept.last_ms
            && self.find_lost_gap(kept.epoch, kept.heights.start).is_none()
            && self
                .find_lost_gap(last.epoch, last.heights.start)
                .is_some_and(|gap| gap.get_gap_positions().start < end_size)
    }

    /// The header of a lost block, if the snapshot after it has that.
    pub(super) fn find_lost_header(&self, epoch: Epoch, height: u64) -> Option<Header> {
        let blocks = self.find_lost_gap(epoch, height)?.snapshot.get_recent_blocks().iter();
        blocks.map(|block| block.header).find(|it| (it.epoch, it.height.0) == (epoch, height))
    }

    /// The ledger's size after a lost block, if its gap has no entry or it ends its epoch.
    pub(super) fn find_lost_size(&self, epoch: Epoch, height: u64) -> Option<u64> {
        let positions = self.find_lost_gap(epoch, height)?.get_gap_positions();
        let last_block =
            self.get_epochs().find_last_proposed_block(epoch).filter(|it| it.height.0 <= height);
        positions.is_empty().then_some(positions.end).or(last_block.map(|it| it.checkpoint.size))
    }
}

impl LedgerReader<'_> {
    /// Evaluates `is_reached`, which is monotonic, for the block at `height`. For a lost block, the ends
    /// of its gap decide. All blocks of a gap without entries count as its last one, which changes no position.
    pub(super) fn probe_header(
        self,
        epoch: Epoch,
        height: u64,
        is_reached: impl Fn(&Header) -> bool,
    ) -> Result<bool, StorageError> {
        let probe = |height| Ok(is_reached(&self.get_first_header(epoch, height..height + 1)?));
        let result = probe(height);
        let Err(StorageError::MissingHistory) = result else { return result };
        let Some(gap) = self.ledger.find_lost_gap(epoch, height) else { return result };
        let recent = gap.snapshot.get_recent_blocks().first().map(|block| block.header);
        let later =
            recent.filter(|it| it.epoch == epoch).or_else(|| gap.find_gap_end_header(epoch));
        let earlier_height = gap.get_gap_heights(epoch).start - 1;
        match later.map(|header| is_reached(&header)) {
            Some(false) => Ok(false),
            Some(true) if gap.get_gap_positions().is_empty() => Ok(true),
            _ if (1..height).contains(&earlier_height) && probe(earlier_height)? => Ok(true),
            _ => result,
        }
    }
}
