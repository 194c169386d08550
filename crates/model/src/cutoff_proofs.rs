//! T5 for one cutoff time, on seven voters and across a recovery that may drop any suffix of the ledger.
//!
//! [`crate::time_ranges`] shows that no timely entry follows the close. Here the adversary holds `quorum - 1`
//! host keys of each epoch, and presents any proof with any receipt to a verifier that knows only the genesis.

use stateright::{Model, Property};

pub const SIDES_ARE_RIGHT: &str = "no valid proof puts a valid receipt on the wrong side";
pub const OLD_PROOF_APPLIES: &str = "a proof from before a recovery applies to a later receipt";

const QUORUM: usize = 5;
const MAX_FAULTY: usize = 2;
const MAX_LEAVES: usize = 5;

/// A weakened rule. Each one must break [`SIDES_ARE_RIGHT`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CutoffMutation {
    /// A proof has `max_faulty + 1` signatures.
    AcceptFewerSignatures,
    /// A voter signs while the range is open.
    SignBeforeClose,
    /// The verifier does not check an accepted proof again when a receipt proves the end of its epoch.
    IgnoreLaterEpoch,
}

#[derive(Clone, Copy, Debug)]
pub struct CutoffScope {
    pub mutation: Option<CutoffMutation>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct CutoffState {
    /// Per leaf, whether its block time is before the cutoff.
    leaves: Vec<bool>,
    is_closed: bool,
    /// The position of the recovery's leaf, which ends epoch 0.
    recovery_position: Option<usize>,
    /// The number of honest signatures, by epoch and size.
    signature_counts: [[usize; MAX_LEAVES + 1]; 2],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CutoffAction {
    Append { is_timely: bool },
    Close,
    Sign,
    Recover { kept_size: usize },
}

impl CutoffScope {
    /// Each `(epoch of the proof, its size, position of the receipt)` that the verifier accepts.
    fn list_accepted_pairs(&self, state: &CutoffState) -> Vec<(usize, usize, usize)> {
        let required_count = match self.mutation {
            Some(CutoffMutation::AcceptFewerSignatures) => MAX_FAULTY + 1,
            _ => QUORUM,
        };
        let mut pairs = Vec::new();
        for (epoch, counts) in state.signature_counts.iter().enumerate() {
            for size in (0..=MAX_LEAVES).filter(|size| counts[*size] + QUORUM > required_count) {
                let is_beyond_known_end = |position: &usize| {
                    let end = state.recovery_position.filter(|end| end <= position);
                    self.mutation != Some(CutoffMutation::IgnoreLaterEpoch)
                        && end.is_some_and(|end| epoch == 0 && size > end)
                };
                let positions = (0..state.leaves.len()).filter(|it| !is_beyond_known_end(it));
                pairs.extend(positions.map(|position| (epoch, size, position)));
            }
        }
        pairs
    }
}

impl Model for CutoffScope {
    type State = CutoffState;
    type Action = CutoffAction;

    fn init_states(&self) -> Vec<CutoffState> {
        vec![CutoffState::default()]
    }

    fn actions(&self, state: &CutoffState, actions: &mut Vec<CutoffAction>) {
        actions.push(CutoffAction::Close);
        if state.is_closed || self.mutation == Some(CutoffMutation::SignBeforeClose) {
            actions.push(CutoffAction::Sign);
        }
        if state.leaves.len() == MAX_LEAVES {
            return;
        }
        actions.push(CutoffAction::Append { is_timely: false });
        // With correct clocks, block times do not decrease, and a recovery's leaf is after a dropped close.
        if !state.is_closed && !state.leaves.contains(&false) {
            actions.push(CutoffAction::Append { is_timely: true });
        }
        if state.recovery_position.is_none() {
            let sizes = 0..=state.leaves.len();
            actions.extend(sizes.map(|kept_size| CutoffAction::Recover { kept_size }));
        }
    }

    fn next_state(&self, previous: &CutoffState, action: CutoffAction) -> Option<CutoffState> {
        let mut state = previous.clone();
        match action {
            CutoffAction::Append { is_timely } => state.leaves.push(is_timely),
            CutoffAction::Close => state.is_closed = true,
            CutoffAction::Sign => {
                let size = state.leaves.iter().rposition(|it| *it).map_or(0, |it| it + 1);
                state.signature_counts[usize::from(state.recovery_position.is_some())][size] = 1;
            }
            CutoffAction::Recover { kept_size } => {
                state.leaves.truncate(kept_size);
                state.leaves.push(false);
                (state.recovery_position, state.is_closed) = (Some(kept_size), false);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SIDES_ARE_RIGHT, |scope: &Self, state: &CutoffState| {
                let mut pairs = scope.list_accepted_pairs(state).into_iter();
                pairs.all(|(_, size, position)| (position < size) == state.leaves[position])
            }),
            Property::sometimes(OLD_PROOF_APPLIES, |scope: &Self, state: &CutoffState| {
                scope.list_accepted_pairs(state).into_iter().any(|(epoch, size, position)| {
                    let is_later = state.recovery_position.is_some_and(|it| it < position);
                    epoch == 0 && size > 0 && is_later
                })
            }),
        ]
    }
}
