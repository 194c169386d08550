//! Drives `nuvale_flow::Ingress` from the `Append` calls, the committer and the batcher thread.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use foldhash::HashMap;
use nuvale_consensus::Input;
use nuvale_execution::{Commit, CommittedState};
use nuvale_flow::{Answers, CallId, Timestamp};
use nuvale_types::meter::measure_work;
use nuvale_types::{Batch, MemberId, Submission, VerifiedBatch};

use super::resources::Resources;
use crate::executor::{Queue, Signal, read_time, spawn_task};
use crate::machine::Thread;
use crate::steps::Milestone;

pub struct Ingress {
    resources: Rc<Resources>,
    flow: RefCell<nuvale_flow::Ingress>,
    answers: RefCell<HashMap<CallId, Rc<Queue<Answers>>>>,
    batcher_signal: Signal,
    /// Until when the batcher thread sleeps.
    batcher_wake_time: Cell<Option<Timestamp>>,
}

/// One `Append` call. Dropping it closes the call.
pub struct IngressCall {
    ingress: Rc<Ingress>,
    call_id: CallId,
    pub answers: Rc<Queue<Answers>>,
}

impl IngressCall {
    /// Returns whether the call may be read further.
    pub async fn submit(&self, submission: &Submission, thread: &mut Thread<'_>) -> bool {
        let (ingress, costs) = (&self.ingress, self.ingress.resources.get_costs());
        thread.spend_time(costs.get_decoding_ns(submission)).await;
        ingress.resources.cluster.steps.record_milestone(Milestone::Received, submission);
        let submissions = [Ok(submission.clone())];
        ingress.update_flow(|flow| flow.handle_request(self.call_id, submissions, read_time()))
    }
}

impl Drop for IngressCall {
    fn drop(&mut self) {
        self.ingress.flow.borrow_mut().close_call(self.call_id);
        self.ingress.answers.borrow_mut().remove(&self.call_id);
    }
}

impl Ingress {
    pub fn start(resources: Rc<Resources>, committed: &CommittedState) -> Rc<Self> {
        let (committee, streams) = (committed.committee().clone(), committed.streams().clone());
        let ingress = Rc::new(Self {
            flow: nuvale_flow::Ingress::new(resources.host.node_id, committee, streams).into(),
            resources,
            answers: RefCell::default(),
            batcher_signal: Signal::default(),
            batcher_wake_time: Cell::new(None),
        });
        spawn_task(ingress.clone().run_batcher()).detach();
        ingress
    }

    pub fn open_call(self: &Rc<Self>, member_id: MemberId) -> IngressCall {
        let (call_id, answers) = (self.flow.borrow_mut().open_call(member_id), Rc::default());
        self.answers.borrow_mut().insert(call_id, Rc::clone(&answers));
        IngressCall { ingress: self.clone(), call_id, answers }
    }

    pub fn handle_commit(&self, commit: &Commit) {
        self.update_flow(|flow| flow.handle_commit(commit, read_time()));
    }

    pub fn handle_discard(&self, batch: &Batch) {
        self.update_flow(|flow| flow.handle_discard(batch, read_time()));
    }

    /// Runs `update`, and then wakes the batcher and the calls that have something to do.
    fn update_flow<T>(&self, update: impl FnOnce(&mut nuvale_flow::Ingress) -> T) -> T {
        let mut flow = self.flow.borrow_mut();
        let result = update(&mut flow);
        while let Some((call_id, answers)) = flow.poll_answers() {
            self.answers.borrow()[&call_id].push_item(answers);
        }
        if self.batcher_wake_time.replace(flow.get_wake_time()) != flow.get_wake_time() {
            self.batcher_signal.notify();
        }
        result
    }

    async fn run_batcher(self: Rc<Self>) {
        let batcher = self.resources.create_thread("batcher");
        loop {
            while self.batcher_wake_time.get().is_none_or(|time| time > read_time()) {
                self.batcher_signal.wait_until(self.batcher_wake_time.get()).await;
            }
            let mut thread = batcher.acquire_thread().await;
            let batch = self.update_flow(|flow| {
                flow.advance(read_time());
                flow.poll_batch(read_time())
            });
            match batch {
                Some((submissions, _)) => self.send_batch(submissions, &mut thread).await,
                None => thread.spend_time(0.0).await,
            }
        }
    }

    async fn send_batch(&self, submissions: Vec<Submission>, thread: &mut Thread<'_>) {
        let Resources { cluster, host, settings, .. } = &*self.resources;
        let (committee, costs) = (&cluster.committee, self.resources.get_costs());
        let bytes: usize = submissions.iter().map(|submission| submission.encoded().len()).sum();
        let (results, work) = measure_work(|| Submission::verify_each(submissions, committee));
        thread
            .spend_time(
                costs.batch_ns + costs.get_work_ns(work) + costs.copy_byte_ns * bytes as f64,
            )
            .await;
        let content = self.update_flow(|flow| {
            flow.set_batch_interval(settings.batch_interval);
            flow.handle_verified(results, read_time())
        });
        let Some((nonce, verified)) = content else { return };
        verified.iter().for_each(|one| cluster.steps.record_milestone(Milestone::Batched, one));
        let batch = VerifiedBatch::from_submissions(committee, host.node_id, nonce, verified);
        self.resources.send_input(Input::Batch { sender: host.node_id, batch });
    }
}
