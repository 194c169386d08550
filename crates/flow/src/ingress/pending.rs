//! The submissions that this node has accepted and whose outcome is not known yet.

use std::collections::VecDeque;

use foldhash::HashMap;
use nuvale_execution::{ExecutedBlock, StreamTable};
use nuvale_types::{Digest, NodeId, Position, StreamHead, StreamKey, Submission};

use super::Outcome;
use super::admission::Admission;
use crate::{CallId, Refusal, RefusalReason, Timestamp};

/// How many copies of one submission wait for its outcome. A further copy replaces the oldest.
const MAX_WAITERS: usize = 4;
/// What a submission counts for besides its length, because its signature costs every node time.
const SUBMISSION_COST_BYTES: usize = 1024;

/// One submission of one call.
#[derive(Clone, Copy)]
pub struct Waiter {
    pub call_id: CallId,
    pub submission_index: u64,
}

#[derive(Clone)]
struct Pending {
    digest: Digest,
    first_sequence: u64,
    next_head: StreamHead,
    cost_bytes: usize,
    accepted_at: Timestamp,
    waiters: Vec<Waiter>,
}

/// Outcomes that are ready to be delivered.
pub type Resolved = Vec<(Waiter, Outcome)>;

#[derive(Clone)]
pub struct PendingSubmissions {
    committed: StreamTable,
    by_stream: HashMap<StreamKey, VecDeque<Pending>>,
    pub admission: Admission,
}

impl PendingSubmissions {
    pub fn new(committed: StreamTable) -> Self {
        Self { committed, by_stream: HashMap::default(), admission: Admission::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.by_stream.is_empty()
    }

    /// Returns whether the submission is new and must be batched.
    pub fn accept(
        &mut self,
        submission: &Submission,
        waiter: Waiter,
        max_streams: usize,
        now: Timestamp,
    ) -> Result<bool, Refusal> {
        let (stream, previous) = (submission.stream(), submission.header().previous);
        let head = self.committed.get_head(stream);
        if previous.next_sequence < head.next_sequence {
            return Err(RefusalReason::SequenceUsed.into());
        }
        if head == StreamHead::EMPTY
            && self.committed.get_stream_count(stream.member_id) >= max_streams
        {
            return Err(RefusalReason::TooManyStreams.into());
        }
        let mut pending = self
            .by_stream
            .get_mut(&stream)
            .into_iter()
            .flat_map(|pending| pending.iter_mut().rev());
        match pending
            .find(|other| other.digest == submission.digest() || other.next_head == previous)
        {
            Some(copy) if copy.digest == submission.digest() => {
                if copy.waiters.len() == MAX_WAITERS {
                    copy.waiters.remove(0);
                }
                copy.waiters.push(waiter);
                return Ok(false);
            }
            None if previous != head => return Err(RefusalReason::OutOfOrder.into()),
            Some(_) | None => {}
        }
        let cost_bytes = submission.encoded().len() + SUBMISSION_COST_BYTES;
        self.admission.add_bytes(stream.member_id, cost_bytes);
        self.by_stream.entry(stream).or_default().push_back(Pending {
            digest: submission.digest(),
            first_sequence: previous.next_sequence,
            next_head: submission.get_next_head(),
            cost_bytes,
            accepted_at: now,
            waiters: vec![waiter],
        });
        Ok(true)
    }

    /// Resolves what `block` appends or makes obsolete, and what it skips from `node_id`'s batches.
    pub fn apply_block(&mut self, block: &ExecutedBlock, node_id: NodeId, resolved: &mut Resolved) {
        self.committed.apply_block(block);
        for (Position(first_position), submission) in block.iter_appended() {
            let next_sequence = submission.first_sequence() + submission.entry_count();
            self.resolve_matching(submission.stream(), resolved, |pending| {
                if pending.digest == submission.digest() {
                    return Some(Outcome::Appended(
                        first_position..first_position + submission.entry_count(),
                    ));
                }
                (pending.first_sequence < next_sequence)
                    .then(|| Outcome::Refused(RefusalReason::SequenceUsed.into()))
            });
        }
        let own_batches =
            block.full_block.batches.iter().filter(|batch| batch.header().origin == node_id);
        for submission in own_batches.flat_map(|batch| batch.submissions()) {
            self.refuse(
                submission.stream(),
                submission.digest(),
                &RefusalReason::Retry.into(),
                resolved,
            );
        }
    }

    pub fn refuse(
        &mut self,
        stream: StreamKey,
        digest: Digest,
        refusal: &Refusal,
        resolved: &mut Resolved,
    ) {
        self.resolve_matching(stream, resolved, |pending| {
            (pending.digest == digest).then(|| Outcome::Refused(refusal.clone()))
        });
    }

    /// Asks for a retry of everything that was accepted before `time`.
    pub fn expire_before(&mut self, time: Timestamp, resolved: &mut Resolved) {
        let mut streams: Vec<_> = self.by_stream.keys().copied().collect();
        streams.sort_unstable();
        for stream in streams {
            self.resolve_matching(stream, resolved, |pending| {
                (pending.accepted_at < time).then(|| Outcome::Refused(RefusalReason::Retry.into()))
            });
        }
    }

    fn resolve_matching(
        &mut self,
        stream: StreamKey,
        resolved: &mut Resolved,
        get_outcome: impl Fn(&Pending) -> Option<Outcome>,
    ) {
        let Some(queue) = self.by_stream.get_mut(&stream) else { return };
        queue.retain_mut(|pending| {
            let Some(outcome) = get_outcome(pending) else { return true };
            self.admission.remove_bytes(stream.member_id, pending.cost_bytes);
            resolved.extend(pending.waiters.drain(..).map(|waiter| (waiter, outcome.clone())));
            false
        });
        if queue.is_empty() {
            self.by_stream.remove(&stream);
        }
    }
}
