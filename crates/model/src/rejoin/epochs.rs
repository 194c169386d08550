//! R2 and R3 across epochs: when a node's lost state ends without a vote.
//!
//! One honest node has any role in each epoch. The view bound keeps its votes apart within an epoch,
//! as the signing model shows, so this model has no views. Every loss is detected.

use stateright::{Model, Property};

pub const NO_FORGOTTEN_EPOCH: &str = "a node trusts its counter in no epoch that it has forgotten";
/// A new epoch may need the node's report for its first commit.
pub const READY_NODE_CAN_REPORT: &str = "an active or standby node can report in the next epoch";

type Epoch = u8;
/// Bit `epoch` stands for that epoch.
type EpochSet = u8;

/// A weakened rule. Each one must break one of the properties.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EpochMutation {
    /// A standby node clears its lost state before its record has committed.
    ClearBeforeRecord,
    /// A voter clears it in the epoch of its record.
    ClearAsVoter,
    /// The counter stays in its epoch when it is cleared.
    KeepCounterEpoch,
    /// A node with lost state votes before its record has committed.
    VoteBeforeRecord,
    /// A standby node is ready as soon as its record has committed.
    ReadyWithLostState,
}

#[derive(Clone, Copy, Debug)]
pub struct EpochScope {
    /// At most 7.
    pub epoch_count: Epoch,
    pub mutation: Option<EpochMutation>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct EpochState {
    voting_epochs: EpochSet,
    /// Only this epoch commits.
    newest_epoch: Epoch,
    /// The epoch of the node's log.
    local_epoch: Epoch,
    counter_epoch: Epoch,
    has_lost_state: bool,
    /// The epoch in which the rejoin record of this start committed.
    record_epoch: Option<Epoch>,
    signed_epochs: EpochSet,
    /// The epochs in which the node signed before a loss, and has not voted since.
    forgotten_epochs: EpochSet,
    has_conflict: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EpochAction {
    EndEpoch,
    CatchUp,
    CommitRecord,
    Vote,
    Report,
    ClearLostState,
    /// The log may be old, and so may the counter.
    Restart {
        local_epoch: Epoch,
        restored_counter_epoch: Option<Epoch>,
    },
}

impl EpochState {
    fn is_voter(&self) -> bool {
        self.voting_epochs & 1 << self.local_epoch != 0
    }

    /// E1. Without lost state the node may resume, and then repeats any statement that it has forgotten.
    fn try_sign(&mut self) -> Option<()> {
        (self.is_voter() && self.counter_epoch <= self.local_epoch).then_some(())?;
        let epoch_bit = 1 << self.local_epoch;
        self.has_conflict |= !self.has_lost_state && self.forgotten_epochs & epoch_bit != 0;
        (self.counter_epoch, self.has_lost_state) = (self.local_epoch, false);
        self.signed_epochs |= epoch_bit;
        self.forgotten_epochs &= !epoch_bit;
        Some(())
    }
}

impl EpochScope {
    fn has_mutation(&self, mutation: EpochMutation) -> bool {
        self.mutation == Some(mutation)
    }

    /// R2.
    fn try_clear_lost_state(&self, state: &mut EpochState) -> Option<()> {
        let is_allowed = match state.record_epoch {
            None => !state.is_voter() && self.has_mutation(EpochMutation::ClearBeforeRecord),
            Some(epoch) if epoch < state.local_epoch => true,
            Some(_) => !state.is_voter() || self.has_mutation(EpochMutation::ClearAsVoter),
        };
        (is_allowed && state.has_lost_state && state.counter_epoch <= state.local_epoch)
            .then_some(())?;
        state.has_lost_state = false;
        if !self.has_mutation(EpochMutation::KeepCounterEpoch) {
            state.counter_epoch = state.local_epoch;
        }
        Some(())
    }

    fn is_ready(&self, state: &EpochState) -> bool {
        let is_loss_ignored =
            !state.is_voter() && self.has_mutation(EpochMutation::ReadyWithLostState);
        state.record_epoch.is_some() && (!state.has_lost_state || is_loss_ignored)
    }

    /// Whether the node can report after a promotion and a restart, with no commit in between.
    fn can_start_next_epoch(&self, state: &EpochState) -> bool {
        let local_epoch = state.newest_epoch + 1;
        let promoted = EpochState { local_epoch, voting_epochs: !0, record_epoch: None, ..*state };
        self.next_state(&promoted, EpochAction::Report).is_some()
    }
}

impl Model for EpochScope {
    type State = EpochState;
    type Action = EpochAction;

    fn init_states(&self) -> Vec<EpochState> {
        let build_state = |voting_epochs| EpochState { voting_epochs, ..EpochState::default() };
        (0..1 << self.epoch_count).map(build_state).collect()
    }

    fn actions(&self, state: &EpochState, actions: &mut Vec<EpochAction>) {
        use EpochAction::*;
        actions.extend([EndEpoch, CatchUp, CommitRecord, Vote, Report, ClearLostState]);
        for local_epoch in 0..=state.local_epoch {
            for restored_counter_epoch in (0..=state.counter_epoch).map(Some).chain([None]) {
                actions.push(Restart { local_epoch, restored_counter_epoch });
            }
        }
    }

    fn next_state(&self, previous: &EpochState, action: EpochAction) -> Option<EpochState> {
        use EpochAction::*;
        let mut state = *previous;
        let may_vote = !state.has_lost_state
            || state.record_epoch.is_some()
            || self.has_mutation(EpochMutation::VoteBeforeRecord);
        match action {
            EndEpoch if state.newest_epoch + 1 < self.epoch_count => state.newest_epoch += 1,
            CatchUp if state.local_epoch < state.newest_epoch => state.local_epoch += 1,
            CommitRecord if state.local_epoch == state.newest_epoch => {
                state.record_epoch.get_or_insert(state.local_epoch);
            }
            Vote if may_vote => state.try_sign()?,
            Report if !state.has_lost_state => state.try_sign()?,
            ClearLostState => self.try_clear_lost_state(&mut state)?,
            Restart { local_epoch, restored_counter_epoch } => {
                (state.local_epoch, state.record_epoch) = (local_epoch, None);
                if let Some(epoch) = restored_counter_epoch {
                    (state.counter_epoch, state.has_lost_state) = (epoch, true);
                    state.forgotten_epochs = state.signed_epochs;
                }
            }
            EndEpoch | CatchUp | CommitRecord | Vote | Report => return None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_FORGOTTEN_EPOCH, |_, state: &EpochState| !state.has_conflict),
            Property::always(READY_NODE_CAN_REPORT, |scope: &Self, state| {
                !scope.is_ready(state) || scope.can_start_next_epoch(state)
            }),
            Property::always("a standby node needs no vote to be ready", |scope: &Self, state| {
                let cleared = scope.next_state(state, EpochAction::ClearLostState);
                state.is_voter()
                    || state.record_epoch.is_none()
                    || scope.is_ready(&cleared.unwrap_or(*state))
            }),
        ]
    }
}
