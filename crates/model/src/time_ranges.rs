//! T2 to T4 and B3 on the committed chain, with the production [`BlockTimeCalculator`].
//!
//! The other models show that one chain commits. Here the adversary chooses that chain: any valid block with
//! any time and any close, in any view or epoch. That covers all clocks, leaders, restarts and recoveries.
//! With correct clocks, only a header that passes B3 can become an anchor, and a close has passed.

use nuvale_types::encoding::{decode, encode};
use nuvale_types::{
    BlockRef, BlockTimeCalculator, Checkpoint, Digest, Epoch, FormatVersion, Header, Height, View,
};
use stateright::{Model, Property};

pub const RANGES_ARE_FINAL: &str = "a complete range never changes";
pub const TIMES_ARE_SORTED: &str = "with correct clocks, block times do not decrease";
pub const TIMES_HAVE_PASSED: &str = "with correct clocks, no block time is ahead";
pub const RANGE_COMPLETES: &str = "a complete range has a leaf, and omits a later one";

/// Times are `0..=MAX_TIME`. Correct clocks allow all but the last.
const MAX_TIME: u8 = 2;

/// A weakened rule. Each one must break one of the properties.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TimeMutation {
    /// T2 binds no header.
    IgnoreClose,
    /// T2 binds only the blocks that append a leaf.
    ExemptEmptyBlocks,
    /// T2 binds only the descendants of the block with the close.
    ExemptClosingBlock,
    /// A change or a recovery forgets `closed_until`.
    ResetCloseInNewEpoch,
    /// T4 waits for no anchor, and answers with the headers' times.
    CompleteWithoutAnchor,
    /// T3 takes a view's base for an anchor.
    AnchorOnBase,
    /// B3 ignores the anchors of earlier views and epochs.
    IgnoreEarlierAnchor,
    /// B3 ignores the ancestors in the same view.
    IgnoreParent,
}

#[derive(Clone, Copy, Debug)]
pub struct TimeScope {
    pub max_blocks: u8,
    pub has_correct_clocks: bool,
    pub mutation: Option<TimeMutation>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct TimeState {
    block_count: u8,
    epoch: u8,
    /// Heights and views continue across epochs, which changes no comparison.
    view: u8,
    prepared_height: u8,
    /// The height and time of each header above `prepared` that passes B3. It is `None` if the next block
    /// starts an epoch.
    candidates: Option<Vec<(u8, u8)>>,
    anchor_time: u8,
    /// The highest time in this view that a correct clock finds binding.
    view_time: u8,
    closed_until: u8,
    closed_size: usize,
    encoded_calculator: Vec<u8>,
    /// The final time of each leaf that has one.
    leaf_times: Vec<u8>,
    /// The header times of the later leaves.
    pending_times: Vec<u8>,
    /// For each `until`, the positions that a node has first answered with as complete.
    answers: [Option<Vec<usize>>; MAX_TIME as usize + 1],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Link {
    KeepPrepared,
    /// Names that candidate.
    NameAnchor(usize),
    StartView,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Content {
    Empty,
    Entry,
    /// A configuration record, which ends the epoch.
    Seal,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TimeAction {
    /// A block whose close record, unless `close` is 0, precedes its content.
    Commit { link: Link, time: u8, close: u8, content: Content },
    /// A recovery block, whose leaf ends the epoch.
    Recover,
}

impl TimeState {
    fn get_size(&self) -> usize {
        self.leaf_times.len() + self.pending_times.len()
    }

    /// Returns the positions whose time is before `until`.
    fn select_positions(times: &[u8], until: usize) -> Vec<usize> {
        (0..times.len()).filter(|position| usize::from(times[*position]) < until).collect()
    }

    fn push_header(&mut self, view: u8, time: u8) {
        let digest = Digest::ZERO;
        // One earlier leaf keeps every block from being a legacy block.
        let checkpoint = Checkpoint { size: 1 + self.get_size() as u64, root: digest };
        let header = Header {
            format_version: FormatVersion::LATEST,
            ledger_id: digest,
            epoch: Epoch(self.epoch.into()),
            view: View(view.into()),
            height: Height(self.block_count.into()),
            parent: digest,
            batch_list_digest: digest,
            checkpoint,
            prepared: BlockRef { height: Height(self.prepared_height.into()), digest, checkpoint },
            timestamp_ms: time.into(),
        };
        let mut calculator: BlockTimeCalculator =
            decode(&self.encoded_calculator).expect("it is valid");
        for block in calculator.push_header(&header, Some(0)) {
            let size = block.size as usize - 1;
            self.pending_times.drain(..size - self.leaf_times.len());
            self.leaf_times.resize(size, block.time_ms.expect("no header is lost") as u8);
        }
        self.encoded_calculator = encode(&calculator);
    }
}

impl TimeScope {
    fn has_mutation(&self, mutation: TimeMutation) -> bool {
        self.mutation == Some(mutation)
    }

    /// T1, T2. Returns `None` for an invalid block.
    fn execute_block(
        &self,
        state: &mut TimeState,
        time: u8,
        close: u8,
        content: Content,
    ) -> Option<()> {
        let min_time = match self.mutation {
            Some(TimeMutation::IgnoreClose) => 0,
            Some(TimeMutation::ExemptEmptyBlocks) if content == Content::Empty => 0,
            Some(TimeMutation::ExemptClosingBlock) => state.closed_until,
            _ => state.closed_until.max(close),
        };
        if close > state.closed_until {
            (state.closed_until, state.closed_size) = (close, state.get_size());
        }
        state.pending_times.extend((content != Content::Empty).then_some(time));
        (time >= min_time && !(self.has_correct_clocks && close == MAX_TIME)).then_some(())
    }

    /// S2, B3. Returns `None` for an invalid link.
    fn link_block(&self, state: &mut TimeState, link: Link, time: u8) -> Option<()> {
        let mut candidates = match link {
            Link::KeepPrepared => state.candidates.take()?,
            Link::NameAnchor(index) => {
                let mut candidates = state.candidates.take()?;
                (state.prepared_height, state.anchor_time) = *candidates.get(index)?;
                candidates.split_off(index + 1)
            }
            Link::StartView => {
                (state.view, state.prepared_height, state.view_time) =
                    (state.view + 1, state.block_count - 1, 0);
                if self.has_mutation(TimeMutation::IgnoreEarlierAnchor) {
                    state.anchor_time = 0;
                }
                Vec::new()
            }
        };
        if !self.has_correct_clocks
            || (state.anchor_time.max(state.view_time)..MAX_TIME).contains(&time)
        {
            candidates.push((state.block_count, if self.has_correct_clocks { time } else { 0 }));
            if self.has_correct_clocks && !self.has_mutation(TimeMutation::IgnoreParent) {
                state.view_time = time;
            }
        }
        state.candidates = Some(candidates);
        Some(())
    }

    fn end_epoch(&self, state: &mut TimeState) {
        (state.epoch, state.candidates) = (state.epoch + 1, None);
        if self.has_mutation(TimeMutation::ResetCloseInNewEpoch) {
            state.closed_until = 0;
        }
    }

    /// T4.
    fn answer_requests(&self, state: &mut TimeState) {
        let mut times = state.leaf_times.clone();
        if self.has_mutation(TimeMutation::CompleteWithoutAnchor) {
            times.extend(&state.pending_times);
        }
        let Some(times) = times.get(..state.closed_size) else { return };
        for until in 1..=usize::from(state.closed_until) {
            state.answers[until].get_or_insert_with(|| TimeState::select_positions(times, until));
        }
    }
}

impl Model for TimeScope {
    type State = TimeState;
    type Action = TimeAction;

    fn init_states(&self) -> Vec<TimeState> {
        let encoded_calculator = encode(&BlockTimeCalculator::default());
        vec![TimeState { encoded_calculator, ..TimeState::default() }]
    }

    fn actions(&self, state: &TimeState, actions: &mut Vec<TimeAction>) {
        if state.block_count == self.max_blocks {
            return;
        }
        actions.push(TimeAction::Recover);
        let anchors = (0..state.candidates.as_ref().map_or(0, Vec::len)).map(Link::NameAnchor);
        for link in anchors.chain([Link::KeepPrepared, Link::StartView]) {
            for time in 0..=MAX_TIME {
                for close in [0].into_iter().chain(state.closed_until + 1..=MAX_TIME) {
                    let contents = [Content::Empty, Content::Entry, Content::Seal];
                    actions.extend(contents.map(|content| TimeAction::Commit {
                        link,
                        time,
                        close,
                        content,
                    }));
                }
            }
        }
    }

    fn next_state(&self, previous: &TimeState, action: TimeAction) -> Option<TimeState> {
        let mut state = TimeState { block_count: previous.block_count + 1, ..previous.clone() };
        match action {
            TimeAction::Commit { link, time, close, content } => {
                self.link_block(&mut state, link, time)?;
                self.execute_block(&mut state, time, close, content)?;
                let view =
                    if self.has_mutation(TimeMutation::AnchorOnBase) { 1 } else { state.view };
                state.push_header(view, time);
                self.answer_requests(&mut state);
                if content == Content::Seal {
                    self.end_epoch(&mut state);
                }
            }
            TimeAction::Recover => {
                state.pending_times.push(0);
                state.push_header(0, 0);
                self.end_epoch(&mut state);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(RANGES_ARE_FINAL, |_, state: &TimeState| {
                state.answers.iter().enumerate().all(|(until, answer)| {
                    let Some(answer) = answer else { return true };
                    let dated = answer.iter().copied().filter(|it| *it < state.leaf_times.len());
                    dated.eq(TimeState::select_positions(&state.leaf_times, until))
                })
            }),
            Property::always(TIMES_ARE_SORTED, |scope: &Self, state: &TimeState| {
                !scope.has_correct_clocks || state.leaf_times.is_sorted()
            }),
            Property::always(TIMES_HAVE_PASSED, |scope: &Self, state: &TimeState| {
                !scope.has_correct_clocks || !state.leaf_times.contains(&MAX_TIME)
            }),
            Property::sometimes(RANGE_COMPLETES, |_, state: &TimeState| {
                let mut answers = state.answers.iter().flatten();
                answers.any(|answer| (1..state.leaf_times.len()).contains(&answer.len()))
            }),
        ]
    }
}
