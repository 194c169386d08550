//! Every start assumes that the disk may be old or empty (R1 to R4).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use nuvale_enclave::Counter;
use nuvale_execution::Commit;
use nuvale_types::{
    Batch, Certificate, ControlRecord, Digest, Epoch, Height, NodeId, RejoinRecord,
    SignedStatement, Statement, VerifiedBatch, VerifyError, View,
};

use super::Replica;
use crate::timers::Timer;
use crate::{Message, NodeState, Output, Recipients, Timestamp};

/// R3: a node's rejoin records end at most one view per this interval...
const REJOIN_INTERVAL_PER_NODE: Duration = Duration::from_millis(500);
/// ...and all nodes' records together at most one per this interval.
const REJOIN_INTERVAL: Duration = Duration::from_millis(100);
const MAX_STATEMENTS_PER_REPLY: usize = 4;

#[derive(Clone, Debug)]
enum Phase {
    /// R1: waits for replies from a quorum, itself included.
    Polling {
        repliers: BTreeSet<NodeId>,
        sent_at: Timestamp,
    },
    /// R1: fetches the ledger up to the highest certificate in the replies.
    CatchingUp {
        height: Height,
    },
    /// R3: waits for its rejoin record to commit, then for a vote in `lowest_view` or later.
    Rejoining {
        resume_at: Timestamp,
        lowest_view: Option<View>,
    },
    Rejoined,
}

#[derive(Clone, Debug)]
pub(super) struct Recovery {
    phase: Phase,
    /// Identifies this start in recovery requests and rejoin records.
    nonce: Digest,
    /// R2: the enclave must record lost state before it signs again.
    pub must_declare_loss: bool,
    has_voted: bool,
    /// Whether the ledger is known to be current enough to serve clients.
    is_serving: bool,
    /// Whether the view of this node's first vote, or a later one, has committed.
    is_active: bool,
    record_sent_at: Timestamp,

    /// When each peer's rejoin record last took effect.
    peer_rejoin_times: BTreeMap<NodeId, Timestamp>,
    /// The view that a committed rejoin record ends.
    ending_view: Option<View>,
    view_ended_at: Timestamp,
}

impl Recovery {
    pub fn new(nonce: Digest) -> Self {
        Self {
            phase: Phase::Polling { repliers: BTreeSet::new(), sent_at: Timestamp::ZERO },
            nonce,
            must_declare_loss: false,
            has_voted: false,
            is_serving: false,
            is_active: false,
            record_sent_at: Timestamp::ZERO,
            peer_rejoin_times: BTreeMap::new(),
            ending_view: None,
            view_ended_at: Timestamp::ZERO,
        }
    }

    pub fn restart(&mut self) {
        *self = Self::new(Digest::hash_parts(&[&self.nonce.0]));
    }

    pub fn may_sign_in(&self, view: View) -> bool {
        match self.phase {
            Phase::Polling { .. } | Phase::CatchingUp { .. } => false,
            Phase::Rejoining { lowest_view, .. } => {
                lowest_view.is_some_and(|lowest| view >= lowest)
            }
            Phase::Rejoined => true,
        }
    }

    /// R3: whether the node has voted since its rejoin record, or resumed from its own counter.
    pub fn has_rejoined(&self) -> bool {
        matches!(self.phase, Phase::Rejoined)
    }

    pub fn record_vote(&mut self) {
        (self.phase, self.has_voted, self.must_declare_loss) = (Phase::Rejoined, true, false);
    }

    /// Makes the node send rejoin records until it votes again.
    pub fn request_new_view(&mut self) {
        self.has_voted = false;
    }
}

/// R2: whether an enclave with `counter` cannot have signed `statement` in `epoch`.
fn is_beyond_counter(statement: &Statement, epoch: Epoch, counter: &Counter) -> bool {
    let (signed_view, counter_view) = ((epoch, statement.view()), (counter.epoch, counter.view));
    match *statement {
        Statement::Vote(vote) if epoch == counter.epoch => counter.last_vote.is_none_or(|last| {
            last.block != vote && (last.block.view, last.block.height) <= (vote.view, vote.height)
        }),
        Statement::Report { .. } if signed_view == counter_view => {
            counter.report != Some(*statement)
        }
        Statement::ViewStart { .. } if signed_view == counter_view => {
            counter.view_start != Some(*statement)
        }
        _ => signed_view > counter_view,
    }
}

impl Replica {
    pub(super) fn get_node_state(&self) -> NodeState {
        match self.recovery {
            Recovery { is_serving: false, .. } => NodeState::CatchingUp,
            _ if !self.config.is_voter => NodeState::Standby,
            Recovery { is_active: true, .. } => NodeState::Active,
            _ => NodeState::Rejoining,
        }
    }

    pub(super) fn advance_recovery(&mut self) {
        match self.recovery.phase {
            Phase::Polling { .. } => self.advance_polling(),
            Phase::CatchingUp { height } => self.advance_catch_up(height),
            Phase::Rejoining { resume_at, .. } => self.advance_rejoin(resume_at),
            Phase::Rejoined => {}
        }
        if matches!(self.recovery.phase, Phase::Rejoining { .. } | Phase::Rejoined) {
            // After a restart of all nodes, the log's last blocks may be acknowledged and not yet
            // certified again. Clients are not shown the ledger without them.
            self.recovery.is_serving |= self.core.has_committed_in_view()
                && self.core.has_view_started()
                || self.core.chain().iter_validated().next().is_none();
            self.recovery.is_active =
                self.recovery.is_active || self.recovery.has_voted && self.is_view_settled();
            self.send_rejoin_record();
        }
        if let Some(view) = self.recovery.ending_view
            && self
                .environment
                .timers
                .is_due(Timer::RejoinViewEnd, self.recovery.view_ended_at + REJOIN_INTERVAL)
        {
            (self.recovery.ending_view, self.recovery.view_ended_at) =
                (None, self.environment.now());
            if view == self.core.view() {
                self.pacemaker.send_timeout(view, &mut self.environment);
            }
        }
    }

    /// Whether the view has committed, and no rejoin record that this node knows will end it.
    fn is_view_settled(&self) -> bool {
        self.core.has_committed_in_view()
            && self.recovery.ending_view.is_none()
            && self.environment.now() >= self.recovery.view_ended_at + REJOIN_INTERVAL
            && self.find_own_rejoin_batch().is_none()
    }

    fn find_own_rejoin_batch(&self) -> Option<&Arc<Batch>> {
        let is_own = |record: &ControlRecord| matches!(record, ControlRecord::Rejoin(record) if record.nonce == self.recovery.nonce);
        let mut batches = self.availability.pool().iter_from(0).map(|(_, pooled)| &pooled.batch);
        batches.find(|batch| batch.header().control_records.iter().any(is_own))
    }

    fn advance_polling(&mut self) {
        let Phase::Polling { repliers, sent_at } = &mut self.recovery.phase else { return };
        if repliers.len() + 1 >= self.config.committee.quorums().quorum {
            self.recovery.phase =
                Phase::CatchingUp { height: self.core.chain().get_certified_height() };
            self.environment.timers.wake_now();
        } else if self.environment.now() >= *sent_at + self.config.settings.retry_interval {
            *sent_at = self.environment.now();
            for peer in self.environment.peers.iter().collect::<Vec<_>>() {
                self.send_recovery_request(peer);
            }
        }
    }

    pub(super) fn send_recovery_request(&mut self, peer: NodeId) {
        if matches!(&self.recovery.phase, Phase::Polling { repliers, .. } if !repliers.contains(&peer))
        {
            self.environment
                .outbox
                .send(peer, Message::RecoveryRequest { nonce: self.recovery.nonce });
        }
    }

    /// R1: a node replies in every phase, so that a restart of all nodes completes.
    pub(super) fn answer_recovery_request(&mut self, asker: NodeId, nonce: Digest) {
        let certificate =
            self.core.chain().highest_certificate().map(|highest| highest.as_shared().clone());
        let statements = self.witness.get_newest_statements(asker);
        self.environment
            .outbox
            .send(asker, Message::RecoveryReply { nonce, certificate, statements });
    }

    pub(super) fn handle_recovery_reply(
        &mut self,
        sender: NodeId,
        nonce: Digest,
        certificate: Option<Arc<Certificate>>,
        statements: &[SignedStatement],
    ) -> Result<(), VerifyError> {
        VerifyError::check_limit(
            "the statement count",
            statements.len(),
            MAX_STATEMENTS_PER_REPLY,
        )?;
        self.config.committee.get_voter(sender)?;
        if nonce != self.recovery.nonce {
            return Ok(());
        }
        for signed in statements {
            if !self.witness.contains(signed) && signed.verify(&self.config.committee).is_ok() {
                self.observe_statement(*signed, &[]);
            }
        }
        if let Phase::Polling { repliers, .. } = &mut self.recovery.phase {
            repliers.insert(sender);
        }
        certificate.map_or(Ok(()), |certificate| self.handle_certificate(certificate))
    }

    fn advance_catch_up(&mut self, height: Height) {
        let is_current = self.core.chain().committed_height() >= height
            && !self.core.chain().is_far_behind()
            && !self.is_epoch_terminated();
        if is_current && self.core.counter().epoch <= self.config.committee.epoch() {
            let resume_at = self.environment.now() + self.config.settings.rejoin_timeout;
            self.recovery.phase = Phase::Rejoining { resume_at, lowest_view: None };
            self.detect_lost_state();
        }
    }

    /// R2: looks for a statement of this node's enclave, from a peer or the log, that the counter lacks.
    fn detect_lost_state(&mut self) {
        let (epoch, counter) = (self.config.committee.epoch(), self.core.counter());
        let statements = self.witness.get_newest_statements(self.options.node_id);
        if self.config.is_voter
            && statements.iter().any(|signed| is_beyond_counter(&signed.statement, epoch, counter))
        {
            if !self.recovery.must_declare_loss {
                tracing::warn!(
                    "the enclave's counter is older than its signatures: it has lost state"
                );
            }
            self.recovery.must_declare_loss = true;
        }
    }

    /// R3: a node that has not lost state resumes from its own counter after `REJOIN_TIMEOUT`.
    fn advance_rejoin(&mut self, resume_at: Timestamp) {
        if !self.recovery.may_sign_in(self.core.view()) {
            self.detect_lost_state();
        }
        let has_lost_state = self.recovery.must_declare_loss || self.core.counter().has_lost_state;
        if !has_lost_state && self.environment.timers.is_due(Timer::Rejoin, resume_at) {
            self.recovery.phase = Phase::Rejoined;
        }
    }

    /// R3: asks the others to end the view, until this node has voted. A record that is
    /// uncommitted by then is still repeated, because it keeps the node from being active.
    fn send_rejoin_record(&mut self) {
        let due_at = self.recovery.record_sent_at
            + 2 * REJOIN_INTERVAL_PER_NODE
            + self.config.settings.min_view_timeout;
        let is_finished = self.recovery.has_voted && self.recovery.is_active;
        if is_finished
            || !self.config.is_voter
            || !self.environment.timers.is_due(Timer::RejoinRecord, due_at)
        {
            return;
        }
        self.recovery.record_sent_at = self.environment.now();
        let (committee, node_id) = (&self.config.committee, self.options.node_id);
        if let Some(batch) = self.find_own_rejoin_batch().cloned() {
            return self.environment.outbox.push(Output::SendBatch(Recipients::All, batch));
        }
        if self.recovery.has_voted {
            return;
        }
        let record =
            RejoinRecord::sign(committee, node_id, self.recovery.nonce, &self.options.host_key);
        let batch = VerifiedBatch::from_control_record(
            committee,
            node_id,
            self.environment.now().as_micros() as u64,
            ControlRecord::Rejoin(record),
        );
        let batch = batch.expect("a voter's host key signs valid rejoin records");

        self.handle_batch(node_id, batch);
    }

    /// R3: a committed rejoin record ends the view of its commit certificate.
    pub(super) fn handle_committed_rejoins(&mut self, commit: &Commit) {
        let view = commit.certificate.header.view;
        let batches = commit.blocks.iter().flat_map(|block| &block.full_block.batches);
        for record in batches.flat_map(|batch| &batch.header().control_records) {
            let ControlRecord::Rejoin(record) = record else { continue };
            let recovery = &mut self.recovery;
            let rejoined_at = recovery.peer_rejoin_times.entry(record.node_id).or_default();
            if view == self.core.view()
                && self.environment.now() >= *rejoined_at + REJOIN_INTERVAL_PER_NODE
            {
                (*rejoined_at, recovery.ending_view) = (self.environment.now(), Some(view));
            }
            if let Phase::Rejoining { lowest_view: lowest_view @ None, .. } = &mut recovery.phase
                && (record.node_id, record.nonce) == (self.options.node_id, recovery.nonce)
            {
                // R4: it also avoids every view in which a peer has seen it sign.
                let statements = self.witness.get_newest_statements(record.node_id);
                *lowest_view = Some(
                    statements
                        .iter()
                        .map(|signed| signed.statement.view())
                        .fold(view, View::max)
                        .next(),
                );
            }
        }
    }

    pub(super) fn carry_recovery_into_epoch(&mut self) {
        (self.recovery.ending_view, self.recovery.record_sent_at) = (None, self.environment.now());
        match &mut self.recovery.phase {
            Phase::Polling { .. } | Phase::CatchingUp { .. } => self.recovery.restart(),
            Phase::Rejoining { lowest_view, .. } => *lowest_view = lowest_view.map(|_| View(1)),
            Phase::Rejoined => {}
        }
    }
}
