//! Limits the bytes that this node has admitted and that are neither committed nor discarded.
//!
//! The credit is a fixed part plus what the node has committed within the target latency. While
//! commits take less than the target, it therefore exceeds the bytes in flight at any steady rate.
//! Over all nodes it is the fixed parts plus what the cluster commits within the target, however
//! uneven the load is and however long an outage lasts.
//!
//! Near its capacity a cluster needs more latency than the target, and limiting the busiest origin
//! would not lower that. So the target stretches with the latency, unless a backlog persists all the
//! same. That is overload, and the latency from before the backlog then applies. See `journal/flow-control.md`.

use std::collections::VecDeque;
use std::time::Duration;

use nuvale_types::Submission;
use nuvale_types::limits::MAX_SUBMISSION_BYTES;

use super::commit_window::CommitWindow;
use crate::peer::is_large_cluster;
use crate::{LatencyEstimator, MovingAverage, Timestamp};

/// No honest origin has more uncommitted bytes, counting up to 1 KiB of overhead for each batch.
pub const MAX_ORIGIN_CREDIT_BYTES: usize = 8 << 20;
/// What a submission counts for besides its length, because its signature costs every node time.
const SUBMISSION_COST_BYTES: usize = 1024;
/// The last admitted submission may exceed the limit by its own cost.
const MAX_LIMIT_BYTES: usize =
    MAX_ORIGIN_CREDIT_BYTES - MAX_SUBMISSION_BYTES - SUBMISSION_COST_BYTES;
/// The fixed parts of all nodes together, unless that leaves each less than `MIN_FIXED_BYTES`.
const CLUSTER_FIXED_BYTES: usize = 4 << 20;
const MIN_FIXED_BYTES: usize = 64 << 10;
const MIN_TARGET_LATENCY: Duration = Duration::from_millis(25);
const TARGET_LATENCY_PER_NODE: Duration = Duration::from_millis(3);
/// The target is at least this multiple of the latency without load.
const TARGET_LATENCY_FACTOR: u32 = 4;
/// Without overload, the target stretches to this multiple of the average latency. On a noisy network
/// single commits take that long.
const AVERAGE_LATENCY_FACTOR: f64 = 4.0;
/// Under overload, it stretches to this multiple of the latency before the backlog.
const HEALTHY_LATENCY_FACTOR: u32 = 2;
const MAX_TARGET_STRETCH: u32 = 4;
/// A node is overloaded once the time with a backlog exceeds the time without one by this much.
const OVERLOAD_DURATION: Duration = Duration::from_millis(1000);
/// The limit while the latency without load is measured.
const MEASUREMENT_LIMIT_BYTES: usize = 32 << 10;

pub fn get_cost(submission: &Submission) -> usize {
    submission.encoded().len() + SUBMISSION_COST_BYTES
}

#[derive(Clone, Default)]
pub struct Credit {
    pub node_count: usize,
    /// From forming a batch to its commit.
    pub latency: LatencyEstimator,
    used_bytes: usize,
    /// Empty in a small cluster.
    commit_window: CommitWindow,
    /// This node's batches that committed within the target latency before the last commit.
    recent_commits: VecDeque<(Timestamp, usize)>,
    recent_bytes: usize,
    /// The time with a backlog less the time without one, from zero to `OVERLOAD_DURATION`.
    backlog_duration: Duration,
    committed_at: Timestamp,
    /// Of the batches that committed while `backlog_duration` was zero.
    healthy_latency: MovingAverage<64>,
    /// Since when `MEASUREMENT_LIMIT_BYTES` applies.
    measurement_start: Option<Timestamp>,
}

impl Credit {
    pub fn new(node_count: usize) -> Self {
        Self { node_count, ..Self::default() }
    }

    /// A large submission waits until it fits, or until half of the fixed part is free. The small
    /// ones that arrive meanwhile use the remainder, and need not wait for a commit.
    pub fn is_available(&self, cost_bytes: usize) -> bool {
        if self.measurement_start.is_some() {
            return self.used_bytes < MEASUREMENT_LIMIT_BYTES;
        }
        let fixed_bytes = (CLUSTER_FIXED_BYTES / self.node_count).max(MIN_FIXED_BYTES);
        let limit_bytes = (fixed_bytes + self.recent_bytes).min(MAX_LIMIT_BYTES);
        self.used_bytes + cost_bytes.min(fixed_bytes / 2) <= limit_bytes
    }

    pub fn take_bytes(&mut self, bytes: usize) {
        self.used_bytes += bytes;
    }

    pub fn record_block(&mut self, block_bytes: usize, now: Timestamp) {
        if is_large_cluster(self.node_count) {
            self.commit_window.record_block(block_bytes, now);
        }
    }

    /// For bytes that will never commit.
    pub fn return_bytes(&mut self, bytes: usize) {
        self.used_bytes -= bytes;
    }

    /// `is_backlogged` says whether submissions are waiting for credit.
    ///
    /// A backlog hides the latency without load, and the target would rise with the queue that it
    /// permits. So a backlogged node lets its batches drain once per period of the estimator, as do
    /// the others at the same time.
    pub fn record_commit(
        &mut self,
        bytes: usize,
        formed_at: Timestamp,
        is_backlogged: bool,
        now: Timestamp,
    ) {
        self.used_bytes -= bytes;
        // An outage says nothing about the capacity.
        let gap = now
            .saturating_sub(std::mem::replace(&mut self.committed_at, now))
            .min(self.get_target_latency());
        self.backlog_duration = match is_backlogged {
            true => (self.backlog_duration + gap).min(OVERLOAD_DURATION),
            false => self.backlog_duration.saturating_sub(gap),
        };
        let latency = now.saturating_sub(formed_at);
        if self.backlog_duration.is_zero() {
            self.healthy_latency.record_duration(self.latency.get_average());
        }
        // A late batch counts in part, or one large commit per round would always raise the credit.
        let share = self.get_target_latency().div_duration_f64(latency).min(1.0);
        let counted_bytes = (bytes as f64 * share) as usize;
        self.recent_commits.push_back((now, counted_bytes));
        self.recent_bytes += counted_bytes;
        self.measurement_start.take_if(|start| formed_at >= *start);
        if self.latency.record_sample(latency, now) && is_backlogged {
            self.measurement_start = Some(now);
        }
    }

    fn get_target_latency(&self) -> Duration {
        let target = MIN_TARGET_LATENCY
            .max(TARGET_LATENCY_PER_NODE * self.node_count as u32)
            .max(TARGET_LATENCY_FACTOR * self.latency.get_minimum());
        let overload_share = self.backlog_duration.div_duration_f64(OVERLOAD_DURATION);
        let healthy = self.healthy_latency.get_duration();
        let stretched = (self.latency.get_average().max(healthy))
            .mul_f64(AVERAGE_LATENCY_FACTOR * (1.0 - overload_share));
        stretched
            .max(HEALTHY_LATENCY_FACTOR * healthy)
            .clamp(target, MAX_TARGET_STRETCH * target)
            .max(self.commit_window.get_duration())
    }

    /// Forgets the commits that are older than the target latency.
    pub fn expire_commits(&mut self, now: Timestamp) {
        let target_latency = self.get_target_latency();
        while let Some((_, bytes)) =
            self.recent_commits.pop_front_if(|(time, _)| *time + target_latency < now)
        {
            self.recent_bytes -= bytes;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overload_lowers_the_target_only_to_twice_the_earlier_latency() {
        let (mut credit, mut now) = (Credit::new(7), Timestamp::from_secs(1));
        let mut settle_target_ms = |latency_ms, is_backlogged| {
            for _ in 0..1000 {
                now += Duration::from_millis(2);
                credit.record_commit(
                    0,
                    now - Duration::from_millis(latency_ms),
                    is_backlogged,
                    now,
                );
            }
            (credit.get_target_latency().as_secs_f64() * 1e3).round()
        };
        assert_eq!(settle_target_ms(15, false), 60.0);
        assert_eq!(settle_target_ms(50, false), 200.0);
        assert_eq!(settle_target_ms(200, true), 100.0);
    }
}
