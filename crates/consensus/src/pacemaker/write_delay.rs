//! Tells all nodes about slow writes while they last (V1). The round delay shows a write only once it
//! has completed, and only to the origins of batches, so it cannot keep a slow disk from ending views.

use std::collections::BTreeMap;
use std::time::Duration;

use nuvale_types::NodeId;

use super::baseline::encode_microseconds;
use crate::core::WriteCounts;
use crate::environment::{ConnectedPeers, Environment};
use crate::epoch_config::EpochConfig;
use crate::ranking::find_ranked;
use crate::{Message, Timestamp};

const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(500);
const ANNOUNCEMENT_LIFETIME: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, Default)]
struct WriteTimer {
    /// The `requested` count that the timed write completes, and its start.
    pending: Option<(u64, Timestamp)>,
    previous_duration: Duration,
}

impl WriteTimer {
    /// The expected duration of the pending write, or zero without one.
    fn estimate_duration(&mut self, counts: WriteCounts, now: Timestamp) -> Duration {
        // The counts of the counter restart with the enclave.
        let has_ended = |count| !(counts.completed + 1..=counts.requested).contains(&count);
        if let Some((_, started_at)) = self.pending.take_if(|(count, _)| has_ended(*count)) {
            self.previous_duration = now - started_at;
        }
        if counts.completed == counts.requested {
            return Duration::ZERO;
        }
        let (_, started_at) = self.pending.get_or_insert((counts.requested, now));
        self.previous_duration.max(now - *started_at)
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct WriteDelays {
    /// Of the log and of the counter.
    timers: [WriteTimer; 2],
    /// The last announcement of each voter, this node included, and its time.
    announced: BTreeMap<NodeId, (Duration, Timestamp)>,
}

impl WriteDelays {
    /// Announces a write that takes at least `min_delay`, and again whenever that time has doubled.
    pub fn measure_writes(
        &mut self,
        counts: [WriteCounts; 2],
        min_delay: Duration,
        config: &EpochConfig,
        environment: &mut Environment,
    ) {
        let now = environment.now();
        let timers = self.timers.iter_mut().zip(counts);
        let durations = timers.map(|(timer, counts)| timer.estimate_duration(counts, now));
        let delay = durations.max().unwrap_or_default();
        let is_due = |&(previous, announced_at): &(Duration, Timestamp)| {
            delay >= 2 * previous || now >= announced_at + ANNOUNCEMENT_INTERVAL
        };
        if config.is_voter
            && delay >= min_delay
            && self.announced.get(&config.node_id).is_none_or(is_due)
        {
            self.record_announcement(config.node_id, delay, now);
            environment
                .outbox
                .broadcast(Message::SlowWrite { delay_us: encode_microseconds(delay) });
        }
    }

    pub fn record_announcement(&mut self, voter_id: NodeId, delay: Duration, now: Timestamp) {
        self.announced.insert(voter_id, (delay, now));
    }

    /// The delay of the fastest quorum of the connected voters for which `is_counted` holds. While the honest
    /// ones among them are a quorum, faulty ones can raise it no higher than the delay of an honest one.
    pub fn get_quorum_delay(
        &self,
        config: &EpochConfig,
        peers: &ConnectedPeers,
        is_counted: impl Fn(NodeId) -> bool,
        now: Timestamp,
    ) -> Duration {
        let is_current = |(_, time): &&(Duration, Timestamp)| now < *time + ANNOUNCEMENT_LIFETIME;
        if !self.announced.values().any(|announcement| is_current(&announcement)) {
            return Duration::ZERO;
        }
        let delays = (peers.iter().chain([config.node_id]))
            .filter(|node_id| config.committee.get_voter(*node_id).is_ok() && is_counted(*node_id))
            .map(|node_id| self.announced.get(&node_id).filter(is_current))
            .map(|announcement| announcement.map_or(Duration::ZERO, |(delay, _)| *delay));
        find_ranked(delays, config.quorums().quorum).unwrap_or_default()
    }
}
