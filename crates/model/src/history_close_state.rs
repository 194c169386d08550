//! J2 to J4 and J7 for the close state (T2), with the production [`CloseState::rewind`].
//!
//! A node adopts a snapshot of any valid chain. It then copies the history from the genesis, or from a snapshot
//! that a survivor has derived after lost blocks, and may restart at any time.

use nuvale_execution::CloseState;
use stateright::{Model, Property};

pub const VOTER_KNOWS_CLOSE: &str = "a node votes only with the true close state";
pub const HISTORY_IS_ACCEPTED: &str = "no committed block is refused";
pub const FIRST_CLOSE_IS_KEPT: &str = "a copied part has the true size of the first close";
pub const CLOSE_STATES_DIFFER: &str = "a complete part has another close state than its target";

const MAX_TIME: u8 = 3;

/// A weakened rule. Each one must break one of the properties.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HistoryMutation {
    /// The ID that J2 attests omits the close state too.
    AttestHistoryId,
    /// J4 compares the close state.
    CompareCloseState,
    /// A start continues from a derived part that has passed the adopted snapshot.
    VoteFromDerivedPart,
    /// A derived snapshot has the survivor's latest close state.
    KeepLatestClose,
    /// A derived snapshot has no close.
    ForgetFirstClose,
}

#[derive(Clone, Copy, Debug)]
pub struct HistoryScope {
    pub max_blocks: usize,
    pub mutation: Option<HistoryMutation>,
}

/// Its close record, unless `close_time` is 0, precedes its entry. Its header has the lowest valid time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ChainBlock {
    close_time: u8,
    has_entry: bool,
}

/// The state after the first `height` blocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct LedgerState {
    height: usize,
    size: u64,
    until_ms: u64,
    close_size: u64,
    first_size: u64,
}

impl LedgerState {
    fn get_close_state(self) -> CloseState {
        CloseState { until_ms: self.until_ms, size: self.close_size, first_size: self.first_size }
    }

    fn replace_close_state(self, close: CloseState) -> Self {
        let CloseState { until_ms, size: close_size, first_size } = close;
        Self { until_ms, close_size, first_size, ..self }
    }

    fn execute_block(mut self, block: &ChainBlock) -> Self {
        if u64::from(block.close_time) > self.until_ms {
            self.first_size = if self.until_ms > 0 { self.first_size } else { self.size };
            (self.until_ms, self.close_size) = (block.close_time.into(), self.size);
        }
        Self { height: self.height + 1, size: self.size + u64::from(block.has_entry), ..self }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct HistoryState {
    chain: Vec<ChainBlock>,
    voting_state: Option<LedgerState>,
    /// The end of the copied part, and whether it continues a derived snapshot.
    part: Option<(LedgerState, bool)>,
    has_refused_block: bool,
}

impl HistoryState {
    fn compute_true_state(&self, height: usize) -> LedgerState {
        self.chain[..height].iter().fold(LedgerState::default(), LedgerState::execute_block)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HistoryAction {
    Commit(ChainBlock),
    /// The sender of the snapshot at `height` supplies the close state of `close_height`.
    AdoptSnapshot {
        height: usize,
        close_height: usize,
    },
    /// The blocks up to `height` are lost.
    StartPart {
        height: usize,
    },
    CopyBlock,
    Restart,
}

impl HistoryScope {
    fn has_mutation(&self, mutation: HistoryMutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn derive_snapshot(&self, state: &HistoryState, height: usize) -> LedgerState {
        let snapshot = state.compute_true_state(height);
        let latest = state.compute_true_state(state.chain.len()).get_close_state();
        snapshot.replace_close_state(match self.mutation {
            Some(HistoryMutation::KeepLatestClose) => latest,
            Some(HistoryMutation::ForgetFirstClose) => CloseState::default(),
            _ => latest.rewind(snapshot.size),
        })
    }
}

impl Model for HistoryScope {
    type State = HistoryState;
    type Action = HistoryAction;

    fn init_states(&self) -> Vec<HistoryState> {
        vec![HistoryState::default()]
    }

    fn actions(&self, state: &HistoryState, actions: &mut Vec<HistoryAction>) {
        let tip_height = state.chain.len();
        match (state.voting_state, state.part) {
            (None, _) => {
                for close_time in (0..=MAX_TIME).filter(|_| tip_height < self.max_blocks) {
                    let blocks =
                        [false, true].map(|has_entry| ChainBlock { close_time, has_entry });
                    actions.extend(blocks.map(HistoryAction::Commit));
                }
                for height in 1..=tip_height {
                    let adopt =
                        |close_height| HistoryAction::AdoptSnapshot { height, close_height };
                    actions.extend((0..=tip_height).map(adopt));
                }
            }
            (Some(snapshot), None) => {
                actions
                    .extend((0..snapshot.height).map(|height| HistoryAction::StartPart { height }));
            }
            _ => actions.extend([HistoryAction::CopyBlock, HistoryAction::Restart]),
        }
    }

    fn next_state(&self, previous: &HistoryState, action: HistoryAction) -> Option<HistoryState> {
        let mut state = previous.clone();
        match action {
            HistoryAction::Commit(block) => state.chain.push(block),
            HistoryAction::AdoptSnapshot { height, close_height } => {
                // J2: one attester is honest.
                let attested = state.compute_true_state(height);
                let close = state.compute_true_state(close_height).get_close_state();
                let snapshot = attested.replace_close_state(close);
                if snapshot == attested || self.has_mutation(HistoryMutation::AttestHistoryId) {
                    state.voting_state = Some(snapshot);
                }
            }
            HistoryAction::StartPart { height: 0 } => state.part = Some(Default::default()),
            HistoryAction::StartPart { height } => {
                state.part = Some((self.derive_snapshot(&state, height), true));
            }
            HistoryAction::CopyBlock => {
                let ((end, is_derived), target) = (state.part?, state.voting_state?);
                let end = end.execute_block(state.chain.get(end.height)?);
                // A derived state's time of 1 ms is below that of every header.
                let header_time = state.compute_true_state(end.height).until_ms.max(1);
                let is_compared = end.height == target.height
                    && self.has_mutation(HistoryMutation::CompareCloseState);
                state.has_refused_block |=
                    header_time < end.until_ms || is_compared && end != target;
                state.part = Some((end, is_derived));
            }
            HistoryAction::Restart => {
                let (end, is_derived) = state.part?;
                if end.height > state.voting_state?.height
                    && (!is_derived || self.has_mutation(HistoryMutation::VoteFromDerivedPart))
                {
                    state.voting_state = Some(end);
                }
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(VOTER_KNOWS_CLOSE, |_, state: &HistoryState| {
                state.voting_state.is_none_or(|it| it == state.compute_true_state(it.height))
            }),
            Property::always(HISTORY_IS_ACCEPTED, |_, state: &HistoryState| {
                !state.has_refused_block
            }),
            Property::always(FIRST_CLOSE_IS_KEPT, |_, state: &HistoryState| {
                state.part.is_none_or(|(end, _)| {
                    let expected = state.compute_true_state(end.height);
                    expected.until_ms == 0
                        || end.until_ms > 0 && end.first_size == expected.first_size
                })
            }),
            Property::sometimes(CLOSE_STATES_DIFFER, |_, state: &HistoryState| {
                let states = state.part.zip(state.voting_state);
                states
                    .is_some_and(|((end, _), target)| end.height == target.height && end != target)
            }),
        ]
    }
}
