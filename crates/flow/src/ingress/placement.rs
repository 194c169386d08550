//! Sends writers to the ingress nodes, and sheds them when this node originates more than its share of
//! the load.
//!
//! Ingress nodes have equal shares. Without them, a node's share is proportional to the number of
//! certificates with its vote, which hold the votes that arrived first: a node that is slow, far or
//! down has little or none. One whose machine is starved has none, and sheds all of its writers.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use nuvale_types::{Certificate, MemberId, NodeId};

use crate::{CallId, Timestamp};

const PERIOD: Duration = Duration::from_millis(250);
/// A node sheds once its load exceeds its share by this part of the share plus `MIN_EXCESS_BYTES`.
const TOLERANCE_DIVISOR: usize = 4;
const MIN_EXCESS_BYTES: usize = 512 << 10;
/// Each move costs a handshake, and holds the writer's entries for one commit.
const MAX_MOVES_PER_PERIOD: usize = 16;
/// Every commit waits for the leader, so each other node's votes count this many times as much.
const FOLLOWER_WEIGHT: usize = 2;
/// A writer that stays for this many periods may find its ingress node far or faulty, and gets the next.
const PERIODS_PER_SUGGESTION: usize = 3;
const BATCH_INTERVAL_PER_ORIGIN: Duration = Duration::from_micros(200);
/// It lengthens the interval only while the quorum waits for slow machines, whose limit is packets.
const BATCHES_PER_LATENCY: u32 = 5;
/// The interval adds to the latency that it follows, so it needs a constant cap.
const MAX_SCALED_BATCH_INTERVAL: Duration = Duration::from_millis(40);

#[derive(Clone, Copy, Default)]
struct NodeLoad {
    cost_bytes: usize,
    weight: usize,
}

/// A call that has sent anything in the period.
#[derive(Clone, Copy)]
pub struct ActiveCall {
    pub id: CallId,
    pub cost_bytes: usize,
    /// Where it was asked to move, if it has stayed nevertheless.
    pub suggested_node: Option<NodeId>,
}

#[derive(Clone, Default)]
pub struct Placement {
    /// See [`crate::peer::Roles`].
    pub ingress_ids: Vec<NodeId>,
    pub slow_ids: Vec<NodeId>,
    /// How many nodes have originated batches in the last period.
    origin_count: usize,
    period_start: Timestamp,
    nodes: BTreeMap<NodeId, NodeLoad>,
}

impl Placement {
    pub fn record_certificate(&mut self, certificate: &Certificate, leader_id: NodeId) {
        if !self.ingress_ids.is_empty() {
            return self
                .ingress_ids
                .iter()
                .for_each(|id| self.nodes.entry(*id).or_default().weight += 1);
        }
        for vote in certificate.votes.iter().filter(|it| !self.slow_ids.contains(&it.node_id)) {
            let weight = if vote.node_id == leader_id { 1 } else { FOLLOWER_WEIGHT };
            self.nodes.entry(vote.node_id).or_default().weight += weight;
        }
    }

    pub fn record_batch(&mut self, origin: NodeId, cost_bytes: usize) {
        self.nodes.entry(origin).or_default().cost_bytes += cost_bytes;
    }

    /// Whether all writers of `own_id` should move to ingress nodes.
    pub fn is_redirecting(&self, own_id: NodeId) -> bool {
        !self.ingress_ids.is_empty() && !self.ingress_ids.contains(&own_id)
    }

    /// The least time between two batches of `own_id`, besides that of the settings. Every batch costs
    /// each node a packet, so the nodes without the role share a constant rate of batches.
    pub fn get_batch_interval(&self, own_id: NodeId, commit_latency: Duration) -> Duration {
        let other_count = self.origin_count.saturating_sub(self.ingress_ids.len());
        let scaled = commit_latency / BATCHES_PER_LATENCY * u32::from(!self.ingress_ids.is_empty());
        scaled.min(MAX_SCALED_BATCH_INTERVAL).max(
            BATCH_INTERVAL_PER_ORIGIN * other_count as u32 * u32::from(self.is_redirecting(own_id)),
        )
    }

    /// The node for a writer that has stayed at `own_id` for `period_count` periods. An ingress node
    /// names itself, so that the writer does not return to a former one.
    pub fn choose_ingress(
        &self,
        own_id: NodeId,
        member_id: MemberId,
        period_count: usize,
    ) -> Option<NodeId> {
        let index = (member_id.0 as usize + period_count / PERIODS_PER_SUGGESTION)
            .checked_rem(self.ingress_ids.len())?;
        Some(if self.is_redirecting(own_id) { self.ingress_ids[index] } else { own_id })
    }

    pub fn is_period_over(&self, now: Timestamp) -> bool {
        now >= self.period_start + PERIOD
    }

    /// Returns where some of `calls` should go.
    pub fn end_period(
        &mut self,
        own_id: NodeId,
        mut calls: Vec<ActiveCall>,
        now: Timestamp,
    ) -> Vec<(CallId, NodeId)> {
        let nodes = std::mem::take(&mut self.nodes);
        let period_start = std::mem::replace(&mut self.period_start, now);
        self.origin_count = nodes.values().filter(|node| node.cost_bytes > 0).count();
        let total_bytes: usize = nodes.values().map(|node| node.cost_bytes).sum();
        // A period that an outage has interrupted has too few certificates.
        if now > period_start + 2 * PERIOD || total_bytes < MIN_EXCESS_BYTES {
            return Vec::new();
        }
        calls.sort_unstable_by_key(|call| Reverse((call.cost_bytes, call.id)));
        match self.slow_ids.contains(&own_id) {
            true => self.shed_all_calls(nodes, calls),
            false => shed_excess(own_id, &nodes, calls),
        }
    }

    /// Gives each call to the node with the least load for its weight. A writer that has stayed may find
    /// its suggestion far or faulty, and gets the next node.
    fn shed_all_calls(
        &self,
        mut nodes: BTreeMap<NodeId, NodeLoad>,
        calls: Vec<ActiveCall>,
    ) -> Vec<(CallId, NodeId)> {
        nodes.retain(|node_id, node| node.weight > 0 && !self.slow_ids.contains(node_id));
        let (new_calls, asked_calls): (Vec<_>, Vec<_>) =
            calls.into_iter().partition(|call| call.suggested_node.is_none());
        let choose_node = |call: ActiveCall| {
            let (node_id, node) = match call.suggested_node {
                Some(previous) => nodes.iter_mut().min_by_key(|(id, _)| (**id <= previous, **id)),
                None => (nodes.iter_mut())
                    .min_by_key(|(_, node)| (node.cost_bytes + call.cost_bytes) / node.weight),
            }?;
            node.cost_bytes += call.cost_bytes;
            Some((call.id, *node_id))
        };
        let calls = [new_calls, asked_calls].map(|it| it.into_iter().take(MAX_MOVES_PER_PERIOD));
        calls.into_iter().flatten().filter_map(choose_node).collect()
    }
}

/// A call that was asked to move and has stayed is not asked again.
fn shed_excess(
    own_id: NodeId,
    nodes: &BTreeMap<NodeId, NodeLoad>,
    calls: Vec<ActiveCall>,
) -> Vec<(CallId, NodeId)> {
    let total_bytes: usize = nodes.values().map(|node| node.cost_bytes).sum();
    let total_weight: usize = nodes.values().map(|node| node.weight).sum();
    let get_share = |node: &NodeLoad| total_bytes * node.weight / total_weight.max(1);
    let own = nodes.get(&own_id).copied().unwrap_or_default();
    let excess_bytes = own.cost_bytes.saturating_sub(get_share(&own));
    if excess_bytes < get_share(&own) / TOLERANCE_DIVISOR + MIN_EXCESS_BYTES {
        return Vec::new();
    }
    // Other nodes shed at the same time, so each corrects half of what it sees.
    let mut remaining_bytes = excess_bytes / 2;
    let get_room =
        |(id, node): (&NodeId, _)| (get_share(node).saturating_sub(node.cost_bytes) / 2, *id);
    let mut rooms: Vec<_> = nodes.iter().map(get_room).collect();
    let choose_node = |ActiveCall { id, cost_bytes, .. }| {
        let (room_bytes, node_id) = rooms.iter_mut().max()?;
        (cost_bytes <= remaining_bytes.min(*room_bytes)).then(|| {
            remaining_bytes -= cost_bytes;
            *room_bytes -= cost_bytes;
            (id, *node_id)
        })
    };
    let movable = calls.into_iter().filter(|call| call.suggested_node.is_none());
    movable.filter_map(choose_node).take(MAX_MOVES_PER_PERIOD).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const BUSIEST_WRITER_PERCENT: usize = 15;

    fn build_call(index: usize, cost_bytes: usize) -> ActiveCall {
        ActiveCall { id: CallId(index as u64), cost_bytes, suggested_node: None }
    }

    /// The load of each node after 5 s, as a percentage. 400 writers have Zipf rates, and start on two nodes.
    fn settle_loads(weights: [usize; 4], slow_ids: &[NodeId]) -> [usize; 4] {
        let mut node_ids = Vec::from_iter((0..400).map(|index| NodeId(index % 2)));
        let list_calls = |node_ids: &[NodeId], own_index: usize| -> Vec<_> {
            let own = (0..400).filter(|index| usize::from(node_ids[*index].0) == own_index);
            own.map(|index| build_call(index, 6_000_000 / (index + 1))).collect()
        };
        let sum_costs =
            |calls: &Vec<ActiveCall>| calls.iter().map(|call| call.cost_bytes).sum::<usize>();
        for _ in 0..20 {
            let calls = [0, 1, 2, 3].map(|index| list_calls(&node_ids, index));
            let get_load = |index: usize| NodeLoad {
                cost_bytes: sum_costs(&calls[index]),
                weight: weights[index],
            };
            let nodes =
                BTreeMap::from_iter((0..4).map(|index| (NodeId(index), get_load(index.into()))));
            for (own_id, calls) in nodes.keys().zip(calls) {
                let (nodes, slow_ids) = (nodes.clone(), slow_ids.to_vec());
                let mut placement = Placement { nodes, slow_ids, ..Placement::default() };
                for (call_id, node_id) in placement.end_period(*own_id, calls, PERIOD) {
                    node_ids[call_id.0 as usize] = node_id;
                }
            }
        }
        let loads = [0, 1, 2, 3].map(|index| sum_costs(&list_calls(&node_ids, index)));
        loads.map(|load| 100 * load / loads.iter().sum::<usize>())
    }

    #[test]
    fn writers_spread_in_proportion_to_the_votes_in_certificates() {
        for weights in [[25, 25, 25, 25], [10, 30, 30, 30], [33, 33, 34, 0]] {
            let loads = settle_loads(weights, &[]);
            let is_tolerated = |(load, weight): (&usize, usize)| {
                *load <= (weight * 5 / 4 + 2).max(BUSIEST_WRITER_PERCENT) * weight.min(1)
            };
            assert!(loads.iter().zip(weights).all(is_tolerated), "{loads:?}, expected {weights:?}");
        }
    }

    #[test]
    fn a_slow_node_sheds_every_writer_and_the_busiest_too() {
        let loads = settle_loads([0, 30, 30, 30], &[NodeId(0)]);
        assert!(loads[0] == 0 && loads[1..].iter().all(|it| (20..=44).contains(it)), "{loads:?}");
    }

    #[test]
    fn a_writer_that_stays_on_a_slow_node_is_offered_each_other_node_unless_the_load_is_low() {
        for (cost_bytes, expected) in [(MIN_EXCESS_BYTES, [1, 3, 1].as_slice()), (1000, &[])] {
            let (mut call, mut suggested_ids) = (build_call(0, 500), Vec::new());
            for _ in 0..3 {
                let nodes = (0..4).map(|id| (NodeId(id), NodeLoad { cost_bytes, weight: 1 }));
                let (nodes, slow_ids) = (nodes.collect(), vec![NodeId(0), NodeId(2)]);
                let mut placement = Placement { nodes, slow_ids, ..Placement::default() };
                let moves = placement.end_period(NodeId(0), vec![call], PERIOD);
                call.suggested_node = moves.first().map(|(_, node_id)| *node_id);
                suggested_ids.extend(call.suggested_node.map(|node_id| node_id.0));
            }
            assert_eq!(suggested_ids, expected);
        }
    }
}
