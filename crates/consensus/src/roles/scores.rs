//! The leader's measure of each voter's speed. See `journal/large-cluster-tails.md`.
//!
//! A *score* is the time that a node reports for its own part of a vote, which shows its disk and processors,
//! plus the time by which its votes reach the leader later than most, which shows its link. The arrival of
//! votes alone ranks badly: they all wait for the same lock, and for the same slow relays.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use nuvale_flow::MovingAverage;
use nuvale_types::{Height, NodeId};

use crate::Timestamp;
use crate::epoch_config::EpochConfig;
use crate::ranking::find_ranked;

/// A vote for an older proposal is not measured.
const MAX_TRACKED_PROPOSALS: usize = 1024;
/// A time is *excessive* above this share of its reference plus the margin.
const MAX_PERCENT: u32 = 115;
const MARGIN: Duration = Duration::from_millis(1);
/// One stall raises an average by no more than this many times the limit for the median.
const MAX_SCORE_FACTOR: u32 = 4;

/// The highest time that is not excessive beside `reference`.
pub(super) fn compute_limit(reference: Duration) -> Duration {
    reference * MAX_PERCENT / 100 + MARGIN
}

fn compute_median(values: impl ExactSizeIterator<Item = Duration>) -> Duration {
    let rank = values.len() / 2 + 1;
    find_ranked(values, rank).unwrap_or_default()
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Score {
    /// Of the last period.
    pub latest: Duration,
    pub average: Duration,
}

#[derive(Clone, Debug, Default)]
struct Measurements {
    voted_height: Height,
    /// The least time from a proposal to its vote in the current period, which no stall raises.
    min_round_trip: Option<Duration>,
    reported_latency: Option<Duration>,
    latest_score: Duration,
    average_score: MovingAverage<4>,
}

#[derive(Clone, Debug)]
pub(super) struct NodeScores {
    nodes: BTreeMap<NodeId, Measurements>,
    /// Lowest first, each with the time at which it was sent.
    proposals: VecDeque<(Height, Timestamp)>,
}

impl NodeScores {
    pub fn new(config: &EpochConfig) -> Self {
        let voters = config.committee.configuration().nodes.iter();
        let nodes = voters.map(|node| (node.id, Measurements::default())).collect();
        Self { nodes, proposals: VecDeque::new() }
    }

    pub fn record_proposal(&mut self, height: Height, now: Timestamp) {
        if self.proposals.len() == MAX_TRACKED_PROPOSALS {
            self.proposals.pop_front();
        }
        self.proposals.push_back((height, now));
    }

    pub fn record_vote(&mut self, voter: NodeId, height: Height, now: Timestamp) {
        if let Some(node) = self.nodes.get_mut(&voter).filter(|node| height > node.voted_height)
            && let Ok(index) = self.proposals.binary_search_by_key(&height, |(height, _)| *height)
        {
            let round_trip = now - self.proposals[index].1;
            node.voted_height = height;
            node.min_round_trip = Some(node.min_round_trip.unwrap_or(round_trip).min(round_trip));
        }
    }

    pub fn record_report(&mut self, voter: NodeId, latency: Duration) {
        self.nodes.entry(voter).and_modify(|node| node.reported_latency = Some(latency));
    }

    /// Scores the nodes that have reported. The medians are of the nodes for which `is_current` holds,
    /// so faulty ones cannot move them beyond an honest node's value while they are a minority. Any other node
    /// loses its score, and reports again only after it has voted.
    pub fn end_period(&mut self, is_current: impl Fn(NodeId) -> bool, now: Timestamp) {
        let mut samples = Vec::new();
        for (node_id, node) in &mut self.nodes {
            let index = self.proposals.partition_point(|(height, _)| *height <= node.voted_height);
            let oldest_age = self.proposals.get(index).map(|(_, sent_at)| now - *sent_at);
            let round_trip = node.min_round_trip.take().or(oldest_age).unwrap_or_default();
            if !is_current(*node_id) {
                *node = Measurements::default();
            } else if let Some(latency) = node.reported_latency {
                samples.push((node, round_trip, latency));
            }
        }
        let max_round_trip = compute_limit(compute_median(samples.iter().map(|it| it.1)));
        let max_latency = compute_limit(compute_median(samples.iter().map(|it| it.2)));
        for (node, round_trip, latency) in samples {
            // The round trip includes the reported latency.
            let excess =
                round_trip.saturating_sub(max_round_trip + latency.saturating_sub(max_latency));
            node.latest_score = (latency + excess).min(MAX_SCORE_FACTOR * max_latency);
            node.average_score.record_duration(node.latest_score);
        }
    }

    /// `None` until a period with a report of the node has ended.
    pub fn find_score(&self, node_id: NodeId) -> Option<Score> {
        let node = self.nodes.get(&node_id).filter(|node| node.average_score.has_samples())?;
        Some(Score { latest: node.latest_score, average: node.average_score.get_duration() })
    }
}
