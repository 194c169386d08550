//! The bounded queue from a writer's callers to its task.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use nuvale_flow::{Backlog, QueueLimit, QueuedEntry, Timestamp, get_queue_cost};
use nuvale_types::NodeId;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use super::event_loop::TaskHandle;
use super::window::AdmissionWindow;
use crate::clock::{convert_to_instant, read_time};
use crate::{AppendError, Client, CommittedEntry, Error, NodeError, Rejection, StreamOptions};

/// Where an entry's outcome goes.
pub(super) enum Recipient {
    Future(oneshot::Sender<Result<CommittedEntry, AppendError>>),
    /// The completion callback, with this tag.
    Callback(u64),
}

impl Recipient {
    pub fn reject(self, rejection: Rejection) {
        if let Self::Future(sender) = self {
            sender.send(Err(rejection.into())).ok();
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
    },
    /// That wait has failed.
    Failed(&'cause Error),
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
    /// An entry was rejected for a limit that a newer epoch may have raised.
    needs_epochs: bool,
    has_rejected: bool,
    is_closed: bool,
    has_task_failed: bool,
}

impl State {
    /// Includes the entries that the task has not taken.
    fn get_backlog(&self) -> Backlog {
        Backlog { queued_bytes: self.entry_bytes + self.backlog.queued_bytes, ..self.backlog }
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
    max_queued_bytes: usize,
    has_fixed_sequences: bool,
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
            needs_epochs: false,
            has_rejected: false,
            is_closed: false,
            has_task_failed: false,
        };
        Self {
            state: Mutex::new(state),
            writer,
            has_space: Notify::new(),
            turn: Arc::default(),
            client: client.clone(),
            timeout: client.0.options.timeout,
            max_queued_bytes: options.max_queued_bytes.max(1),
            has_fixed_sequences: options.first_sequence.is_some(),
        }
    }

    pub fn push_entries(
        &self,
        entries: impl IntoIterator<Item = (Bytes, Recipient)>,
        admission: Admission,
        mut reject: impl FnMut(Recipient, Rejection),
    ) {
        let max_entry_bytes = self.client.cluster().get_max_entry_bytes();
        let mut state = self.state.lock();
        let now = read_time();
        let (deadline, chain_id) = match admission {
            Admission::Granted { deadline, chain_id } => (deadline, chain_id),
            _ => (now + self.timeout, None),
        };
        let deadline = deadline.max(state.last_deadline);
        for (payload, recipient) in entries {
            if let Err(rejection) =
                self.check_entry(&state, payload.len(), max_entry_bytes, admission)
            {
                state.has_rejected = true;
                state.needs_epochs |= payload.len() > max_entry_bytes;
                reject(recipient, rejection);
                continue;
            }
            state.arrival_time.get_or_insert(now);
            state.entry_bytes += get_queue_cost(&payload);
            state.last_deadline = deadline;
            state
                .entries
                .push(QueuedEntry::new(payload, deadline, recipient).with_chain_id(chain_id));
        }
        let must_wake = state.backlog.wake_time.take_if(|time| *time <= now).is_some();
        let due_time = now + state.backlog.group_delay;
        drop(state);
        if must_wake {
            self.writer.wake_task_at(convert_to_instant(due_time).into_std());
        }
    }

    fn check_entry(
        &self,
        state: &State,
        length: usize,
        max_entry_bytes: usize,
        admission: Admission,
    ) -> Result<(), Rejection> {
        if length == 0 {
            Err(Rejection::Empty)
        } else if let Admission::Failed(error) = admission {
            Err(Rejection::NotSent(error.clone()))
        } else if length > max_entry_bytes {
            Err(Rejection::TooLarge { length, limit: max_entry_bytes })
        } else if state.has_task_failed {
            Err(Rejection::NotSent(Error::Shutdown))
        } else if self.has_fixed_sequences && state.has_rejected {
            Err(Rejection::EarlierEntryRejected)
        } else if matches!(admission, Admission::IfSpace) {
            self.check_space(state)
        } else {
            Ok(())
        }
    }

    fn check_space(&self, state: &State) -> Result<(), Rejection> {
        state.get_backlog().check_space(self.max_queued_bytes).map_err(|limit| match limit {
            QueueLimit::Overload => Rejection::Overloaded,
            QueueLimit::MaxQueuedBytes => Rejection::QueueFull { limit: self.max_queued_bytes },
        })
    }

    fn must_wait(&self, state: &State) -> bool {
        let is_long = state.get_backlog().queued_bytes >= state.window.get_limit_bytes();
        !state.has_task_failed && (is_long || self.check_space(state).is_err())
    }

    pub async fn wait_for_space(&self) {
        loop {
            let notified = self.has_space.notified();
            if !self.must_wait(&self.state.lock()) {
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

    pub fn has_task_failed(&self) -> bool {
        self.state.lock().has_task_failed
    }

    pub fn record_commit(&self, byte_count: usize) {
        self.state.lock().window.record_commit(byte_count, read_time());
        self.has_space.notify_waiters();
    }

    pub fn get_last_commit_time(&self) -> Timestamp {
        self.state.lock().window.last_commit_time
    }

    pub fn get_last_deadline(&self) -> Timestamp {
        self.state.lock().last_deadline
    }

    pub fn build_timeout_error(&self) -> Error {
        self.client.build_timeout_error(self.state.lock().node_id, NodeError::Timeout)
    }

    /// Whether an entry was too large since the last call.
    pub fn take_epoch_request(&self) -> bool {
        std::mem::take(&mut self.state.lock().needs_epochs)
    }

    /// Swaps the queued entries into the empty `entries`. Returns when the first arrived, and whether
    /// the writer is dropped.
    pub fn take_entries(
        &self,
        entries: &mut Vec<QueuedEntry<Recipient>>,
    ) -> (Option<Timestamp>, bool) {
        let mut state = self.state.lock();
        std::mem::swap(&mut state.entries, entries);
        state.backlog.queued_bytes += std::mem::take(&mut state.entry_bytes);
        state.backlog.wake_time = None;
        (state.arrival_time.take(), state.is_closed)
    }

    pub fn publish_backlog(&self, backlog: Backlog, node_id: NodeId, now: Timestamp) {
        let mut state = self.state.lock();
        let was_full = self.must_wait(&state);
        (state.backlog, state.node_id) = (backlog, node_id);
        if !state.entries.is_empty() && backlog.wake_time.is_some_and(|time| time <= now) {
            self.writer.wake_task();
        }
        if was_full {
            self.has_space.notify_waiters();
        }
    }
}
