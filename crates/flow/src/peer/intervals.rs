//! How often nodes send. Each packet and wake-up costs every node CPU time, so the intervals grow with
//! the latency: see `journal/event-loops.md` and `journal/large-clusters.md`.

use std::time::Duration;

use super::Channel;
use crate::limits::PING_INTERVAL;

/// From this size on, packets cost more than an extra hop or wait does.
const MIN_LARGE_CLUSTER_NODES: usize = 20;
/// About the commit latency of a small cluster with idle processors. Only the excess is a queue.
const UNLOADED_LATENCY: Duration = Duration::from_millis(3);
/// Each block costs every node two synchronous writes, which is most of its work at low rates: see
/// `journal/vote-writes.md`. A shorter latency replaces it, so a caller that awaits each receipt never waits.
const LIGHT_LOAD_BLOCK_INTERVAL: Duration = Duration::from_millis(2);
const SMALL_CLUSTER_SENDS_PER_LATENCY: u32 = 4;
const MAX_SMALL_CLUSTER_INTERVAL: Duration = Duration::from_millis(4);
/// Each channel but [`Channel::Control`] pings at most this many peers per `PING_INTERVAL`.
const MAX_PINGS_PER_INTERVAL: usize = 25;

pub fn is_large_cluster(node_count: usize) -> bool {
    node_count >= MIN_LARGE_CLUSTER_NODES
}

/// The least time between two sends of one kind.
#[derive(Clone, Copy, Debug)]
pub enum SendInterval {
    /// An origin's batches.
    Batch,
    /// The leader's proposals.
    Block,
}

impl SendInterval {
    pub fn get_duration(self, node_count: usize, commit_latency: Duration) -> Duration {
        let interval = match self {
            _ if is_large_cluster(node_count) => Duration::ZERO,
            Self::Batch => {
                commit_latency.saturating_sub(UNLOADED_LATENCY) / SMALL_CLUSTER_SENDS_PER_LATENCY
            }
            Self::Block => (commit_latency / SMALL_CLUSTER_SENDS_PER_LATENCY)
                .max(LIGHT_LOAD_BLOCK_INTERVAL.min(commit_latency)),
        };
        interval.min(MAX_SMALL_CLUSTER_INTERVAL)
    }
}

/// The pings of [`Channel::Control`] alone detect a failed peer.
pub fn get_ping_interval(channel: Channel, node_count: usize) -> Duration {
    match channel {
        Channel::Control => PING_INTERVAL,
        _ => PING_INTERVAL * node_count.div_ceil(MAX_PINGS_PER_INTERVAL) as u32,
    }
}
