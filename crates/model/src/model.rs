//! The transitions and the safety properties.

use stateright::{Model, Property};

use crate::{BlockIndex, BlockSet, Leader, Scope, State};

/// P2: no two certificates, on either path, commit conflicting blocks.
pub const NO_FORK: &str = "committed blocks lie on one chain";
/// P1: no leader change can discard a committed block. It fails one block before [`NO_FORK`] does.
pub const BASE_EXTENDS_COMMITS: &str = "every certifiable base extends all committed blocks";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Starts the next view, in which `bases` get a view certificate.
    EnterView {
        leader: Leader,
        bases: BlockSet,
    },
    /// Proposes a block. All broken enclaves echo it and vote for it, and the intact ones in the masks.
    Propose {
        parent: BlockIndex,
        prepared: BlockIndex,
        echo_mask: u16,
        voter_mask: u16,
    },
    Restart {
        voter_index: usize,
    },
}

impl Model for Scope {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::new(self)]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.blocks.len() > self.max_blocks {
            return;
        }
        // A view without a proposal changes no vote, so such views are not counted or explored.
        if state.get_newest_block().view == state.view && state.view < self.max_views {
            self.list_view_changes(state, actions);
        }
        self.list_proposals(state, actions);
        if !self.is_reduced {
            actions
                .extend((0..state.voters.len()).map(|voter_index| Action::Restart { voter_index }));
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::EnterView { leader, bases } => state.enter_view(leader, bases),
            Action::Propose { parent, prepared, echo_mask, voter_mask } => {
                self.echo_next_block(&mut state, echo_mask);
                self.propose_block(&mut state, (parent, prepared), echo_mask != 0, voter_mask);
            }
            Action::Restart { voter_index } => self.restart_voter(&mut state, voter_index),
        }
        state.sort_voters(self);
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_FORK, |_, state: &State| state.is_one_chain(state.committed)),
            Property::always(BASE_EXTENDS_COMMITS, |scope: &Self, state: &State| {
                let has_only_genesis = state.committed.count() == 1;
                let extends_commits = |base| state.is_under(state.committed, base);
                has_only_genesis || scope.find_certifiable_bases(state).iter().all(extends_commits)
            }),
        ]
    }
}
