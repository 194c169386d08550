//! The leader's choice of the ingress nodes, the collector and the relays.
//!
//! A node keeps its role until it fails, because moving writers costs handshakes. See
//! `journal/large-cluster-roles.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use nuvale_flow::peer::Roles;
use nuvale_types::{Height, MemberId, NodeId, Quorums};

use super::collector_reports::CollectorReports;
use super::scores::{NodeScores, compute_limit};
use crate::environment::ConnectedPeers;
use crate::epoch_config::EpochConfig;
use crate::ranking::find_ranked;
use crate::{Timestamp, VoteRouting};

pub(super) const PERIOD: Duration = Duration::from_millis(250);
/// A node loses its role once its score has been excessive for this many periods in a row...
const MAX_SLOW_PERIOD_COUNT: u32 = 2;
/// ...and the leader, whose change delays every append, after this many.
const MAX_SLOW_LEADER_PERIOD_COUNT: u32 = 3;
/// A leader is compared with this share of the median, so that most successors are within the limit.
const LEADER_REFERENCE_PERCENT: u32 = 150;
/// Writers avoid an ingress node if the nodes without the role serve this many times as many of its members...
const AVOIDED_MEMBER_FACTOR: usize = 8;
/// ...and at least this many...
const MIN_AVOIDING_MEMBER_COUNT: usize = 4;
/// ...and it loses its role after this many such periods in a row, within which writers can arrive.
const MAX_AVOIDED_PERIOD_COUNT: u32 = 3;
/// A node that has lost a role is the last choice for this long. It may be fast only without one.
const DEMOTION_DURATION: Duration = Duration::from_secs(30);

#[derive(Clone, Debug, Default)]
struct NodeRecord {
    /// Of the submissions that it has originated in the current period.
    member_ids: BTreeSet<MemberId>,
    slow_period_count: u32,
    avoided_period_count: u32,
    demoted_until: Timestamp,
}

#[derive(Clone, Debug)]
pub(super) struct RoleAssigner {
    leader_id: NodeId,
    ingress_node_count: usize,
    /// False if the echoes go to all nodes.
    needs_collector: bool,
    quorums: Quorums,
    pub scores: NodeScores,
    pub collector_reports: CollectorReports,
    /// All voters.
    nodes: BTreeMap<NodeId, NodeRecord>,
    /// `None` before the first proposal.
    period_end: Option<Timestamp>,
}

impl RoleAssigner {
    pub fn new(config: &EpochConfig) -> Self {
        let voters = config.committee.configuration().nodes.iter();
        Self {
            leader_id: config.node_id,
            ingress_node_count: config.settings.ingress_node_count,
            needs_collector: config.settings.vote_routing != VoteRouting::All,
            quorums: config.quorums(),
            scores: NodeScores::new(config),
            collector_reports: CollectorReports::default(),
            nodes: voters.map(|node| (node.id, NodeRecord::default())).collect(),
            period_end: None,
        }
    }

    pub fn record_batch(&mut self, origin: NodeId, member_ids: impl Iterator<Item = MemberId>) {
        self.nodes.entry(origin).and_modify(|node| node.member_ids.extend(member_ids));
    }

    /// Few or uneven members leave an ingress node idle too, and its successor would be as idle.
    fn list_avoided_nodes(&self, roles: &Roles) -> Vec<NodeId> {
        let mut avoiding_counts = vec![0; roles.ingress_ids.len()];
        let others = self.nodes.iter().filter(|(node_id, _)| !roles.is_ingress(**node_id));
        for member_id in BTreeSet::from_iter(others.flat_map(|(_, node)| &node.member_ids)) {
            // The first node that `nuvale_flow::Ingress` suggests to the member.
            if let Some(index) = (member_id.0 as usize).checked_rem(avoiding_counts.len()) {
                avoiding_counts[index] += 1;
            }
        }
        let is_avoided = |(node_id, count): &(&NodeId, usize)| {
            let served_count = self.nodes.get(node_id).map_or(0, |node| node.member_ids.len());
            *count >= MIN_AVOIDING_MEMBER_COUNT.max(AVOIDED_MEMBER_FACTOR * served_count)
        };
        roles.ingress_ids.iter().zip(avoiding_counts).filter(is_avoided).map(|it| *it.0).collect()
    }

    pub fn demote_node(&mut self, node_id: NodeId, now: Timestamp) {
        self.nodes.entry(node_id).and_modify(|node| node.demoted_until = now + DEMOTION_DURATION);
    }

    pub fn is_period_over(&self, now: Timestamp) -> bool {
        self.period_end.is_none_or(|period_end| now >= period_end)
    }

    /// Call it before the proposal at `height`. Returns the next roles at the end of a period, and as soon as
    /// a node with a role is disconnected or catching up.
    pub fn poll_roles(
        &mut self,
        height: Height,
        roles: &Roles,
        peers: &ConnectedPeers,
        now: Timestamp,
    ) -> Option<Roles> {
        let is_lost = |node_id: &NodeId| *node_id != self.leader_id && !peers.is_current(*node_id);
        let is_period_over = self.is_period_over(now);
        if is_period_over {
            self.end_period(roles, peers, now);
        } else if !roles.ingress_ids.iter().chain([&roles.collector_id]).any(is_lost) {
            return None;
        }
        let next_roles = self.replace_failed_nodes(roles, peers, now);
        if next_roles.collector_id != roles.collector_id {
            self.collector_reports = CollectorReports::new(Height(height.0 - 1));
        }
        (is_period_over || next_roles != *roles).then_some(next_roles)
    }

    fn end_period(&mut self, roles: &Roles, peers: &ConnectedPeers, now: Timestamp) {
        let leader_id = self.leader_id;
        self.scores.end_period(|node_id| node_id == leader_id || peers.is_current(node_id), now);
        let median = self.find_median_score(peers);
        let avoided_ids = self.list_avoided_nodes(roles);
        let limit = median.map_or(Duration::MAX, |it| compute_limit(self.get_reference(roles, it)));
        let leader_limit =
            median.map_or(Duration::MAX, |it| compute_limit(it * LEADER_REFERENCE_PERCENT / 100));
        let count_period = |count: u32, applies: bool| if applies { count + 1 } else { 0 };
        for (node_id, node) in &mut self.nodes {
            let limit = if *node_id == leader_id { leader_limit } else { limit };
            let score = self.scores.find_score(*node_id);
            // The average takes a period to follow a fault. So it decides only the leader's last period.
            let needs_average =
                *node_id != leader_id || node.slow_period_count + 1 >= MAX_SLOW_LEADER_PERIOD_COUNT;
            let is_slow = score.map_or(median.is_some(), |it| {
                it.latest > limit && (it.average > limit || !needs_average)
            });
            let is_avoided = avoided_ids.contains(node_id);
            node.slow_period_count = count_period(node.slow_period_count, is_slow);
            node.avoided_period_count = count_period(node.avoided_period_count, is_avoided);
            node.member_ids.clear();
        }
        self.collector_reports.end_period();
        self.period_end = Some(now + PERIOD);
    }

    /// The average scores of the current followers that have one.
    fn iter_scores(&self, peers: &ConnectedPeers) -> impl Iterator<Item = (Duration, NodeId)> {
        let current =
            self.nodes.keys().filter(|id| **id != self.leader_id && peers.is_current(**id));
        current.filter_map(|node_id| Some((self.scores.find_score(*node_id)?.average, *node_id)))
    }

    /// It follows at least `f` lower scores, which may all be false.
    fn find_median_score(&self, peers: &ConnectedPeers) -> Option<Duration> {
        let rank = (self.iter_scores(peers).count() / 2).max(self.quorums.max_faulty) + 1;
        find_ranked(self.iter_scores(peers).map(|(score, _)| score), rank)
    }

    /// The median, or up to twice that if most ingress nodes are slower: the role itself then slows a node.
    fn get_reference(&self, roles: &Roles, median: Duration) -> Duration {
        let scores = roles.ingress_ids.iter().filter_map(|id| self.scores.find_score(*id));
        let rank = roles.ingress_ids.len() / 4 + 1;
        let ingress_score = find_ranked(scores.map(|score| score.average), rank);
        ingress_score.unwrap_or_default().clamp(median, 2 * median)
    }

    fn is_working(&self, node_id: NodeId, peers: &ConnectedPeers) -> bool {
        let is_fast = |node: &NodeRecord| {
            node.slow_period_count < MAX_SLOW_PERIOD_COUNT
                && node.avoided_period_count < MAX_AVOIDED_PERIOD_COUNT
        };
        node_id != self.leader_id
            && peers.is_current(node_id)
            && self.nodes.get(&node_id).is_some_and(is_fast)
    }

    /// The followers that could take a role, best first. Without scores, it is the previous leader's ranking.
    fn rank_candidates(
        &self,
        roles: &Roles,
        peers: &ConnectedPeers,
        now: Timestamp,
    ) -> Vec<NodeId> {
        let mut node_ids = roles.relay_ids.clone();
        if self.find_median_score(peers).is_some() {
            let is_demoted = |node_id| now < self.nodes[&node_id].demoted_until;
            let mut scores = Vec::from_iter(self.iter_scores(peers));
            scores
                .sort_unstable_by_key(|(score, node_id)| (is_demoted(*node_id), *score, *node_id));
            node_ids = scores.into_iter().map(|(_, node_id)| node_id).collect();
        }
        node_ids.retain(|node_id| self.is_working(*node_id, peers));
        node_ids
    }

    /// A slow leader doubles the latency, and can still be within the limits of V1.
    pub fn is_leader_slow(&self) -> bool {
        self.nodes[&self.leader_id].slow_period_count >= MAX_SLOW_LEADER_PERIOD_COUNT
    }

    /// A successor takes the index of its predecessor, so that the other nodes keep their writers.
    fn replace_failed_nodes(
        &mut self,
        roles: &Roles,
        peers: &ConnectedPeers,
        now: Timestamp,
    ) -> Roles {
        let ranked = self.rank_candidates(roles, peers, now);
        let mut candidates = ranked.into_iter().filter(|node_id| !roles.has_role(*node_id));
        let Self { needs_collector, ingress_node_count, .. } = *self;
        let mut choose_node = |holder: Option<NodeId>| match holder {
            Some(node_id) if self.is_working(node_id, peers) => holder,
            _ => {
                holder.into_iter().for_each(|node_id| self.demote_node(node_id, now));
                candidates.next()
            }
        };
        let collector_id = needs_collector.then(|| choose_node(Some(roles.collector_id)));
        let collector_id = collector_id.flatten().unwrap_or(roles.leader_id);
        let holders = (0..ingress_node_count).map(|index| roles.ingress_ids.get(index).copied());
        let ingress_ids = holders.filter_map(choose_node).collect();
        let mut next_roles =
            Roles { collector_id, ingress_ids, ..Roles::from_leader(roles.leader_id) };
        let relay_ids = self
            .list_fast_nodes(&roles.relay_ids, peers)
            .unwrap_or_else(|| roles.relay_ids.clone());
        next_roles.relay_ids =
            relay_ids.into_iter().filter(|id| !next_roles.has_role(*id)).collect();
        next_roles
    }

    /// Leaves out the slow nodes, but at most a third of those that keep up: the others carry their load.
    /// Nodes with similar scores keep the order of `previous_ids`, so that origins keep their relays.
    fn list_fast_nodes(
        &self,
        previous_ids: &[NodeId],
        peers: &ConnectedPeers,
    ) -> Option<Vec<NodeId>> {
        let limit = compute_limit(self.find_median_score(peers)?);
        let mut scores = Vec::from_iter(self.iter_scores(peers));
        scores.sort_unstable();
        let fast_count = scores.partition_point(|(score, _)| *score <= limit);
        let usable_count = scores.partition_point(|(score, _)| *score <= 2 * limit);
        scores.truncate(fast_count.max(usable_count.min(scores.len() - scores.len() / 3)));
        scores.sort_by_key(|(_, id)| {
            previous_ids.iter().position(|it| it == id).unwrap_or(usize::MAX)
        });
        for index in 0..scores.len() {
            let limit = compute_limit(scores[index].0);
            if let Some(slower_index) = scores[..index].iter().position(|it| it.0 > limit) {
                scores[slower_index..=index].rotate_right(1);
            }
        }
        Some(scores.into_iter().map(|(_, node_id)| node_id).collect())
    }
}
