//! C11 and C8 with the production [`check_readiness`], on four voters and one standby node.
//!
//! Nodes stop, start and are upgraded in any order, and none is downgraded. A change may replace a voter with the
//! standby node, activate the format version, or both. A node enters only an epoch whose version it supports.

use nuvale_operator_rules::{ReportedStatus, check_readiness};
use nuvale_types::fixtures::build_configuration;
use nuvale_types::{Committee, Configuration, FormatVersion, NodeId};
use stateright::{Model, Property};

pub const VOTERS_SUPPORT_VERSION: &str = "every voter supports its epoch's format version";
pub const NO_ANSWER_IS_IGNORED: &str = "no node that answers without support is left behind";
pub const STANDBY_IS_EXEMPT: &str = "a standby node without support prevents no activation";

const NODE_COUNT: usize = 5;

/// A weakened rule. Each one must break one of the properties.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ActivationMutation {
    /// A voter that does not answer counts as supporting the version.
    ExemptStoppedVoter,
    /// The answer of a standby node is ignored.
    ExemptRunningStandby,
    /// A promotion needs no status.
    PromoteWithoutStatus,
    /// The status of a node in an earlier epoch counts.
    AcceptEarlierEpoch,
}

pub struct ActivationScope {
    /// By whether the version is active, and by the index of the standby node.
    committees: [[Committee; NODE_COUNT]; 2],
    mutation: Option<ActivationMutation>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct NodeState {
    is_upgraded: bool,
    is_stopped: bool,
    is_in_earlier_epoch: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct ActivationState {
    nodes: [NodeState; NODE_COUNT],
    standby_index: usize,
    is_activated: bool,
    has_ignored_answer: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ActivationAction {
    Upgrade(usize),
    StopOrStart(usize),
    EnterEpoch(usize),
    SubmitChange { standby_index: usize, is_activated: bool },
}

fn select_version(is_new: bool) -> FormatVersion {
    if is_new { FormatVersion::V2 } else { FormatVersion::V1 }
}

impl ActivationScope {
    pub fn new(mutation: Option<ActivationMutation>) -> Self {
        let committees = [false, true].map(|is_activated| {
            std::array::from_fn(|standby_index| {
                let mut configuration = Configuration {
                    format_version: select_version(is_activated),
                    max_faulty: 1,
                    ..build_configuration(NODE_COUNT as u16, 1)
                };
                configuration.standby_nodes = vec![configuration.nodes.remove(standby_index)];
                Committee::from_genesis(configuration).expect("the configuration is valid")
            })
        });
        Self { committees, mutation }
    }

    fn get_committee(&self, state: &ActivationState) -> &Committee {
        &self.committees[usize::from(state.is_activated)][state.standby_index]
    }

    /// What the operators learn of the node at `index` before the change from `state` to `next`.
    fn find_status(
        &self,
        (state, next): (&ActivationState, &ActivationState),
        index: usize,
    ) -> Option<ReportedStatus> {
        let node = state.nodes[index];
        let has_answer = !node.is_stopped && !node.is_in_earlier_epoch;
        let is_upgraded = match self.mutation {
            Some(ActivationMutation::ExemptRunningStandby) if index == next.standby_index => None,
            _ if has_answer => Some(node.is_upgraded),
            Some(ActivationMutation::ExemptStoppedVoter) if index != state.standby_index => {
                Some(true)
            }
            Some(ActivationMutation::PromoteWithoutStatus) if index == state.standby_index => {
                Some(node.is_upgraded).filter(|_| index != next.standby_index)
            }
            Some(ActivationMutation::AcceptEarlierEpoch) if !node.is_stopped => {
                Some(node.is_upgraded)
            }
            _ => None,
        }?;
        Some(ReportedStatus {
            has_rejoined: true,
            committed_size: 0,
            max_format_version: select_version(is_upgraded),
            unavailable_ids: Vec::new(),
        })
    }
}

impl Model for ActivationScope {
    type State = ActivationState;
    type Action = ActivationAction;

    fn init_states(&self) -> Vec<ActivationState> {
        vec![ActivationState::default()]
    }

    fn actions(&self, state: &ActivationState, actions: &mut Vec<ActivationAction>) {
        use ActivationAction::{EnterEpoch, StopOrStart, SubmitChange, Upgrade};
        for index in 0..NODE_COUNT {
            actions.extend([Upgrade(index), StopOrStart(index), EnterEpoch(index)]);
            let changes = [state.is_activated, true]
                .map(|is_activated| SubmitChange { standby_index: index, is_activated });
            actions.extend(changes);
        }
    }

    fn next_state(
        &self,
        previous: &ActivationState,
        action: ActivationAction,
    ) -> Option<ActivationState> {
        let mut state = previous.clone();
        match action {
            ActivationAction::Upgrade(index) => state.nodes[index].is_upgraded = true,
            ActivationAction::StopOrStart(index) => state.nodes[index].is_stopped ^= true,
            ActivationAction::EnterEpoch(index) => {
                let node = &mut state.nodes[index];
                node.is_in_earlier_epoch &=
                    node.is_stopped || state.is_activated && !node.is_upgraded;
            }
            ActivationAction::SubmitChange { standby_index, is_activated } => {
                (state.standby_index, state.is_activated) = (standby_index, is_activated);
                let statuses = (0..NODE_COUNT).filter_map(|index| {
                    Some((NodeId(index as u16), self.find_status((previous, &state), index)?))
                });
                let next = self.get_committee(&state).configuration();
                check_readiness(self.get_committee(previous), next, &statuses.collect(), 0).ok()?;
                for node in &mut state.nodes {
                    let has_answer = !node.is_stopped && !node.is_in_earlier_epoch;
                    state.has_ignored_answer |= is_activated && has_answer && !node.is_upgraded;
                    node.is_in_earlier_epoch = true;
                }
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(VOTERS_SUPPORT_VERSION, |_, state: &ActivationState| {
                let mut voters = (0..NODE_COUNT).filter(|index| *index != state.standby_index);
                !state.is_activated || voters.all(|index| state.nodes[index].is_upgraded)
            }),
            Property::always(NO_ANSWER_IS_IGNORED, |_, state: &ActivationState| {
                !state.has_ignored_answer
            }),
            Property::sometimes(STANDBY_IS_EXEMPT, |_, state: &ActivationState| {
                state.is_activated && !state.nodes[state.standby_index].is_upgraded
            }),
        ]
    }
}
