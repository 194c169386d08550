//! Tells the payload threads whether the consensus thread needs batches at once.

use std::sync::Arc;
use std::time::Duration;

use nuvale_consensus::Status;
use nuvale_types::NodeId;
use parking_lot::{Condvar, Mutex};

#[derive(Clone)]
pub struct BatchDemand {
    node_id: NodeId,
    is_urgent: Arc<(Mutex<bool>, Condvar)>,
}

impl BatchDemand {
    pub fn new(node_id: NodeId) -> Self {
        Self { node_id, is_urgent: Arc::default() }
    }

    /// Call it after each turn of the consensus thread.
    pub fn publish_status(&self, status: &Status) {
        self.set_urgent(status.leader_id == self.node_id || status.has_pending_blocks);
    }

    fn set_urgent(&self, is_urgent: bool) {
        let (state, changed) = &*self.is_urgent;
        *state.lock() = is_urgent;
        if is_urgent {
            changed.notify_all();
        }
    }

    /// Returns at the latest after `timeout`. Returns whether it has waited.
    pub fn wait_until_urgent(&self, timeout: Duration) -> bool {
        let (state, changed) = &*self.is_urgent;
        let mut is_urgent = state.lock();
        let must_wait = !*is_urgent;
        if must_wait {
            changed.wait_for(&mut is_urgent, timeout);
        }
        must_wait
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;

    #[test]
    fn a_wait_ends_at_its_timeout_or_once_batches_are_urgent() {
        let (short_timeout, long_timeout) = (Duration::from_millis(20), Duration::from_secs(60));
        let (demand, start_time) = (BatchDemand::new(NodeId(0)), Instant::now());
        assert!(demand.wait_until_urgent(short_timeout));
        assert!(start_time.elapsed() >= short_timeout);
        std::thread::scope(|scope| {
            scope.spawn(|| demand.wait_until_urgent(long_timeout));
            std::thread::sleep(short_timeout);
            demand.set_urgent(true);
        });
        assert!(!demand.wait_until_urgent(long_timeout));
        assert!(start_time.elapsed() < long_timeout);
    }
}
