//! R2: a node's stored statements show that its counter alone went back.
//!
//! No peer has any statement of the node, and the quorum needs it, so it resumes at every start unless it
//! finds lost state. [`super::SigningScope`] covers what follows a detected loss.

use stateright::{Model, Property};

pub const NO_UNDETECTED_ROLLBACK: &str =
    "a node signs no conflict if it has stored a statement from after the counter's copy";
pub const NO_FALSE_LOSS: &str = "a node finds lost state only after a rollback";
/// The limit that R4 states is real.
const RECENT_ROLLBACK_IS_MISSED: &str = "a rollback of unstored statements leads to a conflict";

const MAX_EPOCH: u8 = 1;
const MAX_VIEW: u8 = 3;
const MAX_HEIGHT: u8 = 2;

/// An epoch, a view and a height, which is 0 for a report. All zeros stand for no statement.
type Slot = (u8, u8, u8);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RollbackMutation {
    /// The rule of a node that relies on its log and its peers.
    StoreNothing,
    /// Reports are not stored.
    StoreVotesOnly,
    /// A stored vote is compared with the counter's view alone.
    CompareViewsOnly,
    /// A vote is stored when it is requested, before the counter is durable.
    StoreRequestedVote,
    /// A statement of an ended epoch counts, although its key may have been replaced.
    CompareEndedEpochs,
}

#[derive(Clone, Copy, Debug)]
pub struct RollbackScope {
    pub mutation: Option<RollbackMutation>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Counter {
    /// With its epoch.
    view: (u8, u8),
    last_vote: Slot,
}

/// The highest statement of each kind.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Statements {
    vote: Slot,
    report: Slot,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct RollbackState {
    epoch: u8,
    counter: Counter,
    copy: Option<Counter>,
    /// What the network keeps.
    released: Statements,
    /// What the running host has from its enclave or from the store.
    known: Statements,
    stored: Statements,
    /// Whether the node has signed in this epoch since the copy or the start, whichever is later...
    has_signed_since_copy: bool,
    /// ...and whether the store has written after such a signature.
    has_stored_since_copy: bool,
    has_rolled_back: bool,
    /// A rollback has undone only statements that a crash had kept from the store.
    is_excused: bool,
    has_lost_state: bool,
    has_conflict: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RollbackAction {
    Vote {
        view: u8,
        height: u8,
    },
    /// The node crashes after the request, before the counter is written.
    InterruptVote {
        view: u8,
        height: u8,
    },
    Report {
        view: u8,
    },
    WriteStore,
    CopyCounter,
    Restart,
    RollBack,
    /// A new key has a fresh counter, and its enclave refuses a copy of the previous one.
    EndEpoch {
        rotates_key: bool,
    },
}

impl RollbackScope {
    fn has_mutation(&self, mutation: RollbackMutation) -> bool {
        self.mutation == Some(mutation)
    }

    /// R2.
    fn start_node(&self, state: &mut RollbackState) {
        let (Statements { vote, report }, counter) = (state.stored, state.counter);
        let is_compared = |slot: Slot| {
            slot.0 == state.epoch || self.has_mutation(RollbackMutation::CompareEndedEpochs)
        };
        let is_view_beyond = |slot: Slot| slot.1 > 0 && (slot.0, slot.1) > counter.view;
        let is_vote_beyond = match self.has_mutation(RollbackMutation::CompareViewsOnly) {
            true => is_view_beyond(vote),
            false => vote > counter.last_vote,
        };
        state.has_lost_state =
            is_compared(vote) && is_vote_beyond || is_compared(report) && is_view_beyond(report);
        (state.known, state.has_signed_since_copy) = (state.stored, false);
    }

    /// E1.
    fn check_vote(state: &RollbackState, view: u8, height: u8) -> Option<Slot> {
        let vote = (state.epoch, view, height);
        ((state.epoch, view) >= state.counter.view && vote > state.counter.last_vote)
            .then_some(vote)
    }
}

impl Model for RollbackScope {
    type State = RollbackState;
    type Action = RollbackAction;

    fn init_states(&self) -> Vec<RollbackState> {
        vec![RollbackState::default()]
    }

    fn actions(&self, state: &RollbackState, actions: &mut Vec<RollbackAction>) {
        use RollbackAction::*;
        if state.has_lost_state || state.has_conflict {
            return;
        }
        for view in 1..=MAX_VIEW {
            actions.push(Report { view });
            for height in 1..=MAX_HEIGHT {
                actions.extend([Vote { view, height }, InterruptVote { view, height }]);
            }
        }
        actions.extend([WriteStore, CopyCounter, Restart, RollBack]);
        if state.epoch < MAX_EPOCH {
            actions.extend([false, true].map(|rotates_key| EndEpoch { rotates_key }));
        }
    }

    fn next_state(
        &self,
        previous: &RollbackState,
        action: RollbackAction,
    ) -> Option<RollbackState> {
        let (mut state, epoch) = (*previous, previous.epoch);
        // Only a vote of this epoch can conflict.
        let is_vote_forgotten =
            state.released.vote.0 == epoch && state.released.vote > state.counter.last_vote;
        match action {
            RollbackAction::Vote { view, height } => {
                let vote = Self::check_vote(&state, view, height)?;
                // An earlier report hides this vote, or the leader offers another chain than before.
                state.has_conflict = (epoch, view + 1, 0) <= state.released.report
                    || is_vote_forgotten && view <= state.released.vote.1;
                state.counter = Counter { view: (epoch, view), last_vote: vote };
                state.released.vote = state.released.vote.max(vote);
                (state.known.vote, state.has_signed_since_copy) =
                    (state.known.vote.max(vote), true);
            }
            RollbackAction::InterruptVote { view, height } => {
                let vote = Self::check_vote(&state, view, height)?;
                if self.has_mutation(RollbackMutation::StoreRequestedVote) {
                    state.stored.vote = state.stored.vote.max(vote);
                }
                self.start_node(&mut state);
            }
            RollbackAction::Report { view } => {
                ((epoch, view) > state.counter.view).then_some(())?;
                let report = (epoch, view, 0);
                (state.counter.view, state.has_conflict) = ((epoch, view), is_vote_forgotten);
                state.released.report = state.released.report.max(report);
                (state.known.report, state.has_signed_since_copy) =
                    (state.known.report.max(report), true);
            }
            RollbackAction::WriteStore => {
                state.has_stored_since_copy |= state.has_signed_since_copy;
                match self.mutation {
                    Some(RollbackMutation::StoreNothing) => {}
                    Some(RollbackMutation::StoreVotesOnly) => state.stored.vote = state.known.vote,
                    _ => state.stored = state.known,
                }
            }
            RollbackAction::CopyCounter => {
                state.copy = Some(state.counter);
                (state.has_signed_since_copy, state.has_stored_since_copy) = (false, false);
            }
            RollbackAction::Restart => self.start_node(&mut state),
            RollbackAction::RollBack => {
                let copy = state.copy.filter(|copy| *copy != state.counter)?;
                (state.counter, state.has_rolled_back) = (copy, true);
                state.is_excused |= !state.has_stored_since_copy;
                self.start_node(&mut state);
            }
            RollbackAction::EndEpoch { rotates_key } => {
                (state.epoch, state.is_excused) = (epoch + 1, false);
                (state.has_signed_since_copy, state.has_stored_since_copy) = (false, false);
                if rotates_key {
                    (state.counter, state.copy) = (Counter::default(), None);
                    self.start_node(&mut state);
                }
            }
        }
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_UNDETECTED_ROLLBACK, |_, state: &RollbackState| {
                !state.has_conflict || state.is_excused
            }),
            Property::always(NO_FALSE_LOSS, |_, state: &RollbackState| {
                !state.has_lost_state || state.has_rolled_back
            }),
            Property::sometimes(RECENT_ROLLBACK_IS_MISSED, |_, state: &RollbackState| {
                state.has_conflict
            }),
        ]
    }
}
