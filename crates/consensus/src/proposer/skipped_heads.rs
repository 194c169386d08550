//! I6: a successor of a submission that I3 has skipped has no gap, because no batch can bring its predecessor.
//!
//! Otherwise each conflict would hold its origin's queue, with all members in it, for the gap timeout.

use foldhash::HashSet;
use nuvale_execution::BatchSkips;
use nuvale_types::{Batch, Digest};

/// Of one set. A successor follows its predecessor within a round trip, in which far fewer submissions arrive.
const MAX_HEAD_COUNT: usize = 1 << 14;

/// The last leaf hashes of the latest skipped submissions, and of their successors. They affect no validity.
#[derive(Clone, Debug, Default)]
pub(super) struct SkippedHeads {
    current: HashSet<Digest>,
    previous: HashSet<Digest>,
}

impl SkippedHeads {
    /// Returns whether a submission of `batch` has a gap that a later batch may close.
    pub fn record_batch(&mut self, batch: &Batch, skips: &BatchSkips) -> bool {
        let get_submission = |index: &usize| &batch.submissions()[*index];
        for submission in skips.key_indexes.iter().map(get_submission) {
            self.insert_head(submission.get_next_head().last_leaf_hash);
        }
        let mut has_gap = false;
        for submission in skips.gap_indexes.iter().map(get_submission) {
            let head = &submission.header().previous.last_leaf_hash;
            match self.current.contains(head) || self.previous.contains(head) {
                true => self.insert_head(submission.get_next_head().last_leaf_hash),
                false => has_gap = true,
            }
        }
        has_gap
    }

    fn insert_head(&mut self, last_leaf_hash: Digest) {
        if self.current.len() == MAX_HEAD_COUNT {
            std::mem::swap(&mut self.current, &mut self.previous);
            self.current.clear();
        }
        self.current.insert(last_leaf_hash);
    }
}
