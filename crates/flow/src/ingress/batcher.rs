//! Decides when admitted submissions form a batch.

use std::collections::VecDeque;
use std::time::Duration;

use nuvale_types::limits::MAX_BATCH_BYTES;
use nuvale_types::{Digest, StreamKey, Submission};

use crate::Timestamp;

/// Leaves room for the batch's header.
const MAX_SUBMISSION_BYTES_PER_BATCH: usize = MAX_BATCH_BYTES - 1024;

#[derive(Clone, Default)]
pub struct Batcher {
    /// Each with the time of its admission.
    queued: VecDeque<(Submission, Timestamp)>,
    queued_bytes: usize,
    /// The submissions that the driver is verifying.
    unverified: Vec<(StreamKey, Digest)>,
    started_at: Timestamp,
    next_batch_time: Timestamp,
}

impl Batcher {
    pub fn push_submission(&mut self, submission: Submission, now: Timestamp) {
        self.queued_bytes += submission.encoded().len();
        self.queued.push_back((submission, now));
    }

    pub fn get_wake_time(&self) -> Option<Timestamp> {
        (self.unverified.is_empty() && !self.queued.is_empty()).then_some(self.next_batch_time)
    }

    pub fn poll_batch(&mut self, now: Timestamp) -> Option<(Vec<Submission>, Timestamp)> {
        self.get_wake_time().filter(|time| *time <= now)?;
        let (_, oldest_at) = *self.queued.front()?;
        let (mut submissions, mut bytes) = (Vec::with_capacity(self.queued.len()), 0);
        while let Some((submission, _)) = self.queued.pop_front_if(|(next, _)| {
            bytes + next.encoded().len() <= MAX_SUBMISSION_BYTES_PER_BATCH
        }) {
            bytes += submission.encoded().len();
            self.unverified.push((submission.stream(), submission.digest()));
            submissions.push(submission);
        }
        self.queued_bytes -= bytes;
        self.started_at = now;
        Some((submissions, oldest_at))
    }

    /// Returns the streams and digests of the last batch.
    pub fn finish_batch(&mut self, interval: Duration) -> Vec<(StreamKey, Digest)> {
        if self.queued_bytes < MAX_SUBMISSION_BYTES_PER_BATCH / 4 {
            self.next_batch_time = self.started_at + interval;
        }
        std::mem::take(&mut self.unverified)
    }
}
