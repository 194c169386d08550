//! Divides the committed blocks into runs within which block times (T3) never decrease, so that a search
//! by time is a binary search per run. A run usually lasts an epoch. Nothing here performs I/O.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_types::{BlockTimeCalculator, DatedBlock, Digest, Epoch, Header};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Run {
    pub epoch: Epoch,
    pub heights: Range<u64>,
    /// They start with the records of any recovery blocks before `heights`.
    pub positions: Range<u64>,
    /// A block's time is its header's, clamped to these bounds.
    pub first_ms: u64,
    pub last_ms: u64,
    max_header_ms: u64,
    /// The run has lost blocks and those whose times depend on them (J7). Only its bounds are known,
    /// which are the block times before and after it.
    pub is_lost: bool,
}

impl Run {
    pub fn get_block_time_ms(&self, header_ms: u64) -> u64 {
        header_ms.clamp(self.first_ms, self.last_ms)
    }

    /// Whether the run, with `time_ms` as its upper bound, gives `block` and each of its own blocks its time.
    fn can_append(&self, block: &DatedBlock, time_ms: u64) -> bool {
        !self.is_lost
            && self.epoch == block.epoch
            && (time_ms == self.last_ms
                || time_ms > self.last_ms && self.max_header_ms <= self.last_ms)
            && block.header_ms.clamp(self.first_ms, time_ms) == time_ms
    }
}

/// Blocks whose headers' times do not decrease, from the index of a release up to 0.7.0.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct LegacyRun {
    pub epoch: Epoch,
    pub heights: Range<u64>,
    time_bounds_ms: (u64, u64),
}

/// Takes the headers in the order of the ledger.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct TimeIndex {
    runs: Vec<Run>,
    calculator: BlockTimeCalculator,
    /// The epoch of the next header, and the height before it.
    cursor: (Epoch, u64),
    /// The `parent` of the next header, if the index has taken that one.
    parent: Option<Digest>,
    /// The size after the blocks without a known time that follow `runs`. They form a run at the next anchor.
    lost_size: Option<u64>,
    /// The last block of each range that was skipped as lost.
    pub lost_blocks: Vec<(Epoch, u64)>,
    pub legacy_runs: Vec<LegacyRun>,
}

impl TimeIndex {
    pub fn from_legacy_runs(legacy_runs: Vec<LegacyRun>) -> Self {
        Self { legacy_runs, ..Self::default() }
    }

    pub fn runs(&self) -> &[Run] {
        &self.runs
    }

    /// The epoch and height of the header that the index takes next.
    pub fn get_next_block(&self) -> (Epoch, u64) {
        (self.cursor.0, self.cursor.1 + 1)
    }

    /// The highest epoch that the index has entered.
    pub fn get_last_epoch(&self) -> Epoch {
        self.legacy_runs.last().map_or(self.cursor.0, |run| run.epoch.max(self.cursor.0))
    }

    /// The leaves below this size have final times.
    pub fn get_dated_size(&self) -> u64 {
        self.runs.last().map_or(0, |run| run.positions.end)
    }

    pub fn start_next_epoch(&mut self) {
        (self.cursor, self.parent) = ((self.cursor.0.next(), 0), None);
    }

    /// Ignores `header` unless it is that of the next block. `ends_epoch` is set for the block that seals
    /// its epoch, and for a recovery block.
    pub fn push_header(&mut self, header: &Header, ends_epoch: bool, legacy_size: Option<u64>) {
        if (header.epoch, header.height.0) != self.get_next_block() {
            return;
        }
        // A recovery has replaced a block that this node committed before a crash.
        if self.parent.is_some_and(|parent| parent != header.parent) {
            return *self = Self::default();
        }
        for block in self.calculator.push_header(header, legacy_size) {
            self.append_block(&block);
        }
        (self.cursor.1, self.parent) = (header.height.0, Some(header.compute_digest()));
        if ends_epoch {
            self.start_next_epoch();
        }
    }

    /// Continues at `height`. The skipped blocks must be in a [`LegacyRun`] with that block and the last one.
    pub fn skip_legacy_blocks(&mut self, height: u64) {
        (self.cursor.1, self.parent) = (height - 1, None);
    }

    /// Continues after the lost block `last_height`, which ends at `size`.
    pub fn skip_lost_blocks(&mut self, last_height: u64, size: u64) {
        self.calculator.skip_lost_headers();
        (self.cursor.1, self.parent, self.lost_size) = (last_height, None, Some(size));
        self.lost_blocks.push(self.cursor);
    }

    fn append_block(&mut self, block: &DatedBlock) {
        let Some(time_ms) = block.time_ms else { return self.lost_size = Some(block.size) };
        let height = block.height.0;
        let build_run = |positions, first_ms, is_lost| Run {
            epoch: block.epoch,
            heights: height..height + 1,
            positions,
            first_ms,
            last_ms: time_ms,
            max_header_ms: block.header_ms,
            is_lost,
        };
        if let Some(size) = self.lost_size.take() {
            let first_ms = self.runs.last().map_or(0, |run| run.last_ms.min(time_ms));
            self.runs.push(build_run(self.get_dated_size()..size, first_ms, true));
        }
        match self.runs.last_mut().filter(|run| run.can_append(block, time_ms)) {
            Some(run) => {
                (run.heights.end, run.positions.end) = (height + 1, block.size);
                (run.last_ms, run.max_header_ms) =
                    (time_ms, run.max_header_ms.max(block.header_ms));
            }
            None => self.runs.push(build_run(self.get_dated_size()..block.size, time_ms, false)),
        }
    }
}
