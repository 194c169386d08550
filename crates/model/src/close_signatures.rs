//! T1 and B1: the future times for which a close record can exist.
//!
//! The faulty voters sign any time, so one honest signature completes a record, and the model has only that
//! signer's state. The adversary sets clocks ahead and corrects them, and delays or drops any announcement.

use nuvale_types::Quorums;
use stateright::{Model, Property};

pub const FUTURE_STAYS_OPEN: &str =
    "with at most max_faulty wrong clocks, no future time is closed";
pub const FAR_CLOSE_NEEDS_MAJORITY: &str =
    "a close over 2 s ahead needs a majority of wrong clocks";
pub const MAJORITY_CLOSES_FUTURE: &str = "a majority of wrong clocks closes a time over 2 s ahead";

/// A weakened rule. Each one must close a future time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CloseMutation {
    /// The signer's time (B1) suffices.
    SkipMajority,
    /// The majority is one of the clocks that the signer hears.
    CountHeardVoters,
    /// The majority lacks one clock.
    CountOneClockLess,
    /// A standby node's clock counts toward the majority.
    CountStandbyClock,
    /// The majority suffices.
    SkipSignerTime,
    /// A record has `max_faulty` signatures.
    AcceptFewerSignatures,
}

#[derive(Clone, Copy, Debug)]
pub struct CloseScope {
    pub quorums: Quorums,
    /// The last voters, which announce and sign any time. At least `max_faulty`, since they can act as honest ones.
    pub faulty_count: usize,
    pub mutation: Option<CloseMutation>,
}

/// How far a time is ahead of the true one. A clock that is behind counts as `Zero`, and can only withhold more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Offset {
    Zero,
    /// At most the 2 s that T1 allows for delays.
    Near,
    Far,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct CloseState {
    /// The honest voters below this index, apart from the signer, have had a wrong clock.
    wrong_end: usize,
    has_signer_been_wrong: bool,
    /// The clock of each voter that the signer knows. Its own has index 0.
    known_clocks: Vec<Option<Offset>>,
    /// The signer's time, which outlasts the announcements that it rests on.
    /// B1: the high end of the range, in which the signer may have any time.
    max_time: Option<Offset>,
    closed_until: Offset,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CloseAction {
    /// Another honest voter's clock can be ahead from now on.
    AddWrongClock,
    /// An announcement arrives or expires, or the signer's clock is set.
    SetKnownClock {
        voter_index: usize,
        clock: Option<Offset>,
    },
    Close(Offset),
}

impl CloseScope {
    fn has_mutation(&self, mutation: CloseMutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn get_honest_count(&self) -> usize {
        self.quorums.node_count - self.faulty_count
    }

    fn count_wrong_clocks(&self, state: &CloseState) -> usize {
        self.faulty_count + state.wrong_end - 1 + usize::from(state.has_signer_been_wrong)
    }

    /// T1.
    fn is_signed(&self, state: &CloseState, until: Offset) -> bool {
        let clocks = state.known_clocks.iter().flatten();
        let passed_count = clocks.clone().filter(|it| until <= Offset::Near.max(**it)).count();
        let required_count = match self.mutation {
            Some(CloseMutation::SkipMajority) => 0,
            Some(CloseMutation::CountHeardVoters) => clocks.count() / 2 + 1,
            Some(CloseMutation::CountOneClockLess) => self.quorums.majority - 1,
            _ => self.quorums.majority,
        };
        let standby_count = usize::from(self.has_mutation(CloseMutation::CountStandbyClock));
        (state.max_time >= Some(until) || self.has_mutation(CloseMutation::SkipSignerTime))
            && passed_count + standby_count >= required_count
    }
}

impl Model for CloseScope {
    type State = CloseState;
    type Action = CloseAction;

    fn init_states(&self) -> Vec<CloseState> {
        let mut known_clocks = vec![None; self.quorums.node_count];
        known_clocks[0] = Some(Offset::Zero);
        vec![CloseState {
            wrong_end: 1,
            has_signer_been_wrong: false,
            known_clocks,
            max_time: None,
            closed_until: Offset::Zero,
        }]
    }

    fn actions(&self, state: &CloseState, actions: &mut Vec<CloseAction>) {
        actions.extend([Offset::Near, Offset::Far].map(CloseAction::Close));
        if state.wrong_end < self.get_honest_count() {
            actions.push(CloseAction::AddWrongClock);
        }
        for voter_index in 0..self.quorums.node_count {
            let is_correct = (state.wrong_end..self.get_honest_count()).contains(&voter_index);
            let clocks = [Some(Offset::Zero), Some(Offset::Far), None].into_iter();
            let clocks = clocks.filter(|clock| match clock {
                Some(clock) => *clock == Offset::Zero || !is_correct,
                None => voter_index > 0,
            });
            actions.extend(clocks.map(|clock| CloseAction::SetKnownClock { voter_index, clock }));
        }
    }

    fn next_state(&self, previous: &CloseState, action: CloseAction) -> Option<CloseState> {
        let mut state = previous.clone();
        match action {
            CloseAction::AddWrongClock => state.wrong_end += 1,
            CloseAction::SetKnownClock { voter_index, clock } => {
                state.known_clocks[voter_index] = clock;
                state.has_signer_been_wrong |= state.known_clocks[0] != Some(Offset::Zero);
                let mut clocks = Vec::from_iter(state.known_clocks.iter().flatten().copied());
                if clocks.len() > 2 * self.quorums.max_faulty {
                    clocks.sort_unstable();
                    state.max_time = Some(clocks[clocks.len() - 1 - self.quorums.max_faulty]);
                }
            }
            CloseAction::Close(until) => {
                let required_count = self.quorums.max_faulty
                    + usize::from(!self.has_mutation(CloseMutation::AcceptFewerSignatures));
                if self.faulty_count + usize::from(self.is_signed(&state, until)) >= required_count
                {
                    state.closed_until = state.closed_until.max(until);
                }
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(FUTURE_STAYS_OPEN, |scope: &Self, state: &CloseState| {
                state.closed_until == Offset::Zero
                    || scope.count_wrong_clocks(state) > scope.quorums.max_faulty
            }),
            Property::always(FAR_CLOSE_NEEDS_MAJORITY, |scope: &Self, state: &CloseState| {
                state.closed_until < Offset::Far
                    || scope.count_wrong_clocks(state) >= scope.quorums.majority
            }),
            Property::sometimes(MAJORITY_CLOSES_FUTURE, |scope: &Self, state: &CloseState| {
                state.closed_until == Offset::Far
                    && scope.count_wrong_clocks(state) == scope.quorums.majority
            }),
        ]
    }
}
