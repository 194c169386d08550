//! Divides a large cluster into groups, and chooses the node that forwards a batch to each.
//!
//! A block waits for its slowest batch, so one overloaded relay delays its whole group. The groups
//! therefore have equally many fast nodes, which take turns.

use std::collections::BTreeMap;

use nuvale_types::NodeId;

use super::{Roles, Route};

/// An origin uses one more relay per group for each this many bytes of a batch, so that many nodes
/// share the copies under load, and only the fastest have to without.
const BATCH_BYTES_PER_RELAY: usize = 8 << 10;
/// A relay that has lost a batch is avoided for this many batches...
const MIN_SUSPENSION_BATCH_COUNT: u64 = 512;
/// ...and this many times as long if it loses another one soon after its return.
const SUSPENSION_FACTOR: u64 = 8;
const MAX_SUSPENSION_BATCH_COUNT: u64 = 1 << 18;

/// Origins and relays then send about equally many copies of a batch.
fn count_groups(node_count: usize) -> usize {
    node_count.isqrt()
}

#[derive(Clone, Copy, Debug, Default)]
struct Suspension {
    /// The index of the first batch after it.
    end_index: u64,
    batch_count: u64,
}

/// The relays that have lost batches of this origin.
#[derive(Debug, Default)]
pub struct Suspensions(BTreeMap<NodeId, Suspension>);

impl Suspensions {
    /// `relay` has lost the batch with `lost_index`, and the next batch has `next_index`. More than
    /// `max_count` failed relays show congestion, which fewer relays would worsen. The suspension that is
    /// nearest to its end then ends.
    pub fn record_loss(
        &mut self,
        relay: NodeId,
        lost_index: u64,
        next_index: u64,
        max_count: usize,
    ) {
        let Suspension { end_index, batch_count } = self.0.entry(relay).or_default();
        // The batches that were in flight at the first loss count once.
        if lost_index >= *end_index {
            let is_repeated = lost_index < *end_index + *batch_count;
            *batch_count = (SUSPENSION_FACTOR * *batch_count * u64::from(is_repeated))
                .clamp(MIN_SUSPENSION_BATCH_COUNT, MAX_SUSPENSION_BATCH_COUNT);
            *end_index = next_index + *batch_count;
        }
        let active: Vec<_> = self.0.values_mut().filter(|it| it.end_index > next_index).collect();
        if active.len() > max_count
            && let Some(first) = active.into_iter().min_by_key(|it| it.end_index)
        {
            *first = Suspension { end_index: next_index, batch_count: 0 };
        }
    }

    /// A relay that has returned ranks last for a while, so only a load that needs every relay tries it again.
    fn has_recent_loss(&self, node_id: NodeId, batch_index: u64) -> bool {
        let is_recent =
            |it: &Suspension| batch_index < it.end_index + SUSPENSION_FACTOR * it.batch_count;
        self.0.get(&node_id).is_some_and(is_recent)
    }

    fn is_suspended(&self, node_id: NodeId, batch_index: u64) -> bool {
        self.0.get(&node_id).is_some_and(|suspension| batch_index < suspension.end_index)
    }
}

/// In descending order of fitness to relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Class {
    Preferred,
    Slow,
    HasRole,
    Suspended,
}

/// The nodes that get one origin's batches through relays: all but that origin and the leader.
#[derive(Debug)]
pub struct Recipients {
    /// By class, and then fastest first.
    nodes: Vec<(Class, NodeId)>,
    pub group_count: usize,
    origin: NodeId,
    is_origin_ingress: bool,
}

impl Recipients {
    pub fn new(node_ids: &[NodeId], origin: NodeId, roles: Option<&Roles>) -> Self {
        let get_rank = |node_id: NodeId| match roles {
            Some(roles) if roles.has_role(node_id) => (Class::HasRole, 0),
            Some(Roles { relay_ids, .. }) if !relay_ids.is_empty() => {
                let index = relay_ids.iter().position(|relay_id| *relay_id == node_id);
                index.map_or((Class::Slow, 0), |index| (Class::Preferred, index))
            }
            _ => (Class::Preferred, 0),
        };
        let is_recipient =
            |id: &NodeId| *id != origin && roles.is_none_or(|it| it.leader_id != *id);
        let recipients = node_ids.iter().copied().filter(is_recipient);
        let mut ranked: Vec<_> = recipients.map(|id| (get_rank(id), id)).collect();
        ranked.sort_unstable();
        Self {
            nodes: ranked.into_iter().map(|((class, _), node_id)| (class, node_id)).collect(),
            group_count: count_groups(node_ids.len()),
            origin,
            is_origin_ingress: roles.is_some_and(|roles| roles.is_ingress(origin)),
        }
    }

    /// Deals the connected nodes to the groups in turn, so origins with the same roles form nearly the
    /// same groups, and one slow relay delays less than a third of the nodes.
    pub fn route_batch(
        &self,
        (batch_index, batch_bytes): (u64, usize),
        suspensions: &Suspensions,
        is_connected: impl Fn(NodeId) -> bool,
    ) -> Vec<Route> {
        let count_preferred =
            |nodes: &[_]| nodes.partition_point(|(class, _)| *class == Class::Preferred);
        let mut nodes: Vec<_> =
            self.nodes.iter().copied().filter(|it| is_connected(it.1)).collect();
        // Slow nodes replace suspended ones only to keep the load of the others within one and a half times.
        let min_relay_count = 2 * count_preferred(&nodes) / 3;
        for node in nodes.iter_mut().filter(|it| suspensions.is_suspended(it.1, batch_index)) {
            node.0 = Class::Suspended;
        }
        nodes.sort_by_cached_key(|(class, id)| {
            (*class, suspensions.has_recent_loss(*id, batch_index))
        });
        let relay_count = count_preferred(&nodes).max(min_relay_count);
        let route_to_group = |group_index: usize| {
            let members = nodes.iter().skip(group_index).step_by(self.group_count);
            let mut forward_to: Vec<_> = members.map(|(_, node_id)| *node_id).collect();
            let max_count =
                relay_count.saturating_sub(group_index).div_ceil(self.group_count).max(1);
            let used_count = (1 + batch_bytes / BATCH_BYTES_PER_RELAY).min(max_count);
            let origin_index = usize::from(self.origin.0);
            // Any number of other nodes can have writers, so they must not all use the same relays.
            let first_index = if self.is_origin_ingress { 0 } else { origin_index };
            let turn_index = (origin_index + batch_index as usize) % used_count;
            let node_id = forward_to.remove((first_index + turn_index) % max_count);
            // The last node is likely to have a role, and then clients wait for it.
            let shift_count = forward_to.len().min(1);
            forward_to.rotate_right(shift_count);
            Route { node_id, forward_to }
        };
        (0..self.group_count.min(nodes.len())).map(route_to_group).collect()
    }
}
