//! Holds the batches that blocks name, and obtains the blocks and batches that are missing.

mod batch_requests;
mod confirmation;
mod duplicates;
mod fetch;
mod inbound_link;
mod measurement_budget;
mod pool;
mod sampling;
mod serve;
mod served;
mod stale;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::Duration;

use nuvale_execution::{BatchEffect, BatchSkips, Commit};
use nuvale_flow::DiscardedBatch;
use nuvale_types::{Batch, Block, BlockId, Digest, NodeId, View};

use self::batch_requests::BatchRequests;
use self::fetch::Fetcher;
pub(crate) use self::fetch::MAX_BLOCKS_PER_REPLY;
use self::inbound_link::InboundLink;
use self::measurement_budget::MeasurementBudget;
pub(crate) use self::pool::{Pool, PooledBatch, Source};
use self::sampling::BatchSampler;
pub(crate) use self::sampling::SampleTimes;
pub(crate) use self::serve::{answer_batch_query, serve_blocks, serve_certificate};
use self::served::ServedBatches;
use self::stale::{StaleBatches, send_offers};
use crate::core::{BlockKey, Chain};
use crate::environment::Environment;
use crate::epoch_config::EpochConfig;
use crate::message::MAX_LISTED_DIGESTS;
use crate::output::Outbox;
use crate::overhead::has_only_rejoin_records;
use crate::timers::Timer;
use crate::{Message, Output, Timestamp, VoteRouting};

/// Per source.
const MAX_STALE_REJOIN_BATCHES: usize = 16;
/// Per source and scan. An outage can leave any number of batches with entries, which each scan passes again.
const MAX_SCANNED_BATCHES: usize = 1024;

/// What the other components are waiting for.
#[derive(Debug)]
pub(crate) struct Demand {
    pub view: View,
    pub has_view_started: bool,
    /// The blocks that the leader change waits for, each with a node that should have it.
    pub leader_change_goals: Vec<(BlockKey, NodeId)>,
    pub last_vote: Option<BlockId>,
    pub commit_latency: Duration,
    pub round_delay: Duration,
    /// This node's own part of `round_delay`.
    pub vote_latency: Duration,
}

#[derive(Clone, Debug)]
pub(crate) struct Availability {
    config: EpochConfig,
    pool: Pool,
    fetcher: Fetcher,
    batch_requests: BatchRequests,
    pub served_batches: ServedBatches,
    stale_batches: StaleBatches,
    sampler: BatchSampler,
    measurement_budget: MeasurementBudget,
    scanned_at: Timestamp,
    /// V1: a node that is behind cannot tell what is uncommitted, so its offers do not count.
    is_behind: bool,
    /// When the oldest useful batch with entries arrived, as of the last scan.
    pub oldest_batch_at: Option<Timestamp>,
}

impl Availability {
    pub fn new(config: EpochConfig, view: View, now: Timestamp) -> Self {
        Self {
            pool: Pool::default(),
            fetcher: Fetcher::default(),
            batch_requests: BatchRequests::default(),
            served_batches: ServedBatches::default(),
            stale_batches: StaleBatches::new(&config, view, now),
            sampler: BatchSampler::default(),
            measurement_budget: MeasurementBudget::default(),
            scanned_at: now,
            is_behind: false,
            oldest_batch_at: None,
            config,
        }
    }

    pub fn pool(&self) -> &Pool {
        &self.pool
    }

    pub fn link_mut(&mut self) -> &mut InboundLink {
        &mut self.batch_requests.link
    }

    /// Call it at each step, before blocks are validated.
    pub fn measure_link(&mut self, chain: &Chain, environment: &mut Environment) {
        let digests = chain.iter_pending().flat_map(|pending| &pending.block.batch_digests);
        self.batch_requests.link.record_needed_batches(digests, &mut self.pool);
        self.batch_requests.link.measure_capacity(environment);
    }

    /// Whether this node's link has been saturated for longer than a load peak lasts.
    pub fn is_waiting_for_link(&self, now: Timestamp) -> bool {
        self.batch_requests.link.get_saturated_duration(now)
            >= self.config.settings.heartbeat_interval
    }

    /// A transfer of blocks may deliver the offered batches.
    pub fn clear_offers(&mut self) {
        self.batch_requests.clear_offers();
    }

    pub fn enter_view(&mut self, view: View, now: Timestamp) {
        self.stale_batches = StaleBatches::new(&self.config, view, now);
        self.sampler = BatchSampler::default();
    }

    /// Admits a batch to the pool.
    pub fn handle_batch(
        &mut self,
        sender: NodeId,
        batch: &Arc<Batch>,
        environment: &mut Environment,
    ) {
        if sender == self.config.node_id {
            self.sampler.record_own_batch(&self.config, environment.now());
        }
        let is_duplicate = self.pool.find_batch(&batch.digest()).is_some();
        self.batch_requests.duplicates.record_batch(batch, is_duplicate, environment.now());
        self.insert_batch(sender, batch.clone(), environment);
        // An honest node has offered it, so its sender is not flooding the link, although no block names it yet.
        let (digest, max_faulty) = (batch.digest(), self.config.quorums().max_faulty);
        if self.batch_requests.count_waiting_offers(&digest) > max_faulty {
            self.batch_requests.link.record_needed_batches([&digest].into_iter(), &mut self.pool);
        }
    }

    /// Also restores the batches of the log's uncommitted blocks, with this node as the sender.
    pub fn insert_batch(
        &mut self,
        sender: NodeId,
        batch: Arc<Batch>,
        environment: &mut Environment,
    ) {
        if self.pool.find_batch(&batch.digest()).is_none() {
            self.pool_batch(sender, batch, environment);
        }
    }

    fn pool_batch(&mut self, sender: NodeId, batch: Arc<Batch>, environment: &mut Environment) {
        let source = Source::new(sender, &batch, &self.config.committee);
        for evicted in self.pool.insert(source, batch, environment.now()) {
            self.report_discard(evicted, Vec::new(), &mut environment.outbox);
        }
    }

    /// Makes the offered batches proposable again, if they were retired and are useful. The state does
    /// not show that a batch of control records is committed, so a node that has restarted may keep
    /// offering one. Only the leader reopens that, to commit it again.
    pub fn reopen_batches(
        &mut self,
        peer: NodeId,
        digests: &[Digest],
        is_proposing: bool,
        chain: &Chain,
        environment: &mut Environment,
    ) {
        for digest in digests.iter().take(MAX_LISTED_DIGESTS) {
            if self.pool.find_uncommitted(digest).is_none()
                && let Some(batch) = self.pool.find_batch(digest)
                && (is_proposing || !batch.submissions().is_empty())
                && self.measurement_budget.try_charge(peer, batch, environment.now())
                && chain.state().measure_batch(batch, chain.get_skip_rule()).0.is_useful()
            {
                self.pool_batch(peer, batch.clone(), environment);
            }
        }
    }

    /// The leader's uncommitted blocks have made the batch useless. An own batch stays until they commit,
    /// because the ingress knows only commits, and would batch its submissions again at once.
    pub fn discard_unproposable_batch(&mut self, digest: &Digest) {
        let own_source = Source::from_origin(self.config.node_id);
        if self.pool.find_uncommitted(digest).is_some_and(|pooled| pooled.source != own_source) {
            self.pool.remove(digest);
        }
    }

    fn discard_batch(&mut self, digest: &Digest, skips: BatchSkips, outbox: &mut Outbox) {
        if let Some(pooled) = self.pool.remove(digest) {
            self.report_discard(pooled, skips.key_indexes, outbox);
        }
    }

    fn report_discard(
        &self,
        pooled: PooledBatch,
        key_skip_indexes: Vec<usize>,
        outbox: &mut Outbox,
    ) {
        if pooled.source == Source::from_origin(self.config.node_id) {
            outbox.push(Output::DiscardBatch(DiscardedBatch {
                batch: pooled.batch,
                key_skip_indexes,
            }));
        }
    }

    /// A peer that was disconnected may have missed this node's batches.
    pub fn handle_connection(&self, peer: NodeId, environment: &mut Environment) {
        send_offers(
            peer,
            self.pool.iter_source(Source::from_origin(self.config.node_id)),
            environment,
        );
    }

    /// Fetches the offered batches that this node lacks, and returns the uncommitted ones that it has.
    pub fn handle_offer(&mut self, peer: NodeId, mut digests: Vec<Digest>) -> Vec<Arc<Batch>> {
        digests.truncate(MAX_LISTED_DIGESTS);
        let held = digests.iter().filter_map(|digest| self.pool.find_uncommitted(digest));
        let held = held.map(|pooled| pooled.batch.clone()).collect();
        // A node that lags offers batches that have long been committed, and could not serve them to all.
        // It repeats the offer of one that it still needs.
        digests.retain(|it| self.pool.find_batch(it).is_none() && !self.pool.take_expired(it));
        digests.into_iter().for_each(|digest| self.batch_requests.queue_offer(peer, digest));
        held
    }

    /// Call it after the commit's output, so that the ingress sees the commit before any discard.
    pub fn apply_commit(&mut self, commit: &Commit, chain: &Chain, environment: &mut Environment) {
        for block in &commit.blocks {
            let digests = block.full_block.block.batch_digests.iter();
            self.batch_requests.link.record_needed_batches(digests, &mut self.pool);
            self.pool.retire_batches(&block.full_block.batches);
        }
        let own_source = Source::from_origin(self.config.node_id);
        self.discard_useless_batches(own_source, Duration::ZERO, chain, environment);
    }

    /// Discards the oldest batches of `source` that no block may have (S2, C8), and returns the next one
    /// if it is useful. A peer's batch with a gap waits `gap_timeout` for its predecessor.
    fn discard_useless_batches(
        &mut self,
        source: Source,
        gap_timeout: Duration,
        chain: &Chain,
        environment: &mut Environment,
    ) -> Option<(PooledBatch, BatchEffect)> {
        // Each predecessor of an own submission is committed or in an earlier own batch.
        let is_own = source == Source::from_origin(self.config.node_id);
        loop {
            let oldest = self.pool.iter_source(source).next()?;
            let ((effect, skips), digest) = (
                chain.state().measure_batch(&oldest.batch, chain.get_skip_rule()),
                oldest.batch.digest(),
            );
            let age = environment.now() - oldest.arrived_at;
            if effect.is_useful() {
                return Some((oldest.clone(), effect));
            }
            if !is_own && effect.has_gap && age < gap_timeout {
                return None;
            }
            match !is_own && chain.is_batch_awaited(&digest) {
                true => self.pool.retire_batches(&[Arc::clone(&oldest.batch)]),
                false => self.discard_batch(&digest, skips, &mut environment.outbox),
            }
        }
    }

    /// A node offers its peers' batches one at a time, so the rejoin records that a faulty peer has sent
    /// during an outage would cause blocks for long afterward. A peer's newer record replaces its older ones.
    fn retire_superseded_records(&mut self, source: Source, now: Timestamp) {
        if source == Source::from_origin(self.config.node_id) {
            return;
        }
        let batches: Vec<_> = (self.pool.iter_source(source).take(MAX_SCANNED_BATCHES))
            .take_while(|pooled| now >= pooled.arrived_at + self.config.settings.max_view_timeout)
            .filter(|pooled| has_only_rejoin_records(&pooled.batch))
            .map(|pooled| pooled.batch.clone())
            .collect();
        self.pool
            .retire_batches(&batches[..batches.len().saturating_sub(MAX_STALE_REJOIN_BATCHES)]);
    }

    /// V1: discards the batches that are of no use, and offers those that have waited for `timeout`.
    pub fn scan_pool(
        &mut self,
        timeout: Duration,
        is_behind: bool,
        chain: &Chain,
        environment: &mut Environment,
    ) {
        let (now, interval) = (environment.now(), self.config.settings.heartbeat_interval);
        self.is_behind = is_behind;
        if !environment.timers.is_due(Timer::StaleScan, self.scanned_at + interval) {
            return;
        }
        if is_behind {
            self.oldest_batch_at = None;
            return;
        }
        self.scanned_at = now;
        let sources: Vec<_> = self.pool.iter_sources().collect();
        sources.iter().for_each(|source| self.retire_superseded_records(*source, now));
        let find_oldest =
            |source| self.discard_useless_batches(source, timeout, chain, environment);
        let oldest: Vec<_> = sources.into_iter().filter_map(find_oldest).collect();
        let with_entries =
            oldest.iter().filter(|(pooled, _)| !pooled.batch.submissions().is_empty());
        self.oldest_batch_at = with_entries.map(|(pooled, _)| pooled.arrived_at).min();
        self.stale_batches.offer_batches(&oldest, timeout, chain, &self.config, environment);
        // The leader owes the commit of an offered batch, so its sender is not flooding the link.
        let offered = self.stale_batches.iter_offered_digests();
        self.batch_requests.link.record_needed_batches(offered, &mut self.pool);
        if !oldest.is_empty() {
            self.stale_batches.offer_backlogs(
                &self.pool,
                timeout,
                chain,
                &self.config,
                environment,
            );
        }
    }

    /// V1: when this node first offered the batch that has waited longest.
    pub fn find_oldest_offer_time(&self) -> Option<Timestamp> {
        self.stale_batches.find_oldest_offer_time().filter(|_| !self.is_behind)
    }

    /// V1: since when the leader has owed the commit of an offered batch, which a quorum holds.
    pub fn find_oldest_confirmed_time(&self) -> Option<Timestamp> {
        self.stale_batches.find_oldest_confirmed_time().filter(|_| !self.is_behind)
    }

    /// V1: tells `peer` that this node holds the last batch of its offer. While its link is saturated, it
    /// may lack the other batches of that block, which a new leader would not change.
    pub fn confirm_offer(&self, peer: NodeId, digests: &[Digest], environment: &mut Environment) {
        let held = digests.last().filter(|digest| self.pool.find_batch(digest).is_some());
        if let Some(digest) = held
            && self.config.is_voter
            && !self.is_waiting_for_link(environment.now())
        {
            environment.outbox.send(peer, Message::HaveBatches(vec![*digest]));
        }
    }

    /// The quorum includes this node, so a saturated link keeps it from confirming its own offers too.
    pub fn record_holder(&mut self, voter_id: NodeId, digests: &[Digest], now: Timestamp) {
        if !self.is_waiting_for_link(now) {
            self.stale_batches.record_holder(voter_id, digests, &self.config, now);
            self.sampler.record_holder(voter_id, digests, &self.config, now);
        }
    }

    /// V1: offers a peer's batch in order to time the leader, unless this node has its own.
    pub fn start_sample(&mut self, chain: &Chain, environment: &mut Environment) {
        // The search reads the waiting submissions, and during a stall more offers would only add copies.
        if self.scanned_at == environment.now() && self.find_oldest_offer_time().is_none() {
            self.sampler.start_sample(&self.pool, chain, &self.config, environment);
        }
    }

    /// Takes each committed block.
    pub fn finish_sample(&mut self, block: &Block) -> Option<SampleTimes> {
        self.sampler.finish_sample(block)
    }

    /// Takes each proposal of the current view. Returns when this node sent its oldest own batch in `block`.
    pub fn record_proposed_batches(&mut self, block: &Block, now: Timestamp) -> Option<Timestamp> {
        self.sampler.record_proposal(block, now);
        let own_source = Source::from_origin(self.config.node_id);
        let pooled = block.batch_digests.iter().filter_map(|it| self.pool.find_uncommitted(it));
        pooled.filter(|pooled| pooled.source == own_source).map(|own| own.arrived_at).min()
    }

    /// More nodes than can be faulty have voted for `block`, which this node lacks.
    pub fn record_voted_block(&mut self, block: BlockId, voter_id: NodeId) {
        self.fetcher.record_voted_block(block, voter_id);
    }

    /// Notes the latest block that the leader of the current view has announced.
    pub fn record_proposal(&mut self, block: BlockId) {
        self.fetcher.record_proposal(block);
    }

    /// Where followers fetch the batches of this node's proposal first. The leader of a large cluster
    /// could not serve the whole group of a failed relay.
    pub fn list_origins(&self, block: &Block) -> Vec<NodeId> {
        let find_origin = |digest| Some(self.pool.find_batch(digest)?.header().origin);
        match self.config.settings.vote_routing {
            VoteRouting::All => Vec::new(),
            VoteRouting::Leader => block.batch_digests.iter().map_while(find_origin).collect(),
        }
    }

    pub fn is_block_requested(&self, key: BlockKey) -> bool {
        self.fetcher.is_block_requested(key)
    }

    pub fn request_missing_data(
        &mut self,
        demand: &Demand,
        chain: &Chain,
        environment: &mut Environment,
    ) {
        let Self { config, pool, fetcher, batch_requests, .. } = self;
        batch_requests.expire_requests(pool, environment);
        fetcher.request_missing_data(demand, config, chain, pool, batch_requests, environment);
        batch_requests.request_offered_batches(pool, environment);
        // The search runs once per scan.
        if config.settings.vote_routing != VoteRouting::All && self.scanned_at == environment.now()
        {
            let timeout = (demand.commit_latency / 2).min(config.settings.get_max_fetch_delay());
            let timeout = timeout.max(config.settings.fetch_delay);
            let losses = batch_requests.duplicates.take_lost_batches(timeout, environment.now());
            for (origin, digest) in losses {
                environment.outbox.send(origin, Message::LostBatch(digest));
            }
        }
    }
}
