//! Which voters a client asks about keys. Each keyed append waits for the last of `max_faulty + 1` answers.
//!
//! A node's *delay* is how long after a lookup's first answer its own arrives. One of the asked nodes is honest, so
//! faulty ones cannot hide theirs. See `journal/bugs/bug-one-node-delayed-all-key-lookups.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use nuvale_flow::SLOW_LATENCY;
use nuvale_types::NodeId;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::confirmations::{AnswerLength, CONFIRMATION_TIMEOUT};
use crate::client::Node;
use crate::{Client, Error, NodeError};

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
    fn get_excess_delay(&self, node_id: NodeId) -> Duration {
        self.get_average(node_id).saturating_sub(SLOW_LATENCY)
    }

    /// `delay` is `None` if the node's answer was missing or outvoted.
    fn record_delay(&mut self, node_id: NodeId, delay: Option<Duration>) {
        let average = delay.map_or(CONFIRMATION_TIMEOUT, |delay| {
            let earlier_sum = self.get_average(node_id) * (SMOOTHING_DIVISOR - 1);
            ((earlier_sum + delay) / SMOOTHING_DIVISOR).min(CONFIRMATION_TIMEOUT)
        });
        self.0.insert(node_id, (average, Instant::now()));
    }
}

impl Client {
    /// Like [`Client::collect_confirmations`], and starts with the nodes that have delayed earlier lookups least.
    pub(crate) async fn collect_lookup_answers<
        T,
        Attempt: Future<Output = Result<T, NodeError>>,
    >(
        &self,
        required_count: usize,
        attempt: impl Fn(Node) -> Attempt,
        mut record_answer: impl FnMut(NodeId, T) -> Vec<NodeId>,
    ) -> Result<(), Error> {
        let candidates = {
            let delays = self.0.lookup_delays.lock();
            self.list_confirming_nodes(None, |node_id| delays.get_excess_delay(node_id))
        };
        let (start_times, mut latencies) = (Mutex::new(BTreeMap::new()), BTreeMap::new());
        let attempt = |node: Node| {
            start_times.lock().entry(node.id).or_insert_with(Instant::now);
            attempt(node)
        };
        let record_answer = |node_id, answer| {
            latencies.insert(node_id, start_times.lock()[&node_id].elapsed());
            record_answer(node_id, answer)
        };
        let length = AnswerLength::Short;
        let agreeing_nodes =
            self.ask_candidates(candidates, length, required_count, attempt, record_answer).await?;
        let min_latency = latencies.values().copied().min().unwrap_or_default();
        let mut delays = self.0.lookup_delays.lock();
        for node_id in start_times.into_inner().into_keys() {
            let latency = latencies.get(&node_id).filter(|_| agreeing_nodes.contains(&node_id));
            delays.record_delay(node_id, latency.map(|latency| *latency - min_latency));
        }
        Ok(())
    }
}
