//! Checks every interleaving of two keyed writers whose rounds overlap. It models `keyed/single_stream/rounds.rs`, with rounds of
//! one entry. Faulty nodes choose the length at which a lookup is answered, and commit any signed entry at any time.

use std::collections::HashSet;

const KEYS: [u8; 2] = [0, 1];
const MAX_SUBMISSION_COUNT: usize = 4;

/// An index into [`State::submissions`]. `None` is the head of the empty stream.
type Head = Option<u8>;

#[derive(Clone, Copy, PartialEq)]
enum Mutation {
    IgnorePipelineKeys,
    IgnoreRecentKeys,
    KeepRecentKeysAfterFailure,
    IgnoreKnownLength,
    OverlapAfterFailure,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Round {
    key: u8,
    min_length: u8,
    follows_own_entry: bool,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct Writer {
    known_length: u8,
    /// The submissions of the last receipts, each with its sequence number.
    recent: Vec<(u8, u8)>,
    pipeline: Vec<u8>,
    must_drain: bool,
    last_signed: Head,
    round: Option<Round>,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct State {
    /// Each with its key, and the head that it names.
    submissions: Vec<(u8, Head)>,
    stream: Vec<u8>,
    writers: [Writer; 2],
}

impl State {
    fn count_key(&self, submission_indexes: &[u8], key: u8) -> usize {
        submission_indexes.iter().filter(|it| self.submissions[**it as usize].0 == key).count()
    }

    fn list_successors(&self, mutation: Option<Mutation>) -> Vec<Self> {
        let mut successors = Vec::new();
        let mut add_successor =
            |change: &dyn Fn(&mut Self)| change(successors.push_mut(self.clone()));
        for (submission_index, (_, previous)) in (0..).zip(&self.submissions) {
            if *previous == self.stream.last().copied() {
                add_successor(&|state| state.stream.push(submission_index));
            }
        }
        for (index, writer) in self.writers.iter().enumerate() {
            if let Some(first) = writer.pipeline.first() {
                let sequence = self.stream.iter().position(|it| it == first);
                // A timeout or a conflict, and a receipt.
                for receipt in [None].into_iter().chain(sequence.map(Some)) {
                    add_successor(&|state| state.writers[index].handle_outcome(receipt));
                }
            }
            if let Some(round) = writer.round {
                add_successor(&|state| state.writers[index].round = None);
                // A prefix that was committed when the nodes answered is still one now.
                for length in usize::from(round.min_length)..=self.stream.len() {
                    if self.count_key(&self.stream[..length], round.key) == 0
                        && self.submissions.len() < MAX_SUBMISSION_COUNT
                        && (!writer.must_drain || mutation == Some(Mutation::OverlapAfterFailure))
                    {
                        add_successor(&|state| state.sign_round(index, round, length));
                    }
                }
                continue;
            }
            if !writer.recent.is_empty() {
                add_successor(&|state| _ = state.writers[index].recent.remove(0));
            }
            let recent = Vec::from_iter(writer.recent.iter().map(|it| it.0));
            for key in KEYS {
                if self.count_key(&recent, key) > 0 && mutation != Some(Mutation::IgnoreRecentKeys)
                {
                    continue;
                }
                if self.count_key(&writer.pipeline, key) == 0
                    || mutation == Some(Mutation::IgnorePipelineKeys)
                {
                    add_successor(&|state| state.writers[index].start_round(key, mutation));
                }
            }
        }
        successors
    }

    fn sign_round(&mut self, writer_index: usize, round: Round, length: usize) {
        let writer = &mut self.writers[writer_index];
        if !round.follows_own_entry {
            (writer.last_signed, writer.known_length) =
                (self.stream[..length].last().copied(), length as u8);
        }
        let submission_index = self.submissions.len() as u8;
        self.submissions.push((round.key, writer.last_signed.replace(submission_index)));
        writer.pipeline.push(submission_index);
        writer.round = None;
    }
}

impl Writer {
    fn start_round(&mut self, key: u8, mutation: Option<Mutation>) {
        if self.pipeline.is_empty()
            && std::mem::take(&mut self.must_drain)
            && mutation != Some(Mutation::KeepRecentKeysAfterFailure)
        {
            self.recent.clear();
        }
        let follows_own_entry = !self.pipeline.is_empty() || !self.recent.is_empty();
        let min_length = match mutation {
            Some(Mutation::IgnoreKnownLength) => 0,
            _ => self.recent.first().map_or(self.known_length, |(_, sequence)| *sequence),
        };
        self.round = Some(Round { key, min_length, follows_own_entry });
    }

    fn handle_outcome(&mut self, receipt_sequence: Option<usize>) {
        let submission_index = self.pipeline.remove(0);
        match receipt_sequence {
            Some(sequence) => {
                self.known_length = sequence as u8 + 1;
                self.recent.push((submission_index, sequence as u8));
            }
            None => self.must_drain = true,
        }
    }
}

fn can_commit_key_twice(mutation: Option<Mutation>) -> bool {
    let (mut unvisited, mut known_states) = (vec![State::default()], HashSet::new());
    while let Some(state) = unvisited.pop() {
        if KEYS.into_iter().any(|key| state.count_key(&state.stream, key) > 1) {
            return true;
        }
        let successors = state.list_successors(mutation).into_iter();
        unvisited.extend(successors.filter(|successor| known_states.insert(successor.clone())));
    }
    println!("{} states", known_states.len());
    false
}

#[test]
fn no_interleaving_commits_a_key_twice() {
    assert!(!can_commit_key_twice(None));
}

#[test]
fn each_rule_of_overlapping_rounds_is_necessary() {
    let mutations = [
        Mutation::IgnorePipelineKeys,
        Mutation::IgnoreRecentKeys,
        Mutation::KeepRecentKeysAfterFailure,
        Mutation::IgnoreKnownLength,
        Mutation::OverlapAfterFailure,
    ];
    assert_eq!(mutations.map(|mutation| can_commit_key_twice(Some(mutation))), [true; 5]);
}
