//! Appends to one stream: exactly once, in order, and grouped into submissions as load rises.
//!
//! [`machine`] holds the append protocol, [`pacing`] decides when to sign, and [`routing`]
//! which node gets the submissions, and [`overload`] when to reject entries early. With idempotency keys, a
//! [`key_queue`] precedes the writer, and [`keyed_streams`] chooses its stream.

mod entry;
mod key_queue;
mod keyed_streams;
mod latencies;
mod machine;
mod overload;
mod pacing;
mod routing;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use nuvale_types::{Committee, NodeId, Position, ReadVersion, StreamHead, StreamKey, Submission};
use rand::{RngExt, SeedableRng};

use self::entry::Outcome;
pub use self::entry::{
    Backlog, EntryError, InadmissibleEntry, ProvedEntry, QueueLimit, QueuedEntry, SaltSource,
    StreamQuery, WithdrawalCause, get_queue_cost,
};
pub use self::key_queue::{
    KeyAction, KeyAnswer, KeyError, KeyQueue, KeyTally, KeyUse, KeyVerdict, KeyedCommit,
    LookupKind, OriginalAge, get_min_read_size,
};
pub use self::keyed_streams::HeadRequest;
use self::keyed_streams::StreamChoice;
pub(crate) use self::latencies::NodeLatencies;
use self::machine::Machine;
use self::overload::OverloadDetector;
use self::pacing::Pacing;
use self::routing::Routing;
use crate::router::Rotation;
use crate::{CallId, Failure, Random, Refusal, RefusalReason, Router, Timestamp};

/// Salts, hashes and signs the submissions of one stream.
pub trait Sealer {
    /// Applies to the calls that follow. It is `None` unless the writer is keyed.
    fn set_read_version(&mut self, _read_version: Option<ReadVersion>) {}

    /// How many of the first `payloads` can be sealed at once. A sealer whose key is outside the process starts
    /// a signature and returns 0, and its owner calls [`Writer::handle_signature`] once that has ended.
    fn prepare_submission(&mut self, _previous: StreamHead, payloads: &[&Bytes]) -> usize {
        payloads.len()
    }

    /// `payloads` are within the limits of a submission. No two results may have the same salt.
    fn seal_submission(&mut self, previous: StreamHead, payloads: &[&Bytes]) -> Submission;
}

#[derive(Clone, Copy, Debug)]
pub struct WriterOptions {
    /// Whether the first entry must get the head's sequence number and no later one.
    pub has_fixed_sequences: bool,
    /// A busy writer signs one submission per interval, after a short burst.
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
    /// What the writer had sent without a receipt, including this submission.
    in_flight_bytes: usize,
    id: u64,
    sent_at: Timestamp,
}

/// One verified response on a call.
pub struct Response<Proof> {
    /// Each with its first position.
    pub appended: Vec<(Transmission, Position, Proof)>,
    pub refused: Vec<(Transmission, Refusal)>,
    /// What the node suggests. See [`crate::Answers::group_interval`].
    pub group_interval: Duration,
    pub suggested_node: Option<NodeId>,
    /// What the node claims. See [`crate::Answers::is_origin`].
    pub is_origin: bool,
}

impl<Proof> Response<Proof> {
    pub fn new(group_interval: Duration) -> Self {
        let (appended, refused) = Default::default();
        Self { appended, refused, group_interval, suggested_node: None, is_origin: false }
    }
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
    /// Time a TCP handshake, and pass the result to [`crate::ClusterHealth::record_round_trip`].
    MeasureRoundTrip { node_id: NodeId },
    /// Make the client's next request to the node connect again.
    DropConnection { node_id: NodeId },
    /// Send the submission on a call that carries only such copies. The writer needs no answer.
    Duplicate { node_id: NodeId, transmission: Transmission },
}

/// After each input and at [`Writer::get_wake_time`], call [`Writer::advance`], then
/// [`Writer::poll_action`] until it returns `None`, then [`Writer::drain_outcomes`]. Inputs for a
/// closed call are ignored.
pub struct Writer<Recipient, Proof> {
    machine: Machine<Recipient, Proof>,
    /// Present in a keyed writer.
    stream_choice: Option<StreamChoice>,
    rotation: Rotation,
    routing: Routing,
    overload: OverloadDetector,
    duplicate_fraction: f64,
    random: Random,
    node_count: usize,
    /// The result of [`Writer::get_wake_time`] after the last action.
    wake_time: Option<Timestamp>,
    /// The node of the current call. Without one, the node that was last used.
    node_id: NodeId,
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
        let node_count = router.health.get_committee().quorums().node_count;
        let seed = u64::from(stream.member_id.0) + u64::from(stream.stream_id.0);
        router.set_newest_stream(stream.stream_id);
        let rotation = Rotation::new(router, seed);
        let pacing = Pacing::new(options.min_group_interval, now);
        let mut writer = Self {
            machine: Machine::new(head, options.has_fixed_sequences, pacing),
            node_id: rotation.get_preferred_node(),
            stream_choice: None,
            rotation,
            routing: Routing::default(),
            overload: OverloadDetector::default(),
            duplicate_fraction: options.duplicate_fraction,
            random: Random::seed_from_u64(options.random_seed),
            node_count,
            wake_time: None,
            actions: VecDeque::new(),
        };
        writer.open_call(now);
        writer
    }

    /// For a writer with fixed sequence numbers whose entries all have their outcomes. The next entries commit
    /// directly after `head`, or else are rejected: a compare-and-swap that needs no new call.
    pub fn continue_from(&mut self, head: StreamHead) {
        self.machine.continue_from(head);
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
        let mut entries = entries.into_iter().peekable();
        if let Some(first) = entries.peek() {
            // An entry that has waited for space has less than a whole timeout left.
            self.overload.timeout = self.overload.timeout.max(first.deadline.saturating_sub(now));
        }
        self.machine.push_entries(entries, now);
    }

    pub fn handle_response(&mut self, call_id: CallId, response: Response<Proof>, now: Timestamp) {
        let is_current = self.routing.find_current_call(call_id).is_some();
        if !is_current && self.routing.find_standby_call(call_id).is_none() {
            return;
        }
        let Response { appended, refused, group_interval, suggested_node, is_origin } = response;
        let [oldest, newest] = [appended.first(), appended.last()].map(|it| Some(it?.0.clone()));
        let queued_bytes = self.machine.queued_bytes();
        let has_progress = self.resolve_entries(now, |machine| {
            for (transmission, position, proof) in appended {
                machine.handle_appended(&transmission.submission, position, proof);
            }
        });
        self.repay_hedge_debt(queued_bytes - self.machine.queued_bytes());
        let mut is_hedge_refused = false;
        for (transmission, Refusal { reason, retry_after, .. }) in refused {
            match (is_current, reason) {
                _ if reason.is_permanent() => {
                    return self.handle_failure(call_id, Failure::Refused, now);
                }
                (true, _) => self.machine.handle_refusal(&transmission, reason, retry_after, now),
                (false, RefusalReason::SequenceUsed) => self.send_standby_query(call_id),
                (false, RefusalReason::KeyConflict) => {
                    is_hedge_refused |= self.machine.handle_hedge_conflict(&transmission.submission)
                }
                (false, _) => {}
            }
        }
        if is_current {
            let interval = self.limit_group_interval(group_interval);
            self.machine.pacing.set_interval(interval);
            suggested_node.into_iter().for_each(|node_id| self.handle_suggested_node(node_id, now));
            newest.iter().for_each(|transmission| self.revoke_narrow_wins(transmission, now));
            if let Some(transmission) = oldest.filter(|_| has_progress) {
                self.record_receipt(&transmission, now);
            }
        } else if is_hedge_refused {
            self.record_hedge_result(call_id, true, now);
        } else if let Some(transmission) = newest {
            self.record_standby_receipt(call_id, &transmission, has_progress, is_origin, now);
        }
    }

    /// `page` is the verified result of `query`, and may be incomplete.
    pub fn handle_page(
        &mut self,
        call_id: CallId,
        query: StreamQuery,
        page: Vec<ProvedEntry<Proof>>,
        now: Timestamp,
    ) {
        let apply_page = |page| move |machine: &mut Machine<_, _>| machine.handle_page(query, page);
        if let Some(call) = self.routing.find_current_call(call_id) {
            call.has_query = false;
            if self.resolve_entries(now, apply_page(page)) {
                self.end_stall();
            }
        } else if let Some(call) = self.routing.find_standby_call(call_id) {
            call.has_query = false;
            let (has_lookup, sequence) =
                (self.machine.has_lookup(), self.machine.get_next_sequence());
            let is_stale = self.machine.is_stale_page(query, &page);
            self.resolve_entries(now, apply_page(page));
            if has_lookup {
                self.record_hedge_result(call_id, !is_stale, now);
            } else if self.machine.get_next_sequence() > sequence {
                self.record_standby_progress(call_id, now);
            }
        }
    }

    /// No entry that `committee` does not admit is signed or sent again, unless its sequence number is committed.
    pub fn set_committee(&mut self, committee: Arc<Committee>) {
        self.machine.set_committee(committee);
    }

    /// The entry waits until its deadline for [`Writer::confirm_rejections`], [`Writer::record_committed_length`]
    /// or a committee that admits it.
    pub fn find_inadmissible_entry(&self) -> Option<InadmissibleEntry> {
        self.machine.find_inadmissible_entry()
    }

    /// The newest committee was current after the entries up to `last_deadline` arrived, and they are no repeats.
    pub fn confirm_rejections(&mut self, last_deadline: Timestamp) {
        self.machine.confirmed_deadline = Some(last_deadline);
    }

    /// The stream has at least `length` entries.
    pub fn record_committed_length(&mut self, length: u64) {
        self.machine.committed_length = self.machine.committed_length.max(length);
    }

    /// See [`Sealer::prepare_submission`].
    pub fn handle_signature(&mut self) {
        self.machine.is_awaiting_signature = false;
    }

    /// Ends every entry, present and future.
    pub fn handle_permanent_error(&mut self) {
        self.machine.handle_permanent_error();
    }

    /// Of the newest entry without an outcome.
    pub fn get_last_deadline(&self) -> Option<Timestamp> {
        self.machine.get_last_deadline()
    }

    /// Ends the entries up to `last_deadline`, for a cause that an operator can remove. Later ones are sent as usual.
    pub fn fail_entries_until(&mut self, last_deadline: Timestamp) {
        self.machine.fail_entries_until(last_deadline);
    }

    /// Runs `apply_proofs`, and returns whether entries have committed.
    fn resolve_entries(
        &mut self,
        now: Timestamp,
        apply_proofs: impl FnOnce(&mut Machine<Recipient, Proof>),
    ) -> bool {
        let (queued_bytes, deadline) = (self.machine.queued_bytes(), self.machine.get_deadline());
        apply_proofs(&mut self.machine);
        let committed_bytes = queued_bytes - self.machine.queued_bytes();
        let Some(deadline) = deadline.filter(|_| committed_bytes > 0) else { return false };
        self.overload.record_commit(committed_bytes, deadline, now);
        true
    }

    /// Runs the timers that have expired.
    pub fn advance(&mut self, now: Timestamp) {
        if let Some(time) = self.wake_time.take_if(|time| *time <= now) {
            self.machine.pacing.timer_delay = now - time;
        }
        self.machine.handle_timeout(now);
        self.machine.withdraw_outdated_entries();
        self.leave_taken_stream();
        self.machine.reject_inadmissible_entries();
        self.machine.query_inadmissible_submission(now);
        if !self.is_waiting() {
            self.overload = OverloadDetector::default();
        }
        self.advance_routing(now);
    }

    pub fn poll_action(
        &mut self,
        now: Timestamp,
        sealer: &mut impl Sealer,
    ) -> Option<WriterAction> {
        let action = self.take_action(now, sealer);
        if action.is_none() {
            self.wake_time = self.get_wake_time().map(|time| time.max(now));
        }
        action
    }

    fn take_action(&mut self, now: Timestamp, sealer: &mut impl Sealer) -> Option<WriterAction> {
        self.send_hedges(now);
        if let Some(action) = self.actions.pop_front() {
            return Some(action);
        }
        let call = self.routing.call.as_mut().filter(|call| call.is_open)?;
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
            queued_bytes: self.machine.get_awaited_bytes(),
            queued_count: self.machine.get_awaited_count(),
            proved_count: self.machine.get_unmatched_count(),
            overload_limit: self.overload.get_limit(),
            group_delay: match self.machine.has_unsigned_entries() {
                true => Duration::ZERO,
                false => self
                    .machine
                    .pacing
                    .get_first_entry_delay(self.machine.has_submission_in_flight(), now),
            },
            // Arrivals clock a busy writer, because timers tick only once per millisecond.
            wake_time: match self.machine.has_unsigned_entries() {
                true => self.get_send_time(),
                false => Some(now),
            },
        }
    }

    fn get_send_time(&self) -> Option<Timestamp> {
        let call = self.routing.call.filter(|call| call.is_open)?;
        self.machine.get_wake_time().filter(|_| !(call.has_query && self.machine.has_lookup()))
    }
}
