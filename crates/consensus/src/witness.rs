//! Remembers each node's recent statements and finds pairs that conflict.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;

use nuvale_types::limits::MAX_EVIDENCE_HEADERS;
use nuvale_types::{
    BlockId, Committee, Epoch, Evidence, Header, Height, NodeId, SignedStatement, Statement,
    VerifiedEvidence, View,
};

use crate::BlockKey;
use crate::core::{get_key, get_parent_key};

/// How many statements of each kind are kept per signer.
const MAX_STATEMENTS_PER_KIND: usize = 512;

/// An intact enclave signs at most one statement of each kind per slot.
type Slot = (View, Height);

const PROPOSALS: usize = 0;
const VOTES: usize = 1;
const REPORTS: usize = 2;
const VIEW_STARTS: usize = 3;

fn get_kind_and_slot(statement: &Statement) -> (usize, Slot) {
    match *statement {
        Statement::Proposal(block) => (PROPOSALS, (block.view, block.height)),
        Statement::Vote(block) => (VOTES, (block.view, block.height)),
        Statement::Report { view, .. } => (REPORTS, (view, Height(0))),
        Statement::ViewStart { view, .. } => (VIEW_STARTS, (view, Height(0))),
    }
}

/// The block that a proposal or vote names.
pub(crate) fn get_signed_block(statement: &Statement) -> Option<BlockId> {
    match *statement {
        Statement::Proposal(block) | Statement::Vote(block) => Some(block),
        Statement::Report { .. } | Statement::ViewStart { .. } => None,
    }
}

/// The statements of one kind by one signer.
#[derive(Clone, Debug, Default)]
struct History {
    statements: BTreeMap<Slot, SignedStatement>,
    insertion_order: VecDeque<Slot>,
}

impl History {
    fn insert(&mut self, slot: Slot, signed: SignedStatement) {
        if self.statements.insert(slot, signed).is_none() {
            self.insertion_order.push_back(slot);
        }
        if self.insertion_order.len() > MAX_STATEMENTS_PER_KIND {
            let oldest = self.insertion_order.pop_front().expect("the queue is not empty");
            self.statements.remove(&oldest);
        }
    }

    fn remove(&mut self, slot: Slot) {
        self.statements.remove(&slot);
        self.insertion_order.retain(|other| *other != slot);
    }

    fn find_before(&self, slot: Slot) -> Option<SignedStatement> {
        self.statements.range(..slot).next_back().map(|(_, signed)| *signed)
    }

    fn iter_after(&self, slot: Slot) -> impl Iterator<Item = SignedStatement> {
        self.statements.range((Bound::Excluded(slot), Bound::Unbounded)).map(|(_, signed)| *signed)
    }
}

/// A statement may be stored before its signature is verified, if its signer delivered it.
#[derive(Clone, Debug, Default)]
pub(crate) struct Witness {
    histories: BTreeMap<NodeId, [History; 4]>,
}

impl Witness {
    pub fn contains(&self, signed: &SignedStatement) -> bool {
        let (kind, slot) = get_kind_and_slot(&signed.statement);
        self.histories
            .get(&signed.node_id)
            .and_then(|histories| histories[kind].statements.get(&slot))
            == Some(signed)
    }

    /// The signer's highest statement of each kind.
    pub fn get_newest_statements(&self, node_id: NodeId) -> Vec<SignedStatement> {
        let histories = self.histories.get(&node_id).into_iter().flatten();
        histories
            .filter_map(|history| history.statements.last_key_value())
            .map(|(_, signed)| *signed)
            .collect()
    }

    /// The proposals and votes for other blocks at the view and height of `block`.
    pub fn find_conflicting_statements(&self, block: BlockId) -> Vec<SignedStatement> {
        let histories = self.histories.values().flat_map(|histories| &histories[PROPOSALS..=VOTES]);
        let statements =
            histories.filter_map(|history| history.statements.get(&(block.view, block.height)));
        statements
            .filter(|signed| get_signed_block(&signed.statement) != Some(block))
            .copied()
            .collect()
    }

    /// Stores `signed`, and returns evidence if it conflicts with a stored statement.
    pub fn observe<'chain>(
        &mut self,
        signed: SignedStatement,
        committee: &Committee,
        find_header: impl Fn(BlockKey) -> Option<&'chain Header>,
    ) -> Vec<VerifiedEvidence> {
        let histories = self.histories.entry(signed.node_id).or_default();
        let conflicts = loop {
            let conflicts = find_conflicts(histories, signed, committee.epoch(), &find_header);
            // A stored statement with an invalid signature would mask the valid one behind it.
            let invalid = conflicts
                .iter()
                .flat_map(|conflict| [conflict.first, conflict.second])
                .find(|stored| *stored != signed && stored.verify(committee).is_err());
            let Some(invalid) = invalid else { break conflicts };
            let (kind, slot) = get_kind_and_slot(&invalid.statement);
            histories[kind].remove(slot);
        };
        let (kind, slot) = get_kind_and_slot(&signed.statement);
        let occupant = histories[kind].statements.get(&slot);
        if occupant
            .is_none_or(|occupant| *occupant != signed && occupant.verify(committee).is_err())
        {
            histories[kind].insert(slot, signed);
        }
        conflicts.into_iter().filter_map(|conflict| conflict.verify(committee).ok()).collect()
    }
}

/// The conflicts of `signed` with its signer's `histories`. Verifies no signature.
fn find_conflicts<'chain>(
    histories: &[History; 4],
    signed: SignedStatement,
    epoch: Epoch,
    find_header: impl Fn(BlockKey) -> Option<&'chain Header>,
) -> Vec<Evidence> {
    let compare = |first: SignedStatement, second: SignedStatement| {
        let headers = find_link(&first.statement, &second.statement, &find_header)?;
        Evidence::from_statements(epoch, first, second, headers)
    };
    let (kind, slot) = get_kind_and_slot(&signed.statement);
    let history = &histories[kind];
    let hidden_vote = match kind {
        VOTES => histories[REPORTS]
            .iter_after((slot.0, Height(0)))
            .find_map(|report| compare(signed, report)),
        REPORTS => histories[VOTES].find_before(slot).and_then(|vote| compare(vote, signed)),
        _ => None,
    };
    // The statements of one view lie on one chain exactly if each neighboring pair does.
    let conflicts = [
        history.statements.get(&slot).and_then(|other| compare(*other, signed)),
        history.find_before(slot).and_then(|other| compare(other, signed)),
        history.iter_after(slot).next().and_then(|other| compare(signed, other)),
        hidden_vote,
    ];
    conflicts.into_iter().flatten().collect()
}

/// The headers that evidence on the two statements needs. Returns `None` if one is unknown, or if
/// they show that the statements are on one chain.
fn find_link<'chain>(
    first: &Statement,
    second: &Statement,
    find_header: impl Fn(BlockKey) -> Option<&'chain Header>,
) -> Option<Vec<Header>> {
    let Some((lower, higher)) = get_signed_block(first).zip(get_signed_block(second)) else {
        return Some(Vec::new());
    };
    let length = higher.height.0.checked_sub(lower.height.0)? as usize;
    if lower.view != higher.view || length > MAX_EVIDENCE_HEADERS {
        return None;
    }
    let iter_headers = || {
        std::iter::successors(find_header(get_key(higher)), |child| {
            find_header(get_parent_key(child))
        })
    };
    if length > 0 && iter_headers().nth(length - 1)?.parent == lower.digest {
        return None;
    }
    let mut headers: Vec<_> = iter_headers().take(length).copied().collect();
    headers.reverse();
    Some(headers)
}
