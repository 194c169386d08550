//! J7: the split of a log at a signed loss, as in `crates/storage/src/join/split.rs`.
//!
//! A log has any set of damaged blocks, and may have a joined part. Two losses, which may overlap, are installed
//! in any order, and the node may lose power between any two steps. A block is one record. No further damage
//! occurs during a split, and no part is transferred from a peer.
//! [`crate::history_close_state`] checks that no node votes from a part that continues a `resume`.

use std::collections::BTreeMap;

use stateright::{Model, Property};

pub const BLOCKS_ARE_KEPT: &str = "every intact block outside the losses is durable in a part";
pub const SIGNED_DAMAGE_IS_SKIPPED: &str =
    "a replay passes damage in the losses, unless one loss is nested in the other";
pub const LOG_IS_SPLIT_TWICE: &str = "a start ends with two inserted parts";
pub const NESTED_LOSS_STOPS_REPLAY: &str = "a replay stops at damage in the outer of two losses";

/// Bit `height` is set for each block.
type HeightSet = u8;

/// A weakened rule. Each one must break one of the properties.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SplitMutation {
    /// The staging directory is renamed before its records are durable.
    RenameBeforeSync,
    /// The original part is ended before the rename is durable.
    TruncateBeforeDirectorySync,
    /// A start installs an incomplete staging directory.
    InstallIncompleteCopy,
    /// A start removes a complete staging directory.
    RemoveCompleteCopy,
    /// A start removes a staging directory of which only the snapshot has been moved into the log.
    AbandonInterruptedMove,
    /// Any later part counts as a copy, even if it starts after `resume`.
    TrustAnyLaterPart,
    /// The log is split although an intact block lies between the damage and the loss.
    SplitBeforeLoss,
    /// The split uses the loss that ends last.
    SelectLastLoss,
}

#[derive(Clone, Copy, Debug)]
pub struct SplitScope {
    /// At most 6.
    pub block_count: u8,
    pub mutation: Option<SplitMutation>,
}

/// It covers the heights above `before`, up to and including `resume`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Loss {
    before: u8,
    resume: u8,
}

impl Loss {
    fn get_heights(self) -> HeightSet {
        get_heights_above(self.before) & !get_heights_above(self.resume)
    }
}

fn get_heights_above(height: u8) -> HeightSet {
    HeightSet::MAX << (height + 1)
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct StagedPart {
    blocks: HeightSet,
    durable_blocks: HeightSet,
    is_renamed: bool,
    is_rename_durable: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Split {
    part_start: u8,
    tip: u8,
    resume: u8,
}

/// The node's next step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Step {
    FinishSplits,
    /// Replays the first part that starts at this height or later.
    Replay(u8),
    Write(Split),
    SyncRecords(Split),
    Rename(Split),
    SyncDirectory(Split),
    Truncate(Split),
    /// The replay treats the damage like any other, and no split removes a record.
    Stopped,
    Started,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct SplitState {
    intact_blocks: HeightSet,
    losses: Vec<Loss>,
    /// The key of a part is the height of the snapshot that it continues.
    parts: BTreeMap<u8, HeightSet>,
    staged_parts: BTreeMap<u8, StagedPart>,
    step: Step,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SplitAction {
    RunStep,
    /// The flag says whether renames reach the disk without a sync of their directory.
    LosePower(bool),
    /// Only before a start.
    InstallLoss(Loss),
}

impl SplitState {
    fn get_lost_heights(&self) -> HeightSet {
        self.losses.iter().fold(0, |heights, loss| heights | loss.get_heights())
    }

    fn has_nested_losses(&self) -> bool {
        let is_nested =
            |outer: Loss, inner: Loss| outer.before < inner.before && inner.resume <= outer.resume;
        matches!(self.losses[..], [one, other] if is_nested(one, other) || is_nested(other, one))
    }

    fn get_durable_blocks(&self) -> HeightSet {
        let staged = self.staged_parts.values().filter(|it| it.is_rename_durable);
        let sets = self.parts.values().copied().chain(staged.map(|it| it.durable_blocks));
        sets.fold(0, |all_blocks, blocks| all_blocks | blocks)
    }
}

impl SplitScope {
    fn has_mutation(&self, mutation: SplitMutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn is_stopped_in_loss(&self, state: &SplitState) -> bool {
        let damage =
            Loss { before: 0, resume: self.block_count }.get_heights() & !state.intact_blocks;
        state.step == Step::Stopped && damage & !state.get_lost_heights() == 0
    }

    /// Moves one file, or removes one staging directory.
    fn finish_splits(&self, state: &mut SplitState) -> Step {
        let Some((&start, &staged)) = state.staged_parts.first_key_value() else {
            return Step::Replay(0);
        };
        let is_installed = match staged.is_renamed {
            true => !self.has_mutation(SplitMutation::RemoveCompleteCopy),
            false => self.has_mutation(SplitMutation::InstallIncompleteCopy),
        };
        if is_installed && !state.parts.contains_key(&start) {
            state.parts.insert(start, 0);
            return Step::FinishSplits;
        }
        if is_installed {
            state.parts.insert(start, staged.blocks);
        }
        state.staged_parts.remove(&start);
        Step::FinishSplits
    }

    fn replay_part(&self, state: &SplitState, first_start: u8) -> Step {
        let Some((&part_start, &blocks)) = state.parts.range(first_start..).next() else {
            return if state.staged_parts.is_empty() { Step::Started } else { Step::FinishSplits };
        };
        let tip = part_start + (blocks >> (part_start + 1)).trailing_ones() as u8;
        let later_blocks = blocks & get_heights_above(tip);
        if later_blocks == 0 {
            return Step::Replay(part_start + 1);
        }
        let losses = state.losses.iter().filter(|it| tip < it.resume);
        let loss = match self.has_mutation(SplitMutation::SelectLastLoss) {
            true => losses.max_by_key(|it| it.resume),
            false => losses.min_by_key(|it| it.resume),
        };
        let Some(loss) = loss else { return Step::Stopped };
        if later_blocks.trailing_zeros() as u8 <= loss.before + 1
            && !self.has_mutation(SplitMutation::SplitBeforeLoss)
        {
            return Step::Stopped;
        }
        let split = Split { part_start, tip, resume: loss.resume };
        let is_in_later_part =
            state.parts.range(part_start + 1..).next().is_some_and(|(start, _)| {
                *start <= loss.resume || self.has_mutation(SplitMutation::TrustAnyLaterPart)
            });
        match is_in_later_part || state.staged_parts.contains_key(&loss.resume) {
            true => Step::Truncate(split),
            false => Step::Write(split),
        }
    }

    fn run_step(&self, state: &mut SplitState) -> Option<Step> {
        Some(match state.step {
            Step::FinishSplits => self.finish_splits(state),
            Step::Replay(first_start) => self.replay_part(state, first_start),
            Step::Write(split) => {
                let blocks = state.parts[&split.part_start] & get_heights_above(split.resume);
                state
                    .staged_parts
                    .insert(split.resume, StagedPart { blocks, ..Default::default() });
                match self.has_mutation(SplitMutation::RenameBeforeSync) {
                    true => Step::Rename(split),
                    false => Step::SyncRecords(split),
                }
            }
            Step::SyncRecords(split) => {
                let staged = state.staged_parts.get_mut(&split.resume)?;
                staged.durable_blocks = staged.blocks;
                Step::Rename(split)
            }
            Step::Rename(split) => {
                state.staged_parts.get_mut(&split.resume)?.is_renamed = true;
                match self.has_mutation(SplitMutation::TruncateBeforeDirectorySync) {
                    true => Step::Truncate(split),
                    false => Step::SyncDirectory(split),
                }
            }
            Step::SyncDirectory(split) => {
                state.staged_parts.get_mut(&split.resume)?.is_rename_durable = true;
                Step::Truncate(split)
            }
            Step::Truncate(split) => {
                *state.parts.get_mut(&split.part_start)? &= !get_heights_above(split.tip);
                Step::Replay(split.part_start)
            }
            Step::Stopped | Step::Started => return None,
        })
    }
}

impl Model for SplitScope {
    type State = SplitState;
    type Action = SplitAction;

    fn init_states(&self) -> Vec<SplitState> {
        let create_state = |bits: HeightSet, has_joined: bool| SplitState {
            intact_blocks: bits << 1,
            losses: Vec::new(),
            parts: [(0, bits << 1)]
                .into_iter()
                .chain(has_joined.then_some((self.block_count, 0)))
                .collect(),
            staged_parts: BTreeMap::new(),
            step: Step::FinishSplits,
        };
        (0..1 << self.block_count)
            .flat_map(|bits| [false, true].map(|it| create_state(bits, it)))
            .collect()
    }

    fn actions(&self, state: &SplitState, actions: &mut Vec<SplitAction>) {
        actions.push(SplitAction::RunStep);
        actions.extend([false, true].map(SplitAction::LosePower));
        if state.step == Step::FinishSplits && state.losses.len() < 2 {
            for resume in 1..=self.block_count {
                let losses = (0..resume).map(|before| Loss { before, resume });
                actions.extend(losses.map(SplitAction::InstallLoss));
            }
        }
    }

    fn next_state(&self, state: &SplitState, action: SplitAction) -> Option<SplitState> {
        let mut next = state.clone();
        match action {
            SplitAction::RunStep => next.step = self.run_step(&mut next)?,
            SplitAction::InstallLoss(loss) => next.losses.push(loss),
            SplitAction::LosePower(keeps_renames) => {
                for staged in next.staged_parts.values_mut() {
                    staged.blocks = staged.durable_blocks;
                    staged.is_rename_durable |= staged.is_renamed && keeps_renames;
                    staged.is_renamed = staged.is_rename_durable;
                }
                let is_moving = next.staged_parts.keys().any(|it| next.parts.contains_key(it));
                next.step =
                    match is_moving && self.has_mutation(SplitMutation::AbandonInterruptedMove) {
                        true => {
                            next.staged_parts.clear();
                            Step::Replay(0)
                        }
                        false => Step::FinishSplits,
                    };
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(BLOCKS_ARE_KEPT, |_, state| {
                state.intact_blocks & !state.get_lost_heights() & !state.get_durable_blocks() == 0
            }),
            Property::<Self>::always(SIGNED_DAMAGE_IS_SKIPPED, |scope, state| {
                !scope.is_stopped_in_loss(state) || state.has_nested_losses()
            }),
            Property::<Self>::sometimes(LOG_IS_SPLIT_TWICE, |scope, state| {
                state.step == Step::Started && state.parts.range(1..scope.block_count).count() == 2
            }),
            Property::<Self>::sometimes(NESTED_LOSS_STOPS_REPLAY, Self::is_stopped_in_loss),
        ]
    }
}
