//! When a writer leaves its node, and when it returns to its preferred one.

use std::time::Duration;

use rand::RngExt;

use crate::health::SLOW_LATENCY;
use crate::{Backoff, Random, Timestamp};

/// Longer than a leader change, so that one makes no writer move.
const MIN_STALL_TIMEOUT: Duration = Duration::from_millis(250);
/// Leader changes take longer in a large cluster.
const STALL_TIMEOUT_PER_NODE: Duration = Duration::from_millis(8);
const MAX_STALL_TIMEOUT: Duration = Duration::from_secs(2);
/// A stall shorter than this multiple of the usual latency is no failure.
const STALL_LATENCY_FACTOR: u32 = 4;
/// After a return, this many receipts must each arrive within the short trial timeout.
const TRIAL_RECEIPT_COUNT: u32 = 8;
const RETURN_BACKOFF: Backoff = Backoff::new(Duration::from_secs(2), Duration::from_secs(30));

pub(super) struct FailoverTimers {
    min_stall_timeout: Duration,
    /// Since when entries have waited without any being committed. `None` while the writer is idle.
    stall_start: Option<Timestamp>,
    /// The stall timeouts since the last commit.
    stall_count: u32,
    /// The receipts that remain in the trial, and the timeout for each.
    trial: Option<(u32, Duration)>,
    /// The returns since the last trial that passed.
    return_count: u32,
    return_time: Timestamp,
    random: Random,
}

impl FailoverTimers {
    pub fn new(node_count: usize, random: Random, now: Timestamp) -> Self {
        let mut timers = Self {
            min_stall_timeout: MIN_STALL_TIMEOUT.max(STALL_TIMEOUT_PER_NODE * node_count as u32),
            stall_start: None,
            stall_count: 0,
            trial: None,
            return_count: 0,
            return_time: now,
            random,
        };
        timers.record_departure(now);
        timers
    }

    pub fn set_waiting(&mut self, is_waiting: bool, now: Timestamp) {
        self.stall_start = is_waiting.then(|| self.stall_start.unwrap_or(now));
    }

    pub fn record_commit(&mut self) {
        (self.stall_start, self.stall_count) = (None, 0);
    }

    /// Records the latency of a submission that only the current node has received.
    pub fn record_receipt(&mut self, latency: Duration) {
        match &mut self.trial {
            Some((1, timeout)) if latency <= *timeout => {
                (self.trial, self.return_count) = (None, 0)
            }
            Some((remaining_count, timeout)) if latency <= *timeout => *remaining_count -= 1,
            // A node that answers steadily but late is never stalled, so its trial ends here.
            Some((_, timeout)) => *timeout = Duration::ZERO,
            None => {}
        }
    }

    pub fn is_in_trial(&self) -> bool {
        self.trial.is_some()
    }

    /// `latency` is the writer's usual time to a receipt.
    pub fn get_stall_timeout(&self, latency: Duration) -> Duration {
        let timeout = self.min_stall_timeout.max(STALL_LATENCY_FACTOR * latency);
        match self.trial {
            Some((_, trial_timeout)) => trial_timeout,
            None => Backoff::new(timeout, MAX_STALL_TIMEOUT).get_delay(self.stall_count),
        }
    }

    pub fn get_stall_deadline(&self, latency: Duration) -> Option<Timestamp> {
        Some(self.stall_start? + self.get_stall_timeout(latency))
    }

    pub fn record_stall(&mut self) {
        self.stall_count += u32::from(!self.is_in_trial());
    }

    pub fn record_departure(&mut self, now: Timestamp) {
        (self.stall_start, self.trial) = (None, None);
        self.postpone_return(now);
    }

    /// Returns true if the writer should now open a call to its preferred node.
    pub fn poll_return(&mut self, now: Timestamp) -> bool {
        let is_due = now >= self.return_time;
        if is_due {
            self.postpone_return(now);
        }
        is_due
    }

    /// The trial bounds what a node that is still faulty adds to the latency of one writer.
    pub fn start_trial(&mut self, latency: Duration, now: Timestamp) {
        self.return_count += 1;
        self.stall_start = self.stall_start.map(|_| now);
        self.trial = Some((TRIAL_RECEIPT_COUNT, SLOW_LATENCY.max(2 * latency)));
    }

    /// The jitter lets one writer's failed trial warn the others.
    fn postpone_return(&mut self, now: Timestamp) {
        let delay = RETURN_BACKOFF.get_delay(self.return_count);
        self.return_time = now + delay.mul_f32(self.random.random_range(1.0..2.0));
    }
}
