//! I4: the paths on which a block with a wrong skip list could commit. [`crate::key_conflicts`] assumes that none does.
//!
//! Four nodes, of which the leader of view 1 has a faulty host and a broken enclave. It proposes one block, whose
//! list is exact or omits a skip, and signs anything. Echoes validate nothing, so the block has a lock, and the
//! leader's report alone can make it the base of view 2.

use stateright::{Model, Property};

pub const NO_WRONG_LIST_COMMITS: &str = "no block with a wrong skip list commits";
pub const BASE_COMMITS: &str = "a block without an honest vote commits as a base";
pub const PLAN_KEEPS_BLOCK: &str = "a recovery plan keeps an uncertified block";
pub const CERTIFICATE_EXEMPTS: &str = "a node without a window logs a certified block";

/// A weakened rule, which must commit a wrong list.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SkipListMutation {
    /// The check is a rule for votes, and so covers only the blocks above `prepared`.
    CheckBeforeVote,
    /// A node without a window follows the list of an uncertified block.
    FollowListWithoutWindow,
    /// A valid report exempts its voted block, like its `prepared` block.
    ExemptReportedBlock,
    /// A recovery plan follows the list of an uncertified block.
    PlanFollowsList,
}

const HONEST_COUNT: usize = 3;
/// A quorum, without the faulty node.
const HONEST_QUORUM: usize = 2;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
struct Node {
    lacks_window: bool,
    has_logged: bool,
    has_voted: bool,
    /// It has entered view 2, and holds the faulty leader's report.
    has_left_view: bool,
    has_started_view: bool,
    has_voted_for_child: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct SkipListState {
    is_list_wrong: bool,
    nodes: [Node; HONEST_COUNT],
    is_kept_by_plan: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SkipListAction {
    Log(usize),
    Vote(usize),
    LeaveView(usize),
    /// V5: the block is the base.
    StartView(usize),
    /// For the first block of view 2, whose `prepared` is the base.
    VoteForChild(usize),
    /// C6: the faulty survivor reports the block, and the reports agree on a window.
    PlanRecovery,
}

impl SkipListState {
    fn has_quorum(&self, has_signed: fn(&Node) -> bool) -> bool {
        self.nodes.iter().filter(|node| has_signed(node)).count() >= HONEST_QUORUM
    }

    /// By votes, or by the view certificate that justifies it as `prepared`.
    fn is_certified(&self) -> bool {
        self.has_quorum(|node| node.has_voted) || self.has_quorum(|node| node.has_started_view)
    }

    fn is_committed(&self) -> bool {
        self.has_quorum(|node| node.has_voted)
            || self.has_quorum(|node| node.has_voted_for_child)
            || self.is_kept_by_plan
    }
}

#[derive(Clone, Copy, Debug)]
pub struct SkipListScope {
    pub mutation: Option<SkipListMutation>,
}

impl SkipListScope {
    fn is_mutated(&self, mutation: SkipListMutation) -> bool {
        self.mutation == Some(mutation)
    }

    /// `Core::accept_block`.
    fn may_log(&self, state: &SkipListState, node: &Node) -> bool {
        let passes_check = match node.lacks_window {
            true => self.is_mutated(SkipListMutation::FollowListWithoutWindow),
            false => !state.is_list_wrong,
        };
        passes_check
            || state.is_certified()
            || self.is_mutated(SkipListMutation::CheckBeforeVote)
            || (self.is_mutated(SkipListMutation::ExemptReportedBlock) && node.has_left_view)
    }

    fn may_vote(&self, state: &SkipListState, node: &Node) -> bool {
        let fails_vote_rule = self.is_mutated(SkipListMutation::CheckBeforeVote)
            && (state.is_list_wrong || node.lacks_window);
        node.has_logged && !node.has_left_view && !fails_vote_rule
    }
}

impl Model for SkipListScope {
    type State = SkipListState;
    type Action = SkipListAction;

    fn init_states(&self) -> Vec<SkipListState> {
        let build_state = |is_list_wrong, lacking_count| SkipListState {
            is_list_wrong,
            nodes: std::array::from_fn(|index| Node {
                lacks_window: index < lacking_count,
                ..Node::default()
            }),
            is_kept_by_plan: false,
        };
        (0..=HONEST_COUNT)
            .flat_map(|count| [false, true].map(|it| build_state(it, count)))
            .collect()
    }

    fn actions(&self, state: &SkipListState, actions: &mut Vec<SkipListAction>) {
        use SkipListAction::*;
        let has_view_certificate = state.has_quorum(|node| node.has_started_view);
        for (index, node) in state.nodes.iter().enumerate() {
            actions.extend(self.may_log(state, node).then_some(Log(index)));
            actions.extend(self.may_vote(state, node).then_some(Vote(index)));
            actions.push(LeaveView(index));
            if node.has_logged && node.has_left_view {
                actions.push(StartView(index));
                actions.extend(has_view_certificate.then_some(VoteForChild(index)));
            }
        }
        if !state.is_list_wrong || self.is_mutated(SkipListMutation::PlanFollowsList) {
            actions.push(PlanRecovery);
        }
    }

    fn next_state(&self, state: &SkipListState, action: SkipListAction) -> Option<SkipListState> {
        let mut next = *state;
        *match action {
            SkipListAction::Log(index) => &mut next.nodes[index].has_logged,
            SkipListAction::Vote(index) => &mut next.nodes[index].has_voted,
            SkipListAction::LeaveView(index) => &mut next.nodes[index].has_left_view,
            SkipListAction::StartView(index) => &mut next.nodes[index].has_started_view,
            SkipListAction::VoteForChild(index) => &mut next.nodes[index].has_voted_for_child,
            SkipListAction::PlanRecovery => &mut next.is_kept_by_plan,
        } = true;
        next.nodes.sort_unstable();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_WRONG_LIST_COMMITS, |_, state: &SkipListState| {
                !(state.is_list_wrong && state.is_committed())
            }),
            Property::sometimes(BASE_COMMITS, |_, state: &SkipListState| {
                state.has_quorum(|node| node.has_voted_for_child)
                    && state.nodes.iter().all(|node| !node.has_voted)
            }),
            Property::sometimes(PLAN_KEEPS_BLOCK, |_, state: &SkipListState| {
                state.is_kept_by_plan && !state.is_certified()
            }),
            Property::sometimes(CERTIFICATE_EXEMPTS, |_, state: &SkipListState| {
                state.nodes.iter().any(|node| node.lacks_window && node.has_logged)
            }),
        ]
    }
}
