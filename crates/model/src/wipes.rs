//! J5: concurrent wipes of honest nodes, while `max_faulty` others pass every check and hold nothing.
//!
//! The ledger has an old entry, whose copies may have damage that nothing has read, and a new one, which
//! commits at any time. The state has only the honest nodes. A wipe thus needs one of them to answer its
//! challenge, and a quorum needs `quorum - max_faulty` of them.

use stateright::{Model, Property};

pub const OLD_ENTRY_SURVIVES: &str = "an honest node has an intact copy of the old entry";
pub const NEW_ENTRY_SURVIVES: &str = "an honest node has the new entry once it has committed";
pub const ALL_NODES_ARE_WIPED: &str = "every honest node can be wiped";

/// A weakened rule. Each one must lose an entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WipeMutation {
    /// A node that knows of no damage counts, as for readiness.
    SkipFullRead,
    /// The node answers other challenges until it is erased.
    SkipLock,
    /// A verification outlasts the wipe and the restore of its copy.
    IgnoreCopyId,
    /// A verification that a node has saved counts after a restart, although its files were replaced meanwhile.
    ResumeWithOtherFiles,
    /// `max_faulty` answers suffice.
    CountOneCopyLess,
    /// The final round does not extend to the entries that have committed during the verification.
    KeepInitialSize,
    /// The final size comes from one node less than a quorum.
    AskOneNodeLess,
}

#[derive(Clone, Copy, Debug)]
pub struct WipeScope {
    pub honest_count: usize,
    /// `quorum - max_faulty`.
    pub honest_quorum: u32,
    pub mutation: Option<WipeMutation>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum OldEntry {
    Missing,
    Damaged,
    Intact,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum NewEntry {
    /// The node is wiped, and does not vote.
    LostState,
    Unknown,
    /// The node has joined from a snapshot that follows it.
    Certified,
    Stored,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum WipeStep {
    Verifying,
    Locked,
    Challenging { includes_new_entry: bool },
    Confirmed,
}

/// A bit for each honest node.
type NodeSet = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Node {
    old_entry: OldEntry,
    new_entry: NewEntry,
    step: WipeStep,
    /// The nodes that have read their copies for this node's wipe.
    verified_nodes: NodeSet,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct WipeState {
    nodes: Vec<Node>,
    has_committed: bool,
    wiped_nodes: NodeSet,
}

/// An action has the index of its node. The variants' values are the other nodes that take part.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WipeAction {
    Commit(NodeSet),
    Verify(usize),
    Lock,
    FetchSize(NodeSet),
    Confirm(usize),
    Erase,
    /// The command refuses or crashes, and the node starts again.
    Abort,
    Rejoin(NodeSet),
    FetchEntries(usize),
    RestoreDamagedBackup,
    /// The node restarts with a damaged copy of its files and of its saved verifications. Other restarts change nothing.
    ReplaceFiles,
}

impl WipeScope {
    fn is_mutated(&self, mutation: WipeMutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn is_running(&self, node: &Node) -> bool {
        node.step == WipeStep::Verifying || self.is_mutated(WipeMutation::SkipLock)
    }

    /// Whether any of `voters` has a certificate of the new entry. `None` unless they are `count` running voters.
    fn ask_voters(&self, state: &WipeState, voters: NodeSet, count: u32) -> Option<bool> {
        let mut nodes =
            state.nodes.iter().enumerate().filter(|(index, _)| voters >> index & 1 == 1);
        let is_voting = |node: &Node| self.is_running(node) && node.new_entry > NewEntry::LostState;
        (voters.count_ones() == count && nodes.clone().all(|(_, node)| is_voting(node)))
            .then(|| nodes.any(|(_, node)| node.new_entry > NewEntry::Unknown))
    }

    fn erase_copy(&self, state: &mut WipeState, index: usize) {
        state.nodes[index] = Node {
            old_entry: OldEntry::Missing,
            new_entry: NewEntry::LostState,
            step: WipeStep::Verifying,
            verified_nodes: 0,
        };
        state.wiped_nodes |= 1 << index;
        if !self.is_mutated(WipeMutation::IgnoreCopyId) {
            state.nodes.iter_mut().for_each(|node| node.verified_nodes &= !(1 << index));
        }
    }
}

impl Model for WipeScope {
    type State = WipeState;
    type Action = (usize, WipeAction);

    /// The first nodes have intact copies, and the others unread damage.
    fn init_states(&self) -> Vec<WipeState> {
        let build_node = |is_intact| Node {
            old_entry: if is_intact { OldEntry::Intact } else { OldEntry::Damaged },
            new_entry: NewEntry::Unknown,
            step: WipeStep::Verifying,
            verified_nodes: 0,
        };
        let build_state = |intact_count| WipeState {
            nodes: (0..self.honest_count).map(|index| build_node(index < intact_count)).collect(),
            has_committed: false,
            wiped_nodes: 0,
        };
        (1..=self.honest_count).map(build_state).collect()
    }

    fn actions(&self, _: &WipeState, actions: &mut Vec<Self::Action>) {
        use WipeAction::*;
        for index in 0..self.honest_count {
            let others = (0..self.honest_count).filter(|other| *other != index);
            let sets = (0..1 << self.honest_count).filter(|set| set >> index & 1 == 0);
            let all = ([Lock, Erase, Abort, RestoreDamagedBackup, ReplaceFiles].into_iter())
                .chain(others.flat_map(|it| [Verify(it), Confirm(it), FetchEntries(it)]))
                .chain(sets.flat_map(|it| [Commit(it), FetchSize(it), Rejoin(it)]));
            actions.extend(all.map(|action| (index, action)));
        }
    }

    fn next_state(&self, previous: &WipeState, (index, action): Self::Action) -> Option<WipeState> {
        use WipeAction::*;
        use WipeMutation::*;
        use WipeStep::*;
        let mut state = previous.clone();
        let find_running =
            |other: usize| Some(previous.nodes[other]).filter(|it| self.is_running(it));
        let node = &mut state.nodes[index];
        match (action, node.step) {
            (Commit(others), _) if !previous.has_committed => {
                let voters = others | 1 << index;
                self.ask_voters(previous, voters, self.honest_quorum)?;
                for voter in (0..self.honest_count).filter(|voter| voters >> voter & 1 == 1) {
                    state.nodes[voter].new_entry = NewEntry::Stored;
                }
                state.has_committed = true;
            }
            (Verify(other), _) => match find_running(other)?.old_entry {
                OldEntry::Damaged if !self.is_mutated(SkipFullRead) => return None,
                OldEntry::Missing => return None,
                _ => node.verified_nodes |= 1 << other,
            },
            (Lock, Verifying) => node.step = Locked,
            (FetchSize(others), Locked) => {
                let count = self.honest_quorum - u32::from(self.is_mutated(AskOneNodeLess));
                let is_certified = self.ask_voters(previous, others, count)?;
                let includes_new_entry = is_certified && !self.is_mutated(KeepInitialSize);
                node.step = Challenging { includes_new_entry };
            }
            (Confirm(_), Challenging { .. }) if self.is_mutated(CountOneCopyLess) => {
                node.step = Confirmed
            }
            (Confirm(other), Challenging { includes_new_entry }) => {
                let copy = find_running(other).filter(|_| node.verified_nodes >> other & 1 == 1)?;
                let has_size = !includes_new_entry || copy.new_entry == NewEntry::Stored;
                node.step =
                    (copy.old_entry != OldEntry::Missing && has_size).then_some(Confirmed)?;
            }
            (Erase, Confirmed) => self.erase_copy(&mut state, index),
            (Abort, _) => (node.step, node.verified_nodes) = (Verifying, 0),
            (Rejoin(others), Verifying) if node.new_entry == NewEntry::LostState => {
                let is_certified = self.ask_voters(previous, others, self.honest_quorum)?;
                node.new_entry = if is_certified { NewEntry::Certified } else { NewEntry::Unknown };
            }
            (FetchEntries(other), Verifying) if node.new_entry > NewEntry::LostState => {
                let source = find_running(other)?;
                match (source.old_entry, node.old_entry) {
                    (OldEntry::Intact, OldEntry::Missing | OldEntry::Damaged) => {
                        node.old_entry = OldEntry::Intact
                    }
                    _ => {
                        node.new_entry =
                            (source.new_entry == NewEntry::Stored).then_some(NewEntry::Stored)?
                    }
                }
            }
            (RestoreDamagedBackup, Verifying) if node.old_entry == OldEntry::Missing => {
                node.old_entry = OldEntry::Damaged;
            }
            // The operator keeps the last intact copy, and no wipe has passed its last round on this one.
            (ReplaceFiles, Verifying) if node.old_entry == OldEntry::Intact => {
                node.old_entry = OldEntry::Damaged;
                let is_kept = |it: &Node| it.old_entry == OldEntry::Intact;
                let is_unconfirmed = state.nodes.iter().all(|it| it.step != Confirmed);
                (is_unconfirmed && state.nodes.iter().any(is_kept)).then_some(())?;
                if !self.is_mutated(ResumeWithOtherFiles) {
                    state.nodes.iter_mut().for_each(|it| it.verified_nodes &= !(1 << index));
                }
            }
            _ => return None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(OLD_ENTRY_SURVIVES, |_, state: &WipeState| {
                state.nodes.iter().any(|node| node.old_entry == OldEntry::Intact)
            }),
            Property::always(NEW_ENTRY_SURVIVES, |_, state: &WipeState| {
                !state.has_committed
                    || state.nodes.iter().any(|it| it.new_entry == NewEntry::Stored)
            }),
            Property::sometimes(ALL_NODES_ARE_WIPED, |scope: &Self, state: &WipeState| {
                state.has_committed && state.wiped_nodes.count_ones() as usize == scope.honest_count
            }),
        ]
    }
}
