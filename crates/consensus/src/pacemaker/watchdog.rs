//! What this node has seen of the leader of one view (V1).

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use crate::Timestamp;
use crate::epoch_config::EpochConfig;
use crate::overhead::OverheadMeter;

/// A leader is slow once its proposals or its commits have been over their limit for this long in total...
const MAX_SLOW_TIME: Duration = Duration::from_millis(400);
/// ...less one part in this many of the time for which they were within it.
const SLOW_TIME_DECAY: u32 = 8;
/// Time counts `SEVERE_WEIGHT` times while the delay exceeds this multiple of its limit. A leader that commits almost
/// nothing is then replaced as soon as one that omits an offered batch. See `journal/faulty-origins.md`.
const SEVERE_DELAY_FACTOR: u32 = 4;
const SEVERE_WEIGHT: u32 = 3;
/// A measurement stands for the time since the previous one, up to this. One stall is then no verdict,
/// and at any rate a few slow ones in a row can be.
const MAX_MEASUREMENT_WEIGHT: Duration = Duration::from_millis(100);
/// Older pauses count as delays of the leader.
const MAX_PAUSE_COUNT: usize = 1024;

/// Why this node asks to leave a view.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum LeaderFault {
    /// No message has come from it, or its view has committed nothing, within the view timeout.
    NoProgress,
    /// A batch that it was offered, and that a quorum holds, has stayed uncommitted for the view timeout.
    OmittedBatch,
    SlowProposals,
    SlowCommits,
    /// It has proposed more blocks or rejoin records than an honest leader does.
    ExcessOverhead,
}

/// For how long a delay has been over its limit.
#[derive(Clone, Copy, Debug)]
pub(super) struct SlowTime {
    total: Duration,
    updated_at: Timestamp,
}

impl SlowTime {
    pub fn record_delay(&mut self, delay: Duration, limit: Duration, now: Timestamp) {
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        let factor = if delay > SEVERE_DELAY_FACTOR * limit { SEVERE_WEIGHT } else { 1 };
        let weight = (factor * elapsed).min(MAX_MEASUREMENT_WEIGHT);
        self.total = match delay > limit {
            true => self.total + weight,
            false => self.total.saturating_sub(weight / SLOW_TIME_DECAY),
        };
    }
}

#[derive(Clone, Debug)]
pub(super) struct Watchdog {
    /// No delay counts from before this time.
    started_at: Timestamp,
    pub leader_heard_at: Timestamp,
    /// When this node did not run, newest first.
    pauses: VecDeque<Range<Timestamp>>,
    pub slow_proposals: SlowTime,
    pub slow_commits: SlowTime,
    pub overhead: OverheadMeter,
}

impl Watchdog {
    pub fn new(config: &EpochConfig, now: Timestamp) -> Self {
        Self {
            started_at: now,
            leader_heard_at: now,
            pauses: VecDeque::new(),
            slow_proposals: SlowTime { total: Duration::ZERO, updated_at: now },
            slow_commits: SlowTime { total: Duration::ZERO, updated_at: now },
            overhead: OverheadMeter::new(config, now),
        }
    }

    /// Forgets the delays of the batches so far, which this node may have caused itself.
    pub fn restart_batch_delays(&mut self, now: Timestamp) {
        self.started_at = now;
    }

    pub fn restart(&mut self, now: Timestamp) {
        (self.started_at, self.leader_heard_at) = (now, now);
    }

    pub fn record_pause(&mut self, pause: Range<Timestamp>) {
        self.leader_heard_at += pause.end.saturating_sub(pause.start.max(self.leader_heard_at));
        match self.pauses.front_mut().filter(|newest| newest.end == pause.start) {
            Some(newest) => newest.end = pause.end,
            None => self.pauses.push_front(pause),
        }
        self.pauses.truncate(MAX_PAUSE_COUNT);
    }

    /// How long this node has run from `since` until `now`.
    pub fn get_delay(&self, since: Timestamp, now: Timestamp) -> Duration {
        let since = since.max(self.started_at);
        let pauses = self.pauses.iter().take_while(|pause| pause.end > since);
        now.saturating_sub(since)
            .saturating_sub(pauses.map(|it| it.end - it.start.max(since)).sum())
    }

    /// The faults that only a follower judges. `offered_at` is since when the leader has owed the
    /// commit of an offered batch.
    pub fn find_fault(
        &self,
        offered_at: Option<Timestamp>,
        timeout: Duration,
        now: Timestamp,
    ) -> Option<LeaderFault> {
        if offered_at.is_some_and(|offered_at| self.get_delay(offered_at, now) >= timeout) {
            Some(LeaderFault::OmittedBatch)
        } else if self.slow_proposals.total >= MAX_SLOW_TIME {
            Some(LeaderFault::SlowProposals)
        } else if self.slow_commits.total >= MAX_SLOW_TIME {
            Some(LeaderFault::SlowCommits)
        } else {
            self.overhead.is_exceeded(now).then_some(LeaderFault::ExcessOverhead)
        }
    }
}
