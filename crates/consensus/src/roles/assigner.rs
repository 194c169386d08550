//! The leader's choice of the ingress nodes, the collector and the relays.
//!
//! It measures each node by the time from a proposal to that node's vote, which covers the node's
//! link, processors and disk. A node keeps its role until it fails, because moving writers costs
//! handshakes. See `journal/large-cluster-roles.md`.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use nuvale_flow::MovingAverage;
use nuvale_flow::peer::Roles;
use nuvale_types::{Height, NodeId};

use crate::Timestamp;
use crate::environment::ConnectedPeers;
use crate::epoch_config::EpochConfig;
use crate::ranking::find_ranked;

pub(super) const PERIOD: Duration = Duration::from_millis(250);
/// A vote for an older proposal is not measured.
const MAX_TRACKED_PROPOSALS: usize = 1024;
/// A node is slow while its latency exceeds this share of the reference by the margin...
const MAX_LATENCY_PERCENT: u32 = 115;
const SLOW_MARGIN: Duration = Duration::from_millis(1);
/// ...and loses its role after this many such periods in a row.
const MAX_SLOW_PERIOD_COUNT: u32 = 2;
/// Writers avoid an ingress node that originates less than one in this many parts of its share...
const AVOIDED_SHARE_DIVISOR: usize = 8;
/// ...in a period with at least this many submissions per ingress node...
const MIN_SUBMISSIONS_PER_NODE: usize = 32;
/// ...and it loses its role after this many such periods in a row, within which writers can arrive.
const MAX_AVOIDED_PERIOD_COUNT: u32 = 3;
/// A node that has lost a role is the last choice for this long. It may be fast only without one.
const DEMOTION_DURATION: Duration = Duration::from_secs(30);

#[derive(Clone, Debug, Default)]
struct NodeRecord {
    voted_height: Height,
    /// These three are of the current period.
    latency_sum: Duration,
    vote_count: u32,
    originated_bytes: usize,
    /// Of the last period.
    latency: Duration,
    average_latency: MovingAverage<4>,
    slow_period_count: u32,
    avoided_period_count: u32,
    demoted_until: Timestamp,
}

#[derive(Clone, Debug)]
pub(super) struct RoleAssigner {
    ingress_node_count: usize,
    max_faulty: usize,
    /// The voters besides the leader.
    nodes: BTreeMap<NodeId, NodeRecord>,
    /// Lowest first, each with the time at which it was sent.
    proposals: VecDeque<(Height, Timestamp)>,
    period_end: Timestamp,
    submission_count: usize,
    /// The nodes that have reported the collector in the current period.
    reporter_ids: BTreeSet<NodeId>,
    /// Of the last proposal before the collector got its role. Echoes up to it may be on their way to the leader.
    collector_start_height: Height,
}

impl RoleAssigner {
    pub fn new(config: &EpochConfig, now: Timestamp) -> Self {
        let voters = config.committee.configuration().nodes.iter().map(|node| node.id);
        let followers = voters.filter(|node_id| *node_id != config.node_id);
        Self {
            ingress_node_count: config.settings.ingress_node_count,
            max_faulty: config.quorums().max_faulty,
            nodes: followers.map(|node_id| (node_id, NodeRecord::default())).collect(),
            proposals: VecDeque::new(),
            period_end: now + PERIOD,
            submission_count: 0,
            reporter_ids: BTreeSet::new(),
            collector_start_height: Height(0),
        }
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
            node.voted_height = height;
            node.latency_sum += now - self.proposals[index].1;
            node.vote_count += 1;
        }
    }

    pub fn record_batch(&mut self, origin: NodeId, bytes: usize, submission_count: usize) {
        self.submission_count += submission_count;
        self.nodes.entry(origin).and_modify(|node| node.originated_bytes += bytes);
    }

    /// `reporter` has got no lock for its echo at `height`. Returns whether the collector must be replaced.
    pub fn report_collector(
        &mut self,
        reporter: NodeId,
        height: Height,
        roles: &Roles,
        now: Timestamp,
    ) -> bool {
        self.reporter_ids.extend((height > self.collector_start_height).then_some(reporter));
        let has_failed = self.reporter_ids.len() > self.max_faulty;
        if let Some(node) = self.nodes.get_mut(&roles.collector_id).filter(|_| has_failed) {
            node.demoted_until = now + DEMOTION_DURATION;
        }
        has_failed
    }

    /// Returns the next roles at the end of a period, and as soon as a node with a role is disconnected.
    pub fn poll_roles(
        &mut self,
        roles: &Roles,
        peers: &ConnectedPeers,
        now: Timestamp,
    ) -> Option<Roles> {
        let is_lost = |node_id: &NodeId| *node_id != roles.leader_id && !peers.contains(*node_id);
        let is_period_over = now >= self.period_end;
        if is_period_over {
            self.judge_nodes(roles, now);
        } else if !roles.ingress_ids.iter().chain([&roles.collector_id]).any(is_lost) {
            return None;
        }
        let next_roles = self.replace_failed_nodes(roles, peers, now);
        if next_roles.collector_id != roles.collector_id {
            self.collector_start_height = self.proposals.back().map_or(Height(0), |last| last.0);
            self.reporter_ids.clear();
        }
        if is_period_over {
            self.reporter_ids.clear();
            (self.period_end, self.submission_count) = (now + PERIOD, 0);
            for node in self.nodes.values_mut() {
                (node.latency_sum, node.vote_count, node.originated_bytes) = Default::default();
            }
        }
        (is_period_over || next_roles != *roles).then_some(next_roles)
    }

    fn judge_nodes(&mut self, roles: &Roles, now: Timestamp) {
        for node in self.nodes.values_mut() {
            let index = self.proposals.partition_point(|(height, _)| *height <= node.voted_height);
            let oldest_age = self.proposals.get(index).map(|(_, sent_at)| now - *sent_at);
            node.latency = match node.latency_sum.checked_div(node.vote_count) {
                Some(mean) => mean,
                None => oldest_age.unwrap_or(node.latency),
            };
            node.average_latency.record_duration(node.latency.min(PERIOD));
        }
        let max_latency =
            self.get_reference_latency(roles) * MAX_LATENCY_PERCENT / 100 + SLOW_MARGIN;
        let total_bytes: usize = self.nodes.values().map(|node| node.originated_bytes).sum();
        let min_bytes =
            match self.submission_count >= MIN_SUBMISSIONS_PER_NODE * self.ingress_node_count {
                true => total_bytes / (AVOIDED_SHARE_DIVISOR * self.ingress_node_count).max(1),
                false => 0,
            };
        let count_period = |count: u32, applies: bool| if applies { count + 1 } else { 0 };
        for (node_id, node) in &mut self.nodes {
            let is_avoided = roles.is_ingress(*node_id) && node.originated_bytes < min_bytes;
            node.slow_period_count =
                count_period(node.slow_period_count, node.latency > max_latency);
            node.avoided_period_count = count_period(node.avoided_period_count, is_avoided);
        }
    }

    /// The median, or up to twice that if most ingress nodes are slower: the role itself then slows a node.
    fn get_reference_latency(&self, roles: &Roles) -> Duration {
        let latencies = self.nodes.values().map(|node| node.latency);
        let median = find_ranked(latencies, self.nodes.len() / 2 + 1).unwrap_or_default();
        let ingress_nodes = roles.ingress_ids.iter().filter_map(|node_id| self.nodes.get(node_id));
        let rank = roles.ingress_ids.len() / 4 + 1;
        let ingress_latency = find_ranked(ingress_nodes.map(|node| node.latency), rank);
        ingress_latency.unwrap_or_default().clamp(median, 2 * median)
    }

    /// A successor takes the index of its predecessor, so that the other nodes keep their writers.
    fn replace_failed_nodes(
        &mut self,
        roles: &Roles,
        peers: &ConnectedPeers,
        now: Timestamp,
    ) -> Roles {
        let is_working = |node_id: &NodeId, node: &NodeRecord| {
            peers.contains(*node_id)
                && node.slow_period_count < MAX_SLOW_PERIOD_COUNT
                && node.avoided_period_count < MAX_AVOIDED_PERIOD_COUNT
        };
        let mut candidates: Vec<_> = (self.nodes.iter())
            .filter(|(node_id, node)| !roles.has_role(**node_id) && is_working(node_id, node))
            .map(|(id, node)| {
                (Reverse((now < node.demoted_until, node.average_latency.get_duration())), *id)
            })
            .collect();
        candidates.sort_unstable();
        let mut choose_node = |holder: Option<NodeId>| {
            let node = holder.and_then(|node_id| self.nodes.get_mut(&node_id));
            if holder.zip(node.as_deref()).is_some_and(|(id, node)| is_working(&id, node)) {
                return holder;
            }
            node.into_iter().for_each(|node| node.demoted_until = now + DEMOTION_DURATION);
            candidates.pop().map(|(_, node_id)| node_id)
        };
        let collector_id = choose_node(Some(roles.collector_id)).unwrap_or(roles.leader_id);
        let holders =
            (0..self.ingress_node_count).map(|index| roles.ingress_ids.get(index).copied());
        let ingress_ids = holders.filter_map(choose_node).collect();
        let next_roles = Roles { collector_id, ingress_ids, relay_ids: Vec::new(), ..*roles };
        Roles { relay_ids: self.list_relays(&next_roles, peers), ..next_roles }
    }

    /// Leaves out the slow nodes, but at most a third of those that vote: the others carry their load.
    fn list_relays(&self, roles: &Roles, peers: &ConnectedPeers) -> Vec<NodeId> {
        let connected = self.nodes.iter().filter(|(node_id, _)| peers.contains(**node_id));
        let mut nodes: Vec<_> =
            connected.map(|(id, node)| (node.average_latency.get_duration(), *id)).collect();
        nodes.sort_unstable();
        let median = nodes.get(nodes.len() / 2).map_or(Duration::ZERO, |(latency, _)| *latency);
        let max_latency = median * MAX_LATENCY_PERCENT / 100 + SLOW_MARGIN;
        let fast_count = nodes.partition_point(|(latency, _)| *latency <= max_latency);
        let voting_count = nodes.partition_point(|(latency, _)| *latency < PERIOD / 2);
        nodes.truncate(fast_count.max(voting_count - voting_count / 3));
        nodes.into_iter().map(|(_, node_id)| node_id).filter(|id| !roles.has_role(*id)).collect()
    }
}
