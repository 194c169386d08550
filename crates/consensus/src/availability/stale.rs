//! Finds the batches that have waited too long, and offers them to the nodes that may lack them (V1).
//!
//! Only the oldest batch of each source is examined. Its effect on the committed state can only
//! shrink, so a leader that was offered a batch whose effect has not changed has no reason to omit it.

use std::collections::BTreeMap;
use std::time::Duration;

use nuvale_execution::BatchEffect;
use nuvale_types::{Digest, NodeId};

use super::{Pool, PooledBatch, Source};
use crate::environment::Environment;
use crate::epoch_config::EpochConfig;
use crate::message::MAX_LISTED_DIGESTS;
use crate::{Message, Timestamp};

#[derive(Clone, Copy, Debug)]
struct Offer {
    digest: Digest,
    effect: BatchEffect,
    /// From when the leader is responsible for the batch's delay.
    responsible_from: Timestamp,
    sent_at: Timestamp,
}

/// The offers of one view.
#[derive(Clone, Debug)]
pub(super) struct StaleBatches {
    leader_id: NodeId,
    view_entered_at: Timestamp,
    offers: BTreeMap<Source, Offer>,
    /// The last source of another node whose batch was offered. Sources take turns.
    last_offered_source: Option<Source>,
    /// This node's batches that arrived before this time were offered to the leader.
    own_offered_until: Timestamp,
}

impl StaleBatches {
    pub fn new(leader_id: NodeId, now: Timestamp) -> Self {
        Self {
            leader_id,
            view_entered_at: now,
            offers: BTreeMap::new(),
            last_offered_source: None,
            own_offered_until: Timestamp::ZERO,
        }
    }

    /// Since when the leader has owed a commit of the longest waiting batch that it was offered.
    pub fn find_oldest_offer_time(&self) -> Option<Timestamp> {
        self.offers.values().map(|offer| offer.responsible_from).min()
    }

    /// `oldest` has each source's oldest batch, if that is useful, in the order of the sources. Offers
    /// this node's own and one other, if they have waited for `timeout`.
    pub fn offer_batches(
        &mut self,
        oldest: &[(PooledBatch, BatchEffect)],
        timeout: Duration,
        config: &EpochConfig,
        environment: &mut Environment,
    ) {
        let (now, own_source) = (environment.now(), Source::from_origin(config.node_id));
        let previous = std::mem::take(&mut self.offers);
        let mut due = Vec::new();
        for item @ (pooled, effect) in oldest {
            let is_unchanged =
                |offer: &&Offer| (offer.digest, offer.effect) == (pooled.batch.digest(), *effect);
            let offer = previous.get(&pooled.source).filter(is_unchanged);
            self.offers.extend(offer.map(|offer| (pooled.source, *offer)));
            let since =
                offer.map_or(pooled.arrived_at.max(self.view_entered_at), |offer| offer.sent_at);
            due.extend((now >= since + timeout).then_some(item));
        }
        let (own, others): (Vec<_>, Vec<_>) =
            due.into_iter().partition(|(pooled, _)| pooled.source == own_source);
        let next = others.iter().find(|(pooled, _)| Some(pooled.source) > self.last_offered_source);
        let other = next.or(others.first()).copied();
        self.last_offered_source =
            other.map(|(pooled, _)| pooled.source).or(self.last_offered_source);

        for (pooled, effect) in own.into_iter().chain(other) {
            // The leader paces batches without entries, so a faulty node can make them queue.
            let is_paced = pooled.batch.submissions().is_empty();
            let responsible_from = now + config.settings.max_view_timeout * u32::from(is_paced);
            let offer = Offer {
                digest: pooled.batch.digest(),
                effect: *effect,
                responsible_from,
                sent_at: now,
            };
            self.offers.entry(pooled.source).or_insert(offer).sent_at = now;
            environment.outbox.broadcast(Message::OfferBatches(vec![offer.digest]));
        }
    }

    /// Offers the leader each of this node's batches that has waited for `timeout`, once.
    pub fn offer_own_backlog(
        &mut self,
        pool: &Pool,
        timeout: Duration,
        config: &EpochConfig,
        environment: &mut Environment,
    ) {
        let until = environment.now().saturating_sub(timeout);
        if until < self.view_entered_at || self.leader_id == config.node_id {
            return;
        }
        let from = std::mem::replace(&mut self.own_offered_until, until);
        let own = pool.iter_source(Source::from_origin(config.node_id));
        let waiting = own
            .skip_while(|pooled| pooled.arrived_at < from)
            .take_while(|pooled| pooled.arrived_at < until);
        send_offers(self.leader_id, waiting, environment);
    }
}

pub(super) fn send_offers<'pool>(
    peer: NodeId,
    batches: impl Iterator<Item = &'pool PooledBatch>,
    environment: &mut Environment,
) {
    let digests: Vec<_> = batches.map(|pooled| pooled.batch.digest()).collect();
    for digests in digests.chunks(MAX_LISTED_DIGESTS) {
        environment.outbox.send(peer, Message::OfferBatches(digests.to_vec()));
    }
}
