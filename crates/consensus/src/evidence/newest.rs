//! Each signer's highest statement of each kind, which R1 replies carry.

use std::collections::BTreeMap;

use nuvale_types::{Committee, Epoch, Height, NodeId, SignedStatement, View};

use super::record::{Slot, StatementKind, get_kind, get_slot};

/// Per signer and view. It covers the votes that wait for the store, at a block per millisecond.
const MAX_RECENT_VOTES: usize = 1536;
/// The node's view and the next one.
const MAX_RECENT_VIEWS: usize = 2;

type VotesBySlot = BTreeMap<(Epoch, Slot), SignedStatement>;

/// The last vote that one signer has delivered for each of its highest slots. Any of them may be
/// padding, so a vote evicts none of another view that the node has reached.
#[derive(Clone, Debug, Default)]
struct RecentVotes {
    reached: BTreeMap<(Epoch, View), VotesBySlot>,
    unreached: VotesBySlot,
}

impl RecentVotes {
    fn insert_vote(&mut self, epoch: Epoch, signed: SignedStatement, is_reached: bool) {
        let slot = get_slot(&signed.statement);
        let votes = match is_reached {
            true => self.reached.entry((epoch, slot.0)).or_default(),
            false => &mut self.unreached,
        };
        votes.insert((epoch, slot), signed);
        if votes.len() > MAX_RECENT_VOTES {
            votes.pop_first();
        }
        if self.reached.len() > MAX_RECENT_VIEWS {
            self.reached.pop_first();
        }
    }

    fn iter_slot(&self, epoch: Epoch, slot: Slot) -> impl Iterator<Item = SignedStatement> {
        let maps = self.reached.get(&(epoch, slot.0)).into_iter().chain([&self.unreached]);
        maps.filter_map(move |votes| votes.get(&(epoch, slot)).copied())
    }
}

#[derive(Clone, Debug, Default)]
struct HighestStatements(
    BTreeMap<NodeId, [Option<(Epoch, SignedStatement)>; StatementKind::ALL.len()]>,
);

impl HighestStatements {
    /// Only a higher statement replaces one, so a replay changes nothing.
    fn raise_statement(&mut self, epoch: Epoch, signed: &SignedStatement) {
        let kind = get_kind(&signed.statement);
        let highest = &mut self.0.entry(signed.node_id).or_default()[kind as usize];
        let highest_slot =
            highest.as_ref().map(|(epoch, signed)| (*epoch, get_slot(&signed.statement)));
        if Some((epoch, get_slot(&signed.statement))) > highest_slot {
            *highest = Some((epoch, *signed));
        }
    }

    fn find_statement(
        &self,
        epoch: Epoch,
        (node_id, kind): (NodeId, StatementKind),
    ) -> Option<SignedStatement> {
        self.0.get(&node_id)?[kind as usize]
            .filter(|highest| highest.0 == epoch)
            .map(|highest| highest.1)
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct NewestStatements {
    verified: HighestStatements,
    /// Statements that their signers delivered. Each is verified only if it is asked for.
    claimed: HighestStatements,
    recent_votes: BTreeMap<NodeId, RecentVotes>,
}

impl NewestStatements {
    pub fn record_verified(&mut self, epoch: Epoch, signed: SignedStatement) {
        self.verified.raise_statement(epoch, &signed);
    }

    /// `max_reached` has the highest view and the highest height that the node has reached in `epoch`.
    pub fn record_claimed(&mut self, epoch: Epoch, signed: SignedStatement, max_reached: Slot) {
        self.claimed.raise_statement(epoch, &signed);
        if get_kind(&signed.statement) == StatementKind::Vote {
            let (view, height) = get_slot(&signed.statement);
            let is_reached = view <= max_reached.0 && height <= max_reached.1;
            let votes = self.recent_votes.entry(signed.node_id).or_default();
            votes.insert_vote(epoch, signed, is_reached);
        }
    }

    /// The signer's recent votes in the slot of `signed`, if that is a vote, which differ from it in the
    /// block or the signature. Any of them may be invalid.
    pub fn list_other_votes(&self, epoch: Epoch, signed: &SignedStatement) -> Vec<SignedStatement> {
        let (kind, slot) = (get_kind(&signed.statement), get_slot(&signed.statement));
        if kind != StatementKind::Vote {
            return Vec::new();
        }
        let highest = self.verified.find_statement(epoch, (signed.node_id, kind));
        let recent = (self.recent_votes.get(&signed.node_id).into_iter())
            .flat_map(|votes| votes.iter_slot(epoch, slot));
        let votes = highest.into_iter().chain(recent);
        votes.filter(|other| get_slot(&other.statement) == slot && other != signed).collect()
    }

    /// The signer's highest valid statement of each kind in the committee's epoch.
    pub fn list_statements(&self, node_id: NodeId, committee: &Committee) -> Vec<SignedStatement> {
        let find_highest = |kind| {
            let verified = self.verified.find_statement(committee.epoch(), (node_id, kind));
            let verified_slot = verified.map(|signed| get_slot(&signed.statement));
            let claimed = self.claimed.find_statement(committee.epoch(), (node_id, kind));
            claimed
                .filter(|signed| Some(get_slot(&signed.statement)) > verified_slot)
                .filter(|signed| signed.verify(committee).is_ok())
                .or(verified)
        };
        StatementKind::ALL.into_iter().filter_map(find_highest).collect()
    }

    /// A height that `f + 1` nodes, and so an honest one, have voted for or passed.
    pub fn get_reached_height(&self, committee: &Committee) -> Height {
        let get_height = |node_id| {
            let votes = [&self.verified, &self.claimed].into_iter().filter_map(|statements| {
                statements.find_statement(committee.epoch(), (node_id, StatementKind::Vote))
            });
            votes.map(|signed| get_slot(&signed.statement).1).max().unwrap_or_default()
        };
        let configuration = committee.configuration();
        let mut heights: Vec<_> =
            configuration.nodes.iter().map(|node| get_height(node.id)).collect();
        heights.sort_unstable();
        heights[heights.len() - 1 - usize::from(configuration.max_faulty)]
    }
}
