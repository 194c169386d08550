//! Shares the append stage between the thread that feeds it requests and the one that feeds it commits.

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use foldhash::HashMap;
use nuvale_consensus::Timestamp;
use nuvale_flow::{CallId, RefusalReason};
use nuvale_stages::{AppendStage, Reply};
use nuvale_types::{MemberId, Submission, VerifiedBatch};
use parking_lot::Mutex;

use crate::clock::Clock;
use crate::metrics::{Metrics, Stage};

/// Where the replies of one call go. It must not block.
pub trait ReplySink: Send + Sync {
    fn deliver_reply(&self, call_id: CallId, reply: Reply);
}

struct State {
    stage: AppendStage,
    sinks: HashMap<CallId, Arc<dyn ReplySink>>,
    /// Until when the append thread may block, or zero while it runs.
    wake_time: Timestamp,
}

pub struct Ingress {
    clock: Clock,
    metrics: Arc<Metrics>,
    state: Mutex<State>,
    wake_append_thread: Box<dyn Fn() + Send + Sync>,
}

/// Dropping it closes the call.
pub struct OpenCall {
    ingress: Arc<Ingress>,
    pub id: CallId,
}

impl Drop for OpenCall {
    fn drop(&mut self) {
        let mut state = self.ingress.state.lock();
        state.stage.close_call(self.id);
        let sink = state.sinks.remove(&self.id);
        drop((state, sink));
    }
}

impl Ingress {
    pub fn new(
        stage: AppendStage,
        clock: Clock,
        metrics: Arc<Metrics>,
        wake_append_thread: impl Fn() + Send + Sync + 'static,
    ) -> Self {
        let state = State { stage, sinks: HashMap::default(), wake_time: Timestamp::ZERO };
        Self {
            clock,
            metrics,
            state: state.into(),
            wake_append_thread: Box::new(wake_append_thread),
        }
    }

    pub fn open_call(
        self: &Arc<Self>,
        member_id: MemberId,
        proven_size: u64,
        sink: Arc<dyn ReplySink>,
    ) -> OpenCall {
        let mut state = self.state.lock();
        let id = state.stage.open_call(member_id, proven_size);
        state.sinks.insert(id, sink);
        OpenCall { ingress: self.clone(), id }
    }

    /// Hashes `submissions` on the calling thread. See [`AppendStage::handle_request`].
    pub fn handle_request(&self, call_id: CallId, submissions: Vec<Bytes>) -> bool {
        let submissions = submissions.into_iter().map(Submission::decode).collect();
        self.update_stage(|stage, now| stage.handle_request(call_id, submissions, now))
    }

    /// Runs `update` under the lock, and then delivers the replies. Only commits yield positions, and one
    /// thread passes them, so a call's proofs keep their order.
    pub fn update_stage<T>(&self, update: impl FnOnce(&mut AppendStage, Timestamp) -> T) -> T {
        let mut state = self.state.lock();
        let result = update(&mut state.stage, self.clock.read_time());
        let mut deliveries = Vec::new();
        while let Some((call_id, reply)) = state.stage.poll_reply() {
            deliveries.push((state.sinks[&call_id].clone(), call_id, reply));
        }
        let must_wake = state.stage.get_wake_time().is_some_and(|time| time < state.wake_time);
        if must_wake {
            state.wake_time = Timestamp::ZERO;
        }
        drop(state);
        if must_wake {
            (self.wake_append_thread)();
        }
        for (sink, call_id, reply) in deliveries {
            let overloads = reply
                .refusals
                .iter()
                .filter(|(_, refusal)| refusal.reason == RefusalReason::Overloaded);
            overloads.for_each(|_| _ = self.metrics.overload_refusals.inc());
            sink.deliver_reply(call_id, reply);
        }
        result
    }

    /// Returns the next batch if it is due. Its signatures are verified outside the lock.
    pub fn poll_batch(&self) -> Option<VerifiedBatch> {
        let unverified = self.update_stage(AppendStage::start_batch)?;
        let (started_at, verified) = (unverified.started_at, unverified.verify_submissions());
        let batch = self.update_stage(|stage, now| stage.finish_batch(verified, now))?;
        self.metrics.record_stage(Stage::Batch, self.clock.read_time().saturating_sub(started_at));
        Some(batch)
    }

    /// The append thread is about to block. Returns when the next batch can start, and the thread's deadline.
    pub fn end_turn(&self) -> (Instant, Option<Instant>) {
        let (mut state, now) = (self.state.lock(), self.clock.read_time());
        let (batch_time, deadline) =
            (state.stage.get_next_batch_time(), state.stage.get_wake_time());
        state.wake_time = deadline.unwrap_or(Timestamp::MAX);
        let to_instant = |time: Timestamp| self.clock.to_instant(time.max(now));
        (to_instant(batch_time), deadline.map(to_instant))
    }

    pub fn start_turn(&self) {
        self.state.lock().wake_time = Timestamp::ZERO;
    }
}
