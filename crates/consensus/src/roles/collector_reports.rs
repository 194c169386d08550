//! The leader's verdict on the collector, from the overdue echoes that followers send it.
//!
//! A lock is also late when the quorum's slowest echo is, as with `f` nodes down. So the collector has failed
//! only if the leader completes a lock before it, or if it has sent the leader a lock that others lack.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use nuvale_types::{Height, NodeId};

use crate::Timestamp;

#[derive(Clone, Debug, Default)]
pub(super) struct CollectorReports {
    /// Of the last proposal before the collector got its role. Echoes up to it may be on their way to the leader.
    start_height: Height,
    /// The leader's locks that may still be on their way to the followers, each with its arrival time.
    recent_locks: VecDeque<(Height, Timestamp)>,
    /// Of the highest earlier lock.
    delivered_height: Height,
    /// The nodes that have lacked such a lock in the current period.
    reporter_ids: BTreeSet<NodeId>,
}

impl CollectorReports {
    pub fn new(start_height: Height) -> Self {
        Self { start_height, ..Self::default() }
    }

    /// Call it at each step. A lock takes up to `delivery_time` longer to reach a follower.
    pub fn record_locked_height(
        &mut self,
        height: Height,
        delivery_time: Duration,
        now: Timestamp,
    ) {
        if height > self.recent_locks.back().map_or(self.delivered_height, |newest| newest.0) {
            self.recent_locks.push_back((height, now));
        }
        while let Some(oldest) = self.recent_locks.pop_front_if(|it| now >= it.1 + delivery_time) {
            self.delivered_height = oldest.0;
        }
    }

    /// `reporter` has got no lock for its echo at `height`. Returns whether the collector has failed.
    pub fn record_report(
        &mut self,
        (reporter, height): (NodeId, Height),
        has_completed_lock: bool,
        max_faulty: usize,
    ) -> bool {
        self.reporter_ids.extend(
            (height > self.start_height && height <= self.delivered_height).then_some(reporter),
        );
        has_completed_lock && height > self.start_height || self.reporter_ids.len() > max_faulty
    }

    pub fn end_period(&mut self) {
        self.reporter_ids.clear();
    }
}
