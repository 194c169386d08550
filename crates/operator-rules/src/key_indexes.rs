//! C8, J5: a keyed append needs the key indexes of `max_faulty + 1` voting nodes (I1).

use std::collections::BTreeSet;

use nuvale_types::{Configuration, NodeId, NodeIdentity};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "appends with idempotency keys would stop: the voting nodes with a complete key index would be \
     {node_ids:?}, expected at least max_faulty + 1 = {expected}. A node that gets a new host key does not count"
)]
pub struct TooFewKeyIndexesError {
    pub node_ids: Vec<u16>,
    pub expected: usize,
}

/// Collects the nodes that have a complete key index, before a change or a wipe.
#[derive(Clone, Debug)]
pub struct KeyIndexCheck {
    remaining: Voters,
    /// `None` for a wipe, whose node is stopped and so cannot show that it has an index to lose.
    current: Option<Voters>,
    indexed_ids: BTreeSet<NodeId>,
}

#[derive(Clone, Debug)]
struct Voters {
    node_ids: BTreeSet<NodeId>,
    max_faulty: usize,
}

impl Voters {
    fn new(configuration: &Configuration) -> Self {
        let node_ids = configuration.nodes.iter().map(|node| node.id).collect();
        Self { node_ids, max_faulty: configuration.max_faulty.into() }
    }

    fn count_missing_indexes(&self, indexed_ids: &BTreeSet<NodeId>) -> usize {
        (self.max_faulty + 1).saturating_sub(self.node_ids.intersection(indexed_ids).count())
    }
}

impl KeyIndexCheck {
    /// Returns `None` if `next` keeps every voting node with its host key, and does not raise `max_faulty`.
    pub fn for_change(current: &Configuration, next: &Configuration) -> Option<Self> {
        // A new key may be that of an empty machine, even at the same address.
        let keeps_host_key = |node: &&NodeIdentity| {
            current.iter_all_nodes().any(|it| (it.id, it.host_key) == (node.id, node.host_key))
        };
        let node_ids = next.nodes.iter().filter(keeps_host_key).map(|node| node.id).collect();
        let (current, remaining) = (Voters::new(current), Voters { node_ids, ..Voters::new(next) });
        (remaining.max_faulty > current.max_faulty
            || !current.node_ids.is_subset(&remaining.node_ids))
        .then(|| Self { remaining, current: Some(current), indexed_ids: BTreeSet::new() })
    }

    /// Returns `None` unless `node_id` is a voting node.
    pub fn for_wipe(current: &Configuration, node_id: NodeId) -> Option<Self> {
        let mut remaining = Voters::new(current);
        let is_voter = remaining.node_ids.remove(&node_id);
        is_voter.then(|| Self { remaining, current: None, indexed_ids: BTreeSet::new() })
    }

    /// The nodes whose answers count.
    pub fn list_node_ids(&self) -> BTreeSet<NodeId> {
        let voters = self.current.iter().chain([&self.remaining]);
        voters.flat_map(|voters| &voters.node_ids).copied().collect()
    }

    pub fn record_complete_index(&mut self, node_id: NodeId) {
        self.indexed_ids.insert(node_id);
    }

    /// Whether no further answer can fail [`Self::check_indexes`].
    pub fn has_enough_indexes(&self) -> bool {
        self.remaining.count_missing_indexes(&self.indexed_ids) == 0
    }

    /// If keyed appends have stopped already, a change passes unless it raises the number of missing indexes. So
    /// operators can still replace a failed node.
    pub fn check_indexes(&self) -> Result<(), TooFewKeyIndexesError> {
        let count_missing = |voters: &Voters| voters.count_missing_indexes(&self.indexed_ids);
        if count_missing(&self.remaining) <= self.current.as_ref().map_or(0, count_missing) {
            return Ok(());
        }
        let node_ids = self.remaining.node_ids.intersection(&self.indexed_ids);
        Err(TooFewKeyIndexesError {
            node_ids: node_ids.map(|node_id| node_id.0).collect(),
            expected: self.remaining.max_faulty + 1,
        })
    }
}
