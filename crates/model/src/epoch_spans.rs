//! C12: a verifier gets true and forged epoch proofs in any order, for every history of a given length.
//!
//! The adversary has the operator keys of every epoch, so it forges a recovery of any epoch, with the true
//! next configuration, another checkpoint, and the links that the verifier expects. It also chooses what a
//! change states, as far as nodes and operators accept it. A true recovery that it signs again with another mark is not
//! modelled: a verifier that gets that proof first keeps it. The test runs the production verifier on each transition.

use nuvale_types::fixtures::EpochEnd;
use stateright::{Model, Property};

pub const EARLIER_EPOCHS_ARE_TRUE: &str = "a true epoch follows only true known epochs";
pub const NO_TAIL_IS_HIDDEN: &str = "every unproved tail before a true known epoch is known";
pub const AN_EPOCH_IS_SKIPPED: &str = "the last epoch is known without the first";

/// A weakened rule. Each one must break one of the first two properties.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SpanMutation {
    /// A recovery is inserted below a known epoch, without a check of the next proof's link.
    InsertRecovery,
    /// A change may state a span that includes the epochs before a recovery.
    ContinueSpanAfterRecovery,
    OmitFirstGenesisDigest,
    OmitLastGenesisDigest,
    /// The proof of a recovery may skip epochs.
    SkipBeforeRecovery,
    /// A proof may skip epochs from one that a completed change has started.
    SkipAfterCompletion,
    /// Operators sign a change of an epoch that follows a completed change with an unproved tail.
    SignAfterUnprovedCompletion,
}

/// How an epoch has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Change {
    pub end: EpochEnd,
    pub changes_certifiers: bool,
}

/// An epoch is identified by its number and by whether it is forged.
type GenesisId = (usize, bool);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct KnownEpoch {
    pub number: usize,
    pub is_forged: bool,
    /// Of the proof that starts it.
    pub end: EpochEnd,
    span_start: GenesisId,
    /// What that proof states: the first and the last epoch of the span that it ends.
    stated_span: (GenesisId, GenesisId),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct SpanState {
    pub history: Vec<Change>,
    /// In ascending order, from the genesis.
    pub known: Vec<KnownEpoch>,
}

/// Gives the verifier a proof that starts epoch `number`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SendProof {
    pub number: usize,
    pub is_forged: bool,
    pub end: EpochEnd,
}

pub struct SpanScope {
    pub change_count: usize,
    pub mutation: Option<SpanMutation>,
}

const GENESIS_ID: GenesisId = (0, false);
const GENESIS: KnownEpoch = KnownEpoch {
    number: 0,
    is_forged: false,
    end: EpochEnd::Commit,
    span_start: GENESIS_ID,
    stated_span: (GENESIS_ID, GENESIS_ID),
};
const PROVED_COMPLETION: EpochEnd = EpochEnd::Completion { has_unproved_tail: false };
const UNPROVED_COMPLETION: EpochEnd = EpochEnd::Completion { has_unproved_tail: true };
const UNPROVED_RECOVERY: EpochEnd = EpochEnd::Recovery { has_unproved_tail: true };

impl KnownEpoch {
    fn get_id(&self) -> GenesisId {
        (self.number, self.is_forged)
    }
}

impl SpanScope {
    fn has_mutation(&self, mutation: SpanMutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn list_next_changes(&self, history: &[Change]) -> Vec<Change> {
        let needs_recovery = history.last()
            == Some(&Change { end: UNPROVED_COMPLETION, changes_certifiers: false })
            && !self.has_mutation(SpanMutation::SignAfterUnprovedCompletion);
        [UNPROVED_RECOVERY, EpochEnd::Commit, PROVED_COMPLETION, UNPROVED_COMPLETION]
            .into_iter()
            .filter(|end| !needs_recovery || *end == UNPROVED_RECOVERY)
            .flat_map(|end| {
                [false, true].map(|changes_certifiers| Change { end, changes_certifiers })
            })
            .collect()
    }

    /// The epoch that `action` starts, if its proof is made for `previous`.
    fn derive_epoch(
        &self,
        history: &[Change],
        previous: KnownEpoch,
        action: SendProof,
    ) -> KnownEpoch {
        let SendProof { number, is_forged, end } = action;
        let starts_span = history[number - 1].changes_certifiers
            || end == UNPROVED_RECOVERY
                && !self.has_mutation(SpanMutation::ContinueSpanAfterRecovery);
        let span_start = if starts_span { (number, is_forged) } else { previous.span_start };
        let stated_span = (previous.span_start, (number - 1, previous.is_forged));
        KnownEpoch { number, is_forged, end, span_start, stated_span }
    }

    fn derive_true_epoch(&self, history: &[Change], number: usize) -> KnownEpoch {
        (1..=number).fold(GENESIS, |previous, number| {
            let action = SendProof { number, is_forged: false, end: history[number - 1].end };
            self.derive_epoch(history, previous, action)
        })
    }

    /// Whether a chain may have `next` directly after `previous`.
    fn is_linked(&self, previous: KnownEpoch, next: KnownEpoch) -> bool {
        let (first, last) = next.stated_span;
        let has_first = first.0 == previous.span_start.0
            && (first == previous.span_start
                || self.has_mutation(SpanMutation::OmitFirstGenesisDigest));
        if next.number == previous.number + 1 {
            return has_first
                && (last == previous.get_id()
                    || self.has_mutation(SpanMutation::OmitLastGenesisDigest));
        }
        let follows_completion =
            previous.end != EpochEnd::Commit && previous.span_start.0 < previous.number;
        has_first
            && (next.end == EpochEnd::Commit || self.has_mutation(SpanMutation::SkipBeforeRecovery))
            && (!follows_completion || self.has_mutation(SpanMutation::SkipAfterCompletion))
    }
}

impl SpanState {
    /// The known epochs up to the last true one.
    fn get_confirmed_epochs(&self) -> &[KnownEpoch] {
        &self.known
            [..=self.known.iter().rposition(|it| !it.is_forged).expect("the genesis is true")]
    }
}

impl Model for SpanScope {
    type State = SpanState;
    type Action = SendProof;

    fn init_states(&self) -> Vec<SpanState> {
        let mut histories = vec![Vec::new()];
        for _ in 0..self.change_count {
            let extend = |history: Vec<Change>| {
                let changes = self.list_next_changes(&history).into_iter();
                changes.map(move |change| [&history[..], &[change]].concat())
            };
            histories = histories.into_iter().flat_map(extend).collect();
        }
        histories.into_iter().map(|history| SpanState { history, known: vec![GENESIS] }).collect()
    }

    fn actions(&self, state: &SpanState, actions: &mut Vec<SendProof>) {
        for (change, number) in state.history.iter().zip(1..) {
            if state.known.iter().any(|it| it.number == number) {
                continue;
            }
            actions.push(SendProof { number, is_forged: false, end: change.end });
            // The lost nodes may have committed the change. An unproved tail stands for dropped entries,
            // which that commit excludes.
            if change.end == PROVED_COMPLETION {
                actions.push(SendProof { number, is_forged: false, end: EpochEnd::Commit });
            }
            let ends = [UNPROVED_RECOVERY, PROVED_COMPLETION];
            actions.extend(ends.map(|end| SendProof { number, is_forged: true, end }));
        }
    }

    fn next_state(&self, state: &SpanState, action: SendProof) -> Option<SpanState> {
        let index = state.known.partition_point(|it| it.number < action.number);
        let previous = state.known[index - 1];
        let signed_for = match action.is_forged {
            true => previous,
            false => self.derive_true_epoch(&state.history, action.number - 1),
        };
        let epoch = self.derive_epoch(&state.history, signed_for, action);
        let is_insertable = state.known.get(index).is_none_or(|next| match action.end {
            EpochEnd::Commit => self.is_linked(epoch, *next),
            _ => self.has_mutation(SpanMutation::InsertRecovery),
        });
        (self.is_linked(previous, epoch) && is_insertable).then(|| {
            let mut state = state.clone();
            state.known.insert(index, epoch);
            state
        })
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(EARLIER_EPOCHS_ARE_TRUE, |_, state: &SpanState| {
                state.get_confirmed_epochs().iter().all(|it| !it.is_forged)
            }),
            Property::always(NO_TAIL_IS_HIDDEN, |_, state: &SpanState| {
                let known = state.get_confirmed_epochs();
                let mut changes = state.history[..known[known.len() - 1].number].iter().zip(1..);
                changes.all(|(change, number)| {
                    ![UNPROVED_RECOVERY, UNPROVED_COMPLETION].contains(&change.end)
                        || known.iter().any(|it| (it.number, it.end) == (number, change.end))
                })
            }),
            Property::sometimes(AN_EPOCH_IS_SKIPPED, |scope: &Self, state: &SpanState| {
                state
                    .known
                    .get(1)
                    .is_some_and(|it| it.number == scope.change_count && !it.is_forged)
            }),
        ]
    }
}
