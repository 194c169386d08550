//! I6: keeps one member's key conflicts from delaying the other members of its origin.
//!
//! A batch that appends less than a quarter of its bytes is useless (S2), and its other submissions then wait for a
//! second batch. An origin cannot know which keys will conflict. So it forms no batch with other submissions in
//! which the keyed ones of a single member exceed three quarters. Members whose conflicts have recently made a batch
//! useless also count as one, so several of them do that only once each in [`ISOLATION_DURATION`].

use std::time::Duration;

use foldhash::HashMap;
use nuvale_execution::MAX_SKIPPED_BYTES_PER_APPENDED_BYTE;
use nuvale_types::{MemberId, Submission};

use crate::Timestamp;

const ISOLATION_DURATION: Duration = Duration::from_secs(60);

/// The member of a keyed submission.
fn find_keyed_member(submission: &Submission) -> Option<MemberId> {
    submission.read_version().map(|_| submission.stream().member_id)
}

fn would_be_useless(keyed_bytes: usize, other_bytes: usize) -> bool {
    other_bytes > 0 && keyed_bytes > MAX_SKIPPED_BYTES_PER_APPENDED_BYTE * other_bytes
}

/// The member whose keyed submissions would make a batch of `submissions` useless, unless they are all of it.
fn find_dominant_member<'batch>(
    submissions: impl Iterator<Item = &'batch Submission> + Clone,
) -> Option<MemberId> {
    // The Boyer-Moore majority vote, weighted by length.
    let (mut candidate, mut excess_bytes, mut total_bytes) = (None, 0, 0);
    for submission in submissions.clone() {
        let (member_id, bytes) = (find_keyed_member(submission), submission.encoded().len());
        total_bytes += bytes;
        if member_id == candidate {
            excess_bytes += bytes;
        } else {
            candidate = if bytes > excess_bytes { member_id } else { candidate };
            excess_bytes = excess_bytes.abs_diff(bytes);
        }
    }
    let member_id = candidate?;
    let keyed = submissions.filter(|submission| find_keyed_member(submission) == candidate);
    let keyed_bytes: usize = keyed.map(|submission| submission.encoded().len()).sum();
    would_be_useless(keyed_bytes, total_bytes - keyed_bytes).then_some(member_id)
}

#[derive(Clone, Default)]
pub struct Isolation {
    /// Until when each member counts as conflicting.
    end_times: HashMap<MemberId, Timestamp>,
}

impl Isolation {
    /// I3 would skip a submission of `member_id` in a discarded batch.
    pub fn record_conflict(&mut self, member_id: MemberId, now: Timestamp) {
        self.end_times.insert(member_id, now + ISOLATION_DURATION);
    }

    /// Removes and returns the items that need another batch than the first one. Each stream stays on one side, in order.
    pub fn split_off_deferred<Item>(
        &self,
        items: &mut Vec<Item>,
        get_submission: impl Fn(&Item) -> &Submission + Copy,
        now: Timestamp,
    ) -> Vec<Item> {
        let is_conflicting = |item: &Item| {
            let end_time =
                find_keyed_member(get_submission(item)).and_then(|it| self.end_times.get(&it));
            end_time.is_some_and(|end_time| now < *end_time)
        };
        let mut deferred = Vec::new();
        loop {
            let member_id = find_dominant_member(items.iter().map(get_submission));
            let is_dominant = |item: &Item| match member_id {
                Some(_) => find_keyed_member(get_submission(item)) == member_id,
                None => is_conflicting(item),
            };
            let mut byte_counts = [0; 2];
            for item in items.iter() {
                byte_counts[usize::from(is_dominant(item))] += get_submission(item).encoded().len();
            }
            if !would_be_useless(byte_counts[1], byte_counts[0]) {
                return deferred;
            }
            let is_first_dominant = is_dominant(&items[0]);
            deferred.extend(items.extract_if(.., |item| is_dominant(item) != is_first_dominant));
        }
    }
}
