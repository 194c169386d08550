//! Divides a backlog into *rounds*, so that the oldest entries of all writers commit first.
//!
//! A round has the entries that arrived within one *span* of the oldest, and the next one waits for its
//! receipts. The backlog shrinks while the span exceeds a round's duration. See `journal/outage-recovery.md`.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use crate::Timestamp;

pub(super) const MIN_SPAN: Duration = Duration::from_millis(500);
/// A backlog commits this many times as fast as it arrived, if only the latency limits it. A multiple of
/// the last round would instead grow without bound on a saturated cluster, where longer spans take longer.
const SPAN_PER_SHORTEST_ROUND: f64 = 1.5;
/// The shortest of this many rounds counts, because the latency can rise.
const RECENT_ROUND_COUNT: usize = 4;
/// No entry is held back with less than this part of the newest entry's remaining time. A writer that has
/// fallen behind the others thus regains its margin in one round.
const URGENT_FRACTION: f64 = 0.4;

pub(super) struct Span {
    duration: Duration,
    /// When the last submission was signed, if the span has limited it.
    round_started_at: Option<Timestamp>,
    /// The durations of the current backlog's rounds, newest first.
    recent_rounds: VecDeque<Duration>,
}

impl Default for Span {
    fn default() -> Self {
        Self { duration: MIN_SPAN, round_started_at: None, recent_rounds: VecDeque::new() }
    }
}

impl Span {
    pub fn get_duration(&self) -> Duration {
        self.duration
    }

    pub fn record_submission(&mut self, is_limited: bool, now: Timestamp) {
        self.round_started_at = is_limited.then_some(now);
    }

    /// Call it when nothing is in flight, with the `deadlines` of the oldest and the newest entry.
    pub fn start_round(&mut self, deadlines: RangeInclusive<Timestamp>, now: Timestamp) {
        match self.round_started_at {
            Some(start) => self.recent_rounds.push_front(now - start),
            None => self.recent_rounds.clear(),
        }
        self.recent_rounds.truncate(RECENT_ROUND_COUNT);
        let last_round = self.recent_rounds.front().copied();
        let draining_span =
            self.recent_rounds.iter().min().map(|it| it.mul_f64(SPAN_PER_SHORTEST_ROUND));
        let urgent_time = deadlines.end().saturating_sub(now).mul_f64(URGENT_FRACTION);
        let urgent_span = urgent_time.saturating_sub(deadlines.start().saturating_sub(now));
        self.duration =
            MIN_SPAN.max(last_round.max(draining_span).unwrap_or_default()).max(urgent_span);
    }
}
