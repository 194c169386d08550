//! J5: a node is removed only while enough of the others hold the whole history.

use std::collections::BTreeMap;

use nuvale_types::{ArchiveId, Configuration, Digest, NodeId, count_independent_copies};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the remaining nodes hold {actual} independent copies of the whole history, and the removal needs \
     {required}; nodes {node_ids:?} answered the challenge, and those that share an archive count once"
)]
pub struct TooFewCopiesError {
    pub actual: usize,
    pub required: usize,
    pub node_ids: Vec<u16>,
}

/// Collects the answers of the remaining nodes to one challenge read.
#[derive(Debug)]
pub struct HistoryChallenge {
    remaining_ids: Vec<NodeId>,
    min_copy_count: usize,
    answers: BTreeMap<NodeId, (Digest, Option<ArchiveId>)>,
}

impl HistoryChallenge {
    /// Returns `None` if `next` removes no node. `min_copy_count` defaults to `max_faulty + 1`.
    pub fn new(
        current: &Configuration,
        next: &Configuration,
        min_copy_count: Option<usize>,
    ) -> Option<Self> {
        let node_ids = current.iter_all_nodes().map(|node| node.id);
        let (remaining_ids, removed_ids): (Vec<_>, Vec<_>) =
            node_ids.partition(|id| next.iter_all_nodes().any(|node| node.id == *id));
        let min_copy_count = min_copy_count.unwrap_or(usize::from(next.max_faulty) + 1);
        let challenge = Self { remaining_ids, min_copy_count, answers: BTreeMap::new() };
        (!removed_ids.is_empty()).then_some(challenge)
    }

    /// The nodes to challenge.
    pub fn remaining_ids(&self) -> &[NodeId] {
        &self.remaining_ids
    }

    /// `archive_id` is `None` if all data is on the node's own disk.
    pub fn record_answer(
        &mut self,
        node_id: NodeId,
        digest: Digest,
        archive_id: Option<ArchiveId>,
    ) {
        if self.remaining_ids.contains(&node_id) {
            self.answers.insert(node_id, (digest, archive_id));
        }
    }

    pub fn remove_answer(&mut self, node_id: NodeId) {
        self.answers.remove(&node_id);
    }

    /// Succeeds once enough distinct storages have given one answer.
    pub fn check_copies(&self) -> Result<(), TooFewCopiesError> {
        let mut storages = BTreeMap::<_, Vec<_>>::new();
        for (digest, archive_id) in self.answers.values() {
            storages.entry(digest).or_default().push(*archive_id);
        }
        let actual = storages.into_values().map(count_independent_copies).max().unwrap_or(0);
        let node_ids = self.answers.keys().map(|node_id| node_id.0).collect();
        let error = TooFewCopiesError { actual, required: self.min_copy_count, node_ids };
        (actual >= self.min_copy_count).then_some(()).ok_or(error)
    }
}
