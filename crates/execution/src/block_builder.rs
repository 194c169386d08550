//! Executes batches one at a time, on top of the committed state and any uncommitted ancestors.

use std::sync::Arc;

use foldhash::HashMap;
use nuvale_types::merkle::Frontier;
use nuvale_types::{Batch, ControlRecord, Position, SkipList, StreamHead, StreamKey, Submission};

use crate::{
    AppendedKeys, AppendedSubmission, CommittedState, Execution, FullBlock, KeyTable, Seal,
    check_batch_vote_rules,
};

/// S2: how many bytes of skipped submissions a batch may have per appended byte. It bounds what a
/// faulty node can make the others log, and admits a batch in which every submission was sent twice.
pub const MAX_SKIPPED_BYTES_PER_APPENDED_BYTE: usize = 3;

/// What executing one batch does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BatchEffect {
    pub appended_bytes: usize,
    pub skipped_bytes: usize,
    /// Whether a skipped submission starts beyond its stream's head, so that it may append later.
    pub has_gap: bool,
    has_control_record: bool,
    breaks_vote_rule: bool,
}

impl BatchEffect {
    /// S2: whether the batch may be proposed, and is worth its bytes in the log.
    pub fn is_useful(&self) -> bool {
        !self.breaks_vote_rule
            && (self.appended_bytes > 0 || self.has_control_record)
            && self.skipped_bytes <= MAX_SKIPPED_BYTES_PER_APPENDED_BYTE * self.appended_bytes
    }
}

/// Which submissions of one batch are skipped, and why. The indexes are in ascending order.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BatchSkips {
    /// Those that continue their streams, and that the [`SkipRule`] skips.
    pub key_indexes: Vec<usize>,
    /// Those that start beyond their streams' heads.
    pub gap_indexes: Vec<usize>,
}

/// What decides whether a keyed submission that continues its stream is skipped.
#[derive(Clone, Copy, Debug)]
pub enum SkipRule<'chain> {
    /// I4: the block's own list. It needs no window.
    Listed(&'chain SkipList),
    /// I3, with the table of the committed state's window.
    Checked(&'chain KeyTable),
}

/// The execution of a block whose batches are still being chosen.
pub struct BlockBuilder<'chain> {
    state: &'chain CommittedState,
    ancestors: &'chain [&'chain Execution],
    execution: Execution,
    batch_count: usize,
    skip_rule: SkipRule<'chain>,
    /// I3: the window's start after the parent block, for [`SkipRule::Checked`].
    window_start: u64,
    /// Of the block's batches so far.
    submission_count: usize,
}

impl CommittedState {
    /// `ancestors` are the uncommitted blocks under the new block, parent first.
    pub fn start_block<'chain>(
        &'chain self,
        ancestors: &'chain [&'chain Execution],
        skip_rule: SkipRule<'chain>,
    ) -> BlockBuilder<'chain> {
        let parent = ancestors.first();
        let execution = Execution {
            checkpoint: parent.map_or(self.tip.checkpoint, |parent| parent.checkpoint),
            appended: Vec::new(),
            seal: parent.and_then(|parent| parent.seal.clone()),
            close_state: parent.map_or(self.close_state, |parent| parent.close_state),
            useless_batch_index: None,
            parent_hashes: Vec::new(),
            skipped_submissions: SkipList::default(),
            keys: AppendedKeys::default(),
            frontier: parent.map_or(&self.frontier, |parent| &parent.frontier).clone(),
            changed_heads: HashMap::default(),
            new_stream_counts: HashMap::default(),
        };
        let mut window_start = 0;
        if let SkipRule::Checked(table) = skip_rule {
            let window = self.key_window().expect("only a state with a window has a key table");
            table.assert_current(window);
            let blocks = ancestors.iter().rev().map(|ancestor| &ancestor.keys);
            window_start = window.compute_start(blocks, self.get_generation_length());
        }
        BlockBuilder {
            state: self,
            ancestors,
            execution,
            batch_count: 0,
            skip_rule,
            window_start,
            submission_count: 0,
        }
    }

    /// Executes `batches`: appends each submission that continues its stream, unless it is keyed and `skip_list` has it.
    pub fn execute(
        &self,
        ancestors: &[&Execution],
        batches: &[Arc<Batch>],
        skip_list: &SkipList,
    ) -> Execution {
        self.execute_with_rule(ancestors, batches, SkipRule::Listed(skip_list))
    }

    /// Like [`CommittedState::execute`], and I3 decides the skips. `table` is of this state.
    pub fn execute_with_keys(
        &self,
        ancestors: &[&Execution],
        batches: &[Arc<Batch>],
        table: &KeyTable,
    ) -> Execution {
        self.execute_with_rule(ancestors, batches, SkipRule::Checked(table))
    }

    pub(crate) fn execute_with_rule(
        &self,
        ancestors: &[&Execution],
        batches: &[Arc<Batch>],
        skip_rule: SkipRule<'_>,
    ) -> Execution {
        let mut builder = self.start_block(ancestors, skip_rule);
        for batch in batches {
            builder.try_add_batch(batch, |_, _| true);
        }
        builder.finish()
    }

    /// The effect that `batch` would have as the next one after the committed tip.
    pub fn measure_batch(
        &self,
        batch: &Batch,
        skip_rule: SkipRule<'_>,
    ) -> (BatchEffect, BatchSkips) {
        self.start_block(&[], skip_rule).advance_heads(batch)
    }
}

impl<'chain> BlockBuilder<'chain> {
    /// C2: nothing follows a configuration record in its epoch.
    pub fn is_sealed(&self) -> bool {
        self.execution.seal.is_some()
    }

    /// Returns the effect of `batch`, and adds it to the block if `is_accepted` agrees. A refused
    /// batch costs no hashing.
    pub fn try_add_batch(
        &mut self,
        batch: &Batch,
        is_accepted: impl FnOnce(&BatchEffect, &BatchSkips) -> bool,
    ) -> BatchEffect {
        let first_index = self.execution.appended.len();
        let (effect, skips) = self.advance_heads(batch);
        if !is_accepted(&effect, &skips) {
            while self.execution.appended.len() > first_index {
                let appended = self.execution.appended.pop().expect("the length was checked");
                let submission = &batch.submissions()[appended.submission_index];
                self.restore_head(submission);
                self.execution.keys.pop_submission(submission);
            }
            return effect;
        }
        for index in skips.key_indexes {
            self.execution.skipped_submissions.insert(self.submission_count + index);
        }
        self.submission_count += batch.submissions().len();
        let Execution {
            appended,
            frontier,
            seal,
            close_state,
            useless_batch_index,
            parent_hashes,
            ..
        } = &mut self.execution;
        for appended in &appended[first_index..] {
            for leaf_hash in batch.submissions()[appended.submission_index].leaf_hashes() {
                frontier.push_subtree(0, *leaf_hash, |subtree, hash| {
                    parent_hashes.extend((subtree.level > 0).then_some(*hash))
                });
            }
        }
        if seal.is_none() {
            if let Some(until_ms) = batch.find_close_time_ms(self.state.committee()) {
                close_state.apply_close(until_ms, frontier.size());
            }
            *seal = try_seal(frontier, batch);
        }
        if !effect.is_useful() {
            useless_batch_index.get_or_insert(self.batch_count);
        }
        self.batch_count += 1;
        effect
    }

    /// Adds a whole block and follows its skip list, to execute several blocks as one. The result's
    /// `skipped_submissions` then has no meaning.
    pub fn add_block(&mut self, full_block: &'chain FullBlock) {
        self.skip_rule = SkipRule::Listed(&full_block.block.skipped_submissions);
        self.submission_count = 0;
        for batch in &full_block.batches {
            self.try_add_batch(batch, |_, _| true);
        }
        self.execution.keys.end_block(self.execution.frontier.size());
    }

    pub fn finish(mut self) -> Execution {
        self.execution.keys.end_block(self.execution.frontier.size());
        if self.execution.frontier.size() != self.execution.checkpoint.size {
            self.execution.checkpoint = self.execution.frontier.compute_checkpoint();
        }
        self.execution
    }

    /// Gives positions to the submissions that continue their streams.
    fn advance_heads(&mut self, batch: &Batch) -> (BatchEffect, BatchSkips) {
        let has_control_record = !self.is_sealed() && !batch.header().control_records.is_empty();
        let breaks_vote_rule = check_batch_vote_rules(self.state.epochs(), batch).is_err();
        let mut effect =
            BatchEffect { has_control_record, breaks_vote_rule, ..BatchEffect::default() };
        let mut size = self.execution.frontier.size();
        let mut skips = BatchSkips::default();
        self.execution.appended.reserve(batch.submissions().len());
        for (submission_index, submission) in batch.submissions().iter().enumerate() {
            let head = self.get_head(submission.stream());
            let is_next = !self.is_sealed() && submission.header().previous == head;
            if is_next && self.is_skipped_by_keys(submission, submission_index) {
                effect.skipped_bytes += submission.encoded().len();
                skips.key_indexes.push(submission_index);
            } else if is_next && self.try_advance_head(submission) {
                let (batch_index, first_position) = (self.batch_count, Position(size));
                self.execution.appended.push(AppendedSubmission {
                    batch_index,
                    submission_index,
                    first_position,
                });
                self.execution.keys.push_submission(first_position, submission);
                size += submission.entry_count();
                effect.appended_bytes += submission.encoded().len();
            } else {
                effect.skipped_bytes += submission.encoded().len();
                if submission.first_sequence() > head.next_sequence {
                    effect.has_gap = true;
                    skips.gap_indexes.push(submission_index);
                }
            }
        }
        (effect, skips)
    }

    /// Whether `skip_rule` skips `submission`, which continues its stream and has `index` in its batch.
    fn is_skipped_by_keys(&self, submission: &Submission, index: usize) -> bool {
        let Some(read_version) = submission.read_version() else { return false };
        match self.skip_rule {
            SkipRule::Listed(list) => list.contains(self.submission_count + index),
            SkipRule::Checked(table) => self.is_outdated(submission, read_version.size, table),
        }
    }

    /// I3: whether `submission` has expired or conflicts.
    ///
    /// The committed window may have a generation that an uncommitted ancestor has dropped. A key of that
    /// generation at or after `read_size` implies expiry, so the result does not depend on the committed tip.
    fn is_outdated(&self, submission: &Submission, read_size: u64, table: &KeyTable) -> bool {
        let (member_id, digests) = (submission.stream().member_id, submission.key_digests());
        let is_unread = |last: Option<Position>| last.is_some_and(|it| it.0 >= read_size);
        let is_before_window = read_size < self.window_start;
        let is_outdated_by = |keys: &AppendedKeys| {
            is_unread(keys.find_last_position(member_id))
                && (is_before_window || digests.iter().any(|it| keys.has_key_since(it, read_size)))
        };
        if self.iter_uncommitted().any(|block| is_outdated_by(&block.keys)) {
            return true;
        }
        let window = self.state.key_window().expect("only a state with a window has a key table");
        is_unread(window.find_last_position(member_id))
            && (is_before_window
                || digests.iter().any(|digest| table.has_key_since(window, digest, read_size)))
    }

    /// Whether `submission` starts a stream that counts toward `max_streams_per_member`.
    fn starts_counted_stream(&self, submission: &Submission) -> bool {
        submission.header().previous == StreamHead::EMPTY
            && !self.state.committee().is_keyed_stream(submission.stream().stream_id)
    }

    fn iter_uncommitted(&self) -> impl Iterator<Item = &Execution> {
        std::iter::once(&self.execution).chain(self.ancestors.iter().copied())
    }

    fn get_head(&self, stream: StreamKey) -> StreamHead {
        let changed = self.iter_uncommitted().find_map(|block| block.changed_heads.get(&stream));
        changed.copied().unwrap_or_else(|| self.state.streams.get_head(stream))
    }

    /// Returns `false` if `submission` starts a stream beyond its member's limit.
    fn try_advance_head(&mut self, submission: &Submission) -> bool {
        let stream = submission.stream();
        if self.starts_counted_stream(submission) {
            let new_count: usize = self
                .iter_uncommitted()
                .filter_map(|block| block.new_stream_counts.get(&stream.member_id))
                .sum();
            let limit = self.state.committee().configuration().limits.max_streams_per_member;
            if self.state.streams.get_stream_count(stream.member_id) + new_count >= limit as usize {
                return false;
            }
            *self.execution.new_stream_counts.entry(stream.member_id).or_default() += 1;
        }
        self.execution.changed_heads.insert(stream, submission.get_next_head());
        true
    }

    /// Reverses [`Self::try_advance_head`].
    fn restore_head(&mut self, submission: &Submission) {
        let (stream, previous) = (submission.stream(), submission.header().previous);
        if self.starts_counted_stream(submission) {
            self.execution
                .new_stream_counts
                .entry(stream.member_id)
                .and_modify(|count| *count -= 1);
        }
        if previous == StreamHead::EMPTY {
            self.execution.changed_heads.remove(&stream);
        } else {
            self.execution.changed_heads.insert(stream, previous);
        }
    }
}

/// C2: appends the batch's first configuration record, if it has one.
fn try_seal(frontier: &mut Frontier, batch: &Batch) -> Option<Arc<Seal>> {
    let record = batch.header().control_records.iter().find_map(|record| match record {
        ControlRecord::Configuration(record) => Some(record.clone()),
        ControlRecord::Rejoin(_) => None,
    })?;
    // The siblings of a tree's last leaf are the frontier of the leaves before it.
    let inclusion_proof = frontier.hashes().iter().rev().copied().collect();
    let position = Position(frontier.size());
    frontier.push_leaves(&[record.compute_leaf_hash()]);
    Some(Arc::new(Seal { record, position, inclusion_proof }))
}
