//! Asks the voters that answer lookups of keys soonest.

use std::collections::BTreeMap;

use nuvale_types::NodeId;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::confirmations::{AnswerLength, CONFIRMATION_TIMEOUT};
use crate::client::Node;
use crate::{Client, Error, NodeError};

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
            let delay = latency.map(|latency| *latency - min_latency);
            delays.record_delay(node_id, delay, CONFIRMATION_TIMEOUT);
        }
        Ok(())
    }
}
