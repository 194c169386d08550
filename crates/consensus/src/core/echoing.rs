//! The echo round (S8). It needs no batch, validation or write, so it runs while the log is written.

use std::collections::VecDeque;
use std::sync::Arc;

use nuvale_enclave::Request;
use nuvale_types::limits::PIPELINE_WINDOW;
use nuvale_types::{
    Block, BlockId, Height, Lock, NodeId, NodeSignature, Signature, Statement, VerifiedCertificate,
    VerifyError,
};

use super::locks::Validity;
use super::voting::{MAX_HEADERS_PER_REQUEST, MAX_QUEUED_VOTES, MAX_VOTES_PER_REQUEST};
use super::{Core, SigningPermission, get_key, get_parent_key};
use crate::output::Outbox;
use crate::time::{ClockRange, is_near_clock};
use crate::{Timestamp, Vote};

#[derive(Clone, Debug)]
struct QueuedEcho {
    block: Arc<Block>,
    /// B4: the echo waits until that height is certified.
    stale_height: Height,
}

/// The chain that this node echoes in one view.
#[derive(Clone, Debug, Default)]
pub(super) struct EchoQueue {
    /// The last block that was queued in this view.
    tip: Option<BlockId>,
    /// B4: the height of the last queued block that is ahead or has a stale leaf, or 0.
    stale_height: Height,
    queued: VecDeque<QueuedEcho>,
    /// The blocks whose echoes the request in flight asks for.
    requested: Vec<Arc<Block>>,
    has_requested: bool,
    /// The enclave has restarted in this view (E4), or the queue has overflowed.
    has_ended: bool,
}

impl EchoQueue {
    /// Returns whether the refused request was for echoes of this view.
    pub fn handle_refusal(&mut self) -> bool {
        self.has_ended |= !self.requested.is_empty();
        !std::mem::take(&mut self.requested).is_empty()
    }

    fn push_block(&mut self, id: BlockId, block: Arc<Block>) {
        if self.queued.len() == MAX_QUEUED_VOTES {
            // The enclave needs every header since its last echo.
            self.has_ended = self.has_requested;
            self.queued.pop_front();
        }
        self.tip = Some(id);
        self.queued.push_back(QueuedEcho { block, stale_height: self.stale_height });
    }
}

impl Core {
    /// Whether this node needs locks, which only a voter does.
    fn is_collecting_echoes(&self, block: BlockId) -> bool {
        self.config.committee.has_echo_round()
            && self.config.is_voter
            && self.is_collecting_votes(block)
    }

    /// The leader's proposals are its echoes.
    fn is_echoing(&self) -> bool {
        self.config.committee.has_echo_round()
            && self.config.is_voter
            && !self.is_leader()
            && !self.view.echo_queue.has_ended
    }

    /// Queues the echo of a validated block of the current view, unless it was queued on arrival. It was
    /// not if this node has missed the view's base, or if the header's time is far from the clock.
    pub(super) fn queue_validated_echo(
        &mut self,
        (id, block): (BlockId, &Arc<Block>),
        stale_height: Height,
        clock: ClockRange,
    ) {
        let tip = self.view.echo_queue.tip;
        if self.is_echoing() && tip.is_none_or(|tip| get_key(tip) == get_parent_key(&block.header))
        {
            self.view.echo_queue.stale_height = stale_height;
            self.view.echo_queue.push_block(id, block.clone());
            self.queue_pending_echoes(clock);
        }
    }

    /// Queues the echoes of the proposals that extend the last echo or the base, and are not validated yet.
    /// A block that needs this node's vote is within `PIPELINE_WINDOW` of one that this node has voted for.
    pub fn queue_pending_echoes(&mut self, clock: ClockRange) {
        while self.is_echoing()
            && let Some(parent) = self.view.echo_queue.tip.map(get_key).or(self.view.change.base)
            && let Some(child) = self.chain.find_pending_child(parent, self.view.number)
            && child.id.height.0 <= self.chain.get_top_height().0 + PIPELINE_WINDOW
            && is_near_clock(child.block.header.timestamp_ms, clock)
        {
            self.view.echo_queue.push_block(child.id, child.block.clone());
        }
    }

    pub fn request_echoes(&mut self, permission: SigningPermission, outbox: &mut Outbox) {
        let certified_height = self.chain.get_certified_height();
        let is_ready = |echo: &&QueuedEcho| echo.stale_height <= certified_height;
        let queued = self.view.echo_queue.queued.iter().take(MAX_HEADERS_PER_REQUEST);
        let ready_count = queued.take_while(is_ready).count();
        if ready_count == 0 || !self.is_echoing() || !self.can_request_proposal(permission) {
            return;
        }
        let queue = &mut self.view.echo_queue;
        let mut blocks: Vec<_> = queue.queued.drain(..ready_count).map(|it| it.block).collect();
        let headers = blocks.iter().map(|block| block.header).collect();
        // While catching up, a node signs only to move its enclave's chain.
        let uncertified = blocks.iter().filter(|block| block.header.height > certified_height);
        let echo_count = uncertified.count().clamp(1, MAX_VOTES_PER_REQUEST);
        (queue.requested, queue.has_requested) = (blocks.split_off(ready_count - echo_count), true);
        let request = Request::Echo { headers, echo_count: echo_count as u32 };
        self.enclave.send_proposal_request(request, outbox);
    }

    /// Returns the echoes of the current view among the enclave's `statements`.
    pub(super) fn build_echoes(&mut self, statements: &[(Statement, Signature)]) -> Vec<Vote> {
        let requested = std::mem::take(&mut self.view.echo_queue.requested);
        let build_echo = |(&(statement, signature), block): (&(Statement, _), Arc<Block>)| {
            let proposal_signature = block.proposal_signature;
            statement.find_block().map(|block| Vote { block, signature, proposal_signature })
        };
        let echoes = statements.iter().zip(requested).filter_map(build_echo);
        echoes.filter(|echo| self.may_complete_certificate(echo.block)).collect()
    }

    /// Returns the locks that the echoes of `sender` complete.
    pub fn insert_echoes(
        &mut self,
        sender: NodeId,
        echoes: &[Vote],
        now: Timestamp,
    ) -> Result<Vec<Arc<Lock>>, VerifyError> {
        VerifyError::check_limit("the echo count", echoes.len(), MAX_VOTES_PER_REQUEST)?;
        self.config.committee.get_voter(sender)?;
        let validity =
            if sender == self.config.node_id { Validity::Valid } else { Validity::Unknown };
        let insert_echo = |&Vote { block, signature, .. }: &Vote| {
            self.insert_echo((block, NodeSignature { node_id: sender, signature }), validity, now)
        };
        Ok(echoes.iter().filter_map(insert_echo).collect())
    }

    /// Counts a verified proposal as its leader's echo, and returns the lock that this completes.
    pub fn insert_proposal_echo(
        &mut self,
        id: BlockId,
        signature: Signature,
        now: Timestamp,
    ) -> Option<Arc<Lock>> {
        let node_id = self.config.committee.get_leader(id.view);
        self.insert_echo((id, NodeSignature { node_id, signature }), Validity::Valid, now)
    }

    fn insert_echo(
        &mut self,
        echo: (BlockId, NodeSignature),
        validity: Validity,
        now: Timestamp,
    ) -> Option<Arc<Lock>> {
        self.is_collecting_echoes(echo.0).then_some(())?;
        let lock = self.locks.insert_echo(echo, validity, &self.config.committee)?;
        self.attach_lock(&lock, now);
        Some(lock)
    }

    /// Verifies a peer's lock, unless this node has one on that block.
    pub fn insert_lock(&mut self, lock: Arc<Lock>, now: Timestamp) -> Result<(), VerifyError> {
        if self.lacks_lock(lock.block) {
            lock.verify(&self.config.committee)?;
            self.attach_lock(&lock, now);
            self.locks.insert_lock(lock);
        }
        Ok(())
    }

    /// Lets a node that has missed the echoes, as when it catches up, vote for the certificate's header.
    pub fn insert_certificate_lock(&mut self, certificate: &VerifiedCertificate, now: Timestamp) {
        if self.config.committee.has_echo_round()
            && self.lacks_lock(certificate.header.compute_id())
            && let Some(lock) = Lock::from_certificate(certificate, &self.config.committee)
        {
            let lock = self.locks.insert_lock(Arc::new(lock));
            self.attach_lock(&lock, now);
        }
    }

    fn lacks_lock(&self, block: BlockId) -> bool {
        self.is_collecting_echoes(block) && self.locks.find_lock(block).is_none()
    }

    /// The highest lock of the current view, unless a certificate commits its block.
    pub fn find_uncertified_lock(&self) -> Option<&Arc<Lock>> {
        let lock = self.locks.find_highest_lock(self.view.number);
        lock.filter(|lock| lock.block.height > self.chain.get_certified_height())
    }
}
