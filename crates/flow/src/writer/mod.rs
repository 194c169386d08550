//! Appends to one stream: exactly once, in order, and grouped into submissions as load rises.
//!
//! [`machine`] holds the append protocol, [`pacing`] decides when to sign, and [`routing`] and
//! [`failover`] decide which node gets the submissions.

mod entry;
mod failover;
mod machine;
mod pacing;
mod routing;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use nuvale_types::{NodeId, Position, StreamHead, StreamKey, Submission};
use rand::{RngExt, SeedableRng};

use self::entry::Outcome;
pub use self::entry::{
    Backlog, EntryError, ProvedEntry, QueueLimit, QueuedEntry, SaltSource, StreamQuery,
    get_queue_cost,
};
use self::failover::FailoverTimers;
use self::machine::Machine;
use self::pacing::Pacing;
use self::routing::Call;
use crate::router::Rotation;
use crate::{CallId, Failure, Random, Refusal, Router, Timestamp};

/// Salts, hashes and signs the submissions of one stream.
pub trait Sealer {
    /// `payloads` are within the limits of a submission. No two results may have the same salt.
    fn seal_submission(&mut self, previous: StreamHead, payloads: &[&Bytes]) -> Submission;
}

#[derive(Clone, Copy, Debug)]
pub struct WriterOptions {
    /// Whether the first entry must get the head's sequence number and no later one.
    pub has_fixed_sequences: bool,
    /// A busy writer signs at most one submission per interval.
    pub min_group_interval: Duration,
    /// The fraction of submissions that are also sent to a second node.
    pub duplicate_fraction: f64,
    pub random_seed: u64,
}

/// One sending of a submission, which a node answers with a position or a refusal.
#[derive(Clone, Debug)]
pub struct Transmission {
    pub submission: Arc<Submission>,
    is_resend: bool,
    id: u64,
    sent_at: Timestamp,
}

/// One verified response on a call.
pub struct Response<Proof> {
    /// Each with its first position.
    pub appended: Vec<(Transmission, Position, Proof)>,
    pub refused: Vec<(Transmission, Refusal)>,
}

#[derive(Clone, Debug)]
pub enum WriterAction {
    /// Connect and start an `Append` call. Answer with [`Writer::handle_opened`] once the node has
    /// shown that it has the client's highest checkpoint.
    Open { call_id: CallId, node_id: NodeId },
    /// Answer with [`Writer::handle_response`].
    Send { call_id: CallId, transmission: Transmission },
    /// Read the stream from the call's node, and answer with [`Writer::handle_page`].
    Query { call_id: CallId, query: StreamQuery },
    /// End the call and its query. Every call gets this action unless the writer is dropped.
    Close { call_id: CallId },
    /// Make the client's next request to the node connect again.
    DropConnection { node_id: NodeId },
    /// Send the submission on a call of its own. The writer needs no answer.
    Duplicate { node_id: NodeId, transmission: Transmission },
}

/// After each input and at [`Writer::get_wake_time`], call [`Writer::advance`], then
/// [`Writer::poll_action`] until it returns `None`, then [`Writer::drain_outcomes`]. Inputs for a
/// closed call are ignored.
pub struct Writer<Recipient, Proof> {
    machine: Machine<Recipient, Proof>,
    rotation: Rotation,
    timers: FailoverTimers,
    duplicate_fraction: f64,
    random: Random,
    /// The node of `call`, and since when. Without one, the node that was last used.
    node_id: NodeId,
    node_start: Timestamp,
    call: Option<Call>,
    /// A call to the preferred node that opens while `call` still carries the submissions, and its
    /// deadline.
    returning: Option<(Call, Timestamp)>,
    call_count: u64,
    /// When the next call may open.
    reconnect_time: Timestamp,
    health_check_time: Timestamp,
    actions: VecDeque<WriterAction>,
}

impl<Recipient, Proof: Clone> Writer<Recipient, Proof> {
    /// `head` must be proved to be committed.
    pub fn new(
        router: Router,
        stream: StreamKey,
        head: StreamHead,
        options: WriterOptions,
        now: Timestamp,
    ) -> Self {
        let mut random = Random::seed_from_u64(options.random_seed);
        let node_count = router.health.get_committee().quorums().node_count;
        let seed = u64::from(stream.member_id.0) + u64::from(stream.stream_id.0);
        let rotation = Rotation::new(router, seed);
        let pacing = Pacing::new(options.min_group_interval, now);
        let mut writer = Self {
            machine: Machine::new(head, options.has_fixed_sequences, pacing),
            node_id: rotation.get_preferred_node(),
            rotation,
            timers: FailoverTimers::new(node_count, Random::from_rng(&mut random), now),
            duplicate_fraction: options.duplicate_fraction,
            random,
            node_start: now,
            call: None,
            returning: None,
            call_count: 0,
            reconnect_time: now,
            health_check_time: now,
            actions: VecDeque::new(),
        };
        writer.open_call(now);
        writer
    }

    /// Whether any entry lacks its outcome.
    pub fn is_waiting(&self) -> bool {
        self.machine.get_deadline().is_some()
    }

    /// The node that gets the submissions, or that got them last.
    pub fn node_id(&self) -> NodeId {
        self.node_id
    }

    pub fn handle_entries(
        &mut self,
        entries: impl IntoIterator<Item = QueuedEntry<Recipient>>,
        now: Timestamp,
    ) {
        self.machine.push_entries(entries, now);
    }

    pub fn handle_response(&mut self, call_id: CallId, response: Response<Proof>, now: Timestamp) {
        if !self.is_current(call_id) {
            return;
        }
        // The longest wait among the submissions that no other call had carried.
        let mut latency = None;
        let outcome_count = self.machine.outcomes.len();
        for (Transmission { submission, is_resend, sent_at, .. }, position, proof) in
            response.appended
        {
            latency = latency.max((!is_resend).then(|| now.saturating_sub(sent_at)));
            self.machine.handle_appended(&submission, position, proof);
        }
        self.record_commits(outcome_count);
        for (transmission, refusal) in response.refused {
            if refusal.reason.is_permanent() {
                return self.handle_failure(call_id, Failure::Refused, now);
            }
            self.machine.handle_refusal(&transmission, refusal.reason, refusal.retry_after, now);
        }
        if let Some(latency) = latency {
            self.handle_latency(latency, now);
        }
    }

    /// `page` is the verified result of `query`, and may be incomplete.
    pub fn handle_page(
        &mut self,
        call_id: CallId,
        query: StreamQuery,
        page: Vec<ProvedEntry<Proof>>,
    ) {
        if let Some(call) = self.call.as_mut().filter(|call| call.id == call_id) {
            call.has_query = false;
            let outcome_count = self.machine.outcomes.len();
            self.machine.handle_page(query, page);
            self.record_commits(outcome_count);
        }
    }

    /// Ends every entry, present and future.
    pub fn handle_permanent_error(&mut self) {
        self.machine.handle_permanent_error();
    }

    /// Looks for a commit among the outcomes from `first_index` on.
    fn record_commits(&mut self, first_index: usize) {
        if self.machine.outcomes[first_index..].iter().any(|(_, result)| result.is_ok()) {
            self.timers.record_commit();
            self.rotation.record_success();
        }
    }

    /// Runs the timers that have expired.
    pub fn advance(&mut self, now: Timestamp) {
        self.machine.handle_timeout(now);
        self.advance_routing(now);
    }

    pub fn poll_action(
        &mut self,
        now: Timestamp,
        sealer: &mut impl Sealer,
    ) -> Option<WriterAction> {
        if let Some(action) = self.actions.pop_front() {
            return Some(action);
        }
        let call = self.call.as_mut().filter(|call| call.is_open)?;
        if !call.has_query
            && let Some(query) = self.machine.get_query(now)
        {
            call.has_query = true;
            return Some(WriterAction::Query { call_id: call.id, query });
        }
        let transmission = self.machine.poll_transmission(now, sealer)?;
        if self.duplicate_fraction > 0.0
            && !transmission.is_resend
            && self.random.random::<f64>() < self.duplicate_fraction
        {
            self.actions.push_back(WriterAction::Duplicate {
                node_id: self.rotation.choose_node_except(&[self.node_id], now),
                transmission: transmission.clone(),
            });
        }
        Some(WriterAction::Send { call_id: call.id, transmission })
    }

    /// In the order of the appends.
    pub fn drain_outcomes(&mut self) -> std::vec::Drain<'_, Outcome<Recipient, Proof>> {
        self.machine.outcomes.drain(..)
    }

    pub fn get_wake_time(&self) -> Option<Timestamp> {
        let times = [self.get_send_time(), self.get_routing_time(), self.machine.get_deadline()];
        times.into_iter().flatten().min()
    }

    pub fn get_backlog(&self, now: Timestamp) -> Backlog {
        Backlog {
            queued_bytes: self.machine.queued_bytes(),
            overload_limit: self.machine.pacing.get_overload_limit(now),
            // Arrivals clock a busy writer, because timers tick only once per millisecond.
            wake_time: match self.machine.has_unsigned_entries() {
                true => self.get_send_time(),
                false => Some(now),
            },
        }
    }

    fn get_send_time(&self) -> Option<Timestamp> {
        self.call.as_ref().filter(|call| call.is_open && !call.has_query)?;
        self.machine.get_wake_time()
    }
}
