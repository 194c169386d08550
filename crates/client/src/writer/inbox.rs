//! The bounded queue from a writer's callers to its task.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use nuvale_flow::{Backlog, QueueLimit, QueuedEntry, Timestamp, get_queue_cost};
use nuvale_types::limits::MAX_ENTRY_BYTES;
use nuvale_types::{Digest, EnvelopeFormat, NodeId, StreamHead};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{Notify, oneshot};

use super::event_loop::TaskHandle;
use super::window::AdmissionWindow;
use super::{Completion, CompletionCallback, ConditionalOutcome, StreamOptions};
use crate::clock::{convert_to_instant, read_time};
use crate::{AppendError, Client, CommittedEntry, Error, NodeError, Rejection};

/// Any page of receipts may end after 32 entries. So a chain queues only this many possible
/// repeats besides those that a page has proved, and each needs one more page at most.
const MAX_UNPROVED_REPEATS: usize = 16;

/// Where an entry's outcome goes.
pub(super) enum Recipient {
    Future(oneshot::Sender<Result<CommittedEntry, AppendError>>),
    /// Of [`super::StreamWriter::append_after`].
    Conditional(oneshot::Sender<ConditionalOutcome>),
    /// The completion callback, with this tag.
    Callback(u64),
    /// The entry follows a chain's entry with a later deadline, and the writer ends entries in order. The first
    /// of its outcome and its own deadline takes the recipient.
    Shared(Arc<Mutex<Option<Recipient>>>),
}

impl Recipient {
    pub fn deliver_outcome(
        self,
        result: Result<CommittedEntry, AppendError>,
        abandoned_leaf_hash: Option<Digest>,
        completions: &mut Vec<Completion>,
    ) {
        match self {
            Self::Future(sender) => drop(sender.send(result)),
            Self::Conditional(sender) => {
                sender.send(ConditionalOutcome { result, abandoned_leaf_hash }).ok();
            }
            Self::Callback(tag) => completions.push(Completion { tag, result }),
            Self::Shared(shared) => {
                if let Some(recipient) = shared.lock().take() {
                    recipient.deliver_outcome(result, abandoned_leaf_hash, completions);
                }
            }
        }
    }

    pub fn reject(self, error: AppendError) {
        if let Self::Future(_) | Self::Conditional(_) = self {
            self.deliver_outcome(Err(error), None, &mut Vec::new());
        }
    }
}

#[derive(Clone, Copy)]
pub(super) enum Admission<'cause> {
    IfSpace,
    /// The caller has waited for space.
    Granted {
        deadline: Timestamp,
        chain_id: Option<u64>,
        call_index: u64,
    },
    /// That wait has failed.
    Failed {
        error: &'cause Error,
        call_index: u64,
    },
}

struct State {
    entries: Vec<QueuedEntry<Recipient>>,
    entry_bytes: usize,
    /// Of the first of `entries`.
    arrival_time: Option<Timestamp>,
    /// What the task published before it slept.
    backlog: Backlog,
    node_id: NodeId,
    window: AdmissionWindow,
    /// Of the newest entry. Deadlines must not decrease.
    last_deadline: Timestamp,
    /// The same for the entries that are not of a chain, whose outcomes stay in order.
    last_unchained_deadline: Timestamp,
    /// Each [`Recipient::Shared`] with its own deadline, ascending.
    early_deadlines: VecDeque<(Timestamp, Weak<Mutex<Option<Recipient>>>)>,
    /// An entry was rejected for a limit that a newer epoch may have raised.
    needs_epochs: bool,
    needs_new_origin: bool,
    /// Numbers the calls in the order of their start. A chain counts as one.
    call_count: u64,
    /// The lowest index of a call with a rejected entry, or `u64::MAX`.
    rejected_call_index: u64,
    /// Whether an earlier writer may have committed the next entries.
    may_repeat_entries: bool,
    /// The first timeout or shutdown of such an entry.
    repeat_failure: Option<Error>,
    /// See [`Inbox::continue_from`].
    next_head: Option<StreamHead>,
    open_chain_count: usize,
    /// Of the entries that are accepted, and wait behind a chain.
    deferred_bytes: usize,
    is_closed: bool,
    has_task_failed: bool,
}

impl State {
    fn start_call(&mut self) -> u64 {
        self.call_count += 1;
        self.call_count
    }

    /// A timeout or shutdown must not report an entry as rejected that may be in the ledger.
    fn convert_rejection(&mut self, rejection: Rejection) -> AppendError {
        if !self.may_repeat_entries {
            return rejection.into();
        }
        match (AppendError::from_possible_repeat(rejection), &self.repeat_failure) {
            (AppendError::Unknown(cause), _) => {
                let error = match cause {
                    Error::Fork(_) => cause,
                    _ => Error::UnconfirmedRepeat(Arc::new(cause)),
                };
                self.repeat_failure.get_or_insert_with(|| error.clone());
                AppendError::Unknown(error)
            }
            (AppendError::Rejected(Rejection::EarlierEntryRejected), Some(error)) => {
                AppendError::Unknown(error.clone())
            }
            (error, _) => error,
        }
    }

    /// Includes the entries that the task has not taken.
    fn get_backlog(&self) -> Backlog {
        Backlog {
            queued_bytes: self.entry_bytes + self.backlog.queued_bytes,
            queued_count: self.entries.len() + self.backlog.queued_count,
            ..self.backlog
        }
    }
}

pub(super) struct Inbox {
    state: Mutex<State>,
    writer: TaskHandle,
    has_space: Notify,
    /// Orders the callers that wait for space, and counts them.
    pub turn: Arc<tokio::sync::Mutex<u64>>,
    pub client: Client,
    pub timeout: Duration,
    pub runtime: Handle,
    /// Absent after a panic of the task.
    on_completion: Mutex<Option<CompletionCallback>>,
    max_queued_bytes: usize,
    pub has_fixed_sequences: bool,
    /// Present unless the writer accepts envelopes.
    reserved_format: Option<EnvelopeFormat>,
}

impl Inbox {
    pub fn new(client: &Client, options: &StreamOptions, writer: TaskHandle) -> Self {
        let state = State {
            entries: Vec::new(),
            entry_bytes: 0,
            arrival_time: None,
            backlog: Backlog::default(),
            node_id: NodeId::default(),
            window: AdmissionWindow::new(client.0.options.timeout),
            last_deadline: Timestamp::ZERO,
            last_unchained_deadline: Timestamp::ZERO,
            early_deadlines: VecDeque::new(),
            needs_epochs: false,
            needs_new_origin: false,
            call_count: 0,
            rejected_call_index: u64::MAX,
            may_repeat_entries: options.first_sequence.is_some(),
            repeat_failure: None,
            next_head: None,
            open_chain_count: 0,
            deferred_bytes: 0,
            is_closed: false,
            has_task_failed: false,
        };
        Self {
            state: Mutex::new(state),
            writer,
            has_space: Notify::new(),
            turn: Arc::default(),
            runtime: Handle::current(),
            on_completion: Mutex::new(options.on_completion.clone()),
            client: client.clone(),
            timeout: client.0.options.timeout,
            max_queued_bytes: options.max_queued_bytes.max(1),
            has_fixed_sequences: options.first_sequence.is_some(),
            reserved_format: (!options.accepts_envelopes)
                .then(|| client.cluster().get_envelope_format()),
        }
    }

    /// See [`nuvale_flow::Writer::continue_from`]. The deadlines of `entries` ascend.
    pub fn continue_from(
        &self,
        head: Option<StreamHead>,
        entries: impl Iterator<Item = (Bytes, Timestamp, Recipient)>,
    ) {
        let mut state = self.state.lock();
        (state.next_head, state.may_repeat_entries) = (head.or(state.next_head), false);
        state.arrival_time.get_or_insert_with(read_time);
        for (payload, deadline, recipient) in entries {
            if state.has_task_failed {
                recipient.reject(Rejection::NotSent(Error::Shutdown).into());
                continue;
            }
            state.entry_bytes += get_queue_cost(&payload);
            state.entries.push(QueuedEntry::new(payload, deadline, recipient));
        }
        drop(state);
        self.writer.wake_task();
    }

    /// For a keyed writer, whose queue has its own limits. Returns false if the task has ended.
    pub fn push_keyed_entries(&self, entries: Vec<QueuedEntry<u64>>) -> bool {
        let mut state = self.state.lock();
        state.entries.extend(entries.into_iter().map(|it| it.map_recipient(Recipient::Callback)));
        let is_running = !state.has_task_failed;
        drop(state);
        self.writer.wake_task();
        is_running
    }

    pub fn request_origin_change(&self) {
        self.state.lock().needs_new_origin = true;
        self.writer.wake_task();
    }

    pub fn take_origin_request(&self) -> bool {
        std::mem::take(&mut self.state.lock().needs_new_origin)
    }

    /// Call it after [`Inbox::take_entries`] has returned entries. The result applies to those.
    pub fn take_next_head(&self) -> Option<StreamHead> {
        self.has_fixed_sequences.then(|| self.state.lock().next_head.take())?
    }

    /// Returns the chain's call index.
    pub fn open_chain(&self) -> u64 {
        let mut state = self.state.lock();
        state.open_chain_count += 1;
        state.start_call()
    }

    /// With fixed sequence numbers, a later call that has started must not take the cancelled entry's number.
    pub fn record_cancellation(&self, call_index: u64) {
        let mut state = self.state.lock();
        if state.call_count > call_index {
            state.rejected_call_index = state.rejected_call_index.min(call_index);
        }
    }

    pub fn close_chain(&self) {
        let mut state = self.state.lock();
        state.open_chain_count -= 1;
        if state.is_closed {
            self.writer.wake_task();
        }
    }

    pub fn push_deferred_entries(
        self: &Arc<Self>,
        entries: Vec<(Bytes, Recipient)>,
        admission: Admission,
    ) {
        let byte_count: usize = entries.iter().map(|entry| get_queue_cost(&entry.0)).sum();
        let mut completions = Vec::new();
        self.push_entries(entries, admission, |recipient, rejection| match recipient {
            Recipient::Callback(tag) => {
                completions.push(Completion { tag, result: Err(rejection) })
            }
            future => future.reject(rejection),
        });
        self.state.lock().deferred_bytes -= byte_count;
        let callback = self.on_completion.lock().clone();
        if let Some(callback) = callback.filter(|_| !completions.is_empty()) {
            callback(&completions);
        }
    }

    pub fn push_entries(
        self: &Arc<Self>,
        entries: impl IntoIterator<Item = (Bytes, Recipient)>,
        admission: Admission,
        mut reject: impl FnMut(Recipient, AppendError),
    ) {
        let mut state = self.state.lock();
        let max_entry_bytes = self.client.cluster().get_max_entry_bytes();
        let now = read_time();
        let (deadline, chain_id) = match admission {
            Admission::Granted { deadline, chain_id, .. } => (deadline, chain_id),
            _ => (now + self.timeout, None),
        };
        let own_deadline = deadline.max(state.last_unchained_deadline);
        let deadline = deadline.max(state.last_deadline);
        let must_defer = matches!(admission, Admission::IfSpace) && state.open_chain_count > 0;
        let (mut deferred, mut has_new_timer) = (None, false);
        for (payload, mut recipient) in entries {
            let call_index = match admission {
                Admission::IfSpace => state.start_call(),
                Admission::Granted { call_index, .. } | Admission::Failed { call_index, .. } => {
                    call_index
                }
            };
            if let Err(rejection) =
                self.check_entry(&state, &payload, max_entry_bytes, admission, call_index)
            {
                state.rejected_call_index = state.rejected_call_index.min(call_index);
                state.needs_epochs |= payload.len() > max_entry_bytes;
                reject(recipient, state.convert_rejection(rejection));
                continue;
            }
            if must_defer {
                state.deferred_bytes += get_queue_cost(&payload);
                deferred.get_or_insert((Vec::new(), call_index)).0.push((payload, recipient));
                continue;
            }
            state.arrival_time.get_or_insert(now);
            state.entry_bytes += get_queue_cost(&payload);
            state.last_deadline = deadline;
            if chain_id.is_none() {
                state.last_unchained_deadline = own_deadline;
                if own_deadline < deadline {
                    let shared = Arc::new(Mutex::new(Some(recipient)));
                    has_new_timer |= state.early_deadlines.is_empty();
                    state.early_deadlines.push_back((own_deadline, Arc::downgrade(&shared)));
                    recipient = Recipient::Shared(shared);
                }
            }
            state
                .entries
                .push(QueuedEntry::new(payload, deadline, recipient).with_chain_id(chain_id));
        }
        let must_wake = state.backlog.wake_time.take_if(|time| *time <= now).is_some();
        let due_time = now + state.backlog.group_delay;
        drop(state);
        if let Some((entries, call_index)) = deferred {
            self.defer_entries(entries, call_index);
        }
        if has_new_timer {
            self.writer.wake_task();
        } else if must_wake {
            self.writer.wake_task_at(convert_to_instant(due_time).into_std());
        }
    }

    fn check_entry(
        &self,
        state: &State,
        payload: &[u8],
        max_entry_bytes: usize,
        admission: Admission,
        call_index: u64,
    ) -> Result<(), Rejection> {
        let length = payload.len();
        self.reserved_format.iter().try_for_each(|format| format.check_plain_payload(payload))?;
        if length == 0 {
            Err(Rejection::Empty)
        } else if let Admission::Failed { error, .. } = admission {
            Err(Rejection::NotSent(error.clone()))
        } else if length > MAX_ENTRY_BYTES || length > max_entry_bytes && !self.has_fixed_sequences
        {
            // A numbered entry may be a repeat, so the writer's task decides.
            Err(Rejection::TooLarge { length, limit: max_entry_bytes })
        } else if state.has_task_failed {
            Err(Rejection::NotSent(Error::Shutdown))
        } else if self.has_fixed_sequences && call_index >= state.rejected_call_index {
            Err(Rejection::EarlierEntryRejected)
        } else if matches!(admission, Admission::IfSpace) {
            self.check_space(state, state.deferred_bytes)
        } else {
            Ok(())
        }
    }

    fn check_space(&self, state: &State, extra_bytes: usize) -> Result<(), Rejection> {
        let mut backlog = state.get_backlog();
        backlog.queued_bytes += extra_bytes;
        backlog.check_space(self.max_queued_bytes).map_err(|limit| match limit {
            QueueLimit::Overload => Rejection::Overloaded,
            QueueLimit::MaxQueuedBytes => Rejection::QueueFull { limit: self.max_queued_bytes },
        })
    }

    fn must_wait(&self, state: &State, is_chain: bool) -> bool {
        let Backlog { queued_bytes, queued_count, proved_count, .. } = state.get_backlog();
        let is_long = queued_bytes >= state.window.get_limit_bytes()
            || is_chain
                && state.may_repeat_entries
                && queued_count >= proved_count + MAX_UNPROVED_REPEATS;
        !state.has_task_failed && (is_long || self.check_space(state, 0).is_err())
    }

    pub async fn wait_for_space(&self, is_chain: bool) {
        loop {
            let notified = self.has_space.notified();
            if !self.must_wait(&self.state.lock(), is_chain) {
                return;
            }
            notified.await;
        }
    }

    pub fn close(&self) {
        self.state.lock().is_closed = true;
        self.writer.wake_task();
    }

    /// For a task that ends before its `StreamWriter` is dropped.
    pub fn reject_later_entries(&self) {
        self.state.lock().has_task_failed = true;
        self.has_space.notify_waiters();
    }

    pub fn remove_callback(&self) {
        self.on_completion.lock().take();
    }

    pub fn has_task_failed(&self) -> bool {
        self.state.lock().has_task_failed
    }

    pub fn record_commit(&self, byte_count: usize) {
        self.state.lock().window.record_commit(byte_count, read_time());
        self.has_space.notify_waiters();
    }

    /// The writer's own submission has committed, so no earlier writer's entry can follow.
    pub fn record_new_entry(&self) {
        if self.has_fixed_sequences {
            self.state.lock().may_repeat_entries = false;
        }
    }

    pub fn convert_rejection(&self, rejection: Rejection) -> AppendError {
        self.state.lock().convert_rejection(rejection)
    }

    pub fn may_repeat_entries(&self) -> bool {
        self.has_fixed_sequences && self.state.lock().may_repeat_entries
    }

    pub fn get_last_deadline(&self) -> Timestamp {
        self.state.lock().last_deadline
    }

    /// Returns the recipients whose own deadlines have passed, and the next such deadline.
    pub fn take_expired_recipients(&self, now: Timestamp) -> (Vec<Recipient>, Option<Timestamp>) {
        let (deadlines, mut recipients) = (&mut self.state.lock().early_deadlines, Vec::new());
        while let Some((_, shared)) = deadlines
            .pop_front_if(|(deadline, shared)| *deadline <= now || shared.strong_count() == 0)
        {
            recipients.extend(shared.upgrade().map(Recipient::Shared));
        }
        (recipients, deadlines.front().map(|(deadline, _)| *deadline))
    }

    pub fn build_timeout_error(&self) -> Error {
        self.client.build_timeout_error(self.state.lock().node_id, NodeError::Timeout)
    }

    /// Whether an entry was too large since the last call.
    pub fn take_epoch_request(&self) -> bool {
        std::mem::take(&mut self.state.lock().needs_epochs)
    }

    /// Swaps the queued entries into the empty `entries`. Returns when the first arrived, and whether
    /// the writer and its chains are dropped.
    pub fn take_entries(
        &self,
        entries: &mut Vec<QueuedEntry<Recipient>>,
    ) -> (Option<Timestamp>, bool) {
        let mut state = self.state.lock();
        std::mem::swap(&mut state.entries, entries);
        state.backlog.queued_bytes += std::mem::take(&mut state.entry_bytes);
        state.backlog.queued_count += entries.len();
        state.backlog.wake_time = None;
        (state.arrival_time.take(), state.is_closed && state.open_chain_count == 0)
    }

    pub fn publish_backlog(&self, backlog: Backlog, node_id: NodeId, now: Timestamp) {
        let mut state = self.state.lock();
        let was_full = self.must_wait(&state, true);
        (state.backlog, state.node_id) = (backlog, node_id);
        if !state.entries.is_empty() && backlog.wake_time.is_some_and(|time| time <= now) {
            self.writer.wake_task();
        }
        if was_full {
            self.has_space.notify_waiters();
        }
    }
}
