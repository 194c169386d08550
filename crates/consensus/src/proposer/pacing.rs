//! Spreads the proposals of a large cluster evenly over the time that a quorum takes to vote.
//!
//! A slow quorum needs fewer blocks. The pipeline's depth alone would release them in bursts, between which
//! a batch waits for half a round. See `journal/large-cluster-tails.md`.

use std::collections::VecDeque;
use std::time::Duration;

use nuvale_flow::MovingAverage;
use nuvale_types::Height;

use crate::Timestamp;

/// Each block costs every node two quorums of signatures, and each node with a role a packet per node.
/// See `journal/large-cluster-time.md`.
const BLOCKS_PER_ROUND: f64 = 2.5;
/// One stall counts as at most this many times the average.
const MAX_SAMPLE_FACTOR: u32 = 2;

#[derive(Clone, Debug, Default)]
pub(super) struct RoundPacer {
    /// The proposals without a quorum's votes, lowest first, each with the time at which it was sent.
    proposals: VecDeque<(Height, Timestamp)>,
    round_duration: MovingAverage<4>,
}

impl RoundPacer {
    pub fn record_proposal(&mut self, height: Height, now: Timestamp) {
        self.proposals.push_back((height, now));
    }

    /// A quorum has voted up to `height`.
    pub fn record_votes(&mut self, height: Height, min_interval: Duration, now: Timestamp) {
        let voted = std::iter::from_fn(|| self.proposals.pop_front_if(|it| it.0 <= height));
        if let Some((_, sent_at)) = voted.last() {
            let usual =
                self.round_duration.get_duration().max(min_interval.mul_f64(BLOCKS_PER_ROUND));
            self.round_duration.record_duration((now - sent_at).min(MAX_SAMPLE_FACTOR * usual));
        }
    }

    pub fn get_interval(&self) -> Duration {
        self.round_duration.get_duration().div_f64(BLOCKS_PER_ROUND)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_interval_follows_a_slow_quorum_and_not_one_stall() {
        let (mut pacer, min_interval) = (RoundPacer::default(), Duration::from_millis(4));
        let mut measure_interval_ms = |round_ms, block_count| {
            for _ in 0..block_count {
                pacer.record_proposal(Height(1), Timestamp::ZERO);
                pacer.record_votes(Height(1), min_interval, Timestamp::from_millis(round_ms));
            }
            pacer.get_interval().as_millis()
        };
        let actual = [(12, 50), (3000, 1), (102, 50)].map(|it| measure_interval_ms(it.0, it.1));
        assert_eq!(actual, [4, 6, 40]);
    }
}
