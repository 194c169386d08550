//! The submissions that this node has admitted and whose outcome is not known yet.
//!
//! Those of one stream form one chain from its committed head. So this node batches no submission
//! twice, none that competes with another of its own, and none whose predecessor it lacks.

use std::collections::VecDeque;

use foldhash::HashMap;
use nuvale_execution::{ExecutedBlock, StreamTable};
use nuvale_types::{
    Committee, Digest, KeyedStreams, NodeId, Position, StreamHead, StreamKey, Submission,
    VerifyError,
};

use super::Outcome;
use super::credit::get_cost;
use crate::{CallId, Refusal, RefusalReason};

/// How many copies of one submission wait for its outcome. A further copy replaces the oldest.
const MAX_WAITERS: usize = 4;

/// One submission of one call.
#[derive(Clone, Copy)]
pub struct Waiter {
    pub call_id: CallId,
    pub submission_index: u64,
}

/// Names one admission of a submission, which may be refused and then admitted again.
#[derive(Clone, Copy)]
pub struct Admission {
    pub stream: StreamKey,
    pub digest: Digest,
    pub cost_bytes: usize,
    first_sequence: u64,
    /// Rises with each admission.
    pub index: u64,
}

#[derive(Clone)]
struct Pending {
    admission: Admission,
    next_head: StreamHead,
    waiters: Vec<Waiter>,
}

#[derive(Clone)]
pub struct PendingSubmissions {
    pub committed: StreamTable,
    /// No chain is empty.
    chains: HashMap<StreamKey, VecDeque<Pending>>,
    admission_count: u64,
    /// For the caller to drain.
    pub resolved: Vec<(Waiter, Outcome)>,
    /// The calls in `resolved` whose submission a batch of this node has appended. For the caller to drain.
    pub originated: Vec<CallId>,
}

fn find_index(chain: &VecDeque<Pending>, first_sequence: u64) -> Option<usize> {
    chain.binary_search_by_key(&first_sequence, |pending| pending.admission.first_sequence).ok()
}

impl PendingSubmissions {
    pub fn new(committed: StreamTable) -> Self {
        let (chains, resolved, originated) = Default::default();
        Self { committed, chains, admission_count: 0, resolved, originated }
    }

    /// Returns `None` if the submission is a copy of a pending one.
    pub fn admit_submission(
        &mut self,
        submission: &Submission,
        waiter: Waiter,
        committee: &Committee,
    ) -> Result<Option<Admission>, Refusal> {
        let (stream, previous) = (submission.stream(), submission.header().previous);
        let mut head = self.committed.get_head(stream);
        if previous.next_sequence < head.next_sequence {
            return Err(RefusalReason::SequenceUsed.into());
        }
        submission.check_key_rules(committee).map_err(|error| match error {
            VerifyError::WrongReadEpoch => RefusalReason::WrongEpoch.into(),
            error => Refusal::from_error(error),
        })?;
        if committee.find_keyed_streams().is_none()
            && committee.is_reserved_stream(stream.stream_id)
            && head == StreamHead::EMPTY
        {
            return Err(Refusal::from_error(format!(
                "stream {} is reserved for idempotency keys: use a stream ID below {}",
                stream.stream_id,
                KeyedStreams::DEFAULT.first_stream_id
            )));
        }
        if self.exceeds_stream_limit(stream, committee) {
            return Err(RefusalReason::TooManyStreams.into());
        }
        if let Some(chain) = self.chains.get_mut(&stream) {
            head = chain.back().expect("no chain is empty").next_head;
            if let Some(index) = find_index(chain, previous.next_sequence)
                && let Pending { admission, waiters, .. } = &mut chain[index]
                && admission.digest == submission.digest()
            {
                if waiters.len() == MAX_WAITERS {
                    let retry = Outcome::Refused(RefusalReason::Retry.into());
                    self.resolved.push((waiters.remove(0), retry));
                }
                waiters.push(waiter);
                return Ok(None);
            }
        }
        if previous != head {
            return Err(RefusalReason::OutOfOrder.into());
        }
        self.admission_count += 1;
        let admission = Admission {
            stream,
            digest: submission.digest(),
            cost_bytes: get_cost(submission),
            first_sequence: previous.next_sequence,
            index: self.admission_count,
        };
        self.chains.entry(stream).or_default().push_back(Pending {
            admission,
            next_head: submission.get_next_head(),
            waiters: vec![waiter],
        });
        Ok(Some(admission))
    }

    pub fn exceeds_stream_limit(&self, stream: StreamKey, committee: &Committee) -> bool {
        let max_streams = committee.configuration().limits.max_streams_per_member as usize;
        self.committed.get_head(stream) == StreamHead::EMPTY
            && self.committed.get_stream_count(stream.member_id) >= max_streams
            && !committee.is_keyed_stream(stream.stream_id)
    }

    fn find_admission(&self, admission: Admission) -> Option<usize> {
        let chain = self.chains.get(&admission.stream)?;
        find_index(chain, admission.first_sequence)
            .filter(|index| chain[*index].admission.index == admission.index)
    }

    pub fn is_pending(&self, admission: Admission) -> bool {
        self.find_admission(admission).is_some()
    }

    /// Resolves what `block` appends, what competes with that, and what it lists as skipped (I6).
    pub fn apply_block(&mut self, block: &ExecutedBlock, own_id: NodeId) {
        self.committed.apply_block(block);
        for submission in block.iter_key_skips() {
            let Some(chain) = self.chains.get(&submission.stream()) else { continue };
            if let Some(index) = find_index(chain, submission.first_sequence())
                && chain[index].admission.digest == submission.digest()
            {
                self.refuse_chain(submission.stream(), index, RefusalReason::KeyConflict.into());
            }
        }
        let origins = (block.execution.appended.iter())
            .map(|appended| block.full_block.batches[appended.batch_index].header().origin);
        for ((Position(first_position), submission), origin) in block.iter_appended().zip(origins) {
            let Some(chain) = self.chains.get_mut(&submission.stream()) else { continue };
            let Some(own) =
                chain.pop_front_if(|first| first.admission.digest == submission.digest())
            else {
                self.refuse_chain(submission.stream(), 0, RefusalReason::SequenceUsed.into());
                continue;
            };
            let appended =
                Outcome::Appended(first_position..first_position + submission.entry_count());
            if origin == own_id {
                self.originated.extend(own.waiters.iter().map(|waiter| waiter.call_id));
            }
            self.resolved.extend(own.waiters.into_iter().map(|waiter| (waiter, appended.clone())));
            if chain.is_empty() {
                self.chains.remove(&submission.stream());
            }
        }
    }

    /// Refuses the submission if it is still pending, and its successors with it.
    pub fn refuse_submission(&mut self, admission: Admission, refusal: Refusal) {
        if let Some(index) = self.find_admission(admission) {
            self.refuse_chain(admission.stream, index, refusal);
        }
    }

    fn refuse_chain(&mut self, stream: StreamKey, first_index: usize, mut refusal: Refusal) {
        let chain = self.chains.get_mut(&stream).expect("the stream has a chain");
        let successor_reason = match refusal.reason {
            RefusalReason::KeyConflict => RefusalReason::KeyConflict,
            _ => RefusalReason::OutOfOrder,
        };
        for pending in chain.drain(first_index..) {
            let outcome =
                Outcome::Refused(std::mem::replace(&mut refusal, successor_reason.into()));
            self.resolved
                .extend(pending.waiters.into_iter().map(|waiter| (waiter, outcome.clone())));
        }
        if first_index == 0 {
            self.chains.remove(&stream);
        }
    }

    /// Asks for a retry of every submission.
    pub fn refuse_all(&mut self) {
        let mut streams: Vec<_> = self.chains.keys().copied().collect();
        streams.sort_unstable();
        for stream in streams {
            self.refuse_chain(stream, 0, RefusalReason::Retry.into());
        }
    }
}
