//! P5: two nodes exchange their highest committed vote of one signer and view, and their logs may be forks.
//!
//! A node has the headers of its own log only, so it proves a conflict only with a vote that is not
//! above its own. The search of the log, which can only add proofs, is left out.

use stateright::{Model, Property};

pub const CONFLICT_IS_PROVEN: &str = "exchanged votes on two branches become evidence";
pub const COMMITTED_VOTE_IS_REPLACEABLE: &str = "no vote on the node's own log is kept forever";

const MAX_HEIGHT: u8 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExchangeMutation {
    /// A shared vote is skipped unless it is above the stored one.
    SkipLowerVote,
    /// A shared vote is taken before the recipient has committed its height.
    AcceptBeforeCommit,
}

#[derive(Clone, Copy, Debug)]
pub struct ExchangeScope {
    pub mutation: Option<ExchangeMutation>,
}

/// Height 0 stands for no vote.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    committed_height: u8,
    /// Of the highest stored vote on the node's own log.
    vote_height: u8,
    /// Per height, whether the node has a shared vote that was not on that log, and is therefore permanent.
    has_uncommitted_vote: [bool; MAX_HEIGHT as usize + 1],
    /// Of the peer's last vote that the node has acknowledged.
    acknowledged_height: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ExchangeState {
    /// The logs have the same blocks up to it.
    common_height: u8,
    nodes: [Node; 2],
    has_evidence: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExchangeAction {
    CommitBlock,
    ReceiveOwnBranchVote { height: u8 },
    ReceivePage,
}

impl ExchangeState {
    /// Whether the node at `index` has acknowledged its peer's vote, or must commit before it does.
    fn is_exchange_finished(&self, index: usize) -> bool {
        let (node, height) = (self.nodes[index], self.nodes[1 - index].vote_height);
        node.acknowledged_height == height || height > node.committed_height
    }
}

impl Model for ExchangeScope {
    type State = ExchangeState;
    /// With the index of the node that acts.
    type Action = (usize, ExchangeAction);

    fn init_states(&self) -> Vec<ExchangeState> {
        let nodes = [Node::default(); 2];
        let build_state =
            |common_height| ExchangeState { common_height, nodes, has_evidence: false };
        (0..=MAX_HEIGHT).map(build_state).collect()
    }

    fn actions(&self, state: &ExchangeState, actions: &mut Vec<Self::Action>) {
        use ExchangeAction::*;
        for (index, node) in state.nodes.iter().enumerate() {
            actions.push((index, ReceivePage));
            actions.extend((node.committed_height < MAX_HEIGHT).then_some((index, CommitBlock)));
            let heights = node.vote_height + 1..=node.committed_height;
            actions.extend(heights.map(|height| (index, ReceiveOwnBranchVote { height })));
        }
    }

    fn next_state(
        &self,
        previous: &ExchangeState,
        (index, action): Self::Action,
    ) -> Option<ExchangeState> {
        let mut state = *previous;
        let node = &mut state.nodes[index];
        match action {
            ExchangeAction::CommitBlock => node.committed_height += 1,
            ExchangeAction::ReceiveOwnBranchVote { height } => node.vote_height = height,
            ExchangeAction::ReceivePage => {
                let height = previous.nodes[1 - index].vote_height;
                let is_ahead = height > node.committed_height;
                if is_ahead && self.mutation != Some(ExchangeMutation::AcceptBeforeCommit) {
                    return None;
                }
                node.acknowledged_height = height;
                let is_skipped = self.mutation == Some(ExchangeMutation::SkipLowerVote)
                    && height <= node.vote_height;
                if height <= state.common_height && !is_ahead {
                    node.vote_height = node.vote_height.max(height);
                } else if !is_skipped {
                    node.has_uncommitted_vote[usize::from(height)] = true;
                }
            }
        }
        let mut conflicting_heights = state.common_height + 1..=node.vote_height;
        state.has_evidence |=
            conflicting_heights.any(|it| node.has_uncommitted_vote[usize::from(it)]);
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(CONFLICT_IS_PROVEN, |_, state: &ExchangeState| {
                state.has_evidence
                    || state.nodes.iter().any(|node| node.vote_height <= state.common_height)
                    || !(0..2).all(|index| state.is_exchange_finished(index))
            }),
            Property::always(COMMITTED_VOTE_IS_REPLACEABLE, |_, state: &ExchangeState| {
                let common_heights = ..=usize::from(state.common_height);
                state
                    .nodes
                    .iter()
                    .all(|node| !node.has_uncommitted_vote[common_heights].contains(&true))
            }),
        ]
    }
}
