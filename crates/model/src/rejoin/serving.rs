//! R1: a node serves no ledger that lacks an entry which was acknowledged before its start.
//!
//! The committed blocks form one chain, as the main model shows. A certificate may reach only the
//! client, and the peers' replies are the best possible: each shows all that its sender knows.

use stateright::{Model, Property};

pub const NO_STALE_READ: &str = "a serving node has every entry acknowledged before its start";

/// A weakened rule. Each one must let the node serve a stale ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ServingMutation {
    /// The node serves once it has reached the highest certificate of its peers.
    ServeAtHighestCertificate,
    /// The node also waits for a commit of the current view, but not for its own record.
    ServeAfterCommitInView,
    /// A record of an earlier start counts.
    ReuseNonce,
}

#[derive(Clone, Copy, Debug)]
pub struct ServingScope {
    pub max_blocks: usize,
    pub max_restarts: u8,
    pub mutation: Option<ServingMutation>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Content {
    /// It is acknowledged when it commits.
    Entry,
    /// The rejoin record of the node's start with this index.
    Record(u8),
    /// The first block of a view.
    ViewStart,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct ServingState {
    blocks: Vec<Content>,
    /// The blocks for which a peer has a certificate.
    certified_count: usize,
    /// The blocks that the node has committed.
    local_count: usize,
    start_index: u8,
    /// The blocks that had committed at the node's start.
    earlier_count: usize,
    is_serving: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ServingAction {
    Commit(Content),
    DeliverCertificate,
    FetchBlock,
    /// The disk keeps this many blocks: all if it is current, and none if it is empty.
    Restart {
        kept_count: usize,
    },
    Serve,
}

impl ServingScope {
    fn may_serve(&self, state: &ServingState) -> bool {
        let (local, missing) = state.blocks.split_at(state.local_count);
        let is_caught_up = state.local_count == state.certified_count;
        match self.mutation {
            None => local.contains(&Content::Record(state.start_index)),
            Some(ServingMutation::ServeAtHighestCertificate) => is_caught_up,
            Some(ServingMutation::ServeAfterCommitInView) => {
                is_caught_up
                    && local.contains(&Content::ViewStart)
                    && !missing.contains(&Content::ViewStart)
            }
            Some(ServingMutation::ReuseNonce) => {
                is_caught_up && local.iter().any(|block| matches!(block, Content::Record(_)))
            }
        }
    }
}

impl Model for ServingScope {
    type State = ServingState;
    type Action = ServingAction;

    fn init_states(&self) -> Vec<ServingState> {
        vec![ServingState::default()]
    }

    fn actions(&self, state: &ServingState, actions: &mut Vec<ServingAction>) {
        if state.blocks.len() < self.max_blocks {
            // A faulty node replays any record, and cannot sign one for a later start.
            let records = (0..=state.start_index).map(Content::Record);
            let contents = records.chain([Content::Entry, Content::ViewStart]);
            actions.extend(contents.map(ServingAction::Commit));
        }
        if state.start_index < self.max_restarts {
            let kept_counts = 0..=state.local_count;
            actions.extend(kept_counts.map(|kept_count| ServingAction::Restart { kept_count }));
        }
        let conditional_actions = [
            (state.certified_count < state.blocks.len(), ServingAction::DeliverCertificate),
            (state.local_count < state.certified_count, ServingAction::FetchBlock),
            (!state.is_serving && self.may_serve(state), ServingAction::Serve),
        ];
        for (is_enabled, action) in conditional_actions {
            actions.extend(is_enabled.then_some(action));
        }
    }

    fn next_state(&self, previous: &ServingState, action: ServingAction) -> Option<ServingState> {
        let mut state = previous.clone();
        match action {
            ServingAction::Commit(content) => state.blocks.push(content),
            ServingAction::DeliverCertificate => state.certified_count += 1,
            ServingAction::FetchBlock => state.local_count += 1,
            ServingAction::Restart { kept_count } => {
                (state.local_count, state.earlier_count) = (kept_count, state.blocks.len());
                (state.start_index, state.is_serving) = (state.start_index + 1, false);
            }
            ServingAction::Serve => state.is_serving = true,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_STALE_READ, |_, state: &ServingState| {
                let mut missing =
                    state.blocks[..state.earlier_count].iter().skip(state.local_count);
                !state.is_serving || missing.all(|block| *block != Content::Entry)
            }),
            Property::sometimes("the node serves after a restart", |_, state: &ServingState| {
                state.is_serving && state.blocks[..state.earlier_count].contains(&Content::Entry)
            }),
        ]
    }
}
