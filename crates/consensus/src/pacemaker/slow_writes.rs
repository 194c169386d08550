//! Announces slow writes to release 0.8.0, which sends no probes and would blame the leader for them (V1).
//! See `journal/bugs/bug-mixed-releases-hid-a-slow-disk.md`.

use std::time::Duration;

use nuvale_types::FormatVersion;

use super::baseline::encode_microseconds;
use crate::core::WriteCounts;
use crate::environment::Environment;
use crate::epoch_config::EpochConfig;
use crate::{Message, Timestamp};

/// How long an announcement holds at its recipient, as in release 0.8.0.
pub(super) const ANNOUNCEMENT_LIFETIME: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, Default)]
struct WriteTimer {
    /// The `requested` count that the timed write completes, and its start.
    pending: Option<(u64, Timestamp)>,
    previous_duration: Duration,
}

impl WriteTimer {
    /// The expected duration of the pending write, or zero without one.
    fn estimate_duration(&mut self, counts: WriteCounts, now: Timestamp) -> Duration {
        if let Some((_, started_at)) = self.pending.take_if(|(count, _)| !counts.is_pending(*count))
        {
            self.previous_duration = now - started_at;
        }
        if counts.completed == counts.requested {
            return Duration::ZERO;
        }
        let (_, started_at) = self.pending.get_or_insert((counts.requested, now));
        self.previous_duration.max(now - *started_at)
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct SlowWriteAnnouncer {
    /// Of the log and of the counter.
    timers: [WriteTimer; 2],
    announced_delay: Duration,
    repeat_at: Timestamp,
}

impl SlowWriteAnnouncer {
    /// Announces a write that outlasts `commit_allowance`, and again when its delay has doubled or half of
    /// the lifetime has passed. Release 0.8.0 cannot run format version 3, which ends the announcements.
    pub fn announce_writes(
        &mut self,
        writes: [WriteCounts; 2],
        config: &EpochConfig,
        environment: &mut Environment,
    ) {
        if !config.is_voter || config.committee.format_version() >= FormatVersion::V3 {
            return;
        }
        let (timers, now) = (self.timers.iter_mut().zip(writes), environment.now());
        let durations = timers.map(|(timer, counts)| timer.estimate_duration(counts, now));
        let delay = durations.max().unwrap_or_default();
        if delay >= config.settings.commit_allowance
            && (delay >= 2 * self.announced_delay || now >= self.repeat_at)
        {
            (self.announced_delay, self.repeat_at) = (delay, now + ANNOUNCEMENT_LIFETIME / 2);
            let delay_us = encode_microseconds(delay);
            environment.outbox.broadcast(Message::SlowWrite { delay_us });
        }
    }
}
