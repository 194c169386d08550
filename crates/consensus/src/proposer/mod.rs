//! Proposes the blocks of one view (S1, S5, S6).

mod reorder;
mod selection;
mod withholding;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use nuvale_types::limits::PIPELINE_WINDOW;
use nuvale_types::{
    Batch, Block, BlockId, BlockRef, CommitPath, Digest, FORMAT_VERSION, Header, Height,
    Justification, NodeId, Signature, View,
};

use self::selection::BatchSelector;
use crate::availability::Pool;
use crate::core::{Chain, VoteCollector, get_ref_key};
use crate::environment::Environment;
use crate::epoch_config::EpochConfig;
use crate::timers::Timer;
use crate::{Message, Timestamp, VoteRouting, stretch_interval};

/// While blocks commit in one round, `prepared` advances only this often. That saves the space of a
/// certificate in most blocks, and keeps reports short.
const MAX_PREPARED_LAG: u64 = 16;

/// What the proposer reads of the other components.
pub(crate) struct ProposerInputs<'a> {
    pub chain: &'a Chain,
    pub votes: &'a mut VoteCollector,
    pub pool: &'a Pool,
    pub commit_latency: Duration,
    pub view_timeout: Duration,
}

#[derive(Clone, Debug)]
pub(crate) struct Proposer {
    config: EpochConfig,
    view: View,
    /// The last signed proposal, or the base.
    tip: BlockRef,
    /// The `prepared` block of `tip`, or the base.
    prepared: BlockRef,
    /// Taken by the view's first block.
    view_certificate: Option<Justification>,
    /// The proposals above `prepared`, lowest first.
    unprepared: VecDeque<BlockRef>,
    /// The height of the last proposal that has a batch.
    content_height: Height,
    /// The block that the enclave is signing.
    unsigned: Option<Block>,
    proposed_at: Timestamp,
    heartbeat_at: Timestamp,
    /// The view and committed height of the newest certificate that was sent to all nodes.
    announced: (View, Height),
    selector: BatchSelector,
}

impl Proposer {
    pub fn new(
        config: EpochConfig,
        view: View,
        (base, view_certificate): (BlockRef, Justification),
        chain: &Chain,
        now: Timestamp,
    ) -> Self {
        Self {
            config,
            view,
            tip: base,
            prepared: base,
            view_certificate: Some(view_certificate),
            unprepared: VecDeque::new(),
            content_height: Height(0),
            unsigned: None,
            proposed_at: Timestamp::ZERO,
            heartbeat_at: now,
            announced: Default::default(),
            selector: BatchSelector::new(chain.iter_uncommitted(get_ref_key(base))),
        }
    }

    /// Returns the next header for the enclave to sign, if a block is due.
    pub fn poll_proposal(
        &mut self,
        inputs: ProposerInputs,
        environment: &mut Environment,
    ) -> Option<Header> {
        let interval = stretch_interval(self.config.settings.block_interval, inputs.commit_latency);
        if !self.has_pipeline_capacity(inputs.chain, inputs.votes)
            || !environment.timers.is_due(Timer::Proposal, self.proposed_at + interval)
        {
            return None;
        }
        let block = self.build_block(inputs, environment.now())?;
        self.proposed_at = environment.now();
        Some(self.unsigned.insert(block).header)
    }

    /// Returns the block, if it is the one that this proposer is waiting for.
    pub fn attach_signature(
        &mut self,
        id: BlockId,
        proposal_signature: Signature,
    ) -> Option<Arc<Block>> {
        let unsigned = self.unsigned.take_if(|block| block.header.compute_id() == id)?;
        self.tip = unsigned.header.compute_ref();
        self.unprepared.push_back(self.tip);
        if !unsigned.batch_digests.is_empty() {
            self.content_height = id.height;
        }
        Some(Arc::new(Block { proposal_signature, ..unsigned }))
    }

    pub fn is_awaiting_signature(&self) -> bool {
        self.unsigned.is_some()
    }

    /// Sends the leader's messages other than proposals.
    pub fn send_announcements(&mut self, inputs: ProposerInputs, environment: &mut Environment) {
        self.selector.withholding.query_holders(&self.config, inputs.pool, environment);
        self.announce_certificate(&inputs, environment);
        self.send_heartbeat(&inputs, environment);
    }

    pub fn record_fetch(&mut self, batch: &Batch, fetcher: NodeId, now: Timestamp) {
        self.selector.withholding.record_fetch(
            batch,
            fetcher,
            self.config.quorums().max_faulty,
            now,
        );
    }

    pub fn record_holder(&mut self, holder: NodeId, digests: &[Digest], pool: &Pool) {
        self.selector.withholding.record_holder(holder, digests, &self.config, pool);
    }

    fn get_proposal_id(&self, block: BlockRef) -> BlockId {
        BlockId { view: self.view, height: block.height, digest: block.digest }
    }

    /// The index in `unprepared` of the highest proposal with at least `threshold` votes.
    fn find_highest_with_votes(&self, votes: &VoteCollector, threshold: usize) -> Option<usize> {
        self.unprepared
            .iter()
            .rposition(|block| votes.count_votes(self.get_proposal_id(*block)) >= threshold)
    }

    /// S6: the leader paces itself on majorities, not on certificates. If it alone receives the votes,
    /// it waits for a quorum instead, so that each proposal brings the others a new certificate.
    fn has_pipeline_capacity(&self, chain: &Chain, votes: &VoteCollector) -> bool {
        let threshold = match self.config.settings.vote_routing {
            VoteRouting::All => self.config.quorums().majority,
            VoteRouting::Leader => self.config.quorums().quorum,
        };
        let replicated = self.find_highest_with_votes(votes, threshold);
        let unreplicated_count = self.unprepared.len() - replicated.map_or(0, |index| index + 1);
        chain.find_extendable(get_ref_key(self.tip)).is_some()
            && (unreplicated_count as u64) < self.config.settings.pipeline_depth
    }

    /// The highest proposal with a quorum of votes, if the next block should carry its certificate.
    fn find_next_prepared(&self, chain: &Chain, votes: &VoteCollector) -> Option<BlockRef> {
        let block =
            self.unprepared[self.find_highest_with_votes(votes, self.config.quorums().quorum)?];
        let is_needed = block.height > chain.committed_height()
            || self.unprepared.len() as u64 >= MAX_PREPARED_LAG
            || self.config.settings.vote_routing == VoteRouting::Leader;
        is_needed.then_some(block)
    }

    /// Makes `block` the prepared one, if a quorum of its votes is valid, and returns those votes.
    fn advance_prepared(
        &mut self,
        block: BlockRef,
        votes: &mut VoteCollector,
    ) -> Option<Justification> {
        let (id, quorum) = (self.get_proposal_id(block), self.config.quorums().quorum);
        let votes = votes.collect_verified(id, quorum, &self.config.committee)?;
        self.prepared = block;
        self.unprepared.retain(|proposal| proposal.height > block.height);
        Some(Justification::Votes(votes))
    }

    fn build_block(&mut self, inputs: ProposerInputs, now: Timestamp) -> Option<Block> {
        let ProposerInputs { chain, votes, pool, view_timeout, .. } = inputs;
        let next_prepared = self.find_next_prepared(chain, votes);
        // S5: an empty block carries the certificate that uncommitted entries wait for.
        let must_carry = next_prepared.is_some_and(|block| block.height > chain.committed_height())
            && self.content_height > self.prepared.height.max(chain.committed_height());
        if !must_carry
            && self.view_certificate.is_none()
            && !self.has_proposable_batch(chain, pool, now)
        {
            return None;
        }
        let view_certificate = self.view_certificate.take();
        let justification = next_prepared
            .and_then(|block| self.advance_prepared(block, votes))
            .or(view_certificate);
        if self.unprepared.len() as u64 >= PIPELINE_WINDOW {
            return None;
        }
        // A lost predecessor is sent again after one view timeout (V1).
        let hold_deadline = now + view_timeout * 3 / 2;
        let batches = match self.is_sealed(chain) {
            true => Vec::new(),
            false => self.selector.take_batches(pool, chain.state(), hold_deadline, now),
        };
        if batches.is_empty() && justification.is_none() {
            return None;
        }
        let batch_digests: Vec<_> = batches.iter().map(|batch| batch.digest()).collect();
        let header = Header {
            format_version: FORMAT_VERSION,
            ledger_id: self.config.committee.ledger_id(),
            epoch: self.config.epoch(),
            view: self.view,
            height: self.tip.height.next(),
            parent: self.tip.digest,
            batch_list_digest: Header::hash_batch_list(&batch_digests),
            checkpoint: chain.execute(get_ref_key(self.tip), &batches).checkpoint,
            prepared: self.prepared,
            timestamp_ms: now.as_millis() as u64,
        };
        Some(Block { header, batch_digests, proposal_signature: Signature::ZERO, justification })
    }

    /// C2: nothing follows a configuration record in its epoch.
    fn is_sealed(&self, chain: &Chain) -> bool {
        chain
            .iter_uncommitted(get_ref_key(self.tip))
            .next()
            .is_some_and(|tip| tip.execution.seal.is_some())
    }

    fn has_proposable_batch(&self, chain: &Chain, pool: &Pool, now: Timestamp) -> bool {
        self.selector.has_batch(pool, chain.state().streams(), now) && !self.is_sealed(chain)
    }

    /// Sends a new certificate to the nodes that receive no votes, unless a proposal carries it.
    fn announce_certificate(&mut self, inputs: &ProposerInputs, environment: &mut Environment) {
        let Some(certificate) = inputs.chain.highest_certificate() else { return };
        let certified = (certificate.header.view, certificate.committed_block().height);
        if self.config.settings.vote_routing == VoteRouting::All || certified <= self.announced {
            return;
        }
        let is_carried = self.prepared.height >= certificate.header.height
            || self.has_proposable_batch(inputs.chain, inputs.pool, environment.now());
        if certificate.path() == CommitPath::OneRound || !is_carried {
            self.announced = certified;
            environment.outbox.broadcast(Message::Certificate(certificate.as_shared().clone()));
        }
    }

    /// S5. While proposals carry the certificates of a large cluster, heartbeats omit them.
    fn send_heartbeat(&mut self, inputs: &ProposerInputs, environment: &mut Environment) {
        let interval = self.config.settings.heartbeat_interval;
        if !environment.timers.is_due(Timer::Heartbeat, self.heartbeat_at + interval) {
            return;
        }
        self.heartbeat_at = environment.now();
        let has_certificate = self.config.settings.vote_routing == VoteRouting::All
            || environment.now() >= self.proposed_at + interval;
        let certificate = inputs.chain.highest_certificate().filter(|_| has_certificate);
        let certificate = certificate.map(|known| known.as_shared().clone());
        let proposal = self.get_proposal_id(self.tip);
        let needs_votes = inputs.votes.count_votes(proposal) < self.config.quorums().quorum;
        environment.outbox.broadcast(Message::Heartbeat { proposal, needs_votes, certificate });
    }
}
