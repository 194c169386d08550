//! The timeout policy of writers and requests.
//!
//! A timeout never ends an attempt. It starts a probe of another node, and the client moves only if
//! the probe does better. When no node answers, clients therefore stay where they are.

use std::time::Duration;

use rand::RngExt;

use crate::{Backoff, Random};

/// Longer than a leader change, so that one causes no probes.
pub const MIN_PROBE_TIMEOUT: Duration = Duration::from_millis(250);
/// Leader changes take longer in a large cluster.
const PROBE_TIMEOUT_PER_NODE: Duration = Duration::from_millis(4);
/// A cluster of `n` nodes doubles the timeout every `n` / this many probes. More of its nodes may be
/// silent, and more share the probes.
const NODES_PER_PROBE: usize = 7;
pub const MAX_PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// How many probes of one request, or standbys of one writer, run at once. A further one replaces the oldest.
pub const MAX_PROBES: usize = 2;
/// A node that answers within this latency is never slow.
pub const SLOW_LATENCY: Duration = Duration::from_millis(25);
/// Failures that take no backoff, because they may be those of single nodes.
pub const IMMEDIATE_RETRY_COUNT: u32 = 2;
const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(10), Duration::from_secs(1));
/// Doubles with each return to the preferred node.
pub const RETURN_BACKOFF: Backoff = Backoff::new(Duration::from_secs(4), Duration::from_secs(60));

/// How long to wait before the next probe.
pub fn draw_probe_timeout(node_count: usize, probe_count: u32, random: &mut Random) -> Duration {
    let first = MIN_PROBE_TIMEOUT.max(PROBE_TIMEOUT_PER_NODE * node_count as u32);
    let level = probe_count / (node_count / NODES_PER_PROBE).max(1) as u32;
    let timeout = Backoff::new(first, MAX_PROBE_TIMEOUT).get_delay(level);
    timeout.mul_f64(random.random_range(1.0..1.25))
}

/// The delay after `failure_count` consecutive attempts have ended with an error.
pub fn draw_retry_delay(failure_count: u32, is_pinned: bool, random: &mut Random) -> Duration {
    let immediate_count = if is_pinned { 0 } else { IMMEDIATE_RETRY_COUNT };
    let level = failure_count.checked_sub(immediate_count + 1);
    level.map_or(Duration::ZERO, |level| RETRY_BACKOFF.draw_delay(level, random))
}

/// For how long a response that is still arriving postpones probes, which would share the client's link
/// with it. A faulty node can keep sending, so the rest of `timeout` is left for another.
pub fn get_max_transfer_duration(timeout: Duration) -> Duration {
    timeout * 3 / 4
}
