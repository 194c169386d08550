//! J5: a node is removed or wiped only while enough of the others hold the whole history.

use std::collections::BTreeMap;
use std::ops::Range;

use nuvale_types::{ArchiveId, Configuration, Digest, NodeId, count_independent_copies};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the remaining nodes hold {actual} independent copies of the whole history, expected at least \
     {required}; nodes {node_ids:?} passed the challenge, and those that share an archive count once"
)]
pub struct TooFewCopiesError {
    pub actual: usize,
    pub required: usize,
    pub node_ids: Vec<u16>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the minimum of history copies is {actual}, expected at least max_faulty + 1 = {expected}; to \
     take only the vote of a node, keep it as a standby node"
)]
pub struct LowMinimumError {
    pub actual: usize,
    pub expected: usize,
}

/// Why the answer of a node with a complete copy does not count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ExcludedCopyError {
    #[error("node {0} does not remain")]
    NotRemaining(NodeId),
    #[error("node {0} may share its archive with the node that is to be wiped")]
    SharedArchive(NodeId),
    #[error(
        "node {node_id} lacks lost entries that node {holder_id} may hold: start node {holder_id}, \
         and wait until no node fetches history"
    )]
    LostEntries { node_id: NodeId, holder_id: NodeId },
}

/// One node's answer to a challenge read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChallengeAnswer {
    /// Equal on all nodes that hold the selected entries.
    pub digest: Digest,
    /// `None` if all data is on the node's own disk.
    pub archive_id: Option<ArchiveId>,
    /// The positions that the node lacks after an accepted loss.
    pub gaps: Vec<Range<u64>>,
}

/// Collects the answers of the remaining nodes to one challenge read.
#[derive(Clone, Debug)]
pub struct HistoryChallenge {
    remaining_ids: Vec<NodeId>,
    /// The nodes that are removed or wiped, each with the positions that it is known to lack.
    departing_gaps: BTreeMap<NodeId, Vec<Range<u64>>>,
    wiped_archive_id: Option<ArchiveId>,
    min_copy_count: usize,
    answers: BTreeMap<NodeId, ChallengeAnswer>,
}

impl HistoryChallenge {
    /// Returns `None` if `next` removes no node.
    pub fn for_removal(current: &Configuration, next: &Configuration) -> Option<Self> {
        let node_ids = current.iter_all_nodes().map(|node| node.id);
        let is_removed = |id: &NodeId| next.iter_all_nodes().all(|node| node.id != *id);
        let challenge = Self::new(current, node_ids.filter(is_removed), next.max_faulty);
        (!challenge.departing_gaps.is_empty()).then_some(challenge)
    }

    /// `current` need not list the node.
    pub fn for_wipe(
        current: &Configuration,
        node_id: NodeId,
        archive_id: Option<ArchiveId>,
    ) -> Self {
        Self { wiped_archive_id: archive_id, ..Self::new(current, [node_id], current.max_faulty) }
    }

    fn new(
        current: &Configuration,
        departing_ids: impl IntoIterator<Item = NodeId>,
        max_faulty: u16,
    ) -> Self {
        let departing_gaps = BTreeMap::from_iter(departing_ids.into_iter().map(|id| (id, vec![])));
        let node_ids = current.iter_all_nodes().map(|node| node.id);
        Self {
            remaining_ids: node_ids.filter(|id| !departing_gaps.contains_key(id)).collect(),
            departing_gaps,
            wiped_archive_id: None,
            min_copy_count: usize::from(max_faulty) + 1,
            answers: BTreeMap::new(),
        }
    }

    /// A lower count is refused, because faulty nodes alone could then claim all copies.
    pub fn raise_min_copy_count(&mut self, copy_count: usize) -> Result<(), LowMinimumError> {
        if copy_count < self.min_copy_count {
            return Err(LowMinimumError { actual: copy_count, expected: self.min_copy_count });
        }
        self.min_copy_count = copy_count;
        Ok(())
    }

    /// The nodes to challenge.
    pub fn remaining_ids(&self) -> &[NodeId] {
        &self.remaining_ids
    }

    pub fn list_departing_ids(&self) -> Vec<NodeId> {
        self.departing_gaps.keys().copied().collect()
    }

    /// Without this call, a departing node may hold every position. It must precede the answers that have gaps.
    pub fn record_departing_gaps(&mut self, node_id: NodeId, mut gaps: Vec<Range<u64>>) {
        gaps.sort_unstable_by_key(|gap| gap.start);
        self.departing_gaps.entry(node_id).and_modify(|known| *known = gaps);
    }

    pub fn record_answer(
        &mut self,
        node_id: NodeId,
        answer: ChallengeAnswer,
    ) -> Result<(), ExcludedCopyError> {
        if !self.remaining_ids.contains(&node_id) {
            return Err(ExcludedCopyError::NotRemaining(node_id));
        }
        let archive_ids = answer.archive_id.zip(self.wiped_archive_id);
        if archive_ids.is_some_and(|(own, wiped)| own.may_share_storage(&wiped)) {
            return Err(ExcludedCopyError::SharedArchive(node_id));
        }
        for (&holder_id, gaps) in &self.departing_gaps {
            if answer.gaps.iter().any(|lost| !is_range_covered(lost, gaps)) {
                return Err(ExcludedCopyError::LostEntries { node_id, holder_id });
            }
        }
        self.answers.insert(node_id, answer);
        Ok(())
    }

    /// Succeeds once enough distinct storages have given one answer.
    pub fn check_copies(&self) -> Result<(), TooFewCopiesError> {
        let mut storages = BTreeMap::<_, Vec<_>>::new();
        for answer in self.answers.values() {
            storages.entry(answer.digest).or_default().push(answer.archive_id);
        }
        let actual = storages.into_values().map(count_independent_copies).max().unwrap_or(0);
        let node_ids = self.answers.keys().map(|node_id| node_id.0).collect();
        let error = TooFewCopiesError { actual, required: self.min_copy_count, node_ids };
        (actual >= self.min_copy_count).then_some(()).ok_or(error)
    }
}

/// `ranges` are sorted by their starts.
pub fn is_range_covered(range: &Range<u64>, ranges: &[Range<u64>]) -> bool {
    let skip_range =
        |position, it: &Range<u64>| if it.contains(&position) { it.end } else { position };
    ranges.iter().fold(range.start, skip_range) >= range.end
}
