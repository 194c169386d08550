//! T3: derives block times from the committed headers.
//!
//! An *anchor* is a header that a committed header of the same view names as `prepared`. A quorum has
//! voted for it, so honest nodes have compared its time with their clocks. No other header's time is trusted.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Epoch, Header, Height, View};

/// A block whose time is final.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DatedBlock {
    pub epoch: Epoch,
    pub height: Height,
    /// The ledger's size after the block.
    pub size: u64,
    pub header_ms: u64,
    /// `None` if it depends on a lost header.
    pub time_ms: Option<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockTimeCalculator {
    /// The time of the last anchor, or of the last legacy block.
    anchor_ms: u64,
    /// The blocks after that one, with their views.
    pending_blocks: Vec<(View, DatedBlock)>,
    /// Whether headers between that block and `pending_blocks` are lost.
    has_lost_headers: bool,
    /// The epoch and the time of the last header, if it is of a legacy block.
    legacy_header: Option<(Epoch, u64)>,
}

impl BlockTimeCalculator {
    /// Takes the next committed header, and returns the blocks whose times it makes final, in order. The
    /// caller omits the headers after the block that seals an epoch, which differ between nodes (C3).
    ///
    /// A block that ends at or before `legacy_size`, or any if that is `None`, is a *legacy block*. It
    /// keeps the time that releases up to 0.7.0 gave it.
    ///
    /// A recovery block is ignored. Its leaf belongs to the next block that is returned.
    pub fn push_header(&mut self, header: &Header, legacy_size: Option<u64>) -> Vec<DatedBlock> {
        if header.is_recovery() {
            return Vec::new();
        }
        let Header { epoch, view, height, timestamp_ms: header_ms, .. } = *header;
        let block =
            DatedBlock { epoch, height, size: header.checkpoint.size, header_ms, time_ms: None };
        // A legacy time is the highest one from the last header of the previous epoch on.
        if let Some((_, time_ms)) = self.legacy_header.take().filter(|last| last.0 != epoch) {
            self.anchor_ms = time_ms;
        }
        if legacy_size.is_none_or(|size| block.size <= size) {
            self.anchor_ms = self.anchor_ms.max(header_ms);
            (self.legacy_header, self.has_lost_headers) = (Some((epoch, header_ms)), false);
            return vec![DatedBlock { time_ms: Some(self.anchor_ms), ..block }];
        }
        let anchor_index = self.pending_blocks.iter().rposition(|(pending_view, pending)| {
            (pending.epoch, *pending_view, pending.height) == (epoch, view, header.prepared.height)
        });
        self.pending_blocks.push((view, block));
        anchor_index.map_or_else(Vec::new, |index| self.date_blocks_through(index))
    }

    /// Reports that the headers before the next one are lost. Blocks that await an anchor never get a time.
    pub fn skip_lost_headers(&mut self) {
        self.pending_blocks.clear();
        self.has_lost_headers = true;
    }

    fn date_blocks_through(&mut self, anchor_index: usize) -> Vec<DatedBlock> {
        let anchor_ms = self.pending_blocks[anchor_index].1.header_ms;
        let previous_anchor_ms = std::mem::replace(&mut self.anchor_ms, anchor_ms);
        let has_lost_headers = std::mem::take(&mut self.has_lost_headers);
        let mut highest_ms = if has_lost_headers { 0 } else { previous_anchor_ms };
        let date_block = |(_, block): (View, DatedBlock)| {
            highest_ms = highest_ms.max(block.header_ms);
            // A lost header could raise `highest_ms`, which changes nothing once that is capped.
            let is_known = !has_lost_headers || highest_ms >= anchor_ms;
            DatedBlock { time_ms: is_known.then_some(highest_ms.min(anchor_ms)), ..block }
        };
        self.pending_blocks.drain(..=anchor_index).map(date_block).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{BlockRef, Checkpoint, Digest, FormatVersion};

    const YEAR_2099_MS: u64 = 4_070_908_800_000;

    /// Each block is `(epoch, view, height, prepared height, time)`, and ends at the size `height`.
    fn push_headers(
        calculator: &mut BlockTimeCalculator,
        legacy_size: Option<u64>,
        blocks: &[(u64, u64, u64, u64, u64)],
    ) -> Vec<Option<u64>> {
        let headers = blocks.iter().map(|&(epoch, view, height, prepared, timestamp_ms)| {
            let (digest, checkpoint) =
                (Digest::ZERO, Checkpoint { size: height, root: Digest::ZERO });
            Header {
                format_version: FormatVersion::LATEST,
                ledger_id: digest,
                epoch: Epoch(epoch),
                view: View(view),
                height: Height(height),
                parent: digest,
                batch_list_digest: digest,
                checkpoint,
                prepared: BlockRef { height: Height(prepared), digest, checkpoint },
                timestamp_ms,
            }
        });
        let blocks = headers.flat_map(|header| calculator.push_header(&header, legacy_size));
        blocks.map(|block| block.time_ms).collect()
    }

    fn compute_times(legacy_size: Option<u64>, blocks: &[(u64, u64, u64, u64, u64)]) -> Vec<u64> {
        let times_ms = push_headers(&mut BlockTimeCalculator::default(), legacy_size, blocks);
        times_ms.into_iter().map(Option::unwrap).collect()
    }

    #[test]
    fn a_block_has_its_header_time_once_an_anchor_follows() {
        let blocks = [(0, 1, 1, 0, 10), (0, 1, 2, 0, 20), (0, 1, 3, 2, 30), (0, 1, 4, 2, 40)];
        assert_eq!(compute_times(Some(0), &blocks[..2]), [0; 0]);
        assert_eq!(compute_times(Some(0), &blocks), [10, 20]);
    }

    #[test]
    fn a_forged_base_is_no_anchor_and_stays_between_the_anchors() {
        for (forged_ms, expected) in [(YEAR_2099_MS, [10, 20, 50, 50]), (1, [10, 20, 20, 50])] {
            let view_1 = [(0, 1, 1, 0, 10), (0, 1, 2, 1, 20), (0, 1, 3, 1, forged_ms)];
            let view_2 = [(0, 2, 4, 3, 50), (0, 2, 5, 4, 60)];
            assert_eq!(compute_times(Some(0), &[&view_1[..], &view_2].concat()), expected);
        }
    }

    #[test]
    fn times_follow_corrected_clocks_and_misdated_anchors_keep_theirs() {
        let blocks = [
            (0, 1, 1, 0, 900),
            (0, 1, 2, 1, 910),
            (0, 2, 3, 2, 20),
            (0, 2, 4, 3, 30),
            (0, 2, 5, 4, 40),
        ];
        assert_eq!(compute_times(Some(0), &blocks), [900, 20, 20, 30]);
    }

    #[test]
    fn both_bounds_cross_an_epoch_and_ignore_a_recovery_block() {
        let epoch_0 = [(0, 1, 1, 0, 10), (0, 1, 2, 1, 5), (0, 1, 3, 1, 99), (0, 0, 4, 3, 0)];
        let epoch_1 = [(1, 1, 1, 0, 30), (1, 1, 2, 0, 40), (1, 1, 3, 2, 50)];
        assert_eq!(
            compute_times(Some(0), &[&epoch_0[..], &epoch_1].concat()),
            [10, 10, 40, 40, 40]
        );
    }

    #[test]
    fn a_legacy_block_has_the_highest_time_since_the_last_header_of_the_previous_epoch() {
        let blocks = [(0, 1, 1, 0, 90), (0, 1, 2, 1, 20), (1, 1, 1, 0, 10), (1, 1, 2, 1, 30)];
        assert_eq!(compute_times(None, &blocks), [90, 90, 20, 30]);
        let blocks = [(0, 1, 1, 0, 90), (0, 1, 2, 1, 20), (0, 1, 3, 2, 30), (0, 1, 4, 3, 40)];
        assert_eq!(compute_times(Some(2), &blocks), [90, 90, 30]);
    }

    #[test]
    fn a_time_that_depends_on_a_lost_header_is_unknown() {
        let mut calculator = BlockTimeCalculator::default();
        assert_eq!(push_headers(&mut calculator, Some(0), &[(0, 1, 1, 0, 10)]), []);
        calculator.skip_lost_headers();
        let blocks = [(0, 1, 7, 1, 70), (0, 1, 8, 1, 80), (0, 1, 9, 8, 90), (0, 1, 10, 9, 95)];
        assert_eq!(push_headers(&mut calculator, Some(0), &blocks), [None, Some(80), Some(90)]);
    }
}
