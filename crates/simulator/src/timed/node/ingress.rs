//! Shares the host's append stage between the `Append` calls, the committer and the batcher.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use foldhash::HashMap;
use nuvale_flow::{CallId, Timestamp};
use nuvale_stages::{AppendStage, Reply};
use nuvale_types::meter::measure_work;
use nuvale_types::{MemberId, Submission, VerifiedBatch};

use super::resources::Resources;
use crate::timed::executor::{Queue, Signal, read_time, sleep_until};
use crate::timed::machine::Thread;

pub struct Ingress {
    resources: Rc<Resources>,
    replies: RefCell<HashMap<CallId, Rc<Queue<Reply>>>>,
    batcher_signal: Signal,
    /// Until when the batcher sleeps.
    wake_time: Cell<Option<Timestamp>>,
}

/// One `Append` call. Dropping it closes the call.
pub struct IngressCall {
    ingress: Rc<Ingress>,
    call_id: CallId,
    pub replies: Rc<Queue<Reply>>,
}

impl IngressCall {
    /// Returns whether the call may be read further.
    pub async fn submit(&self, submission: &Submission, thread: &mut Thread<'_>) -> bool {
        thread.spend_time(self.ingress.resources.get_costs().get_decoding_ns(submission)).await;
        let submissions = vec![Ok(submission.clone())];
        self.ingress
            .update_stage(|stage| stage.handle_request(self.call_id, submissions, read_time()))
    }
}

impl Drop for IngressCall {
    fn drop(&mut self) {
        self.ingress.resources.get_process().append.close_call(self.call_id);
        self.ingress.replies.borrow_mut().remove(&self.call_id);
    }
}

impl Ingress {
    pub fn new(resources: Rc<Resources>) -> Rc<Self> {
        let (replies, batcher_signal, wake_time) = Default::default();
        Rc::new(Self { resources, replies, batcher_signal, wake_time })
    }

    pub fn open_call(self: &Rc<Self>, member_id: MemberId, proven_size: u64) -> IngressCall {
        let call_id = self.update_stage(|stage| stage.open_call(member_id, proven_size));
        let replies = self.replies.borrow_mut().entry(call_id).or_default().clone();
        IngressCall { ingress: self.clone(), call_id, replies }
    }

    /// Runs `update`, and then wakes the batcher and the calls that have something to do.
    pub fn update_stage<T>(&self, update: impl FnOnce(&mut AppendStage) -> T) -> T {
        let stage = &mut self.resources.get_process().append;
        let result = update(stage);
        while let Some((call_id, reply)) = stage.poll_reply() {
            self.replies.borrow()[&call_id].push_item(reply);
        }
        if self.wake_time.replace(stage.get_wake_time()) != stage.get_wake_time() {
            self.batcher_signal.notify();
        }
        result
    }

    pub async fn wait_for_timer(&self) {
        while self.wake_time.get().is_none_or(|time| time > read_time()) {
            self.batcher_signal.wait_until(self.wake_time.get()).await;
        }
    }

    /// Requests stay in their sockets until the next batch can start.
    pub async fn wait_for_batch_time(&self) {
        let batch_time = self.resources.get_process().append.get_next_batch_time();
        sleep_until(batch_time).await;
    }

    pub async fn poll_batch(&self, thread: &mut Thread<'_>) -> Option<VerifiedBatch> {
        let unverified = self.update_stage(|stage| stage.start_batch(read_time()))?;
        let (verified, work) = measure_work(|| unverified.verify_submissions());
        let costs = self.resources.get_costs();
        thread.spend_time(costs.batch_ns + costs.get_work_ns(work)).await;
        self.update_stage(|stage| stage.finish_batch(verified, read_time()))
    }
}
