//! J5: a node is removed only while enough of the others hold the whole history.

use std::collections::{BTreeMap, BTreeSet};

use nuvale_types::{Configuration, Digest, NodeId, count_independent_copies};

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
    /// With the archive ID.
    answers: BTreeMap<NodeId, (Digest, Option<Digest>)>,
    instance_ids: BTreeMap<NodeId, Option<(Digest, Digest)>>,
    versions: BTreeMap<NodeId, String>,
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
        let challenge = Self {
            remaining_ids,
            min_copy_count,
            answers: BTreeMap::new(),
            instance_ids: BTreeMap::new(),
            versions: BTreeMap::new(),
        };
        (!removed_ids.is_empty()).then_some(challenge)
    }

    /// The nodes to challenge.
    pub fn remaining_ids(&self) -> &[NodeId] {
        &self.remaining_ids
    }

    /// Releases may give one archive different IDs, so only the archives of one version count. The nodes
    /// that `versions` lacks count as one further version.
    pub fn with_versions(self, versions: BTreeMap<NodeId, String>) -> Self {
        Self { versions, ..self }
    }

    /// `archive_id` is `None` if all data is on the node's own disk.
    pub fn record_answer(&mut self, node_id: NodeId, digest: Digest, archive_id: Option<Digest>) {
        if self.remaining_ids.contains(&node_id) {
            self.answers.insert(node_id, (digest, archive_id));
        }
    }

    /// `instance_id` has the digests of the node's S3 URL and of the random object at it.
    pub fn record_instance_id(&mut self, node_id: NodeId, instance_id: Option<(Digest, Digest)>) {
        self.instance_ids.insert(node_id, instance_id);
    }

    pub fn remove_answer(&mut self, node_id: NodeId) {
        self.answers.remove(&node_id);
    }

    /// Succeeds once enough distinct storages have given one answer.
    pub fn check_copies(&self) -> Result<(), TooFewCopiesError> {
        let mut storages = BTreeMap::<_, Vec<_>>::new();
        for version in BTreeSet::from_iter(self.answers.keys().map(|id| self.versions.get(id))) {
            for (node_id, (digest, archive_id)) in &self.answers {
                if archive_id.is_none() || self.versions.get(node_id) == version {
                    let instance_id = self.instance_ids.get(node_id).copied().flatten();
                    storages.entry((digest, version)).or_default().push((*archive_id, instance_id));
                }
            }
        }
        let actual = storages.into_values().map(count_independent_copies).max().unwrap_or(0);
        let node_ids = self.answers.keys().map(|node_id| node_id.0).collect();
        let error = TooFewCopiesError { actual, required: self.min_copy_count, node_ids };
        (actual >= self.min_copy_count).then_some(()).ok_or(error)
    }
}
