//! The state of a keyed writer, which its callers, its task and the thread with its receipts all update.

use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use nuvale_flow::{KeyAction, KeyQueue, Timestamp};
use nuvale_types::MemberId;
use nuvale_types::envelope::KeyDigest;
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc, oneshot};

use super::outcome::{Outcome, QueuePermit, Reply, convert_outcome};
use super::single_stream::{KeyedRequest, ListOrder, RoundFailure};
use crate::clock::read_time;
use crate::committed::StreamProof;
use crate::{AppendError, Client, Error};

type Queue = KeyQueue<Reply, Arc<StreamProof>>;

struct State {
    /// Absent once the task has ended.
    queue: Option<Queue>,
    /// Replaces `queue` for new requests until the activation of format version 3.
    single_stream_requests: Option<mpsc::UnboundedSender<KeyedRequest>>,
    /// For those requests, if `queue` keeps an order.
    list_order: ListOrder,
    /// Until when the task sleeps.
    wake_time: Timestamp,
    is_closed: bool,
}

pub(super) struct SharedQueue {
    pub client: Client,
    pub member_id: MemberId,
    state: Mutex<State>,
    pub wake_signal: Notify,
    /// Why a lookup or a read has failed since the last one that succeeded.
    pub failure: RoundFailure,
}

impl SharedQueue {
    pub fn new(
        client: Client,
        member_id: MemberId,
        single_stream_requests: Option<mpsc::UnboundedSender<KeyedRequest>>,
    ) -> Self {
        let queue = Some(Queue::new(rand::random(), read_time()));
        let state = State {
            queue,
            single_stream_requests,
            list_order: ListOrder::default(),
            wake_time: Timestamp::ZERO,
            is_closed: false,
        };
        let (wake_signal, failure) = Default::default();
        Self { client, member_id, state: Mutex::new(state), wake_signal, failure }
    }

    pub fn push_request(
        &self,
        (digest, stored): (KeyDigest, Bytes),
        deadline: Timestamp,
        _permit: QueuePermit,
    ) -> BoxFuture<'static, Outcome> {
        let (sender, receiver) = oneshot::channel();
        let (reply, mut state) = (Reply { sender, _permit }, self.state.lock());
        if let Some(requests) = &state.single_stream_requests {
            let list =
                state.queue.as_ref().is_some_and(Queue::keeps_order).then_some(&state.list_order);
            let request = KeyedRequest::new((digest, stored), deadline, reply, list);
            let outcome =
                request.wait_for_outcome(self.client.clone(), self.failure.clone(), receiver);
            requests.send(request).ok();
            return outcome.boxed();
        }
        if let Some(queue) = &mut state.queue {
            queue.push_request(digest, stored, deadline, reply, read_time());
        }
        self.wake_task_if_due(&mut state);
        let unwrap_outcome = |result: Result<Option<Outcome>, _>| {
            result.ok().flatten().unwrap_or(Err(AppendError::Unknown(Error::Shutdown)))
        };
        receiver.map(unwrap_outcome).boxed()
    }

    /// Moves the requests of the single-stream writer to the queue: `requests`, and those that `receiver` still has.
    pub fn adopt_requests(
        &self,
        mut requests: Vec<KeyedRequest>,
        mut receiver: mpsc::UnboundedReceiver<KeyedRequest>,
    ) {
        let (mut state, now) = (self.state.lock(), read_time());
        state.single_stream_requests = None;
        requests.extend(std::iter::from_fn(|| receiver.try_recv().ok()));
        requests.sort_by_key(|request| (request.find_list_index(), request.deadline));
        let State { queue, list_order, .. } = &mut *state;
        let queue = queue.as_mut().expect("the task is running");
        // The queue would not wait for an earlier entry of a list that is not among them.
        let may_continue =
            list_order.is_continued_by(requests.iter().filter_map(KeyedRequest::find_list_index));
        requests.into_iter().for_each(|request| request.move_to_queue(queue, now));
        if !may_continue || list_order.has_failed() {
            queue.end_list();
        }
    }

    /// Returns `None` once the task has ended. `get_cause` explains the failures that `update` causes.
    pub fn update_queue<T>(
        &self,
        get_cause: &mut dyn FnMut() -> Error,
        update: impl FnOnce(&mut Queue) -> T,
    ) -> Option<T> {
        let mut state = self.state.lock();
        let queue = state.queue.as_mut()?;
        let result = update(queue);
        let outcomes = Vec::from_iter(queue.drain_outcomes());
        self.wake_task_if_due(&mut state);
        drop(state);
        for (reply, result) in outcomes {
            reply.sender.send(Some(convert_outcome(result, &mut *get_cause))).ok();
        }
        Some(result)
    }

    /// Like [`SharedQueue::update_queue`], for an input that is no failure.
    pub fn record_progress<T>(&self, update: impl FnOnce(&mut Queue) -> T) -> Option<T> {
        self.update_queue(&mut || self.get_timeout_cause(), update)
    }

    /// For the task. Returns when to call it again, or `None` if the writer is dropped and every entry has its outcome.
    pub fn take_actions(&self, actions: &mut Vec<KeyAction>) -> Option<Timestamp> {
        self.state.lock().wake_time = Timestamp::ZERO;
        let now = read_time();
        self.record_progress(|queue| actions.extend(std::iter::from_fn(|| queue.poll_action(now))));
        let mut state = self.state.lock();
        let queue = state.queue.as_ref().filter(|it| !(state.is_closed && it.is_empty()))?;
        state.wake_time = queue.get_wake_time().unwrap_or(Timestamp::MAX);
        Some(state.wake_time)
    }

    fn wake_task_if_due(&self, state: &mut State) {
        let Some(queue) = &state.queue else { return };
        if queue.get_wake_time().is_some_and(|time| time < state.wake_time)
            || state.is_closed && queue.is_empty()
        {
            state.wake_time = Timestamp::ZERO;
            self.wake_signal.notify_one();
        }
    }

    /// Why an entry has waited until its deadline. That is no verdict on the entry.
    pub fn get_timeout_cause(&self) -> Error {
        let cause = self.client.0.key.find_failure().map(Error::from);
        let cause = cause.or_else(|| self.failure.lock().clone());
        cause.unwrap_or(Error::KeyedTimeout(self.client.0.options.timeout))
    }

    /// No further request arrives.
    pub fn close(&self) {
        let mut state = self.state.lock();
        (state.is_closed, state.single_stream_requests) = (true, None);
        self.wake_task_if_due(&mut state);
    }

    /// Gives every request, present and future, an unknown outcome.
    pub fn shut_down(&self) {
        let mut state = self.state.lock();
        (state.queue, state.single_stream_requests) = (None, None);
    }

    pub fn has_failed(&self) -> bool {
        self.state.lock().queue.is_none()
    }
}
