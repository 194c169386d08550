//! R2: a node whose log has lost the end of an epoch, while its statement store has not.
//!
//! The node signs one kind of statement, and the store keeps the highest. The repliers may be in
//! either epoch, and the quorum needs the node, so it resumes unless it finds lost state.
//! [`super::RollbackScope`] covers several kinds and unstored statements.

use stateright::{Model, Property};

use super::{NO_FALSE_LOSS, NO_UNDETECTED_ROLLBACK};

pub const NO_IGNORED_REPLY: &str = "a node signs no conflict with a statement that a peer shows";
const LATER_EPOCH_SHOWS_ROLLBACK: &str = "only a later epoch's statement shows a rollback";

const MAX_EPOCH: u8 = 2;
const MAX_VIEW: u8 = 2;

/// An epoch and a view. View 0 stands for no statement.
type Slot = (u8, u8);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LaterEpochMutation {
    /// Only the highest of the stored and the shown statement is kept, and compared in its own epoch.
    ReplaceShownStatement,
    /// Both are kept, and each is compared only in its own epoch.
    CompareCurrentEpochOnly,
    /// A stored statement of a later epoch is lost state even if the counter has it.
    IgnoreCounterEpoch,
}

#[derive(Clone, Copy, Debug)]
pub struct LaterEpochScope {
    pub mutation: Option<LaterEpochMutation>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct LaterEpochState {
    log_epoch: u8,
    counter: Slot,
    copy: Option<Slot>,
    /// Per epoch, the highest view of a statement that the network keeps.
    released_views: [u8; MAX_EPOCH as usize + 1],
    stored: Slot,
    /// The statement in the replies to the last poll.
    shown: Slot,
    /// R1: the node polls after a start, and again in each epoch that it reaches before it signs.
    is_polling: bool,
    has_rolled_back: bool,
    has_lost_state: bool,
    has_conflict: bool,
    /// Whether the counter lacked `stored`, and `shown`, when the node signed the conflict.
    has_ignored_store: bool,
    has_ignored_reply: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LaterEpochAction {
    Sign {
        view: u8,
        is_stored: bool,
    },
    EndEpoch,
    CopyCounter,
    Restart {
        log_epoch: u8,
        restores_counter: bool,
    },
    /// The replies have the node's statement of `shown_view` in the log's epoch.
    FinishPoll {
        shown_view: u8,
    },
}

impl LaterEpochScope {
    /// R2.
    fn detect_lost_state(&self, state: &LaterEpochState) -> bool {
        use LaterEpochMutation::*;
        let is_lacking = |slot: Slot| slot.1 > 0 && slot > state.counter;
        let is_lacking_in_epoch = |slot: Slot| slot.0 == state.log_epoch && is_lacking(slot);
        let is_stored_later = state.stored.0 > state.log_epoch;
        let is_any_lacking = is_lacking_in_epoch(state.stored) || is_lacking_in_epoch(state.shown);
        match self.mutation {
            None => is_any_lacking || is_stored_later && state.counter.0 <= state.log_epoch,
            Some(ReplaceShownStatement) => is_lacking_in_epoch(state.stored.max(state.shown)),
            Some(CompareCurrentEpochOnly) => is_any_lacking,
            Some(IgnoreCounterEpoch) => is_any_lacking || is_stored_later,
        }
    }
}

impl Model for LaterEpochScope {
    type State = LaterEpochState;
    type Action = LaterEpochAction;

    fn init_states(&self) -> Vec<LaterEpochState> {
        vec![LaterEpochState::default()]
    }

    fn actions(&self, state: &LaterEpochState, actions: &mut Vec<LaterEpochAction>) {
        use LaterEpochAction::*;
        if state.has_lost_state || state.has_conflict {
            return;
        }
        actions.push(CopyCounter);
        actions.extend((state.log_epoch < MAX_EPOCH).then_some(EndEpoch));
        for log_epoch in 0..=state.log_epoch {
            actions.extend(
                [false, true].map(|restores_counter| Restart { log_epoch, restores_counter }),
            );
        }
        if state.is_polling {
            let shown_views = 0..=state.released_views[usize::from(state.log_epoch)];
            actions.extend(shown_views.map(|shown_view| FinishPoll { shown_view }));
        } else {
            // E1.
            for view in (1..=MAX_VIEW).filter(|view| (state.log_epoch, *view) > state.counter) {
                actions.extend([false, true].map(|is_stored| Sign { view, is_stored }));
            }
        }
    }

    fn next_state(
        &self,
        previous: &LaterEpochState,
        action: LaterEpochAction,
    ) -> Option<LaterEpochState> {
        let (mut state, epoch) = (*previous, previous.log_epoch);
        match action {
            LaterEpochAction::Sign { view, is_stored } => {
                let released_view = &mut state.released_views[usize::from(epoch)];
                state.has_conflict = view <= *released_view;
                *released_view = view.max(*released_view);
                let is_ignored = |slot: Slot| {
                    state.has_conflict && slot.1 > 0 && slot.0 >= epoch && slot > previous.counter
                };
                state.has_ignored_store = is_ignored(previous.stored);
                state.has_ignored_reply = is_ignored(previous.shown);
                state.counter = (epoch, view);
                if is_stored {
                    state.stored = state.stored.max(state.counter);
                }
            }
            LaterEpochAction::EndEpoch => (state.log_epoch, state.is_polling) = (epoch + 1, true),
            LaterEpochAction::CopyCounter => state.copy = Some(state.counter),
            LaterEpochAction::Restart { log_epoch, restores_counter } => {
                if restores_counter {
                    state.counter = state.copy.filter(|copy| *copy != state.counter)?;
                    state.has_rolled_back = true;
                }
                (state.log_epoch, state.shown, state.is_polling) = (log_epoch, (0, 0), true);
            }
            LaterEpochAction::FinishPoll { shown_view } => {
                (state.shown, state.is_polling) = ((epoch, shown_view), false);
                state.has_lost_state = self.detect_lost_state(&state);
            }
        }
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_IGNORED_REPLY, |_, state: &LaterEpochState| {
                !state.has_ignored_reply
            }),
            Property::always(NO_UNDETECTED_ROLLBACK, |_, state: &LaterEpochState| {
                !state.has_ignored_store
            }),
            Property::always(NO_FALSE_LOSS, |_, state: &LaterEpochState| {
                !state.has_lost_state || state.has_rolled_back
            }),
            Property::sometimes(LATER_EPOCH_SHOWS_ROLLBACK, |_, state: &LaterEpochState| {
                state.has_lost_state && state.stored.0 > state.log_epoch && state.shown.1 == 0
            }),
        ]
    }
}
