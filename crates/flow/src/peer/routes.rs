//! Chooses the links that carry a batch.
//!
//! In a small cluster an origin sends it to every node. In a large one it sends it to one relay in each
//! group, which forwards it to the rest of the group: see `journal/large-clusters.md`.

#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::time::Duration;

use nuvale_types::{Digest, NodeId};

use super::relay::{Candidate, RelayGroup, form_groups};
use super::{SendInterval, Urgency, is_large_cluster};

/// For how many of its latest batches an origin remembers the relays.
const MAX_TRACKED_BATCHES: usize = 256;

/// One copy of a batch that its origin sends.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Route {
    pub node_id: NodeId,
    /// The nodes to which `node_id` forwards the batch.
    pub forward_to: Vec<NodeId>,
}

/// The relay of one batch in one group.
#[derive(Debug)]
struct RelayAssignment {
    relay: NodeId,
    /// The nodes of the group that have fetched the batch.
    fetcher_ids: Vec<NodeId>,
}

/// The routes of one node in one configuration.
#[derive(Debug, Default)]
pub struct Routes {
    peer_ids: Vec<NodeId>,
    /// This node's group first. Empty unless batches are relayed.
    groups: Vec<RelayGroup>,
    /// Newest first, each with its relay in every group.
    sent_batches: VecDeque<(Digest, Vec<Option<RelayAssignment>>)>,
    commit_latency: Duration,
}

impl Routes {
    /// `node_ids` is the same on every node. `relay_batches` overrides the choice by cluster size.
    pub fn new(node_ids: &[NodeId], own_id: NodeId, relay_batches: Option<bool>) -> Self {
        let is_relaying = relay_batches.unwrap_or(is_large_cluster(node_ids.len()));
        Self {
            peer_ids: node_ids.iter().copied().filter(|node_id| *node_id != own_id).collect(),
            groups: if is_relaying { form_groups(node_ids, own_id) } else { Vec::new() },
            ..Self::default()
        }
    }

    /// The copies that bring an own batch to every node.
    pub fn route_batch(
        &mut self,
        digest: Digest,
        batch_bytes: usize,
        is_connected: impl Fn(NodeId) -> bool,
    ) -> Vec<Route> {
        if self.groups.is_empty() {
            let route_directly = |&node_id| Route { node_id, forward_to: Vec::new() };
            return self.peer_ids.iter().map(route_directly).collect();
        }
        let choose_relay = |group: &mut RelayGroup| group.choose_relay(batch_bytes, &is_connected);
        let relays: Vec<_> = self.groups.iter_mut().map(choose_relay).collect();
        let build_route = |(group, relay): (&RelayGroup, &Option<NodeId>)| {
            let others = group.iter_node_ids().filter(|node_id| Some(*node_id) != *relay);
            Some(Route { node_id: (*relay)?, forward_to: others.collect() })
        };
        let routes = self.groups.iter().zip(&relays).filter_map(build_route).collect();
        self.sent_batches.truncate(MAX_TRACKED_BATCHES - 1);
        let assign_relay = |relay| RelayAssignment { relay, fetcher_ids: Vec::new() };
        let assignments = relays.into_iter().map(|relay| relay.map(assign_relay)).collect();
        self.sent_batches.push_front((digest, assignments));
        routes
    }

    /// The only nodes to which this node forwards, which bounds the copies that a peer can make it send.
    pub fn iter_neighbors(&self) -> impl Iterator<Item = NodeId> {
        self.groups.first().into_iter().flat_map(RelayGroup::iter_node_ids)
    }

    pub fn get_forward_urgency(&self) -> Urgency {
        let node_count = self.peer_ids.len() + 1;
        Urgency::Coalesced(SendInterval::Forward.get_duration(node_count, self.commit_latency))
    }

    /// `has_voted` tells whose votes the commit's certificate has. Those nodes have answered first.
    pub fn record_commit(
        &mut self,
        leader_id: NodeId,
        has_voted: impl Fn(NodeId) -> bool,
        commit_latency: Duration,
    ) {
        self.commit_latency = commit_latency;
        for Candidate { node_id, is_leader, missed_certificate_count: missed_count, .. } in
            self.iter_candidates()
        {
            *is_leader = *node_id == leader_id;
            *missed_count = if has_voted(*node_id) { 0 } else { *missed_count + 1 };
        }
    }

    /// A peer that has not voted lately reports zero.
    pub fn record_vote_latency(&mut self, peer: NodeId, latency_us: u32) {
        if let Some(candidate) = self.iter_candidates().find(|candidate| candidate.node_id == peer)
            && latency_us > 0
        {
            candidate.vote_latency_us.record_value(latency_us.into());
        }
    }

    /// `peer` has had to fetch the batch `digest` from this node, so its relay has failed.
    pub fn record_fetch(&mut self, peer: NodeId, digest: Digest) {
        let Some((_, assignments)) = self.sent_batches.iter_mut().find(|(sent, _)| *sent == digest)
        else {
            return;
        };
        for (group, assignment) in self.groups.iter_mut().zip(assignments) {
            if let Some(RelayAssignment { relay, fetcher_ids }) = assignment
                && group.iter_node_ids().any(|node_id| node_id == peer)
                && !fetcher_ids.contains(&peer)
            {
                if fetcher_ids.is_empty() {
                    group.demote_relay(*relay);
                }
                fetcher_ids.push(peer);
                // Slow recipients also fetch what a relay has forwarded.
                if fetcher_ids.len() + 1 == group.candidates.len() {
                    group.record_lost_batch(*relay);
                }
            }
        }
    }

    fn iter_candidates(&mut self) -> impl Iterator<Item = &mut Candidate> {
        self.groups.iter_mut().flat_map(|group| &mut group.candidates)
    }
}
