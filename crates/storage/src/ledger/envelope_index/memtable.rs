//! The postings of a range of positions that has no run yet.

use std::ops::{Range, RangeInclusive};

use foldhash::{HashMap, HashMapExt};
use nuvale_types::{EnvelopeFormat, Position, StreamKey};

use super::posting::{Posting, Term, iter_terms};

pub(super) struct Memtable {
    pub positions: Range<u64>,
    /// In the order of their positions, each with the index of the previous one that a search covers with it.
    postings: Vec<(Posting, Option<u32>)>,
    /// By group.
    last_indexes: HashMap<u64, u32>,
}

impl Memtable {
    pub fn new(start: u64) -> Self {
        Self { positions: start..start, postings: Vec::new(), last_indexes: HashMap::new() }
    }

    /// An empty memtable from the end of this one, which takes as many postings without growing.
    pub fn create_successor(&self) -> Self {
        Self {
            postings: Vec::with_capacity(self.postings.len()),
            last_indexes: HashMap::with_capacity(self.last_indexes.len()),
            ..Self::new(self.positions.end)
        }
    }

    /// Like [`Memtable::new`], and keeps the memory.
    pub fn reset(&mut self, start: u64) {
        self.positions = start..start;
        self.postings.clear();
        self.last_indexes.clear();
    }

    pub fn count_postings(&self) -> usize {
        self.postings.len()
    }

    /// Positions must increase. The caller advances `positions`.
    pub fn push_entry(
        &mut self,
        format: &EnvelopeFormat,
        position: u64,
        stream: StreamKey,
        stored: &[u8],
    ) {
        let Some((fields, _)) = format.parse_entry(Position(position), stored) else { return };
        for term in iter_terms(stream, fields) {
            let previous = self.last_indexes.insert(term.group, self.postings.len() as u32);
            self.postings.push((Posting { term, position }, previous));
        }
    }

    /// The matching positions in descending order, perhaps with repetitions. `terms` are of one group.
    pub fn iter_positions(
        &self,
        terms: RangeInclusive<Term>,
        positions: Range<u64>,
    ) -> impl Iterator<Item = u64> {
        let last_index = self.last_indexes.get(&terms.start().group).copied();
        let get_posting = |index: Option<u32>| Some(self.postings[index? as usize]);
        let last = get_posting(last_index.filter(|_| self.positions.start < positions.end));
        std::iter::successors(last, move |(_, previous)| get_posting(*previous))
            .take_while(move |(posting, _)| posting.position >= positions.start)
            .filter(move |(it, _)| it.position < positions.end && terms.contains(&it.term))
            .map(|(posting, _)| posting.position)
    }

    pub fn list_sorted_postings(&self) -> Vec<Posting> {
        let mut postings = Vec::from_iter(self.postings.iter().map(|(posting, _)| *posting));
        postings.sort_unstable();
        postings.dedup();
        postings
    }
}
