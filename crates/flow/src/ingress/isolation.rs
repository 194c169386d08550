//! I6: keeps one member's key conflicts from delaying the other members of its origin.
//!
//! A batch that appends less than a quarter of its bytes is useless (S2), and its other submissions then wait for a
//! second batch. An origin cannot know which keys will conflict. So it forms no batch with other submissions in
//! which the keyed ones of a single member exceed three quarters.

use nuvale_execution::MAX_SKIPPED_BYTES_PER_APPENDED_BYTE;
use nuvale_types::{MemberId, Submission};

/// The member of a keyed submission.
fn find_keyed_member(submission: &Submission) -> Option<MemberId> {
    submission.read_version().map(|_| submission.stream().member_id)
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
    let other_bytes = total_bytes - keyed_bytes;
    (other_bytes > 0 && keyed_bytes > MAX_SKIPPED_BYTES_PER_APPENDED_BYTE * other_bytes)
        .then_some(member_id)
}

/// Removes and returns the items that need another batch than the first one. Each stream stays on one side, in order.
pub fn split_off_deferred<Item>(
    items: &mut Vec<Item>,
    get_submission: impl Fn(&Item) -> &Submission + Copy,
) -> Vec<Item> {
    let mut deferred = Vec::new();
    while let Some(member_id) = find_dominant_member(items.iter().map(get_submission)) {
        let is_dominant = |item: &Item| find_keyed_member(get_submission(item)) == Some(member_id);
        let is_first_dominant = is_dominant(&items[0]);
        deferred.extend(items.extract_if(.., |item| is_dominant(item) != is_first_dominant));
    }
    deferred
}
