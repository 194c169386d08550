//! The bounded queue from a writer's callers to its task.

use std::time::Duration;

use bytes::Bytes;
use nuvale_flow::{Backlog, QueueLimit, QueuedEntry, Timestamp, get_queue_cost};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use super::event_loop::TaskHandle;
use crate::clock::{convert_to_instant, read_time};
use crate::{AppendError, Client, Cluster, CommittedEntry, Error, Rejection, StreamOptions};

/// A caller that waits for space keeps the queue this short, which fills the send window and leaves
/// each entry most of its timeout.
const BACKPRESSURE_BYTES: usize = 8 << 20;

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

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Admission {
    IfSpace,
    Always,
}

struct State {
    entries: Vec<QueuedEntry<Recipient>>,
    entry_bytes: usize,
    /// Of the first of `entries`.
    arrival_time: Option<Timestamp>,
    /// What the task published before it slept.
    backlog: Backlog,
    max_entry_bytes: usize,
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
    cluster: Cluster,
    timeout: Duration,
    max_queued_bytes: usize,
    has_fixed_sequences: bool,
}

fn get_max_entry_bytes(cluster: &Cluster) -> usize {
    cluster.get_committee().configuration().limits.max_entry_bytes as usize
}

impl Inbox {
    pub fn new(client: &Client, options: &StreamOptions, writer: TaskHandle) -> Self {
        let state = State {
            entries: Vec::new(),
            entry_bytes: 0,
            arrival_time: None,
            backlog: Backlog::default(),
            max_entry_bytes: get_max_entry_bytes(client.cluster()),
            has_rejected: false,
            is_closed: false,
            has_task_failed: false,
        };
        Self {
            state: Mutex::new(state),
            writer,
            has_space: Notify::new(),
            cluster: client.cluster().clone(),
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
        let mut state = self.state.lock();
        let now = read_time();
        for (payload, recipient) in entries {
            if let Err(rejection) = self.check_entry(&state, payload.len(), admission) {
                state.has_rejected = true;
                reject(recipient, rejection);
                continue;
            }
            state.arrival_time.get_or_insert(now);
            state.entry_bytes += get_queue_cost(&payload);
            state.entries.push(QueuedEntry::new(payload, now + self.timeout, recipient));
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
        admission: Admission,
    ) -> Result<(), Rejection> {
        if length == 0 {
            Err(Rejection::Empty)
        } else if length > state.max_entry_bytes {
            Err(Rejection::TooLarge { length, limit: state.max_entry_bytes })
        } else if state.has_task_failed {
            Err(Rejection::NotSent(Error::Shutdown))
        } else if self.has_fixed_sequences && state.has_rejected {
            Err(Rejection::EarlierEntryRejected)
        } else if admission == Admission::IfSpace {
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
        let is_long = state.get_backlog().queued_bytes >= BACKPRESSURE_BYTES;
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

    /// Applies the limit of the newest known epoch.
    pub fn refresh_entry_limit(&self) {
        self.state.lock().max_entry_bytes = get_max_entry_bytes(&self.cluster);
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

    pub fn publish_backlog(&self, backlog: Backlog, now: Timestamp) {
        let mut state = self.state.lock();
        let was_full = self.must_wait(&state);
        state.backlog = backlog;
        if !state.entries.is_empty() && backlog.wake_time.is_some_and(|time| time <= now) {
            self.writer.wake_task();
        }
        if was_full {
            self.has_space.notify_waiters();
        }
    }
}
