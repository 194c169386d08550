//! Chooses the node that forwards an origin's batch to one group of a large cluster.
//!
//! A block waits for its slowest batch, so one overloaded relay would delay every commit.

use nuvale_types::NodeId;
use rand::SeedableRng;
use rand::seq::SliceRandom;

use crate::{MovingAverage, Random};

/// An origin uses one more relay per group for each this many bytes of a batch, so that many nodes
/// share the copies of a busy member's entries.
const BATCH_BYTES_PER_RELAY: usize = 4 << 10;
/// A node is lagging once this many certificates in a row lack its vote.
const LAGGING_CERTIFICATE_COUNT: u64 = 8;
/// A node is slow if its vote latency exceeds this share of its group's median by the margin.
const SLOW_LATENCY_PERCENT: u64 = 120;
const SLOW_LATENCY_MARGIN_US: u64 = 500;

/// What an origin knows of a possible relay.
#[derive(Debug)]
pub struct Candidate {
    pub node_id: NodeId,
    pub is_leader: bool,
    /// The certificates since the last one with its vote.
    pub missed_certificate_count: u64,
    /// As it reports it. A short one shows that it has cores to spare.
    pub vote_latency_us: MovingAverage<4>,
}

impl Candidate {
    /// Lower is better. The leader comes last, because every commit waits for its link.
    fn get_rank(&self) -> (bool, bool) {
        (self.is_leader, self.missed_certificate_count >= LAGGING_CERTIFICATE_COUNT)
    }
}

/// One group without the origin itself.
#[derive(Debug)]
pub struct RelayGroup {
    /// In the order in which the origin prefers them.
    pub candidates: Vec<Candidate>,
    batch_count: usize,
}

/// Divides `node_ids` into about √(n/2) groups whose sizes differ by at most one. The group of `own_id`
/// is the first.
pub fn form_groups(node_ids: &[NodeId], own_id: NodeId) -> Vec<RelayGroup> {
    let group_count = node_ids.len().div_ceil(2).isqrt();
    let own_index = node_ids.iter().position(|node_id| *node_id == own_id).unwrap_or(0);
    let build_candidate = |&node_id| Candidate {
        node_id,
        is_leader: false,
        missed_certificate_count: 0,
        vote_latency_us: MovingAverage::default(),
    };
    // Each origin has its own order, which spreads the origins over the relays.
    let mut random = Random::seed_from_u64(own_id.0.into());
    let form_group = |index| {
        let members = node_ids.iter().skip(index % group_count).step_by(group_count);
        let mut candidates: Vec<_> =
            members.filter(|node_id| **node_id != own_id).map(build_candidate).collect();
        candidates.shuffle(&mut random);
        RelayGroup { candidates, batch_count: 0 }
    };
    (own_index..own_index + group_count).map(form_group).collect()
}

impl RelayGroup {
    pub fn iter_node_ids(&self) -> impl Iterator<Item = NodeId> {
        self.candidates.iter().map(|candidate| candidate.node_id)
    }

    /// Takes turns among the first few candidates of the best rank that are not slow. It never uses their
    /// second half, where the demoted ones are.
    pub fn choose_relay(
        &mut self,
        batch_bytes: usize,
        is_connected: impl Fn(NodeId) -> bool,
    ) -> Option<NodeId> {
        let mut usable: Vec<_> =
            self.candidates.iter().filter(|candidate| is_connected(candidate.node_id)).collect();
        let best_rank = usable.iter().map(|candidate| candidate.get_rank()).min()?;
        usable.retain(|candidate| candidate.get_rank() == best_rank);

        let mut latencies_us: Vec<_> =
            usable.iter().map(|candidate| candidate.vote_latency_us.get_value()).collect();
        let (_, median_us, _) = latencies_us.select_nth_unstable(usable.len() / 2);
        let limit_us = *median_us * SLOW_LATENCY_PERCENT / 100 + SLOW_LATENCY_MARGIN_US;
        usable.retain(|candidate| candidate.vote_latency_us.get_value() <= limit_us);

        let relay_count = (1 + batch_bytes / BATCH_BYTES_PER_RELAY).min(usable.len().div_ceil(2));
        self.batch_count += 1;
        Some(usable[self.batch_count % relay_count].node_id)
    }

    /// Makes `relay` the last choice. It returns only after other relays have failed too.
    pub fn demote_relay(&mut self, relay: NodeId) {
        self.candidates.sort_by_key(|candidate| candidate.node_id == relay);
    }
}
