//! Finds the nodes that are too far from the others to lead well (V1).
//!
//! A node's distance is the round trip within which it reaches a quorum. Each node measures its own and
//! reports it. A node is remote only if a whole quorum reports much less, so at most `n - quorum` nodes
//! are, and a false report can make no node the leader before its turn.

use std::collections::BTreeMap;
use std::time::Duration;

use nuvale_types::NodeId;

use crate::Timestamp;
use crate::epoch_config::EpochConfig;
use crate::ranking::find_ranked;

/// A round trip is the least sample of the current and the previous window, which excludes queueing.
const WINDOW_DURATION: Duration = Duration::from_secs(10);
const MIN_SAMPLE_COUNT: u32 = 8;
/// A remote node's distance exceeds one and a half times a quorum's by this much.
const REMOTE_MARGIN: Duration = Duration::from_millis(3);

#[derive(Clone, Copy, Debug)]
struct RoundTrip {
    /// Of the current window, then of the previous one.
    minimums: [Duration; 2],
    window_sample_count: u32,
    window_started_at: Timestamp,
}

impl RoundTrip {
    fn record_sample(&mut self, sample: Duration, now: Timestamp) {
        if now >= self.window_started_at + WINDOW_DURATION
            && self.window_sample_count >= MIN_SAMPLE_COUNT
        {
            *self = Self {
                minimums: [sample, self.minimums[0]],
                window_sample_count: 0,
                window_started_at: now,
            };
        }
        self.minimums[0] = self.minimums[0].min(sample);
        self.window_sample_count += 1;
    }

    fn find_minimum(&self) -> Option<Duration> {
        let is_measured =
            self.window_sample_count >= MIN_SAMPLE_COUNT || self.minimums[1] < Duration::MAX;
        is_measured.then(|| self.get_lowest_sample())
    }

    fn get_lowest_sample(&self) -> Duration {
        self.minimums[0].min(self.minimums[1])
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Placement {
    round_trips: BTreeMap<NodeId, RoundTrip>,
    /// This node's own, and those that its peers report.
    distances: BTreeMap<NodeId, Duration>,
    /// The highest distance of a node that is not remote.
    max_distance: Option<Duration>,
    quorum_round_trip: Duration,
}

impl Placement {
    pub fn find_distance(&self, node_id: NodeId) -> Option<Duration> {
        self.distances.get(&node_id).copied()
    }

    /// Like this node's distance, from any number of samples. Zero without any.
    pub fn get_quorum_round_trip(&self) -> Duration {
        self.quorum_round_trip
    }

    /// A faulty `peer` can raise it only to the round trip of a quorum.
    pub fn get_min_round_trip(&self, peer: NodeId) -> Duration {
        let round_trip = self.round_trips.get(&peer).map(RoundTrip::get_lowest_sample);
        round_trip.unwrap_or_default().min(self.quorum_round_trip)
    }

    pub fn is_remote(&self, node_id: NodeId) -> bool {
        self.find_distance(node_id)
            .zip(self.max_distance)
            .is_some_and(|(distance, limit)| distance > limit)
    }

    /// `peer` must be a voting node.
    pub fn record_round_trip(
        &mut self,
        peer: NodeId,
        sample: Duration,
        peer_distance: Option<Duration>,
        config: &EpochConfig,
        now: Timestamp,
    ) {
        let unmeasured = RoundTrip {
            minimums: [Duration::MAX; 2],
            window_sample_count: 0,
            window_started_at: now,
        };
        self.round_trips.entry(peer).or_insert(unmeasured).record_sample(sample, now);
        let quorum = config.quorums().quorum;
        let minimums = self.round_trips.values().map(RoundTrip::get_lowest_sample);
        self.quorum_round_trip = find_ranked(minimums, quorum - 1).unwrap_or_default();
        let own_distance =
            find_ranked(self.round_trips.values().filter_map(RoundTrip::find_minimum), quorum - 1);
        self.distances.extend(
            own_distance.filter(|_| config.is_voter).map(|distance| (config.node_id, distance)),
        );
        self.distances.extend(peer_distance.map(|distance| (peer, distance)));
        self.max_distance = find_ranked(self.distances.values().copied(), quorum)
            .map(|distance| distance * 3 / 2 + REMOTE_MARGIN);
    }
}
