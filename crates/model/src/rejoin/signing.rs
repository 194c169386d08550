//! R1 to R4: the statements of an honest node's starts do not conflict with each other.
//!
//! The adversary controls the network, every timer and every leader. Byzantine nodes time out for
//! every view, and reply to polls with view 0. Proposals and view starts follow the rule for votes.

use nuvale_types::Quorums;
use stateright::{Model, Property};

pub const NO_CONFLICT: &str = "only a node that resumed from an old counter signs conflicts";
/// The limit that R4 states is real.
pub const RESUMED_NODE_IS_NAMED: &str = "a node that resumed from an old counter signs a conflict";

type View = u8;

/// A weakened rule or assumption. Each one must get an honest node named.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SigningMutation {
    /// V1: a restart forgets the node's timeouts.
    VolatileTimeouts,
    /// R1: a reply states the sender's view, and ignores its timeouts.
    ReplyWithoutTimeouts,
    /// R1: one voter fewer replies, as if a standby node's reply counted.
    OneReplyFewer,
    /// R1: a node with lost state waits for `quorum - 1` replies, as the others do.
    CountSelfAfterLoss,
    /// R2: a node resumes from its counter although it has recorded lost state.
    ResumeAfterDetectedLoss,
    /// R3: a node reports before it has voted.
    ReportBeforeVote,
    /// R3: a node signs in the view of its bound.
    SignAtViewBound,
    /// R4: a node stops counting as a fault below a view for which it had timed out.
    FaultEndsBelowTimeout,
    /// R4: a loss goes undetected while `max_faulty` other nodes are faulty.
    ExtraFault,
}

#[derive(Clone, Copy, Debug)]
pub struct SigningScope {
    pub quorums: Quorums,
    pub byzantine_count: usize,
    /// How many honest nodes sign and lose state. The statements of the others would only raise
    /// their replies.
    pub signer_count: usize,
    pub max_view: View,
    pub mutation: Option<SigningMutation>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Phase {
    Polling,
    Waiting {
        view_bound: View,
    },
    Resumed {
        view_bound: View,
    },
    #[default]
    Rejoined,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Counter {
    view: View,
    timeout: View,
    has_lost_state: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Node {
    phase: Phase,
    counter: Counter,
    /// The highest views in which the node has really signed. The network keeps those messages.
    highest_timeout: View,
    highest_vote: View,
    highest_report: View,
    is_last_vote_lost: bool,
    /// R4: the node counts as a fault until it votes above this view.
    fault_view: Option<View>,
    has_resumed_old_counter: bool,
    has_conflict: bool,
}

/// The honest nodes, signers first.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct SigningState(Vec<Node>);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SigningAction {
    /// For any view, because a timeout may skip leaders.
    TimeOut(View),
    Vote(View),
    Report(View),
    Restart,
    /// The counter returns to its initial value, which permits the most. `is_detected` stands for an
    /// empty disk, `--restored`, or a statement that a peer or the log shows (R2).
    LoseState {
        is_detected: bool,
    },
    /// The lowest replies arrive first.
    Poll,
    Resume,
}

impl SigningScope {
    fn has(&self, mutation: SigningMutation) -> bool {
        self.mutation == Some(mutation)
    }

    /// V1: a quorum of timeouts lets any node enter the views up to the one after them.
    fn get_highest_view(&self, state: &SigningState) -> View {
        let has_quorum = |view: &View| {
            let honest = state.0.iter().filter(|node| node.highest_timeout >= *view);
            honest.count() + self.byzantine_count >= self.quorums.quorum
        };
        1 + (0..self.max_view).rfind(has_quorum).expect("every node has passed view 0")
    }

    /// R1.
    fn find_view_bound(&self, state: &SigningState, asker_index: usize) -> Option<View> {
        let find_reply = |(index, Node { counter, .. }): (usize, &Node)| {
            let timeout =
                if self.has(SigningMutation::ReplyWithoutTimeouts) { 0 } else { counter.timeout };
            (index != asker_index && !counter.has_lost_state).then(|| counter.view.max(timeout + 1))
        };
        let mut replies: Vec<_> = state.0.iter().enumerate().filter_map(find_reply).collect();
        replies.extend(std::iter::repeat_n(0, self.byzantine_count));
        replies.sort_unstable();
        let is_own_counted = !state.0[asker_index].counter.has_lost_state
            || self.has(SigningMutation::CountSelfAfterLoss);
        let reply_count = self.quorums.quorum
            - usize::from(is_own_counted)
            - usize::from(self.has(SigningMutation::OneReplyFewer));
        replies.get(reply_count - 1).copied()
    }

    /// R3.
    fn is_above_view_bound(&self, node: &Node, view: View) -> bool {
        match node.phase {
            Phase::Polling => false,
            Phase::Waiting { view_bound } | Phase::Resumed { view_bound } => {
                view + u8::from(self.has(SigningMutation::SignAtViewBound)) > view_bound
            }
            Phase::Rejoined => true,
        }
    }

    fn try_vote(&self, node: &mut Node, view: View) -> Option<()> {
        let is_above_bound = self.is_above_view_bound(node, view);
        (is_above_bound || matches!(node.phase, Phase::Resumed { .. })).then_some(())?;
        // An earlier report hides this vote, or the leader offers another chain than before.
        node.has_conflict |=
            view < node.highest_report || node.is_last_vote_lost && view <= node.highest_vote;
        (node.counter.view, node.counter.has_lost_state) = (view, false);
        (node.highest_vote, node.is_last_vote_lost) = (node.highest_vote.max(view), false);
        node.fault_view.take_if(|fault_view| view > *fault_view);
        if is_above_bound {
            node.phase = Phase::Rejoined;
        }
        Some(())
    }

    fn try_report(&self, node: &mut Node, view: View) -> Option<()> {
        let is_allowed = matches!(node.phase, Phase::Resumed { .. } | Phase::Rejoined)
            || self.has(SigningMutation::ReportBeforeVote) && self.is_above_view_bound(node, view);
        (is_allowed && view > node.counter.view && !node.counter.has_lost_state).then_some(())?;
        node.has_conflict |= node.is_last_vote_lost;
        (node.counter.view, node.highest_report) = (view, node.highest_report.max(view));
        Some(())
    }

    /// R4.
    fn try_lose_state(
        &self,
        state: &SigningState,
        node: &mut Node,
        is_detected: bool,
    ) -> Option<()> {
        let rejoining_count = state.0.iter().filter(|node| node.fault_view.is_some()).count();
        let fault_count =
            self.byzantine_count + rejoining_count + usize::from(node.fault_view.is_none());
        // The only node with an old disk is safe from `max_faulty` others, if it knows of the loss.
        let is_extra_allowed =
            is_detected && self.signer_count == 1 || self.has(SigningMutation::ExtraFault);
        let max_faulty = self.quorums.max_faulty + usize::from(is_extra_allowed);
        (fault_count <= max_faulty).then_some(())?;
        let timeout =
            if self.has(SigningMutation::FaultEndsBelowTimeout) { 0 } else { node.highest_timeout };
        node.fault_view = Some(timeout.max(node.highest_vote).max(node.highest_report));
        node.counter = Counter { has_lost_state: is_detected, ..Counter::default() };
        (node.phase, node.is_last_vote_lost) = (Phase::Polling, node.highest_vote > 0);
        Some(())
    }

    fn try_resume(&self, node: &mut Node) -> Option<()> {
        let Phase::Waiting { view_bound } = node.phase else { return None };
        let is_detected = node.counter.has_lost_state;
        (!is_detected || self.has(SigningMutation::ResumeAfterDetectedLoss)).then_some(())?;
        node.has_resumed_old_counter |= node.fault_view.is_some() && !is_detected;
        node.phase = Phase::Resumed { view_bound };
        Some(())
    }
}

impl Model for SigningScope {
    type State = SigningState;
    /// The index of a node, and what it does.
    type Action = (usize, SigningAction);

    fn init_states(&self) -> Vec<SigningState> {
        vec![SigningState(vec![Node::default(); self.quorums.node_count - self.byzantine_count])]
    }

    fn actions(&self, state: &SigningState, actions: &mut Vec<Self::Action>) {
        use SigningAction::*;
        // From here on more than `max_faulty` enclaves may be broken, in effect.
        if state.0.iter().any(|node| node.has_conflict) {
            return;
        }
        let highest_view = self.get_highest_view(state);
        for (index, node) in state.0.iter().enumerate() {
            let mut add_action = |action| actions.push((index, action));
            (node.counter.timeout + 1..self.max_view).map(TimeOut).for_each(&mut add_action);
            add_action(Restart);
            if index < self.signer_count {
                let views = node.counter.view.max(1)..=highest_view;
                views.flat_map(|view| [Vote(view), Report(view)]).for_each(&mut add_action);
                let losses = [true, false].map(|is_detected| LoseState { is_detected });
                losses.into_iter().chain([Poll, Resume]).for_each(add_action);
            }
        }
    }

    fn next_state(
        &self,
        state: &SigningState,
        (index, action): Self::Action,
    ) -> Option<SigningState> {
        let mut next = state.clone();
        let node = &mut next.0[index];
        match action {
            SigningAction::TimeOut(view) => {
                (node.counter.timeout, node.highest_timeout) =
                    (view, node.highest_timeout.max(view));
            }
            SigningAction::Vote(view) => self.try_vote(node, view)?,
            SigningAction::Report(view) => self.try_report(node, view)?,
            SigningAction::Restart => {
                if self.has(SigningMutation::VolatileTimeouts) {
                    node.counter.timeout = 0;
                }
                if index < self.signer_count {
                    node.phase = Phase::Polling;
                }
            }
            SigningAction::LoseState { is_detected } => {
                self.try_lose_state(state, node, is_detected)?
            }
            SigningAction::Poll if node.phase == Phase::Polling => {
                node.phase = Phase::Waiting { view_bound: self.find_view_bound(state, index)? };
            }
            SigningAction::Poll => return None,
            SigningAction::Resume => self.try_resume(node)?,
        }
        let (signers, others) = next.0.split_at_mut(self.signer_count);
        signers.sort_unstable();
        others.sort_unstable();
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_CONFLICT, |_, state: &SigningState| {
                state.0.iter().all(|node| !node.has_conflict || node.has_resumed_old_counter)
            }),
            Property::sometimes(RESUMED_NODE_IS_NAMED, |_, state: &SigningState| {
                state.0.iter().any(|node| node.has_conflict && node.has_resumed_old_counter)
            }),
        ]
    }
}
