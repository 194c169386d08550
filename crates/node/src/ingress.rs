//! Drives `nuvale_flow::Ingress` from the `Append` calls, the committer and the batcher thread.

use std::sync::Arc;

use foldhash::HashMap;
use nuvale_consensus::{Input, Timestamp};
use nuvale_execution::{Commit, CommittedState};
use nuvale_flow::{Answers, CallId, find_batch_time};
use nuvale_types::{Batch, Committee, MemberId, NodeId, Submission, VerifiedBatch, VerifyError};
use parking_lot::{Condvar, Mutex, MutexGuard};
use tokio::sync::mpsc;

use crate::clock::Clock;
use crate::events::EventSender;
use crate::membership::Membership;
use crate::metrics::{Metrics, Stage};
use crate::settings::NodeSettings;

struct State {
    flow: nuvale_flow::Ingress,
    senders: HashMap<CallId, mpsc::UnboundedSender<Answers>>,
    /// Until when the batcher thread sleeps, or zero while it runs.
    batcher_wake_time: Timestamp,
}

impl State {
    fn get_wake_time(&self) -> Timestamp {
        self.flow.get_wake_time().unwrap_or(Timestamp::MAX)
    }
}

pub struct Ingress {
    node_id: NodeId,
    clock: Clock,
    metrics: Arc<Metrics>,
    state: Mutex<State>,
    batcher_signal: Condvar,
}

impl Ingress {
    pub fn new(
        node_id: NodeId,
        committed: &CommittedState,
        clock: Clock,
        metrics: Arc<Metrics>,
    ) -> Self {
        let (committee, streams) = (committed.committee().clone(), committed.streams().clone());
        let state = State {
            flow: nuvale_flow::Ingress::new(node_id, committee, streams),
            senders: HashMap::default(),
            batcher_wake_time: Timestamp::ZERO,
        };
        Self { node_id, clock, metrics, state: Mutex::new(state), batcher_signal: Condvar::new() }
    }

    /// The caller must later call [`Ingress::close_call`].
    pub fn open_call(&self, member_id: MemberId) -> (CallId, mpsc::UnboundedReceiver<Answers>) {
        let (sender, receiver) = mpsc::unbounded_channel();
        let mut state = self.state.lock();
        let call_id = state.flow.open_call(member_id);
        state.senders.insert(call_id, sender);
        (call_id, receiver)
    }

    pub fn close_call(&self, call_id: CallId) {
        let mut state = self.state.lock();
        state.flow.close_call(call_id);
        state.senders.remove(&call_id);
    }

    /// See [`nuvale_flow::Ingress::handle_request`].
    pub fn handle_request(
        &self,
        call_id: CallId,
        submissions: Vec<Result<Submission, VerifyError>>,
    ) -> bool {
        let now = self.clock.read_time();
        let mut state = self.state.lock();
        let may_read = state.flow.handle_request(call_id, submissions, now);
        self.flush_outputs(state);
        may_read
    }

    pub fn count_overload_refusal(&self) {
        self.metrics.overload_refusals.inc();
    }

    /// `committee` is the one in force after `commit`.
    pub fn resolve_submissions(&self, commit: &Commit, committee: &Arc<Committee>) {
        let now = self.clock.read_time();
        let batches = commit.blocks.iter().flat_map(|block| &block.full_block.batches);
        let own = batches.filter(|batch| batch.header().origin == self.node_id);
        for sent_at in own.filter_map(|batch| find_batch_time(batch)) {
            self.metrics.record_stage(Stage::Commit, now.saturating_sub(sent_at));
        }
        let mut state = self.state.lock();
        if commit.ends_epoch() {
            state.flow.set_committee(committee.clone());
        }
        state.flow.handle_commit(commit, now);
        self.flush_outputs(state);
    }

    pub fn discard_batch(&self, batch: &Batch) {
        let now = self.clock.read_time();
        let mut state = self.state.lock();
        state.flow.handle_discard(batch, now);
        self.flush_outputs(state);
    }

    /// Releases the lock, and then wakes the batcher and the calls that have something to do.
    fn flush_outputs(&self, mut state: MutexGuard<'_, State>) {
        let mut deliveries = Vec::new();
        while let Some((call_id, answers)) = state.flow.poll_answers() {
            deliveries.push((state.senders[&call_id].clone(), answers));
        }
        let must_wake = state.get_wake_time() < state.batcher_wake_time;
        if must_wake {
            state.batcher_wake_time = Timestamp::ZERO;
        }
        drop(state);
        if must_wake {
            self.batcher_signal.notify_one();
        }
        for (sender, answers) in deliveries {
            // The call may have ended.
            let _ = sender.send(answers);
        }
    }

    /// Returns at the wake time, or when an input has made it earlier.
    fn wait_for_wake_time(&self) -> MutexGuard<'_, State> {
        let mut state = self.state.lock();
        let (wake_time, now) = (state.get_wake_time(), self.clock.read_time());
        if wake_time > now {
            state.batcher_wake_time = wake_time;
            self.batcher_signal.wait_for(&mut state, wake_time - now);
            state.batcher_wake_time = Timestamp::ZERO;
        }
        state
    }
}

pub struct Batcher {
    pub ingress: Arc<Ingress>,
    pub membership: Membership,
    pub settings: Arc<NodeSettings>,
    pub events: EventSender,
}

/// The batcher thread: runs the timers, verifies admitted submissions and hands them to consensus.
pub fn run_batcher(batcher: &Batcher) -> ! {
    let ingress = &batcher.ingress;
    loop {
        let mut state = ingress.wait_for_wake_time();
        let now = ingress.clock.read_time();
        state.flow.advance(now);
        let batch = state.flow.poll_batch(now);
        ingress.flush_outputs(state);
        if let Some((submissions, oldest_at)) = batch {
            send_batch(batcher, submissions);
            let duration = ingress.clock.read_time().saturating_sub(oldest_at);
            ingress.metrics.record_stage(Stage::Batch, duration);
        }
    }
}

fn send_batch(batcher: &Batcher, submissions: Vec<Submission>) {
    let (ingress, committee) = (&batcher.ingress, batcher.membership.get_committee());
    let results = Submission::verify_each(submissions, &committee);
    let interval = batcher.settings.derive_consensus_settings(&committee).batch_interval;

    let mut state = ingress.state.lock();
    state.flow.set_batch_interval(interval);
    let content = state.flow.handle_verified(results, ingress.clock.read_time());
    ingress.flush_outputs(state);
    if let Some((nonce, verified)) = content {
        let batch = VerifiedBatch::from_submissions(&committee, ingress.node_id, nonce, verified);
        batcher.events.send_input(Input::Batch { sender: ingress.node_id, batch });
    }
}
