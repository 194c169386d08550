//! Keeps a node from sending a peer a second copy of a batch while the first may still be in flight.
//!
//! A faulty peer could otherwise make this node send megabytes for each short request.

use std::collections::BTreeMap;
use std::time::Duration;

use nuvale_types::{Batch, Digest, NodeId};

use crate::Timestamp;

/// The rate that a connection is assumed to have. A short batch is thus repeated within milliseconds.
pub(super) const MIN_BYTES_PER_SECOND: f64 = 50_000.0;
/// The longest wait of a peer that has lost the copies of all holders, as to its pool's eviction.
const MAX_FLIGHT_TIME: Duration = Duration::from_secs(16);
const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default)]
struct Connection {
    /// By when each served batch has arrived.
    arrival_times: BTreeMap<Digest, Timestamp>,
    idle_at: Timestamp,
    next_expiry_at: Timestamp,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct ServedBatches(BTreeMap<NodeId, Connection>);

impl ServedBatches {
    /// Returns whether to send `batch` to `peer`, which has requested it.
    pub fn try_record_batch(&mut self, peer: NodeId, batch: &Batch, now: Timestamp) -> bool {
        let connection = self.0.entry(peer).or_default();
        if connection.arrival_times.get(&batch.digest()).is_some_and(|time| now < *time) {
            return false;
        }
        if now >= connection.next_expiry_at {
            connection.next_expiry_at = now + EXPIRY_INTERVAL;
            connection.arrival_times.retain(|_, time| now < *time);
        }
        let duration = Duration::from_secs_f64(batch.encoded().len() as f64 / MIN_BYTES_PER_SECOND);
        connection.idle_at = (connection.idle_at.max(now) + duration).min(now + MAX_FLIGHT_TIME);
        connection.arrival_times.insert(batch.digest(), connection.idle_at);
        true
    }

    /// The transport has dropped what was queued for `peer`.
    pub fn remove_peer(&mut self, peer: NodeId) {
        self.0.remove(&peer);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{START_TIME, build_batch, sign_stream};

    const PEER: NodeId = NodeId(1);

    #[test]
    fn a_batch_is_repeated_once_it_has_had_time_to_arrive_or_was_dropped() {
        for (payload_bytes, expected_count) in [(1, 200), (100_000, 10), (1_000_000, 2)] {
            let mut served = ServedBatches::default();
            let batch = build_batch(PEER, 0, &sign_stream::<1>(0, payload_bytes));
            let times = (0..200).map(|index| START_TIME + Duration::from_millis(100 * index));
            let sent_count =
                times.filter(|now| served.try_record_batch(PEER, &batch, *now)).count();
            assert_eq!(sent_count, expected_count);
            assert!(served.try_record_batch(NodeId(2), &batch, START_TIME));
            served.remove_peer(PEER);
            assert!(served.try_record_batch(PEER, &batch, START_TIME));
        }
    }
}
