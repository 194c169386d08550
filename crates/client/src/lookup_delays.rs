//! Which voters a client asks about keys. Each keyed append waits for the last of `max_faulty + 1` answers.
//!
//! A node's *delay* is how long after a lookup's first answer its own arrives. One of the asked nodes is honest, so
//! faulty ones cannot hide theirs. See `journal/bugs/bug-one-node-delayed-all-key-lookups.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use nuvale_flow::SLOW_LATENCY;
use nuvale_types::NodeId;
use tokio::time::Instant;

/// A new sample has one part in this many of an average, so that a single short stall replaces no node.
const SMOOTHING_DIVISOR: u32 = 4;
/// A node that has not been asked for this long counts as fast again.
const DELAY_LIFETIME: Duration = Duration::from_secs(600);

/// The average delay of each node, and the time of its last sample.
#[derive(Default)]
pub(crate) struct LookupDelays(BTreeMap<NodeId, (Duration, Instant)>);

impl LookupDelays {
    fn get_average(&self, node_id: NodeId) -> Duration {
        let current = self.0.get(&node_id).filter(|(_, time)| time.elapsed() < DELAY_LIFETIME);
        current.map_or(Duration::ZERO, |(average, _)| *average)
    }

    /// Zero up to [`SLOW_LATENCY`], so that a client of a healthy cluster keeps its nodes and connections.
    pub fn get_excess_delay(&self, node_id: NodeId) -> Duration {
        self.get_average(node_id).saturating_sub(SLOW_LATENCY)
    }

    /// `delay` is `None` if the node's answer was missing or outvoted. The average is then `max_delay`.
    pub fn record_delay(&mut self, node_id: NodeId, delay: Option<Duration>, max_delay: Duration) {
        let average = delay.map_or(max_delay, |delay| {
            let earlier_sum = self.get_average(node_id) * (SMOOTHING_DIVISOR - 1);
            ((earlier_sum + delay) / SMOOTHING_DIVISOR).min(max_delay)
        });
        self.0.insert(node_id, (average, Instant::now()));
    }
}
