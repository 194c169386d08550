//! Finds the entries whose block times (T3) are before their predecessors'. Wrong clocks cause that, so it is no defect.

use nuvale_execution::ExecutedBlock;
use nuvale_types::{BlockTimeCalculator, DatedBlock, Epoch};

const MAX_REPORTED_POSITIONS: usize = 100;

#[derive(Default)]
pub(crate) struct BlockTimeChecker {
    calculator: BlockTimeCalculator,
    /// The last dated block that has a leaf.
    last_block: Option<DatedBlock>,
    sealed_epoch: Option<Epoch>,
    /// After the last block.
    size: u64,
    /// As in `CommittedState::find_legacy_time_size`.
    legacy_size: Option<u64>,
    pub backward_positions: Vec<u64>,
}

impl BlockTimeChecker {
    /// Takes the committed blocks in order, and returns those whose times `block` makes final.
    pub fn record_block(&mut self, block: &ExecutedBlock) -> Vec<DatedBlock> {
        let (header, close) = (&block.full_block.block.header, block.execution.close_state);
        if self.sealed_epoch == Some(header.epoch) {
            return Vec::new();
        }
        self.sealed_epoch = block.execution.seal.as_ref().map(|_| header.epoch);
        let start_size = std::mem::replace(&mut self.size, header.checkpoint.size);
        self.legacy_size =
            self.legacy_size.or(match header.format_version.may_have_legacy_block_times() {
                true => close.has_close().then_some(close.first_size),
                false => Some(start_size),
            });
        let dated_blocks = self.calculator.push_header(header, self.legacy_size);
        dated_blocks.iter().for_each(|block| self.record_dated_block(*block));
        dated_blocks
    }

    /// Call it where the audit passes blocks that no copy has.
    pub fn skip_gap(&mut self) {
        self.calculator.skip_lost_headers();
        self.last_block = None;
    }

    fn record_dated_block(&mut self, block: DatedBlock) {
        if block.time_ms.is_some()
            && block.size > self.last_block.map_or(0, |last| last.size)
            && let Some(last) = self.last_block.replace(block)
            && block.time_ms < last.time_ms
            && self.backward_positions.len() < MAX_REPORTED_POSITIONS
        {
            self.backward_positions.push(last.size);
        }
    }
}

#[cfg(test)]
mod tests {
    use nuvale_execution::fixtures::ChainBuilder;
    use nuvale_types::fixtures::build_committee;
    use nuvale_types::{MemberId, StreamId, StreamKey};

    use super::*;

    #[test]
    fn only_an_entry_that_is_dated_before_the_previous_entry_is_reported() {
        let (mut builder, mut checker) =
            (ChainBuilder::new(build_committee(4, 1)), BlockTimeChecker::default());
        let stream = StreamKey { member_id: MemberId(0), stream_id: StreamId(0) };
        let blocks = [(10, true), (99, false), (20, true), (90, true), (30, true), (40, false)];
        for (timestamp_ms, has_entry) in blocks {
            builder.timestamp_ms = timestamp_ms;
            let commit = match has_entry {
                true => builder.commit_entries(stream, &["entry"]),
                false => builder.commit_batches(Vec::new()),
            };
            checker.record_block(&commit.blocks[0]);
        }
        assert_eq!(checker.backward_positions, [3]);
    }
}
