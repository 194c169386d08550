//! Finds the nodes that are far from a client process, so that its clients prefer the others.
//!
//! A survey times a few TCP handshakes with every voting node. It starts only if a writer's default
//! node is not within `FAR_MARGIN`, so a process on the nodes' LAN makes one handshake per node in use.

use std::collections::BTreeMap;
use std::time::Duration;

use nuvale_types::{Committee, NodeId};

use crate::Timestamp;

/// A round trip is the least of this many samples, which excludes queueing.
const SAMPLE_COUNT: u32 = 3;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);
const SURVEY_INTERVAL: Duration = Duration::from_secs(600);
/// A far node's round trip exceeds twice that of the nearest nodes by this much.
const FAR_MARGIN: Duration = Duration::from_millis(4);
/// The nearest `n / NEAR_SHARE_DIVISOR` nodes, rounded up and at least two, are never far.
const NEAR_SHARE_DIVISOR: usize = 4;

#[derive(Clone, Copy, Default)]
struct Samples {
    requested_count: u32,
    minimum: Option<Duration>,
}

#[derive(Default)]
pub(crate) struct Proximity {
    /// Of the current survey.
    samples: BTreeMap<NodeId, Samples>,
    next_sample_time: Timestamp,
    next_survey_time: Timestamp,
    /// A node that has not answered is not far: its failures make clients avoid it.
    far_nodes: Vec<NodeId>,
}

fn iter_voters(committee: &Committee) -> impl Iterator<Item = NodeId> {
    committee.configuration().nodes.iter().map(|node| node.id)
}

impl Proximity {
    pub fn is_far(&self, node_id: NodeId) -> bool {
        self.far_nodes.contains(&node_id)
    }

    fn get_samples(&self, node_id: NodeId) -> Samples {
        self.samples.get(&node_id).copied().unwrap_or_default()
    }

    fn find_unsampled_node(&self, node_ids: impl Iterator<Item = NodeId>) -> Option<NodeId> {
        let counts = node_ids.map(|node_id| (self.get_samples(node_id).requested_count, node_id));
        counts.min().filter(|(count, _)| *count < SAMPLE_COUNT).map(|(_, node_id)| node_id)
    }

    /// Returns the node whose round trip a writer with `default_node` should measure now.
    pub fn poll_sample(
        &mut self,
        default_node: NodeId,
        committee: &Committee,
        now: Timestamp,
    ) -> Option<NodeId> {
        if now >= self.next_survey_time {
            (self.samples, self.next_survey_time) = (BTreeMap::new(), now + SURVEY_INTERVAL);
        }
        let round_trip = self.get_samples(default_node).minimum;
        if now < self.next_sample_time || round_trip.is_some_and(|time| time <= FAR_MARGIN) {
            return None;
        }
        let node_id = (self.find_unsampled_node([default_node].into_iter())).or_else(|| {
            round_trip.and_then(|_| self.find_unsampled_node(iter_voters(committee)))
        })?;
        self.samples.entry(node_id).or_default().requested_count += 1;
        self.next_sample_time = now + SAMPLE_INTERVAL;
        Some(node_id)
    }

    pub fn record_sample(&mut self, node_id: NodeId, round_trip: Duration, committee: &Committee) {
        let minimum = &mut self.samples.entry(node_id).or_default().minimum;
        *minimum = Some(minimum.map_or(round_trip, |minimum| minimum.min(round_trip)));
        if self.find_unsampled_node(iter_voters(committee)).is_none() {
            self.far_nodes = self.list_far_nodes(committee);
        } else if round_trip <= FAR_MARGIN {
            self.far_nodes.retain(|far_node| *far_node != node_id);
        }
    }

    fn list_far_nodes(&self, committee: &Committee) -> Vec<NodeId> {
        let mut nodes: Vec<_> = iter_voters(committee)
            .filter_map(|node_id| Some((self.get_samples(node_id).minimum?, node_id)))
            .collect();
        nodes.sort_unstable();
        let near_count = committee.quorums().node_count.div_ceil(NEAR_SHARE_DIVISOR).max(2);
        let Some(&(reference, _)) = nodes.get(near_count - 1) else { return Vec::new() };
        nodes.retain(|(round_trip, _)| *round_trip > 2 * reference + FAR_MARGIN);
        nodes.into_iter().map(|(_, node_id)| node_id).collect()
    }
}

#[cfg(test)]
mod tests {
    use nuvale_types::fixtures::build_committee;

    use super::*;

    /// A round trip of 0 stands for a node that is down. Returns the far nodes and the sample count.
    fn run_survey(
        proximity: &mut Proximity,
        round_trips_ms: [u64; 7],
        start: Timestamp,
    ) -> (Vec<u16>, u32) {
        let (committee, mut sample_count) = (build_committee(7, 1), 0);
        for now in (0..1000).map(|elapsed_ms| start + Duration::from_millis(elapsed_ms)) {
            let Some(node_id) = proximity.poll_sample(NodeId(6), &committee, now) else { continue };
            sample_count += 1;
            if let round_trip_ms @ 1.. = round_trips_ms[usize::from(node_id.0)] {
                proximity.record_sample(node_id, Duration::from_millis(round_trip_ms), &committee);
            }
        }
        ((0..7).filter(|id| proximity.is_far(NodeId(*id))).collect(), sample_count)
    }

    #[test]
    fn only_nodes_well_beyond_the_two_nearest_are_far() {
        let cases = [
            ([1, 1, 1, 1, 1, 1, 1], vec![], 1),
            ([1, 1, 1, 1, 1, 1, 0], vec![], 3),
            ([1, 1, 1, 3, 3, 11, 11], vec![5, 6], 21),
            ([1, 1, 0, 11, 11, 11, 11], vec![3, 4, 5, 6], 21),
            ([1, 11, 11, 11, 11, 11, 11], vec![], 21),
            ([40, 40, 40, 50, 50, 60, 60], vec![], 21),
        ];
        for (round_trips_ms, far_nodes, sample_count) in cases {
            let actual = run_survey(&mut Proximity::default(), round_trips_ms, Timestamp::ZERO);
            assert_eq!(actual, (far_nodes, sample_count), "{round_trips_ms:?}");
        }
    }

    #[test]
    fn the_next_survey_corrects_a_far_node() {
        let proximity = &mut Proximity::default();
        assert_eq!(run_survey(proximity, [1, 1, 1, 1, 1, 1, 11], Timestamp::ZERO).0, [6]);
        assert_eq!(run_survey(proximity, [1; 7], SURVEY_INTERVAL / 2), (vec![6], 0));
        assert_eq!(run_survey(proximity, [1; 7], SURVEY_INTERVAL), (vec![], 1));
    }
}
