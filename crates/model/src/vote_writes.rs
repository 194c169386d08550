//! S3 on one honest node, with a power loss or an enclave restart at any instant.
//!
//! The other models assume that a node has the chain of its counter's vote, and that no released vote is
//! beyond the counter. Each node keeps both by itself, so they also hold if all lose power at once. Any
//! `quorum` that return then have valid reports whose chains the leader can fetch (V2, V3).

use stateright::{Model, Property};

pub const VOTE_IS_RECOVERABLE: &str = "a restart finds every block up to the counter's vote";
pub const LOCK_IS_RECOVERABLE: &str = "a restart finds the lock of the counter's vote";
pub const VOTE_IS_STORED: &str = "the counter has every released vote";

/// A weakened rule. Each one must break one of the properties.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteMutation {
    /// The log and the counter are written concurrently.
    RequestBeforeLogWrite,
    ReleaseBeforeCounterWrite,
    /// E9: the lock goes into the next write of the log, and not into that of the counter.
    LogLockAfterVote,
}

#[derive(Clone, Copy, Debug)]
pub struct WriteScope {
    pub block_count: u8,
    pub mutation: Option<WriteMutation>,
}

/// Each number counts blocks from the start of the log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct WriteState {
    logged_count: u8,
    stored_vote: u8,
    stored_lock: u8,
    released_vote: u8,
    // A power loss erases the rest.
    appended_count: u8,
    /// What the host knows of `logged_count`.
    durable_count: u8,
    /// The requested vote, and whether its counter write has completed.
    request: Option<(u8, bool)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteAction {
    AppendBlock,
    WriteLog,
    ReportDurable,
    RequestVote { end: u8 },
    WriteCounter,
    ReleaseVote,
    RestartEnclave,
    LosePower,
}

impl Model for WriteScope {
    type State = WriteState;
    type Action = WriteAction;

    fn init_states(&self) -> Vec<WriteState> {
        vec![WriteState::default()]
    }

    fn actions(&self, state: &WriteState, actions: &mut Vec<WriteAction>) {
        use WriteAction::*;
        actions.extend([AppendBlock, WriteLog, ReportDurable, WriteCounter, ReleaseVote]);
        actions.extend([RestartEnclave, LosePower]);
        actions
            .extend((state.stored_vote + 1..=state.appended_count).map(|end| RequestVote { end }));
    }

    fn next_state(&self, previous: &WriteState, action: WriteAction) -> Option<WriteState> {
        use WriteAction::*;
        use WriteMutation::*;
        let mut state = previous.clone();
        match (action, state.request) {
            (AppendBlock, _) if state.appended_count < self.block_count => {
                state.appended_count += 1
            }
            (WriteLog, _) if state.logged_count < state.appended_count => {
                (state.logged_count, state.stored_lock) =
                    (state.logged_count + 1, state.stored_vote);
            }
            (ReportDurable, _) => state.durable_count = state.logged_count,
            (RequestVote { end }, None)
                if end <= state.durable_count || self.mutation == Some(RequestBeforeLogWrite) =>
            {
                state.request = Some((end, false));
            }
            (WriteCounter, Some((end, false))) => {
                (state.stored_vote, state.request) = (end, Some((end, true)));
                if self.mutation != Some(LogLockAfterVote) {
                    state.stored_lock = end;
                }
            }
            (ReleaseVote, Some((end, is_written)))
                if is_written || self.mutation == Some(ReleaseBeforeCounterWrite) =>
            {
                (state.released_vote, state.request) = (end, None);
            }
            (RestartEnclave, _) => state.request = None,
            (LosePower, _) => {
                (state.appended_count, state.durable_count, state.request) =
                    (state.logged_count, state.logged_count, None);
            }
            _ => return None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(VOTE_IS_RECOVERABLE, |_, state: &WriteState| {
                state.stored_vote <= state.logged_count
            }),
            Property::always(LOCK_IS_RECOVERABLE, |_, state: &WriteState| {
                state.stored_lock == state.stored_vote
            }),
            Property::always(VOTE_IS_STORED, |_, state: &WriteState| {
                state.released_vote <= state.stored_vote
            }),
        ]
    }
}
