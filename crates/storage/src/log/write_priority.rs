//! Gives the log's writes priority over background I/O, without a rate or a latency target.

use std::time::Duration;

use super::{Log, LogOffset};

/// A write can wait for disk space indefinitely.
const MAX_WAIT: Duration = Duration::from_millis(50);

/// The durable end at a thread's previous call of [`Log::yield_to_write`], if a write was in progress then.
#[derive(Default)]
pub(crate) struct WriteWatch(Option<LogOffset>);

impl Log {
    /// Call it between background operations. It waits for a write that has outlasted the whole previous one, so a
    /// write competes with at most two operations of each thread, however slow the disk is.
    pub fn yield_to_write(&self, watch: &mut WriteWatch) {
        let mut durable_end = self.durable_end.lock();
        let previous_end =
            std::mem::replace(&mut watch.0, self.appender.is_locked().then_some(*durable_end));
        if previous_end.is_some() && previous_end == watch.0 {
            self.durable_end_changed.wait_for(&mut durable_end, MAX_WAIT);
        }
    }
}
