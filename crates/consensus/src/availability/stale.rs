//! Finds the batches that have waited too long, and offers them to the nodes that may lack them (V1).
//!
//! Only the oldest batch of each source is examined. Its effect on the committed state can only
//! shrink, so a leader that was offered a batch whose effect has not changed has no reason to omit it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use nuvale_execution::BatchEffect;
use nuvale_types::{Digest, NodeId, View};

use super::confirmation::Confirmations;
use super::{Pool, PooledBatch, Source};
use crate::core::Chain;
use crate::environment::Environment;
use crate::epoch_config::EpochConfig;
use crate::message::MAX_LISTED_DIGESTS;
use crate::{Message, Timestamp, VoteRouting};

#[derive(Clone, Debug)]
struct Offer {
    digest: Digest,
    effect: BatchEffect,
    /// The first offer, or the end of the time for which the leader may pace the batch.
    due_at: Timestamp,
    confirmations: Confirmations,
    sent_at: Timestamp,
}

/// The offers of one view.
#[derive(Clone, Debug)]
pub(super) struct StaleBatches {
    view: View,
    leader_id: NodeId,
    view_entered_at: Timestamp,
    offers: BTreeMap<Source, Offer>,
    /// The last source of another node whose batch was offered. Sources take turns.
    last_offered_source: Option<Source>,
    /// The sources whose offer a quorum has confirmed since the last scan, and the leader has not.
    forwarded_sources: BTreeSet<Source>,
    /// Each source's batches that arrived before this time were offered to the leader.
    offered_until: BTreeMap<Source, Timestamp>,
}

impl StaleBatches {
    pub fn new(config: &EpochConfig, view: View, now: Timestamp) -> Self {
        Self {
            view,
            leader_id: config.committee.get_leader(view),
            view_entered_at: now,
            offers: BTreeMap::new(),
            last_offered_source: None,
            forwarded_sources: BTreeSet::new(),
            offered_until: BTreeMap::new(),
        }
    }

    /// Since when this node has awaited the commit of the batch that it offered first.
    pub fn find_oldest_offer_time(&self) -> Option<Timestamp> {
        self.offers.values().map(|offer| offer.due_at).min()
    }

    /// Since when the leader has owed the commit of an offered batch, which a quorum holds.
    pub fn find_oldest_confirmed_time(&self) -> Option<Timestamp> {
        let find_time = |offer: &Offer| Some(offer.confirmations.confirmed_at?.max(offer.due_at));
        self.offers.values().filter_map(find_time).min()
    }

    pub fn iter_offered_digests(&self) -> impl Iterator<Item = &Digest> {
        self.offers.values().map(|offer| &offer.digest)
    }

    pub fn record_holder(
        &mut self,
        voter_id: NodeId,
        digests: &[Digest],
        config: &EpochConfig,
        now: Timestamp,
    ) {
        for (source, offer) in self.offers.iter_mut().filter(|it| digests.contains(&it.1.digest)) {
            offer.confirmations.record_holder(voter_id, config, now);
            if offer.confirmations.has_holder(self.leader_id) {
                self.forwarded_sources.remove(source);
            } else if offer.confirmations.confirmed_at.is_some() {
                self.forwarded_sources.insert(*source);
            }
        }
    }

    /// `oldest` has each source's oldest batch, if that is useful, in the order of the sources. Offers
    /// this node's own and one other, if they have waited for `timeout`.
    pub fn offer_batches(
        &mut self,
        oldest: &[(PooledBatch, BatchEffect)],
        timeout: Duration,
        chain: &Chain,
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
            self.offers.extend(offer.map(|offer| (pooled.source, offer.clone())));
            let since =
                offer.map_or(pooled.arrived_at.max(self.view_entered_at), |offer| offer.sent_at);
            due.extend((now >= since + timeout).then_some(item));
        }
        // Every node lists the same batches while commits are slow, and each offer costs two messages per
        // node. In a large cluster the oldest of the proposed ones suffices to time the leader, and none is
        // needed once this node only lags behind the certificate.
        let find_height = |pooled: &PooledBatch| {
            let is_large = config.settings.vote_routing != VoteRouting::All;
            is_large.then(|| chain.find_proposal_height(&pooled.batch.digest())).flatten()
        };
        let oldest_proposed = (oldest.iter().map(|(pooled, _)| pooled))
            .filter(|pooled| find_height(pooled) > Some(chain.get_certified_height()))
            .min_by_key(|pooled| pooled.arrived_at);
        let due = due.into_iter().filter(|(pooled, _)| {
            find_height(pooled).is_none()
                || oldest_proposed.is_some_and(|oldest| oldest.source == pooled.source)
        });
        let (own, others): (Vec<_>, Vec<_>) =
            due.partition(|(pooled, _)| pooled.source == own_source);
        let next = others.iter().find(|(pooled, _)| Some(pooled.source) > self.last_offered_source);
        let other = next.or(others.first()).copied();
        self.last_offered_source =
            other.map(|(pooled, _)| pooled.source).or(self.last_offered_source);

        for (pooled, effect) in own.into_iter().chain(other) {
            // The leader paces batches without entries, so a faulty node can make them queue.
            let is_paced = pooled.batch.submissions().is_empty();
            let due_at = now + config.settings.max_view_timeout * u32::from(is_paced);
            let offer = Offer {
                digest: pooled.batch.digest(),
                effect: *effect,
                due_at,
                confirmations: Confirmations::default(),
                sent_at: now,
            };
            environment.outbox.broadcast(Message::OfferBatches(vec![offer.digest]));
            self.offers.entry(pooled.source).or_insert(offer).sent_at = now;
        }
    }

    /// Offers the leader each batch that has waited for `timeout`, once: this node's own, and those of a
    /// source that reaches a quorum and not the leader. A batch of an earlier view waits only for this view's first
    /// commit, because the failed views have raised `timeout`.
    pub fn offer_backlogs(
        &mut self,
        pool: &Pool,
        timeout: Duration,
        chain: &Chain,
        config: &EpochConfig,
        environment: &mut Environment,
    ) {
        let mut until = environment.now().saturating_sub(timeout);
        if chain.has_certificate_in(self.view) {
            until = until.max(self.view_entered_at);
        }
        if until < self.view_entered_at || self.leader_id == config.node_id {
            return;
        }
        let own_source = Source::from_origin(config.node_id);
        self.forwarded_sources.insert(own_source);
        for source in std::mem::take(&mut self.forwarded_sources) {
            let from = self.offered_until.insert(source, until).unwrap_or_default();
            let waiting = (pool.iter_source(source))
                .skip_while(|pooled| pooled.arrived_at < from)
                .take_while(|pooled| pooled.arrived_at < until);
            send_offers(self.leader_id, waiting, environment);
        }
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
