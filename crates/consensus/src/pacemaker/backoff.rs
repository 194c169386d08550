//! Raises the limits on the leader after failed views (V1), for the delays that no measurement shows.

use std::time::Duration;

use nuvale_flow::Backoff;

use crate::Timestamp;
use crate::epoch_config::EpochConfig;

/// This many failed views raise no limit.
const TOLERATED_VIEW_COUNT: u32 = 2;
/// The levels per `f + 1` further failed views. Faulty leaders alone therefore reach no higher level, in a
/// cluster of any size.
const LEVELS_PER_HONEST_LEADER: u32 = 3;
/// Enough doublings to reach `max_view_timeout`.
const MAX_DOUBLING_COUNT: u32 = 6;
/// While views commit, one in `DECAY_DIVISOR` failed views is forgotten per this interval.
const DECAY_INTERVAL: Duration = Duration::from_secs(2);
const DECAY_DIVISOR: u32 = 4;

#[derive(Clone, Copy, Debug)]
pub(super) struct ViewBackoff {
    failed_view_count: u32,
    changed_at: Timestamp,
    /// How many failed views raise the level by `LEVELS_PER_HONEST_LEADER`.
    period_view_count: u32,
    max_timeout: Duration,
}

impl ViewBackoff {
    pub fn new(config: &EpochConfig) -> Self {
        Self {
            failed_view_count: 0,
            changed_at: Timestamp::ZERO,
            period_view_count: LEVELS_PER_HONEST_LEADER.max(config.quorums().max_faulty as u32 + 1),
            max_timeout: config.settings.max_view_timeout,
        }
    }

    pub fn record_failed_view(&mut self, now: Timestamp) {
        (self.failed_view_count, self.changed_at) = (self.failed_view_count + 1, now);
    }

    /// Call it while the view has a commit.
    pub fn lower_level(&mut self, now: Timestamp) {
        if now >= self.changed_at + DECAY_INTERVAL {
            self.failed_view_count -= self.failed_view_count.div_ceil(DECAY_DIVISOR);
            self.changed_at = now;
        }
    }

    fn get_level(self) -> u32 {
        let count = self.failed_view_count.saturating_sub(TOLERATED_VIEW_COUNT);
        count.saturating_mul(LEVELS_PER_HONEST_LEADER).div_ceil(self.period_view_count)
    }

    /// Doubles `limit` per level, up to `max_view_timeout`.
    pub fn scale_limit(self, limit: Duration) -> Duration {
        Backoff::new(limit, self.max_timeout).get_delay(self.get_level())
    }

    /// What the higher levels add until a view's first commit. No constant bounds the time for which a
    /// quorum may need an honest node, and faulty ones can respond to probes in its stead.
    pub fn get_extension(self) -> Duration {
        self.get_level().saturating_sub(MAX_DOUBLING_COUNT) * self.max_timeout
    }
}
