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
/// A relay is unreliable while its `loss_score` exceeds its group's lowest by this much.
const LOSS_SCORE_MARGIN: f32 = 1.5;
/// The factors on a relay's `loss_score` for each batch of its group that it gets, and does not get.
const USED_RELAY_DECAY: f32 = 1.0 - 1.0 / 8.0;
const UNUSED_RELAY_DECAY: f32 = 1.0 - 1.0 / 4096.0;

/// What an origin knows of a possible relay.
#[derive(Debug)]
pub struct Candidate {
    pub node_id: NodeId,
    pub is_leader: bool,
    /// The certificates since the last one with its vote.
    pub missed_certificate_count: u64,
    /// As it reports it. A short one shows that it has cores to spare.
    pub vote_latency_us: MovingAverage<4>,
    /// A decaying count of the batches that its whole group has had to fetch.
    loss_score: f32,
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
        loss_score: 0.0,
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

    /// Takes turns among the first few candidates of the best rank that are neither unreliable nor slow.
    /// It uses at most half of the group, because the demoted ones are last.
    pub fn choose_relay(
        &mut self,
        batch_bytes: usize,
        is_connected: impl Fn(NodeId) -> bool,
    ) -> Option<NodeId> {
        let mut usable: Vec<_> =
            self.candidates.iter().filter(|candidate| is_connected(candidate.node_id)).collect();
        // The leader relays nothing, so its score is no reference.
        let followers = usable.iter().filter(|candidate| !candidate.is_leader);
        let lowest_score = followers.map(|it| it.loss_score).fold(f32::INFINITY, f32::min);
        let connected_count = usable.len();
        usable.retain(|candidate| candidate.loss_score < lowest_score + LOSS_SCORE_MARGIN);
        let unreliable_count = connected_count - usable.len();

        let best_rank = usable.iter().map(|candidate| candidate.get_rank()).min()?;
        usable.retain(|candidate| candidate.get_rank() == best_rank);

        let mut latencies_us: Vec<_> =
            usable.iter().map(|candidate| candidate.vote_latency_us.get_value()).collect();
        let (_, median_us, _) = latencies_us.select_nth_unstable(usable.len() / 2);
        let limit_us = *median_us * SLOW_LATENCY_PERCENT / 100 + SLOW_LATENCY_MARGIN_US;
        usable.retain(|candidate| candidate.vote_latency_us.get_value() <= limit_us);

        let max_relay_count = (usable.len() + unreliable_count).div_ceil(2).min(usable.len());
        let relay_count = (1 + batch_bytes / BATCH_BYTES_PER_RELAY).min(max_relay_count);
        self.batch_count += 1;
        let relay = usable[self.batch_count % relay_count].node_id;
        for Candidate { node_id, loss_score, .. } in &mut self.candidates {
            *loss_score *= if *node_id == relay { USED_RELAY_DECAY } else { UNUSED_RELAY_DECAY };
        }
        Some(relay)
    }

    /// The whole group has fetched a batch that `relay` had to forward.
    pub fn record_lost_batch(&mut self, relay: NodeId) {
        if let Some(candidate) = self.candidates.iter_mut().find(|it| it.node_id == relay) {
            candidate.loss_score += 1.0;
        }
    }

    /// Makes `relay` the last choice. It returns only after other relays have failed too.
    pub fn demote_relay(&mut self, relay: NodeId) {
        self.candidates.sort_by_key(|candidate| candidate.node_id == relay);
    }
}
