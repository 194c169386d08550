//! Takes submissions from one node's clients into batches, and reports their outcomes.

mod admission;
mod batcher;
mod pending;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::{Deref, Range};
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use nuvale_execution::{Commit, StreamTable};
use nuvale_types::{
    Batch, Committee, MemberId, NodeId, Submission, VerifiedCertificate, VerifyError,
};

use self::batcher::Batcher;
use self::pending::{PendingSubmissions, Resolved, Waiter};
use crate::{CallId, Refusal, RefusalReason, Timestamp};

/// How long a submission waits for capacity before it is refused. Waiting is cheaper than a refusal,
/// after which the client sends everything in flight again.
const ADMISSION_TIMEOUT: Duration = Duration::from_millis(50);
const OVERLOAD_RETRY_AFTER: Duration = Duration::from_millis(20);
/// A submission without an outcome for this long is dropped, and its client is asked to retry.
const MIN_PENDING_TIMEOUT: Duration = Duration::from_secs(2);
/// The timeout is at least this multiple of the commit latency, so that congestion causes no retries.
const LATENCY_MULTIPLE: u32 = 8;
const EXPIRY_INTERVAL: Duration = Duration::from_millis(500);

/// When its origin formed `batch`, which its nonce records.
pub fn get_batch_time(batch: &Batch) -> Timestamp {
    Timestamp::from_micros(batch.header().nonce)
}

/// What the ingress takes from consensus.
#[derive(Clone, Copy, Debug, Default)]
pub struct BatchTiming {
    /// The least time between two batches, after `stretch_interval`.
    pub batch_interval: Duration,
    pub commit_latency: Duration,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The positions of the submission's entries.
    Appended(Range<u64>),
    Refused(Refusal),
}

/// What one call has not been told yet.
#[derive(Clone, Debug, Default)]
pub struct Answers {
    /// Covers every appended submission.
    pub certificate: Option<VerifiedCertificate>,
    /// By the submission's index on the call. The appended ones are in ledger order.
    pub by_submission: Vec<(u64, Outcome)>,
    /// Ends the wait after [`Ingress::handle_request`] has returned false.
    pub may_read: bool,
}

#[derive(Clone)]
struct Call {
    member_id: MemberId,
    next_submission_index: u64,
    /// Received submissions that wait for capacity, until `admission_deadline`.
    unadmitted: VecDeque<Result<Submission, VerifyError>>,
    admission_deadline: Timestamp,
}

/// After each input and at [`Ingress::get_wake_time`], call [`Ingress::advance`],
/// [`Ingress::poll_batch`] and [`Ingress::poll_answers`].
#[derive(Clone)]
pub struct Ingress {
    node_id: NodeId,
    committee: Arc<Committee>,
    timing: BatchTiming,
    calls: HashMap<CallId, Call>,
    call_count: u64,
    /// The calls with unadmitted submissions, by their deadline.
    blocked_calls: BTreeSet<(Timestamp, CallId)>,
    pending: PendingSubmissions,
    batcher: Batcher,
    expiry_time: Timestamp,
    answers: BTreeMap<CallId, Answers>,
}

impl Ingress {
    /// `committee` and `committed` are of the node's committed state.
    pub fn new(node_id: NodeId, committee: Arc<Committee>, committed: StreamTable) -> Self {
        Self {
            node_id,
            committee,
            timing: BatchTiming::default(),
            calls: HashMap::default(),
            call_count: 0,
            blocked_calls: BTreeSet::new(),
            pending: PendingSubmissions::new(committed),
            batcher: Batcher::default(),
            expiry_time: Timestamp::ZERO,
            answers: BTreeMap::new(),
        }
    }

    /// Call it before the [`Ingress::handle_commit`] that starts the committee's epoch.
    pub fn set_committee(&mut self, committee: Arc<Committee>) {
        self.committee = committee;
    }

    pub fn set_timing(&mut self, timing: BatchTiming) {
        self.timing = timing;
    }

    pub fn open_call(&mut self, member_id: MemberId) -> CallId {
        self.call_count += 1;
        let call = Call {
            member_id,
            next_submission_index: 0,
            unadmitted: VecDeque::new(),
            admission_deadline: Timestamp::ZERO,
        };
        self.calls.insert(CallId(self.call_count), call);
        CallId(self.call_count)
    }

    /// The call's admitted submissions may still commit.
    pub fn close_call(&mut self, call_id: CallId) {
        let call = self.calls.remove(&call_id).expect("the call is open");
        self.blocked_calls.remove(&(call.admission_deadline, call_id));
        self.answers.remove(&call_id);
    }

    /// Takes the decoded submissions of one request. Each gets an outcome, unless newer copies of it
    /// replace it. If this returns false, the call's next request must wait for [`Answers::may_read`].
    pub fn handle_request(
        &mut self,
        call_id: CallId,
        submissions: impl IntoIterator<Item = Result<Submission, VerifyError>>,
        now: Timestamp,
    ) -> bool {
        let call = self.calls.get_mut(&call_id).expect("the call is open");
        assert!(call.unadmitted.is_empty(), "call {call_id:?} was read while it was blocked");
        call.unadmitted.extend(submissions);
        call.admission_deadline = now + ADMISSION_TIMEOUT;
        let is_admitted = self.admit_submissions(call_id, now);
        if !is_admitted {
            self.blocked_calls.insert((now + ADMISSION_TIMEOUT, call_id));
        }
        is_admitted
    }

    /// Returns whether none of the call's submissions waits any longer.
    fn admit_submissions(&mut self, call_id: CallId, now: Timestamp) -> bool {
        let call = self.calls.get_mut(&call_id).expect("the call is open");
        let max_streams = self.committee.configuration().limits.max_streams_per_member as usize;
        while !call.unadmitted.is_empty() {
            let has_capacity = self.pending.admission.has_capacity(call.member_id);
            if !has_capacity && now < call.admission_deadline {
                return false;
            }
            let waiter = Waiter { call_id, submission_index: call.next_submission_index };
            call.next_submission_index += 1;
            let refusal = match call.unadmitted.pop_front().expect("the queue is not empty") {
                _ if !has_capacity => Refusal {
                    retry_after: OVERLOAD_RETRY_AFTER,
                    ..RefusalReason::Overloaded.into()
                },
                Err(error) => Refusal::from_error(error),
                Ok(submission) if submission.stream().member_id != call.member_id => {
                    Refusal::from_error(format!(
                        "the submission is not of member {}",
                        call.member_id
                    ))
                }
                Ok(submission) => {
                    match self.pending.accept(&submission, waiter, max_streams, now) {
                        Ok(is_new) => {
                            if is_new {
                                self.batcher.push_submission(submission, now);
                            }
                            continue;
                        }
                        Err(refusal) => refusal,
                    }
                }
            };
            let answer = (waiter.submission_index, Outcome::Refused(refusal));
            self.answers.entry(call_id).or_default().by_submission.push(answer);
        }
        true
    }

    fn resume_call(&mut self, (deadline, call_id): (Timestamp, CallId), now: Timestamp) {
        if self.admit_submissions(call_id, now) {
            self.blocked_calls.remove(&(deadline, call_id));
            self.answers.entry(call_id).or_default().may_read = true;
        }
    }

    /// `commit` must be readable, so that the driver can prove its entries.
    pub fn handle_commit(&mut self, commit: &Commit, now: Timestamp) {
        let mut resolved = Vec::new();
        for block in &commit.blocks {
            let batches = block.full_block.batches.iter();
            for batch in batches.filter(|batch| batch.header().origin == self.node_id) {
                let latency = now.saturating_sub(get_batch_time(batch));
                self.pending.admission.record_latency(latency, now);
            }
            self.pending.apply_block(block, self.node_id, &mut resolved);
        }
        if commit.ends_epoch() {
            // The batches of the old epoch can no longer commit.
            self.pending.expire_before(Timestamp::MAX, &mut resolved);
        }
        self.queue_answers(resolved, Some(&commit.certificate));
        for blocked in self.blocked_calls.clone() {
            self.resume_call(blocked, now);
        }
    }

    /// Consensus will not propose this batch of the node's own.
    pub fn handle_discard(&mut self, batch: &Batch, _now: Timestamp) {
        let mut resolved = Vec::new();
        for submission in batch.submissions() {
            self.pending.refuse(
                submission.stream(),
                submission.digest(),
                &RefusalReason::Retry.into(),
                &mut resolved,
            );
        }
        self.queue_answers(resolved, None);
    }

    /// Runs the timers that have expired.
    pub fn advance(&mut self, now: Timestamp) {
        while let Some(&blocked) = self.blocked_calls.first().filter(|(time, _)| *time <= now) {
            self.resume_call(blocked, now);
        }
        if now >= self.expiry_time {
            self.expiry_time = now + EXPIRY_INTERVAL;
            let timeout = MIN_PENDING_TIMEOUT.max(LATENCY_MULTIPLE * self.timing.commit_latency);
            let mut resolved = Vec::new();
            self.pending.expire_before(now.saturating_sub(timeout), &mut resolved);
            self.queue_answers(resolved, None);
        }
    }

    pub fn get_wake_time(&self) -> Option<Timestamp> {
        let admission_deadline = self.blocked_calls.first().map(|(deadline, _)| *deadline);
        let expiry_time = (!self.pending.is_empty()).then_some(self.expiry_time);
        [admission_deadline, expiry_time, self.batcher.get_wake_time()].into_iter().flatten().min()
    }

    /// Returns the submissions of the next batch, and when the oldest was admitted. The driver
    /// verifies them and calls [`Ingress::handle_verified`]. No other batch starts before that.
    pub fn poll_batch(&mut self, now: Timestamp) -> Option<(Vec<Submission>, Timestamp)> {
        self.batcher.poll_batch(now)
    }

    /// `results` has one item for each submission of [`Ingress::poll_batch`], in order. Returns the
    /// nonce and the submissions of a batch that the driver must hand to consensus.
    pub fn handle_verified<Verified: Deref<Target = Submission>>(
        &mut self,
        results: Vec<Result<Verified, VerifyError>>,
        now: Timestamp,
    ) -> Option<(u64, Vec<Verified>)> {
        let keys = self.batcher.finish_batch(self.timing.batch_interval);
        let (mut verified, mut resolved) = (Vec::with_capacity(results.len()), Vec::new());
        for ((stream, digest), result) in keys.into_iter().zip(results) {
            match result {
                Ok(submission) => verified.push(submission),
                Err(error) => {
                    self.pending.refuse(stream, digest, &Refusal::from_error(error), &mut resolved)
                }
            }
        }
        self.queue_answers(resolved, None);
        (!verified.is_empty()).then_some((now.as_micros() as u64, verified))
    }

    pub fn poll_answers(&mut self) -> Option<(CallId, Answers)> {
        self.answers.pop_first()
    }

    fn queue_answers(&mut self, resolved: Resolved, certificate: Option<&VerifiedCertificate>) {
        for (Waiter { call_id, submission_index }, outcome) in resolved {
            if self.calls.contains_key(&call_id) {
                let answers = self.answers.entry(call_id).or_default();
                if matches!(outcome, Outcome::Appended(_)) {
                    answers.certificate = certificate.cloned();
                }
                answers.by_submission.push((submission_index, outcome));
            }
        }
    }
}
