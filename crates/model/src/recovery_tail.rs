//! C6: the reports from which a recovery may conclude that it keeps every acknowledged entry.
//!
//! The ledger has an entry, a configuration change, and an entry of the next epoch. Honest nodes advance in any
//! order. Any number of them lose their counters, or get an earlier copy of their logs without a declaration.
//! A disaster can leave any subset of the nodes in any state. The tests of the rebuild cover forks and false reports.

use stateright::{Model, Property};

pub const NO_SILENT_LOSS: &str = "a plan without the signed mark keeps every acknowledged entry";
pub const PROVES_PENDING_CHANGE: &str =
    "a plan without the mark completes a change that has committed";

/// A weakened rule. Each one must break [`NO_SILENT_LOSS`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TailMutation {
    CountsLogWithoutCounter,
    /// Counts all but `max_faulty` of the logs without a counter.
    DiscountsOnlyMaxFaulty,
    SkipsCounterComparison,
    NeedsOneSurvivorFewer,
    /// Ends the epoch of a pending change however few of its voters survive.
    AssumesEmptyEpoch,
    /// The next epoch starts once a quorum of the old one has logged its proof, so a plan assumes that it is
    /// empty if no report has that proof. No counter records that step.
    TrustsHandover,
    /// No rule, but a fault outside the assumptions: a log and its counter go back together.
    RestoresWholeMachine,
}

/// A set of nodes. Bit `index` stands for node `index`.
pub type NodeSet = u8;

#[derive(Clone, Copy, Debug)]
pub struct TailScope {
    pub node_count: usize,
    /// Of each of the two epochs.
    pub voters: [NodeSet; 2],
    pub max_faulty: u32,
    pub mutation: Option<TailMutation>,
}

/// The end of a log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Stage {
    #[default]
    Empty,
    OldEntry,
    Record,
    EpochProof,
    NewEntry,
}

const STAGES: [Stage; 5] =
    [Stage::Empty, Stage::OldEntry, Stage::Record, Stage::EpochProof, Stage::NewEntry];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TailNode {
    /// The highest stage that the log has ever had. The node has voted for each one of its epochs up to it.
    reached: Stage,
    logged: Stage,
    /// The last vote, or `None` if the counter is lost.
    counter: Option<Stage>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TailAction {
    Advance,
    RestoreLog(Stage),
    LoseCounter,
}

impl TailScope {
    fn get_quorum(&self, epoch: usize) -> u32 {
        (self.voters[epoch].count_ones() + self.max_faulty + 1).div_ceil(2)
    }

    fn has_quorum(&self, nodes: &[TailNode], epoch: usize, stage: Stage) -> bool {
        let reached = iter_nodes(nodes, self.voters[epoch]).filter(|node| node.reached >= stage);
        reached.count() as u32 >= self.get_quorum(epoch)
    }

    /// Whether `survivors` have `n - quorum + 1` complete logs of voters of `epoch`.
    fn has_enough_logs(&self, nodes: &[TailNode], survivors: NodeSet, epoch: usize) -> bool {
        use TailMutation::*;
        let reports = || iter_nodes(nodes, survivors & self.voters[epoch]);
        let is_complete = |node: &&TailNode| {
            node.counter.is_some_and(|vote| {
                vote <= node.logged || self.mutation == Some(SkipsCounterComparison)
            })
        };
        let complete_count = reports().filter(is_complete).count() as u32;
        let counterless_count = reports().filter(|node| node.counter.is_none()).count() as u32;
        let extra_count = match self.mutation {
            Some(CountsLogWithoutCounter) => counterless_count,
            Some(DiscountsOnlyMaxFaulty) => counterless_count.saturating_sub(self.max_faulty),
            Some(NeedsOneSurvivorFewer) => 1,
            _ => 0,
        };
        complete_count + extra_count > self.voters[epoch].count_ones() - self.get_quorum(epoch)
    }

    /// The stage that the plan of `survivors` keeps, if it needs no mark.
    fn find_proved_stage(&self, nodes: &[TailNode], survivors: NodeSet) -> Option<Stage> {
        use TailMutation::*;
        let kept = iter_nodes(nodes, survivors).map(|node| node.logged).max()?;
        let has_enough = |epoch| self.has_enough_logs(nodes, survivors, epoch);
        let is_assumed_empty = matches!(self.mutation, Some(AssumesEmptyEpoch | TrustsHandover));
        let is_proved = match kept {
            Stage::Empty | Stage::OldEntry => has_enough(0),
            Stage::Record => has_enough(0) && (has_enough(1) || is_assumed_empty),
            Stage::EpochProof | Stage::NewEntry => has_enough(1),
        };
        is_proved.then_some(kept)
    }

    fn iter_proved_stages(&self, nodes: &[TailNode]) -> impl Iterator<Item = Stage> {
        (1..1 << self.node_count)
            .filter_map(move |survivors| self.find_proved_stage(nodes, survivors))
    }

    fn find_acknowledged_stage(&self, nodes: &[TailNode]) -> Option<Stage> {
        let votes = [(1, Stage::NewEntry), (0, Stage::Record), (0, Stage::OldEntry)];
        Some(votes.into_iter().find(|(epoch, stage)| self.has_quorum(nodes, *epoch, *stage))?.1)
    }

    fn may_log(&self, nodes: &[TailNode], stage: Stage) -> bool {
        match stage {
            Stage::EpochProof => self.has_quorum(nodes, 0, Stage::Record),
            Stage::NewEntry if self.mutation == Some(TailMutation::TrustsHandover) => {
                self.has_quorum(nodes, 0, Stage::EpochProof)
            }
            _ => true,
        }
    }

    /// Nodes with the same roles are interchangeable. Sorts those that have the roles of node `index`.
    fn sort_equivalent_nodes(&self, nodes: &mut [TailNode], index: usize) {
        let get_roles = |index: usize| self.voters.map(|voters| voters & 1 << index != 0);
        let indexes =
            Vec::from_iter((0..self.node_count).filter(|it| get_roles(*it) == get_roles(index)));
        let mut states = Vec::from_iter(indexes.iter().map(|index| nodes[*index]));
        states.sort();
        indexes.into_iter().zip(states).for_each(|(index, state)| nodes[index] = state);
    }
}

fn iter_nodes(nodes: &[TailNode], set: NodeSet) -> impl Iterator<Item = &TailNode> {
    nodes.iter().enumerate().filter(move |(index, _)| set & 1 << index != 0).map(|(_, node)| node)
}

impl Model for TailScope {
    type State = Vec<TailNode>;
    type Action = (usize, TailAction);

    fn init_states(&self) -> Vec<Self::State> {
        vec![vec![TailNode { counter: Some(Stage::Empty), ..TailNode::default() }; self.node_count]]
    }

    fn actions(&self, _: &Self::State, actions: &mut Vec<Self::Action>) {
        for index in 0..self.node_count {
            actions.extend([(index, TailAction::Advance), (index, TailAction::LoseCounter)]);
            actions.extend(STAGES.map(|stage| (index, TailAction::RestoreLog(stage))));
        }
    }

    fn next_state(
        &self,
        previous: &Self::State,
        (index, action): Self::Action,
    ) -> Option<Self::State> {
        let mut nodes = previous.clone();
        let node = &mut nodes[index];
        match action {
            // A node that has lost state catches up before it votes (R3), and then equals one without that loss.
            TailAction::Advance if node.logged == node.reached && node.counter.is_some() => {
                let stage = *STAGES
                    .get(node.logged as usize + 1)
                    .filter(|it| self.may_log(previous, **it))?;
                (node.reached, node.logged) = (stage, stage);
                let voters = self.voters[usize::from(stage == Stage::NewEntry)];
                if stage != Stage::EpochProof && voters & 1 << index != 0 {
                    node.counter = Some(stage);
                }
            }
            TailAction::RestoreLog(stage) if stage < node.logged => {
                node.logged = stage;
                if self.mutation == Some(TailMutation::RestoresWholeMachine) {
                    node.counter = node.counter.min(Some(stage));
                }
            }
            TailAction::LoseCounter => node.counter = None,
            _ => return None,
        }
        self.sort_equivalent_nodes(&mut nodes, index);
        Some(nodes)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_SILENT_LOSS, |scope: &Self, nodes: &Self::State| {
                let acknowledged = scope.find_acknowledged_stage(nodes);
                scope.iter_proved_stages(nodes).all(|kept| Some(kept) >= acknowledged)
            }),
            Property::sometimes(PROVES_PENDING_CHANGE, |scope: &Self, nodes: &Self::State| {
                nodes.iter().any(|node| node.reached == Stage::EpochProof)
                    && scope.iter_proved_stages(nodes).any(|kept| kept == Stage::Record)
            }),
        ]
    }
}
