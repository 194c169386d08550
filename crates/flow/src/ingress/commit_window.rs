//! The longest latency that a large cluster's credit allows without overfilling the pools.
//!
//! With `f` nodes down, every commit waits for the slowest of the others. Limiting the busiest origin does
//! not shorten that wait: see `journal/large-clusters.md`.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Timestamp;

/// A third of a node's pool.
const MAX_BYTES: usize = 64 << 20;
const MAX_DURATION: Duration = Duration::from_secs(1);

/// The latest blocks of the whole cluster, up to `MAX_BYTES` and `MAX_DURATION`.
#[derive(Clone, Default)]
pub struct CommitWindow {
    blocks: VecDeque<(Timestamp, usize)>,
    bytes: usize,
}

impl CommitWindow {
    pub fn record_block(&mut self, block_bytes: usize, now: Timestamp) {
        self.blocks.push_back((now, block_bytes));
        self.bytes += block_bytes;
        while let Some((_, bytes)) = self
            .blocks
            .pop_front_if(|(time, _)| self.bytes > MAX_BYTES || *time + MAX_DURATION < now)
        {
            self.bytes -= bytes;
        }
    }

    pub fn get_duration(&self) -> Duration {
        let ends = self.blocks.front().zip(self.blocks.back());
        ends.map_or(Duration::ZERO, |((oldest, _), (newest, _))| newest.saturating_sub(*oldest))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_window_shrinks_as_the_rate_grows() {
        for (block_bytes, expected_ms) in [(1 << 10, 1000), (1 << 20, 630), (8 << 20, 70)] {
            let mut window = CommitWindow::default();
            (0..200).for_each(|index| {
                window.record_block(block_bytes, Timestamp::from_millis(10 * index))
            });
            assert_eq!(window.get_duration(), Duration::from_millis(expected_ms));
        }
    }
}
