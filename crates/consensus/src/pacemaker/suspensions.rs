//! Passes over the leaders whose views have failed (V1). Faulty nodes could otherwise end views until
//! their own turn, and stall each one for a view timeout.

use std::collections::BTreeMap;
use std::time::Duration;

use nuvale_flow::Backoff;
use nuvale_types::NodeId;

use crate::Timestamp;

/// How long a leader whose view has failed is passed over. It doubles with each failure.
const SUSPENSION_BACKOFF: Backoff =
    Backoff::new(Duration::from_secs(30), Duration::from_secs(3600));

#[derive(Clone, Copy, Debug, Default)]
struct Suspension {
    failure_count: u32,
    ends_at: Timestamp,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Suspensions {
    by_node: BTreeMap<NodeId, Suspension>,
    /// The leaders of the latest failed views, newest first. There are at most `f`, so that failures
    /// under congestion cannot suspend every honest node.
    latest: Vec<NodeId>,
}

impl Suspensions {
    pub fn record_failure(&mut self, leader_id: NodeId, max_faulty: usize, now: Timestamp) {
        let suspension = self.by_node.entry(leader_id).or_default();
        suspension.ends_at = now + SUSPENSION_BACKOFF.get_delay(suspension.failure_count);
        suspension.failure_count = suspension.failure_count.saturating_add(1);
        self.latest.retain(|node_id| *node_id != leader_id);
        self.latest.insert(0, leader_id);
        self.latest.truncate(max_faulty);
    }

    pub fn is_suspended(&self, node_id: NodeId, now: Timestamp) -> bool {
        self.latest.contains(&node_id) && now < self.by_node[&node_id].ends_at
    }
}
