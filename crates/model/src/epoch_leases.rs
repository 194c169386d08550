//! C13: a client that has missed a change holds no lease on the ended epoch while more than its `max_faulty` voters lie.
//!
//! Until `submit` returns, the ended epoch's bound holds. Afterward the next epoch's `max_faulty` of the retained voters
//! may be faulty, and every retired key may be stolen. Any number of voters may lag. The model has one change, and it
//! lets any quorum of faulty and lagging voters answer a query, date a certificate or commit a nonce.

use stateright::{Model, Property};

pub const NO_LEASE_FOR_LIARS: &str = "no client believes more than max_faulty faulty voters";
pub const BOUND_IS_EXCEEDED: &str = "submit returns, and more than max_faulty voters become faulty";

/// In ticks. A certificate's lease is longer by what its header may be ahead.
const QUERY_LEASE_DURATION: u8 = 1;
const CERTIFICATE_LEASE_DURATION: u8 = 3;

/// A weakened rule, which must give liars a lease.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LeaseMutation {
    /// `submit` waits for no voter of the ended epoch.
    IgnoreLaggingVoters,
    /// It takes the retired voters for honest ones.
    IgnoreRetiredKeys,
    /// It uses the ended epoch's `max_faulty`.
    UsePreviousMaxFaulty,
    /// It starts its wait before the voters have reported.
    WaitBeforeReports,
    /// It waits only for a query's lease.
    IgnorePostdating,
    /// The client dates a lease by its own slow clock, or by the arrival of the answers.
    DateLeaseLate,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct LeaseState {
    /// These two have one bit per voter. The retired ones are first.
    informed_set: u16,
    faulty_set: u16,
    /// The remaining ticks of `submit`'s wait, once that has started.
    wait_duration: Option<u8>,
    has_returned: bool,
    /// The remaining ticks of the client's lease.
    lease_duration: u8,
    has_had_lease: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LeaseAction {
    Inform(u32),
    Corrupt(u32),
    StartWait,
    Return,
    Tick,
    Confirm { duration: u8 },
}

#[derive(Clone, Copy, Debug)]
pub struct LeaseScope {
    pub voter_count: u32,
    pub quorum: u32,
    pub max_faulty: u32,
    pub next_max_faulty: u32,
    pub retired_count: u32,
    pub mutation: Option<LeaseMutation>,
}

impl LeaseScope {
    fn is_mutated(&self, mutation: LeaseMutation) -> bool {
        self.mutation == Some(mutation)
    }

    /// `Client::wait_for_epoch_leases`. A faulty voter reports the new epoch without showing it to the client.
    fn has_enough_reports(&self, state: &LeaseState) -> bool {
        let report_count =
            ((state.informed_set | state.faulty_set) >> self.retired_count).count_ones();
        let lagging_count = self.voter_count - self.retired_count - report_count;
        let untrusted_count = match self.mutation {
            Some(LeaseMutation::IgnoreLaggingVoters) => return true,
            Some(LeaseMutation::IgnoreRetiredKeys) => self.next_max_faulty,
            Some(LeaseMutation::UsePreviousMaxFaulty) => self.max_faulty + self.retired_count,
            _ => self.next_max_faulty + self.retired_count,
        };
        lagging_count + untrusted_count < self.quorum
    }

    fn may_be_faulty(&self, state: &LeaseState, faulty_set: u16) -> bool {
        let is_within_next_bound =
            (faulty_set >> self.retired_count).count_ones() <= self.next_max_faulty;
        is_within_next_bound && (state.has_returned || faulty_set.count_ones() <= self.max_faulty)
    }
}

impl Model for LeaseScope {
    type State = LeaseState;
    type Action = LeaseAction;

    fn init_states(&self) -> Vec<LeaseState> {
        vec![LeaseState::default()]
    }

    fn actions(&self, state: &LeaseState, actions: &mut Vec<LeaseAction>) {
        use LeaseAction::*;
        actions.push(Tick);
        for index in 0..self.voter_count {
            actions.push(Inform(index));
            actions.extend(
                self.may_be_faulty(state, state.faulty_set | 1 << index).then_some(Corrupt(index)),
            );
        }
        let has_reports = self.has_enough_reports(state);
        match state.wait_duration {
            None if has_reports || self.is_mutated(LeaseMutation::WaitBeforeReports) => {
                actions.push(StartWait)
            }
            Some(0) if has_reports => actions.push(Return),
            _ => {}
        }
        let proving_count = (state.informed_set & !state.faulty_set).count_ones();
        if self.voter_count - proving_count >= self.quorum
            || state.has_had_lease && self.is_mutated(LeaseMutation::DateLeaseLate)
        {
            actions.extend(
                [QUERY_LEASE_DURATION, CERTIFICATE_LEASE_DURATION]
                    .map(|duration| Confirm { duration }),
            );
        }
    }

    fn next_state(&self, state: &LeaseState, action: LeaseAction) -> Option<LeaseState> {
        let mut next = *state;
        match action {
            LeaseAction::Inform(index) => next.informed_set |= 1 << index,
            LeaseAction::Corrupt(index) => next.faulty_set |= 1 << index,
            LeaseAction::StartWait => {
                next.wait_duration = Some(match self.is_mutated(LeaseMutation::IgnorePostdating) {
                    true => QUERY_LEASE_DURATION,
                    false => CERTIFICATE_LEASE_DURATION,
                });
            }
            LeaseAction::Return => next.has_returned = true,
            LeaseAction::Tick => {
                next.wait_duration = state.wait_duration.map(|it| it.saturating_sub(1));
                next.lease_duration = state.lease_duration.saturating_sub(1);
            }
            LeaseAction::Confirm { duration } => {
                (next.lease_duration, next.has_had_lease) =
                    (duration.max(state.lease_duration), true);
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_LEASE_FOR_LIARS, |scope: &Self, state: &LeaseState| {
                state.lease_duration == 0 || state.faulty_set.count_ones() <= scope.max_faulty
            }),
            Property::sometimes(BOUND_IS_EXCEEDED, |scope: &Self, state: &LeaseState| {
                state.faulty_set.count_ones() > scope.max_faulty
            }),
        ]
    }
}
