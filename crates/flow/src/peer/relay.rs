//! Chooses the node that forwards an origin's batch to one group of a large cluster.
//!
//! A block waits for its slowest batch, so one overloaded relay delays its whole group. The groups
//! therefore have equally many fast nodes, which take turns.

use std::collections::BTreeMap;

use nuvale_types::NodeId;

use super::Roles;

/// An origin uses one more relay per group for each this many bytes of a batch, so that many nodes
/// share the copies under load, and only the fastest have to without.
const BATCH_BYTES_PER_RELAY: usize = 8 << 10;
/// A relay that has lost a batch is avoided for this many batches...
const MIN_SUSPENSION_BATCH_COUNT: u64 = 512;
/// ...and this many times as long if it loses another one soon after its return.
const SUSPENSION_FACTOR: u64 = 8;
const MAX_SUSPENSION_BATCH_COUNT: u64 = 1 << 18;

/// Origins and relays then send about equally many copies of a batch.
pub fn count_groups(node_count: usize) -> usize {
    node_count.isqrt()
}

/// Nodes with the same [`Roles`] form the same groups.
#[derive(Debug, Default)]
pub struct RelayGroup {
    /// The preferred relays, fastest first, then the slow nodes, then the nodes with a role.
    pub node_ids: Vec<NodeId>,
    preferred_count: usize,
}

/// Divides `node_ids` without the leader into groups whose sizes differ by at most one.
pub fn form_groups(node_ids: &[NodeId], roles: Option<&Roles>) -> Vec<RelayGroup> {
    let get_rank = |node_id: NodeId| {
        let Some(roles) = roles else { return (false, false, 0) };
        let index = roles.relay_ids.iter().position(|relay_id| *relay_id == node_id);
        (
            roles.has_role(node_id),
            index.is_none() && !roles.relay_ids.is_empty(),
            index.unwrap_or(0),
        )
    };
    let followers = node_ids.iter().filter(|id| roles.is_none_or(|roles| roles.leader_id != **id));
    let mut ranked: Vec<_> = followers.map(|node_id| (get_rank(*node_id), *node_id)).collect();
    ranked.sort_unstable();
    let group_count = count_groups(node_ids.len());
    let mut groups = Vec::from_iter((0..group_count).map(|_| RelayGroup::default()));
    for (index, ((has_role, is_slow, _), node_id)) in ranked.into_iter().enumerate() {
        let group = &mut groups[index % group_count];
        group.node_ids.push(node_id);
        group.preferred_count += usize::from(!has_role && !is_slow);
    }
    groups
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

    /// The index of the first batch from `batch_index` on that `node_id` may relay.
    fn get_end_index(&self, node_id: NodeId, batch_index: u64) -> u64 {
        self.0.get(&node_id).map_or(0, |suspension| suspension.end_index).max(batch_index)
    }
}

#[derive(Clone, Copy, Debug)]
pub struct RelayedBatch {
    pub origin: NodeId,
    pub is_from_ingress: bool,
    /// Among the batches of its origin.
    pub index: u64,
    pub bytes: usize,
}

impl RelayGroup {
    /// Takes turns among the first preferred relays. Each that is suspended or not usable is replaced by
    /// the next node of the group, so that the load of the others stays the same.
    pub fn choose_relay(
        &self,
        batch: RelayedBatch,
        suspensions: &Suspensions,
        is_usable: impl Fn(NodeId) -> bool,
    ) -> Option<NodeId> {
        let mut usable: Vec<_> = (self.node_ids.iter())
            .filter(|node_id| **node_id != batch.origin && is_usable(**node_id))
            .map(|node_id| (suspensions.get_end_index(*node_id, batch.index), *node_id))
            .collect();
        let (lowest_end_index, _) = *usable.iter().min()?;
        usable.retain(|(end_index, _)| *end_index == lowest_end_index);
        usable.truncate(self.preferred_count.max(1));
        let relay_count = (1 + batch.bytes / BATCH_BYTES_PER_RELAY).min(usable.len());
        let origin_index = usize::from(batch.origin.0);
        let turn_index = (origin_index + batch.index as usize) % relay_count;
        // Any number of other nodes can have writers, so they must not all use the same relays.
        let first_index = if batch.is_from_ingress { 0 } else { origin_index };
        Some(usable[(first_index + turn_index) % usable.len()].1)
    }
}
