//! What the answers to one lookup establish about each key.

use std::sync::Arc;

use nuvale_types::{Committee, NodeId, Position};

/// A lookup's size may be behind the writer's checkpoint by one part in this many of a generation.
const MAX_LAGS_PER_GENERATION: u32 = 4;

/// The lowest size that a writer accepts from a node. `known_size` is that of its highest checkpoint.
pub fn get_min_read_size(committee: &Committee, known_size: u64) -> u64 {
    let length = committee.configuration().keyed_streams.generation_length;
    let max_lag = u64::from(length / MAX_LAGS_PER_GENERATION);
    committee.genesis_block().checkpoint.size.max(known_size.saturating_sub(max_lag))
}

/// One node's claim. A key that neither list names has no use below `size`.
#[derive(Clone, Debug, Default)]
pub struct KeyAnswer {
    pub size: u64,
    /// Key indexes, ascending, with the positions of their last uses.
    pub last_uses: Vec<(u32, Position)>,
    /// Ascending.
    pub unknown_key_indexes: Vec<u32>,
}

impl KeyAnswer {
    /// The outer `None` means that the node cannot tell.
    fn find_last_use(&self, key_index: u32) -> Option<Option<Position>> {
        let index = self.last_uses.binary_search_by_key(&key_index, |(index, _)| *index);
        let position = index.ok().map(|index| self.last_uses[index].1);
        self.unknown_key_indexes.binary_search(&key_index).is_err().then_some(position)
    }
}

/// What `max_faulty + 1` voters agree on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyVerdict {
    /// One honest voter has found no use below `read_size`.
    Absent {
        read_size: u64,
    },
    Used {
        position: Position,
    },
}

/// The answers of one epoch's voters.
pub struct KeyTally {
    committee: Arc<Committee>,
    /// Descending by size.
    answers: Vec<(NodeId, KeyAnswer)>,
}

impl KeyTally {
    pub fn new(committee: Arc<Committee>) -> Self {
        Self { committee, answers: Vec::new() }
    }

    pub fn committee(&self) -> &Arc<Committee> {
        &self.committee
    }

    /// Replaces the voter's earlier answer if that has unknown keys, and otherwise keeps it. Ignores a size from before
    /// the epoch.
    pub fn record_answer(&mut self, node_id: NodeId, answer: KeyAnswer) {
        self.answers.retain(|(id, it)| *id != node_id || it.unknown_key_indexes.is_empty());
        if self.committee.get_voter(node_id).is_ok()
            && self.answers.iter().all(|(id, _)| *id != node_id)
            && answer.size >= self.committee.genesis_block().checkpoint.size
        {
            let index = self.answers.partition_point(|(_, other)| other.size >= answer.size);
            self.answers.insert(index, (node_id, answer));
        }
    }

    pub fn has_enough_answers(&self) -> bool {
        self.answers.len() > self.committee.quorums().max_faulty
    }

    fn iter_answers_with(
        &self,
        key_index: u32,
        last_use: Option<Position>,
    ) -> impl Iterator<Item = &(NodeId, KeyAnswer)> {
        self.answers.iter().filter(move |(_, it)| it.find_last_use(key_index) == Some(last_use))
    }

    pub fn find_verdict(&self, key_index: u32) -> Option<KeyVerdict> {
        let max_faulty = self.committee.quorums().max_faulty;
        let find_last_answer =
            |last_use| self.iter_answers_with(key_index, last_use).nth(max_faulty);
        let mut positions =
            self.answers.iter().filter_map(|(_, it)| it.find_last_use(key_index)?);
        match positions.find(|position| find_last_answer(Some(*position)).is_some()) {
            Some(position) => Some(KeyVerdict::Used { position }),
            None => Some(KeyVerdict::Absent { read_size: find_last_answer(None)?.1.size }),
        }
    }

    pub fn is_used(&self, key_index: u32) -> bool {
        matches!(self.find_verdict(key_index), Some(KeyVerdict::Used { .. }))
    }

    /// The nodes whose answers give the key its verdict.
    pub fn list_agreeing_nodes(&self, key_index: u32) -> Vec<NodeId> {
        let last_use = match self.find_verdict(key_index) {
            Some(KeyVerdict::Used { position }) => Some(position),
            Some(KeyVerdict::Absent { .. }) => None,
            None => return Vec::new(),
        };
        self.iter_answers_with(key_index, last_use).map(|(node_id, _)| *node_id).collect()
    }
}
