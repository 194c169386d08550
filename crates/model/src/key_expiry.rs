//! I7: no key is absent before its retention period has passed in real time, and every key expires.
//! [`crate::key_conflicts`] assumes the first.
//!
//! The unit of time is the longest counted interval. The voters' clocks jump either way, and gain at most one unit
//! otherwise. The ledger stops at any time, also between a lookup and its commit, which is why a key may be in any
//! block. One honest node scans the blocks, saves the result, deletes runs, crashes, and rebuilds its index.

use stateright::{Model, Property};

pub const NO_EARLY_EXPIRY: &str = "no key is absent within the promised period";
pub const KEYS_EXPIRE: &str =
    "a scan expires each key after which the ledger has run for the period";
pub const LIVE_KEYS_ARE_KNOWN: &str = "a restart needs no deleted key";
pub const EXPIRY_AFTER_JUMP: &str = "a key expires after a block whose time is far ahead";

const PROMISED_DURATION: i8 = 2;
const RETENTION_DURATION: i8 = PROMISED_DURATION + 1;
/// Of a clock's jump, and of an outage.
const JUMP_DURATION: i8 = 6;

/// A weakened rule, which must break a property.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExpiryMutation {
    /// A key's age is the difference of two block times, as in release 0.8.0.
    CountAnyInterval,
    /// An uncounted interval counts as the longest counted one.
    ClampInterval,
    /// Only a time above all earlier ones counts.
    CountAboveHighestTime,
    /// The retention period is the promised one.
    OmitSpareTime,
    /// A scan adds the interval before its last sample again.
    OverlapScans,
    /// A sample expires the leaves of the next block too.
    ExpireNextBlock,
    /// A key in a gap of the index is absent.
    IgnoreGap,
    /// Runs are deleted before the scan's result is durable.
    DeleteBeforeSave,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Block {
    time: i8,
    /// In real time, up to [`PROMISED_DURATION`].
    real_age: i8,
    /// How long the ledger has run since the block, less the clocks' small backward steps, up to [`RETENTION_DURATION`].
    running_age: i8,
}

/// Each block has one key.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Retention {
    start: usize,
    /// For each scanned block.
    ages: Vec<i8>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct ExpiryState {
    blocks: Vec<Block>,
    has_gained_time: bool,
    retention: Retention,
    saved_retention: Retention,
    /// The index lacks the keys before this block.
    index_start: usize,
    /// Whether the index has lacked a live key since its loss.
    is_rebuilding: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExpiryAction {
    /// The next block, after `duration` of real time in which the clocks' offset has changed by `offset`.
    Commit {
        duration: i8,
        offset: i8,
    },
    Scan,
    Save,
    Delete,
    Crash,
    LoseIndex,
    /// Reads the newest missing block.
    Backfill,
}

#[derive(Clone, Copy, Debug)]
pub struct ExpiryScope {
    pub max_block_count: usize,
    pub mutation: Option<ExpiryMutation>,
}

impl ExpiryScope {
    fn is_mutated(&self, mutation: ExpiryMutation) -> bool {
        self.mutation == Some(mutation)
    }

    /// The running time from the block before `index` to that one.
    fn count_interval(&self, blocks: &[Block], index: usize) -> i8 {
        let Some(previous) = blocks[..index].last() else { return 0 };
        let (time, interval) = (blocks[index].time, blocks[index].time - previous.time);
        match self.mutation {
            Some(ExpiryMutation::CountAnyInterval) => interval,
            Some(ExpiryMutation::ClampInterval) => interval.clamp(-1, 1),
            Some(ExpiryMutation::CountAboveHighestTime)
                if blocks[..index].iter().any(|it| it.time >= time) =>
            {
                0
            }
            _ if interval.abs() <= 1 => interval,
            _ => 0,
        }
    }

    /// `Ledger::update_retention`.
    fn scan_blocks(&self, blocks: &[Block], retention: &mut Retention) {
        let overlap = usize::from(self.is_mutated(ExpiryMutation::OverlapScans));
        for index in retention.ages.len().saturating_sub(overlap)..blocks.len() {
            let interval = self.count_interval(blocks, index);
            retention.ages.resize(retention.ages.len().max(index + 1), 0);
            retention.ages[..index].iter_mut().for_each(|age| *age += interval);
        }
        let duration = match self.is_mutated(ExpiryMutation::OmitSpareTime) {
            true => PROMISED_DURATION,
            false => RETENTION_DURATION,
        };
        if let Some(index) = retention.ages.iter().rposition(|age| *age >= duration) {
            let excess = usize::from(self.is_mutated(ExpiryMutation::ExpireNextBlock));
            retention.start = retention.start.max(index + 1 + excess);
        }
        // The ages of expired blocks no longer matter.
        retention.ages[..retention.start].fill(0);
    }

    /// The node reports the keys of this many blocks as absent.
    fn count_absent_keys(&self, state: &ExpiryState) -> usize {
        match state.index_start <= state.retention.start {
            true => state.retention.start,
            false if self.is_mutated(ExpiryMutation::IgnoreGap) => state.index_start,
            false => 0,
        }
    }
}

impl Model for ExpiryScope {
    type State = ExpiryState;
    type Action = ExpiryAction;

    fn init_states(&self) -> Vec<ExpiryState> {
        let blocks = vec![Block { time: 0, real_age: 0, running_age: 0 }];
        vec![ExpiryState { blocks, ..ExpiryState::default() }]
    }

    fn actions(&self, state: &ExpiryState, actions: &mut Vec<ExpiryAction>) {
        use ExpiryAction::*;
        actions.extend([Scan, Save, Delete, Crash, LoseIndex, Backfill]);
        if state.blocks.len() < self.max_block_count {
            // The last two are an outage, and one that a backward jump hides.
            let steps = [(1, 0), (0, -1), (0, JUMP_DURATION), (0, -JUMP_DURATION)].into_iter();
            let steps = steps.chain([(JUMP_DURATION, 0), (JUMP_DURATION, 1 - JUMP_DURATION)]);
            let steps = steps.chain((!state.has_gained_time).then_some((0, 1)));
            actions.extend(steps.map(|(duration, offset)| Commit { duration, offset }));
        }
    }

    fn next_state(&self, state: &ExpiryState, action: ExpiryAction) -> Option<ExpiryState> {
        let mut next = state.clone();
        match action {
            ExpiryAction::Commit { duration, offset } => {
                for block in &mut next.blocks {
                    block.real_age = (block.real_age + duration).min(PROMISED_DURATION);
                    block.running_age = match (duration, offset) {
                        (1, 0) => (block.running_age + 1).min(RETENTION_DURATION),
                        (0, -1) => block.running_age - 1,
                        _ => block.running_age,
                    };
                }
                let time = state.blocks.last()?.time + duration + offset;
                next.blocks.push(Block { time, real_age: 0, running_age: 0 });
                next.has_gained_time |= offset == 1;
            }
            ExpiryAction::Scan => self.scan_blocks(&state.blocks, &mut next.retention),
            ExpiryAction::Save => next.saved_retention = state.retention.clone(),
            ExpiryAction::Delete => {
                let retention = match self.is_mutated(ExpiryMutation::DeleteBeforeSave) {
                    true => &state.retention,
                    false => &state.saved_retention,
                };
                next.index_start = state.index_start.max(retention.start);
            }
            ExpiryAction::Crash => next.retention = state.saved_retention.clone(),
            ExpiryAction::LoseIndex => {
                (next.retention, next.saved_retention) = Default::default();
                (next.index_start, next.is_rebuilding) = (state.blocks.len(), true);
            }
            ExpiryAction::Backfill if state.index_start > state.retention.start => {
                next.index_start -= 1;
            }
            ExpiryAction::Backfill => return None,
        }
        next.is_rebuilding &= next.index_start > next.saved_retention.start;
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_EARLY_EXPIRY, |scope: &Self, state: &ExpiryState| {
                let absent = &state.blocks[..scope.count_absent_keys(state)];
                absent.iter().all(|block| block.real_age >= PROMISED_DURATION)
            }),
            Property::always(KEYS_EXPIRE, |scope: &Self, state: &ExpiryState| {
                let mut retention = state.retention.clone();
                scope.scan_blocks(&state.blocks, &mut retention);
                state.blocks[retention.start..].iter().all(|it| it.running_age < RETENTION_DURATION)
            }),
            Property::always(LIVE_KEYS_ARE_KNOWN, |_, state: &ExpiryState| {
                state.is_rebuilding || state.index_start <= state.retention.start
            }),
            Property::sometimes(EXPIRY_AFTER_JUMP, |scope: &Self, state: &ExpiryState| {
                let absent = &state.blocks[..scope.count_absent_keys(state)];
                absent.windows(2).any(|pair| pair[0].time - pair[1].time >= JUMP_DURATION)
            }),
        ]
    }
}
