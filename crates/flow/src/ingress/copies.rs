//! Holds back the submissions of a call whose stream keeps committing through another node.
//!
//! A redundant gateway sends each submission to two nodes. If both batch it, every node verifies and logs it
//! twice. A held copy gets its receipt from the other node's commit, or else is batched after a timeout.
//! See `journal/append-budget.md`.

use std::collections::VecDeque;
use std::time::Duration;

use foldhash::HashMap;
use nuvale_types::StreamKey;

use super::batcher::Unbatched;
use super::pending::Admission;
use crate::{CallId, Timestamp};

/// A writer that changes nodes resends what is in flight, which loses once.
const INITIAL_THRESHOLD: u32 = 2;
const LATENCIES_PER_TIMEOUT: u32 = 2;
const MAX_TIMEOUT: Duration = Duration::from_millis(100);

/// Whether one call is the second for its submissions. It *loses* if another node's batch appends one.
#[derive(Clone)]
pub struct CopyDetector {
    /// The losses less the wins, from 0 to `threshold`.
    score: u32,
    threshold: u32,
    /// The admissions up to this index were in flight at the last outcome, and count with it.
    counted_index: u64,
}

impl Default for CopyDetector {
    fn default() -> Self {
        Self { score: 0, threshold: INITIAL_THRESHOLD, counted_index: 0 }
    }
}

impl CopyDetector {
    pub fn is_secondary(&self) -> bool {
        self.score == self.threshold
    }

    pub fn record_commit(&mut self, admission: Admission, is_own: bool, admission_count: u64) {
        if admission.index > self.counted_index {
            self.counted_index = admission_count;
            self.score = match is_own {
                true => self.score.saturating_sub(1),
                false => self.threshold.min(self.score + 1),
            };
        }
    }

    /// A faulty node can cause losses by copying this node's batches. Each timeout doubles how many it needs.
    pub fn record_timeout(&mut self) {
        if self.is_secondary() {
            (self.score, self.threshold) = (0, self.threshold.saturating_mul(2));
        }
    }
}

/// They have taken credit, which bounds them.
#[derive(Clone, Default)]
pub struct HeldCopies {
    /// In the order of their admission. No queue is empty.
    by_stream: HashMap<StreamKey, VecDeque<Unbatched>>,
    /// Ascending. The first is of a submission that is still held.
    deadlines: VecDeque<(Timestamp, Admission, CallId)>,
}

impl HeldCopies {
    pub fn hold_copy(
        &mut self,
        copy: Unbatched,
        call_id: CallId,
        latency: Duration,
        now: Timestamp,
    ) {
        let deadline = now + MAX_TIMEOUT.min(LATENCIES_PER_TIMEOUT * latency);
        let deadline = self.deadlines.back().map_or(deadline, |(last, ..)| deadline.max(*last));
        self.deadlines.push_back((deadline, copy.admission, call_id));
        self.by_stream.entry(copy.admission.stream).or_default().push_back(copy);
    }

    pub fn get_deadline(&self) -> Option<Timestamp> {
        self.deadlines.front().map(|(deadline, ..)| *deadline)
    }

    /// The stream and the call of a copy whose deadline has passed.
    pub fn find_expired(&self, now: Timestamp) -> Option<(StreamKey, CallId)> {
        let (_, admission, call_id) = self.deadlines.front().filter(|(time, ..)| *time <= now)?;
        Some((admission.stream, *call_id))
    }

    /// Removes the copies of `stream` that were admitted up to `last_index`.
    pub fn take_copies(&mut self, stream: StreamKey, last_index: u64) -> Vec<Unbatched> {
        let Some(copies) = self.by_stream.get_mut(&stream) else { return Vec::new() };
        let count = copies.partition_point(|copy| copy.admission.index <= last_index);
        let taken = copies.drain(..count).collect();
        if copies.is_empty() {
            self.by_stream.remove(&stream);
        }
        let is_taken = |(_, admission, _): &mut (_, Admission, _)| {
            let copies = self.by_stream.get(&admission.stream);
            copies.is_none_or(|copies| admission.index < copies[0].admission.index)
        };
        while self.deadlines.pop_front_if(is_taken).is_some() {}
        taken
    }
}
