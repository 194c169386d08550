//! Holds back a batch that overtook an earlier submission of one of its streams. Execution would
//! skip it, and its clients would have to send everything after it again.

use std::collections::VecDeque;
use std::sync::Arc;

use foldhash::{HashMap, HashSet, HashSetExt};
use nuvale_execution::{ExecutedBlock, StreamTable};
use nuvale_types::{Batch, StreamKey};

use crate::Timestamp;

const MAX_HELD_BATCHES: usize = 256;
/// Each search for a ready batch may examine every held submission.
const MAX_HELD_SUBMISSIONS: usize = 1 << 16;
/// Skipped submissions can name any number of streams. At this count the sequence numbers are
/// forgotten, and a batch then waits at most until its predecessor commits.
const MAX_TRACKED_STREAMS: usize = 1 << 20;

#[derive(Clone, Debug, Default)]
pub(super) struct ReorderBuffer {
    /// Where each stream continues after the batches that this leader has taken or inherited.
    next_sequences: HashMap<StreamKey, u64>,
    /// Each with the time at which it is proposed even without its predecessor.
    held: VecDeque<(Arc<Batch>, Timestamp)>,
}

impl ReorderBuffer {
    pub fn record_inherited_block(&mut self, block: &ExecutedBlock) {
        block.full_block.batches.iter().for_each(|batch| self.record_batch(batch));
    }

    pub fn record_batch(&mut self, batch: &Batch) {
        if self.next_sequences.len() >= MAX_TRACKED_STREAMS {
            self.next_sequences.clear();
        }
        for submission in batch.submissions() {
            let next_sequence = self.next_sequences.entry(submission.stream()).or_default();
            *next_sequence = submission.get_next_head().next_sequence.max(*next_sequence);
        }
    }

    fn has_gap(&self, batch: &Batch, committed: &StreamTable) -> bool {
        let mut streams = HashSet::with_capacity(batch.submissions().len());
        batch.submissions().iter().any(|submission| {
            let (stream, first_sequence) = (submission.stream(), submission.first_sequence());
            streams.insert(stream)
                && self.next_sequences.get(&stream).is_none_or(|next| first_sequence > *next)
                && first_sequence > committed.get_head(stream).next_sequence
        })
    }

    /// Returns whether `batch` must wait, at most until `deadline`.
    pub fn try_hold(
        &mut self,
        batch: &Arc<Batch>,
        committed: &StreamTable,
        deadline: Timestamp,
    ) -> bool {
        let must_wait = self.held.len() < MAX_HELD_BATCHES
            && self.has_gap(batch, committed)
            && self.count_held_submissions() < MAX_HELD_SUBMISSIONS;
        if must_wait {
            self.held.push_back((batch.clone(), deadline));
        }
        must_wait
    }

    fn count_held_submissions(&self) -> usize {
        self.held.iter().map(|(batch, _)| batch.submissions().len()).sum()
    }

    pub fn has_ready_batch(&self, committed: &StreamTable, now: Timestamp) -> bool {
        self.find_ready_batch(committed, now).is_some()
    }

    fn find_ready_batch(&self, committed: &StreamTable, now: Timestamp) -> Option<usize> {
        let without_gap = self.held.iter().position(|(batch, _)| !self.has_gap(batch, committed));
        without_gap.or_else(|| self.held.iter().position(|(_, deadline)| now >= *deadline))
    }

    /// Passes the batches that no longer wait to `try_add`, until it returns `false`.
    pub fn take_ready_batches(
        &mut self,
        committed: &StreamTable,
        now: Timestamp,
        mut try_add: impl FnMut(&Arc<Batch>) -> bool,
    ) {
        while let Some(index) =
            self.find_ready_batch(committed, now).filter(|index| try_add(&self.held[*index].0))
        {
            let (batch, _) = self.held.remove(index).expect("the index was found");
            self.record_batch(&batch);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use nuvale_execution::fixtures::ChainBuilder;
    use nuvale_types::fixtures::{build_committee, sign_submission};
    use nuvale_types::{MemberId, StreamHead, StreamId};

    use super::*;

    const DEADLINE: Timestamp = Duration::from_secs(1);

    /// Batches with consecutive submissions of one stream.
    fn build_batches() -> [Arc<Batch>; 3] {
        let builder = ChainBuilder::new(build_committee(4, 1));
        let stream = StreamKey { member_id: MemberId(0), stream_id: StreamId(0) };
        let mut head = StreamHead::EMPTY;
        std::array::from_fn(|_| {
            let submission = sign_submission(builder.state.committee(), stream, head, &["entry"]);
            head = submission.get_next_head();
            builder.build_batch(vec![submission], Vec::new())
        })
    }

    fn take_all(buffer: &mut ReorderBuffer, now: Timestamp) -> Vec<Arc<Batch>> {
        let mut taken = Vec::new();
        buffer.take_ready_batches(&StreamTable::default(), now, |batch| {
            taken.push(batch.clone());
            true
        });
        taken
    }

    #[test]
    fn held_batches_follow_their_predecessor_in_stream_order() {
        let ([first, second, third], committed) = (build_batches(), StreamTable::default());
        let mut buffer = ReorderBuffer::default();
        assert_eq!(
            [&third, &second, &first].map(|batch| buffer.try_hold(batch, &committed, DEADLINE)),
            [true, true, false]
        );
        assert_eq!(take_all(&mut buffer, Timestamp::ZERO), []);
        buffer.record_batch(&first);
        assert_eq!(take_all(&mut buffer, Timestamp::ZERO), [second, third]);
    }

    #[test]
    fn a_lost_predecessor_holds_a_batch_only_until_its_deadline() {
        let ([_, second, _], mut buffer) = (build_batches(), ReorderBuffer::default());
        assert!(buffer.try_hold(&second, &StreamTable::default(), DEADLINE));
        assert_eq!(take_all(&mut buffer, DEADLINE), [second]);
    }

    #[test]
    fn the_number_of_held_submissions_is_bounded() {
        let mut builder = ChainBuilder::new(build_committee(4, 1));
        let stream = StreamKey { member_id: MemberId(0), stream_id: StreamId(0) };
        builder.commit_entries(stream, &["predecessor"]);
        let submission = builder.sign_next_submission(stream, &["payload"]);
        let batch = builder.build_batch(vec![submission; MAX_HELD_SUBMISSIONS / 8], Vec::new());

        let (mut buffer, committed) = (ReorderBuffer::default(), StreamTable::default());
        let held = (0..16).filter(|_| buffer.try_hold(&batch, &committed, Timestamp::MAX));
        assert_eq!(held.count(), 8);
    }

    #[test]
    fn the_number_of_tracked_streams_is_bounded() {
        let build_key =
            |index: usize| StreamKey { member_id: MemberId(0), stream_id: StreamId(index as u32) };
        let mut buffer = ReorderBuffer::default();
        buffer.next_sequences.extend((0..MAX_TRACKED_STREAMS).map(|index| (build_key(index), 1)));

        let (builder, stream) =
            (ChainBuilder::new(build_committee(4, 1)), build_key(MAX_TRACKED_STREAMS));
        let submission = builder.sign_next_submission(stream, &["payload"]);
        buffer.record_batch(&builder.build_batch(vec![submission], Vec::new()));
        assert!(buffer.next_sequences.len() <= MAX_TRACKED_STREAMS);
        assert_eq!(buffer.next_sequences[&stream], 1);
    }
}
