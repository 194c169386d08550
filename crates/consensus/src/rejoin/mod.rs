//! Every start assumes that the disk may be old or empty (R1 to R4).
//!
//! A poll of the peers bounds the views in which the node may have signed, and the commit of a fresh
//! rejoin record shows that its ledger is current.

mod lost_state;
mod poll;
mod record;
#[cfg(test)]
mod tests;
mod witness;

use nuvale_enclave::{Counter, Response};
use nuvale_types::encoding::encode;
use nuvale_types::{
    ControlRecord, Digest, Epoch, Height, NodeId, SignedStatement, Statement, View,
};

use self::lost_state::is_beyond_counter;
use self::poll::Poll;
pub use self::poll::PollReply;
pub use self::record::build_rejoin_nonce;
use self::record::{OwnRecord, ViewEndBudget, get_named_view};
pub use self::witness::CounterWitness;
use crate::environment::ConnectedPeers;
use crate::epoch_config::EpochConfig;
use crate::{NodeState, Timestamp};

/// What the rest of the replica knows at the time of a call.
#[derive(Clone, Copy)]
pub(crate) struct Context<'replica> {
    pub now: Timestamp,
    pub config: &'replica EpochConfig,
    pub view: View,
    pub counter: &'replica Counter,
    /// R2: the epoch of the enclave's newest statement. The statement store outlasts a wipe of the log.
    pub signed_epoch: Epoch,
    pub peers: &'replica ConnectedPeers,
    pub committed_height: Height,
    /// The highest height that is known to be committed.
    pub certified_height: Height,
    /// Whether only pages of committed blocks help the node, or the operators ended its epoch.
    pub is_far_behind: bool,
    /// Whether it lacks a certified block, or has paused its live traffic.
    pub is_lagging: bool,
    pub has_committed_in_view: bool,
    /// Whether more than `f` nodes have timed out for `view` or send probes (V1), so the ledger is not merely idle.
    pub is_view_failing: bool,
    /// Whether the enclave has yet to answer a request for its counter.
    pub is_counter_busy: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Event {
    SendPoll {
        peer: NodeId,
        nonce: Digest,
    },
    /// Sign a rejoin record with `nonce`, and send its batch to all nodes.
    SubmitRecord {
        nonce: Digest,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    /// R1: waits for the replies of `quorum - 1` other voters.
    Polling,
    /// R1: fetches the ledger up to the highest certificate in those replies.
    CatchingUp { height: Height },
    /// R3: signs only above the view bound, and signs no report.
    Waiting { last_commit_at: Timestamp },
    /// R3: trusts its own counter, because the other nodes commit nothing without it.
    Resumed,
    /// R4: has voted above the view bound, or has signed nothing in this epoch.
    Rejoined,
}

#[derive(Clone, Debug)]
pub(crate) struct Rejoin {
    nonces: Nonces,
    phase: Phase,
    poll: Poll,
    /// R3: the view and certified height at which the other nodes are failing, and since when.
    stall: Option<((View, Height), Timestamp)>,
    /// R2: the highest view of a statement of this node's enclave that the counter lacks.
    lost_view: Option<View>,
    /// R4: the highest view in which the node may have signed before this start.
    view_bound: Option<View>,
    has_signed: bool,
    has_voted: bool,
    /// Since when the node has voted after resuming, with a current ledger.
    resumed_voting_at: Option<Timestamp>,
    /// The node asks for new views until it votes above the view bound.
    needs_vote: bool,
    /// The last view of this epoch in which the queue of votes has overflowed.
    overflowed_view: View,
    /// The newest record of this start, in this epoch.
    record: Option<OwnRecord>,
    /// Whether a record of this start has committed. Its block follows every earlier commit.
    is_ledger_current: bool,
    /// Unlike `is_ledger_current`, it outlasts a restart of the enclave alone.
    is_serving: bool,
    is_active: bool,
    /// The highest view that a committed record has ended.
    ended_view: View,
    /// Until then, the end of that view is imminent. It may never come: the other nodes ignore the
    /// record if they commit it in another view, or if their budget for its signer is spent.
    view_end_deadline: Timestamp,
    budget: ViewEndBudget,
}

#[derive(Clone, Copy, Debug)]
struct Nonces {
    seed: Digest,
    drawn_count: u64,
}

impl Nonces {
    fn draw_nonce(&mut self) -> Digest {
        self.drawn_count += 1;
        Digest::hash_parts(&[&self.seed.0, &encode(&self.drawn_count)])
    }
}

impl Rejoin {
    pub fn new(nonce_seed: Digest) -> Self {
        let mut nonces = Nonces { seed: nonce_seed, drawn_count: 0 };
        Self {
            poll: Poll::new(nonces.draw_nonce()),
            nonces,
            phase: Phase::Polling,
            stall: None,
            lost_view: None,
            view_bound: None,
            has_signed: false,
            has_voted: false,
            resumed_voting_at: None,
            needs_vote: true,
            overflowed_view: View(0),
            record: None,
            is_ledger_current: false,
            is_serving: false,
            is_active: false,
            ended_view: View(0),
            view_end_deadline: Timestamp::ZERO,
            budget: ViewEndBudget::default(),
        }
    }

    /// R1: starts again, as after a restart of the enclave. The ledger in memory remains current.
    pub fn restart_signing(&mut self) {
        *self = Self {
            is_serving: self.is_serving,
            ended_view: self.ended_view,
            budget: std::mem::take(&mut self.budget),
            ..Self::new(self.nonces.draw_nonce())
        };
    }

    /// C5: starts again and stops serving, because the operators have replaced the committee.
    pub fn restart(&mut self) {
        self.restart_signing();
        self.is_serving = false;
    }

    /// A node whose record committed before the epoch ended has signed nothing in the next one.
    pub fn enter_epoch(&mut self) {
        if self.is_ledger_current {
            (self.phase, self.lost_view, self.record) = (Phase::Rejoined, None, None);
        } else {
            self.restart_signing();
        }
        (self.ended_view, self.overflowed_view) = (View(0), View(0));
    }

    /// R4: whether the node is known to have signed nothing in `view` or above before this start.
    fn is_above_view_bound(&self, view: View) -> bool {
        match self.phase {
            Phase::Polling | Phase::CatchingUp { .. } => false,
            Phase::Waiting { .. } | Phase::Resumed => {
                self.view_bound.is_some_and(|bound| view > bound)
            }
            Phase::Rejoined => true,
        }
    }

    pub fn may_sign_in(&self, view: View) -> bool {
        self.phase == Phase::Resumed || self.is_above_view_bound(view)
    }

    /// R3: whether the node may attest its last vote in a report, and so can help to replace a leader.
    pub fn may_report(&self) -> bool {
        matches!(self.phase, Phase::Resumed | Phase::Rejoined)
    }

    /// Whether the node knows that it cannot lead `view`. A poll may yet allow it.
    pub fn must_hand_over(&self, view: View) -> bool {
        self.phase != Phase::Polling && !self.may_sign_in(view)
    }

    /// R2: the enclave must record this before it signs again.
    pub fn has_detected_lost_state(&self) -> bool {
        self.lost_view.is_some()
    }

    /// R2: whether the node's record has committed, in an earlier epoch or in one in which the node
    /// has no vote. It must then be able to report without a commit, which may need that report.
    pub fn may_clear_lost_state(&self) -> bool {
        self.is_ledger_current && self.phase == Phase::Rejoined
    }

    fn has_lost_state(&self, context: &Context) -> bool {
        self.has_detected_lost_state() || context.counter.has_lost_state
    }

    fn has_ended_view(&self, view: View) -> bool {
        view <= self.ended_view
    }

    pub fn get_node_state(&self, is_voter: bool, counter: &Counter) -> NodeState {
        if !self.is_serving {
            NodeState::CatchingUp
        } else if counter.has_lost_state || is_voter && !self.is_active {
            NodeState::Rejoining
        } else if is_voter {
            NodeState::Active
        } else {
            NodeState::Standby
        }
    }

    /// R3: whether the node has voted at its view bound since `time`, as when its records end no view.
    pub fn has_resumed_voting_by(&self, time: Timestamp) -> bool {
        self.resumed_voting_at.is_some_and(|since| since <= time)
    }

    /// Makes the node ask for new views until it votes in one above `overflowed_view`.
    pub fn request_new_view(&mut self, overflowed_view: View) {
        (self.needs_vote, self.overflowed_view) = (true, overflowed_view);
    }

    /// `epoch` is the current one.
    pub fn handle_enclave_response(&mut self, epoch: Epoch, response: &Response) {
        if let Response::Signed { epoch: signed_epoch, statements } = response
            && let Some((statement, _)) = statements.last().filter(|_| *signed_epoch == epoch)
        {
            self.record_signature(statement);
        }
    }

    fn record_signature(&mut self, statement: &Statement) {
        self.has_signed = true;
        self.has_voted |= matches!(statement, Statement::Vote(_));
        if let Statement::Vote(block) = statement
            && self.is_above_view_bound(block.view)
        {
            (self.phase, self.lost_view) = (Phase::Rejoined, None);
            self.needs_vote = block.view <= self.overflowed_view;
        }
    }

    /// R1: a node replies in every phase, so that a restart of all nodes completes.
    pub fn answer_poll(&self, context: &Context, nonce: Digest) -> PollReply {
        PollReply::new(context, nonce, !self.is_ledger_current)
    }

    pub fn handle_poll_reply(&mut self, context: &Context, sender: NodeId, reply: PollReply) {
        self.poll.handle_reply(context, sender, reply);
    }

    /// R3: takes the records of each commit that does not end the epoch. Returns the view for which
    /// this node must send a timeout.
    pub fn handle_commit<'commit>(
        &mut self,
        context: &Context,
        records: impl Iterator<Item = &'commit ControlRecord>,
    ) -> Option<View> {
        if let Phase::Waiting { last_commit_at } = &mut self.phase {
            *last_commit_at = context.now;
        }
        let mut timeout_view = None;
        for record in records {
            let ControlRecord::Rejoin(record) = record else { continue };
            if let Some(own) = &mut self.record
                && (record.node_id, record.nonce) == (context.config.node_id, own.nonce)
            {
                (own.is_committed, self.is_ledger_current, self.is_serving) = (true, true, true);
            }
            if get_named_view(record) == context.view
                && !self.has_ended_view(context.view)
                && context.config.committee.get_voter(record.node_id).is_ok()
                && self.budget.try_charge(context, record.node_id)
            {
                self.ended_view = context.view;
                self.view_end_deadline = context.now + context.config.settings.rejoin_timeout;
                // A record never makes its own signer the leader.
                let is_signer_next =
                    context.config.committee.get_leader(context.view.next()) == record.node_id;
                timeout_view =
                    Some(if is_signer_next { context.view.next() } else { context.view });
            }
        }
        timeout_view
    }

    /// `list_own_statements` returns the newest statements of this node's enclave that a peer or the
    /// log has shown. Every timer here is longer than the heartbeat interval, so none sets a deadline.
    pub fn advance(
        &mut self,
        context: &Context,
        list_own_statements: impl FnOnce() -> Vec<SignedStatement>,
    ) -> Vec<Event> {
        let mut events = Vec::new();
        if self.phase != Phase::Rejoined {
            events = self.poll.send_requests(context);
            self.advance_catch_up(context);
        }
        if matches!(self.phase, Phase::Waiting { .. } | Phase::Resumed) {
            self.detect_lost_state(context, list_own_statements());
            self.view_bound = self.find_view_bound(context);
            self.try_resume(context);
        }
        if !matches!(self.phase, Phase::Polling | Phase::CatchingUp { .. }) {
            events.extend(self.submit_record(context));
        }
        let is_voting = self.phase == Phase::Resumed && self.has_voted && self.is_ledger_current;
        self.resumed_voting_at = is_voting.then(|| self.resumed_voting_at.unwrap_or(context.now));
        self.is_active |= self.is_ledger_current
            && !self.needs_vote
            && context.has_committed_in_view
            && !(self.has_ended_view(context.view) && context.now < self.view_end_deadline);
        events
    }

    fn advance_catch_up(&mut self, context: &Context) {
        let progress = (context.view, context.certified_height);
        let stall =
            self.stall.filter(|(stalled, _)| *stalled == progress && context.is_view_failing);
        let stalled_at = stall.map_or(context.now, |(_, stalled_at)| stalled_at);
        self.stall = (context.is_view_failing && self.phase != Phase::Polling)
            .then_some((progress, stalled_at));
        if self.phase == Phase::Polling && self.poll.find_view_bound(context, false).is_some() {
            self.phase = Phase::CatchingUp { height: context.certified_height };
        }
        if let Phase::CatchingUp { height } = self.phase
            && context.committed_height >= height
            && !context.is_far_behind
            && context.counter.epoch <= context.config.epoch()
        {
            self.phase = match context.config.is_voter {
                true => Phase::Waiting { last_commit_at: stalled_at },
                false => Phase::Rejoined,
            };
        }
    }

    /// R2. The host tracks only the view and the last vote of a counter that has moved.
    fn detect_lost_state(&mut self, context: &Context, statements: Vec<SignedStatement>) {
        // The counter has no later epoch than the log, because the node has caught up.
        let lacks_signed_epoch = context.signed_epoch > context.config.epoch();
        let lost_view = statements
            .iter()
            .map(|signed| &signed.statement)
            .filter(|statement| !self.has_signed || matches!(statement, Statement::Vote(_)))
            .filter(|statement| is_beyond_counter(statement, context))
            .map(Statement::view)
            .chain(lacks_signed_epoch.then_some(View(0)))
            .max();
        if lost_view.is_some() && self.lost_view.is_none() {
            tracing::warn!("the enclave's counter is older than its signatures: it has lost state");
            self.phase = Phase::Waiting { last_commit_at: context.now };
        }
        self.lost_view = self.lost_view.max(lost_view);
    }

    /// R3: a vote clears the counter's `has_lost_state`, so a node with lost state has no bound until
    /// its record has committed. Until then it may have signed in an epoch that it does not know.
    fn find_view_bound(&self, context: &Context) -> Option<View> {
        let has_lost_state = self.has_lost_state(context);
        if has_lost_state && !self.is_ledger_current {
            return None;
        }
        let polled_bound = self.poll.find_view_bound(context, has_lost_state)?;
        Some(polled_bound.max(self.lost_view.unwrap_or_default()))
    }

    /// R3: a node that has not lost state resumes from its own counter once the others need it.
    fn try_resume(&mut self, context: &Context) {
        let Phase::Waiting { last_commit_at } = self.phase else { return };
        let is_needed = context.now >= last_commit_at + context.config.settings.rejoin_timeout
            || !self.is_ledger_current && self.poll.is_quorum_starting(context);
        if is_needed && !self.has_lost_state(context) {
            tracing::info!("resumed from the enclave's counter");
            self.phase = Phase::Resumed;
        }
    }

    /// R3: repeats the record until it commits, and makes a new one while the node cannot vote.
    fn submit_record(&mut self, context: &Context) -> Option<Event> {
        let needs_vote = self.needs_vote && context.config.is_voter;
        let is_view_usable = self.is_above_view_bound(context.view);
        let named_view = match &mut self.record {
            Some(own) if !own.is_committed => return own.repeat_if_due(context),
            // A new view would not help an enclave that hangs.
            Some(_) if context.is_counter_busy => return None,
            Some(own) if needs_vote && own.is_successor_due(context) => context.view,
            // The record's own block may be all that the node needs for a vote.
            None if needs_vote && !is_view_usable => context.view,
            None if needs_vote || !self.is_ledger_current => View(0),
            Some(_) | None => return None,
        };
        let nonce = build_rejoin_nonce(named_view, self.nonces.draw_nonce());
        self.record = Some(OwnRecord::new(nonce, context.now));
        Some(Event::SubmitRecord { nonce })
    }
}
