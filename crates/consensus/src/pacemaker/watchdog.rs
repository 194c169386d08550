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

/// A node's sequential writes up to a view's first commit: one in progress, the report, the base, the
/// view start, and the log and the counter in each of two rounds. It has fewer round trips.
pub(super) const RESPONSES_PER_COMMIT: u32 = 8;
/// The leader may have to ask who holds a batch, or wait for the two writes of a vote (S6).
const RESPONSES_PER_MESSAGE: u32 = 2;

/// Why this node asks to leave a view.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum LeaderFault {
    /// It has sent no heartbeat or, before its view's first commit, no response to a probe.
    Silence,
    /// Its view has committed nothing within the view timeout.
    NoCommit,
    /// A batch that it was offered, and that a quorum holds, has stayed uncommitted for the view timeout.
    OmittedBatch,
    SlowProposals,
    SlowCommits,
}

impl LeaderFault {
    /// How many of the quorum's response times an honest leader may need.
    pub fn count_allowed_responses(self) -> u32 {
        match self {
            Self::Silence | Self::SlowProposals => RESPONSES_PER_MESSAGE,
            Self::NoCommit | Self::OmittedBatch | Self::SlowCommits => RESPONSES_PER_COMMIT,
        }
    }
}

/// A delay that is `fault` once it reaches `limit`, unless the quorum is slow too.
#[derive(Clone, Copy, Debug)]
pub(super) struct Wait {
    pub fault: LeaderFault,
    /// Only the responses to later probes count.
    pub since: Timestamp,
    pub delay: Duration,
    pub limit: Duration,
}

/// For how long a delay has been over its limit.
#[derive(Clone, Copy, Debug)]
pub(super) struct SlowTime {
    fault: LeaderFault,
    total: Duration,
    /// Of the delays in `total`, by their weight. One delay may show only a stall that no probe meets.
    mean_delay: Duration,
    updated_at: Timestamp,
    /// Has `mean_delay` as of the time at which `total` has reached `MAX_SLOW_TIME`.
    wait: Option<Wait>,
}

impl SlowTime {
    fn new(fault: LeaderFault, now: Timestamp) -> Self {
        Self {
            fault,
            total: Duration::ZERO,
            mean_delay: Duration::ZERO,
            updated_at: now,
            wait: None,
        }
    }

    pub fn record_delay(&mut self, delay: Duration, limit: Duration, now: Timestamp) {
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        let factor = if delay > SEVERE_DELAY_FACTOR * limit { SEVERE_WEIGHT } else { 1 };
        let weight = (factor * elapsed).min(MAX_MEASUREMENT_WEIGHT);
        self.total = match delay > limit {
            true => self.total + weight,
            false => self.total.saturating_sub(weight / SLOW_TIME_DECAY),
        };
        if delay > limit && !weight.is_zero() {
            let share = weight.div_duration_f64(self.total);
            self.mean_delay = self.mean_delay.mul_f64(1.0 - share) + delay.mul_f64(share);
        }
        if self.total >= MAX_SLOW_TIME {
            // Each delay has exceeded its own limit already.
            let (delay, limit) = (self.mean_delay, Duration::ZERO);
            self.wait.get_or_insert(Wait { fault: self.fault, since: now, delay, limit });
        }
    }
}

#[derive(Clone, Debug)]
pub(super) struct Watchdog {
    /// No delay counts from before this time.
    started_at: Timestamp,
    pub leader_heard_at: Timestamp,
    /// When this node did not run or was behind, newest first.
    pauses: VecDeque<Range<Timestamp>>,
    pub slow_proposals: SlowTime,
    pub slow_commits: SlowTime,
    pub overhead: OverheadMeter,
    /// Whether this node has found the leader faulty.
    pub has_verdict: bool,
}

impl Watchdog {
    pub fn new(config: &EpochConfig, now: Timestamp) -> Self {
        Self {
            started_at: now,
            leader_heard_at: now,
            pauses: VecDeque::new(),
            slow_proposals: SlowTime::new(LeaderFault::SlowProposals, now),
            slow_commits: SlowTime::new(LeaderFault::SlowCommits, now),
            overhead: OverheadMeter::new(config, now),
            has_verdict: false,
        }
    }

    pub fn restart(&mut self, now: Timestamp) {
        (self.started_at, self.leader_heard_at) = (now, now);
    }

    /// `pause` may overlap the previous one, and ends no earlier.
    pub fn record_pause(&mut self, mut pause: Range<Timestamp>) {
        pause.start = self.pauses.front().map_or(pause.start, |newest| newest.end.max(pause.start));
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

    /// The leader has owed the commit of an offered batch from `since` on.
    pub fn build_offer_wait(&self, since: Timestamp, limit: Duration, now: Timestamp) -> Wait {
        Wait { fault: LeaderFault::OmittedBatch, since, delay: self.get_delay(since, now), limit }
    }

    pub fn list_slow_waits(&self) -> impl Iterator<Item = Wait> {
        self.slow_proposals.wait.into_iter().chain(self.slow_commits.wait)
    }

    /// Call it once the wait of `fault` is judged.
    pub fn reset_slow_time(&mut self, fault: LeaderFault) {
        for slow_time in [&mut self.slow_proposals, &mut self.slow_commits] {
            if slow_time.fault == fault {
                *slow_time = SlowTime::new(fault, slow_time.updated_at);
            }
        }
    }
}
