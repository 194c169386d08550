use std::collections::BTreeSet;
use std::sync::Arc;

use nuvale_types::fixtures::{build_keyed_committee, encode_keyed_entry};
use nuvale_types::{Committee, MemberId, NodeId, Salt};

use super::*;
use crate::writer::entry::SaltSource;

const GENERATION_LENGTH: u32 = 1 << 20;
const DEADLINE: Timestamp = Duration::from_secs(3600);

/// A queue of 7 nodes. Each request's recipient is the number of its key.
struct Harness {
    committee: Arc<Committee>,
    queue: KeyQueue<u32, ()>,
    now: Timestamp,
    lookups: VecDeque<(u64, LookupKind, Vec<KeyDigest>)>,
    entries: Vec<QueuedEntry<u64>>,
    uses: Vec<KeyUse>,
    origin_change_count: usize,
    outcomes: Vec<KeyOutcome<u32, ()>>,
}

fn compute_digest(key: u32) -> KeyDigest {
    KeyDigest::compute(MemberId(0), &key.to_string())
}

fn build_answer(size: u64, last_use: Option<u64>) -> KeyAnswer {
    let last_uses = Vec::from_iter(last_use.map(|position| (0, Position(position))));
    KeyAnswer { size, last_uses, ..KeyAnswer::default() }
}

fn build_entry(position: u64, payload: Bytes) -> ProvedEntry<()> {
    let (position, salt) = (Position(position), SaltSource::Entry(Salt([0; 16])));
    ProvedEntry { position, sequence: 0, leaf_hash: Digest::ZERO, payload, salt, proof: () }
}

impl Harness {
    fn new() -> Self {
        let (lookups, entries, uses, origin_change_count, outcomes) = Default::default();
        let committee = Arc::new(build_keyed_committee(7, 1, GENERATION_LENGTH));
        let (queue, now) = (KeyQueue::new(1, Timestamp::ZERO), Timestamp::ZERO);
        Self { committee, queue, now, lookups, entries, uses, origin_change_count, outcomes }
    }

    fn encode_entry(&self, key: u32) -> Bytes {
        encode_keyed_entry(&self.committee, &key.to_string())
    }

    fn push_keys(&mut self, keys: impl IntoIterator<Item = u32>) {
        for key in keys {
            self.queue.push_request(
                compute_digest(key),
                self.encode_entry(key),
                DEADLINE,
                key,
                self.now,
            );
        }
        self.poll_queue();
    }

    fn poll_queue(&mut self) {
        self.now += Duration::from_millis(200);
        while let Some(action) = self.queue.poll_action(self.now) {
            match action {
                KeyAction::LookUp { lookup_id, kind, digests } => {
                    self.lookups.push_back((lookup_id, kind, digests))
                }
                KeyAction::Append(entries) => self.entries.extend(entries),
                KeyAction::ReadOriginals(uses) => self.uses.extend(uses),
                KeyAction::ChangeOrigin => self.origin_change_count += 1,
            }
        }
        self.outcomes.extend(self.queue.drain_outcomes());
    }

    /// Gives the oldest lookup the answers of nodes 0, 1 and so on. Returns whether it is finished.
    #[track_caller]
    fn answer_lookup(&mut self, expected_kind: LookupKind, answers: &[KeyAnswer]) -> bool {
        let (lookup_id, kind, _) = self.lookups.pop_front().unwrap();
        assert_eq!(kind, expected_kind);
        let mut tally = KeyTally::new(self.committee.clone());
        let is_finished = (0..).zip(answers).any(|(node_id, answer)| {
            tally.record_answer(NodeId(node_id), answer.clone());
            self.queue.handle_answer(lookup_id, &tally)
        });
        self.poll_queue();
        is_finished
    }

    #[track_caller]
    fn answer_unanimously(&mut self, kind: LookupKind, size: u64, last_use: Option<u64>) {
        assert!(self.answer_lookup(kind, &vec![build_answer(size, last_use); 3]));
    }

    /// Each entry counts as signed, with the leaf hash of [`build_entry`].
    fn withdraw_entries(&mut self, cause: WithdrawalCause) {
        for entry in self.entries.drain(..) {
            let error = EntryError::Withdrawn { cause, leaf_hash: Some(Digest::ZERO) };
            self.queue.handle_append_outcome(entry.recipient.unwrap(), Err(error));
        }
        self.poll_queue();
    }

    fn supply_original(&mut self, payload: Bytes) {
        self.supply_aged_original(payload, OriginalAge::Recent);
    }

    fn supply_aged_original(&mut self, payload: Bytes, age: OriginalAge) {
        let KeyUse { request_id, position, .. } = self.uses.remove(0);
        self.queue.handle_original(request_id, build_entry(position.0, payload), age);
        self.poll_queue();
    }

    fn get_read_size(&self) -> u64 {
        self.entries[0].read_version.as_ref().unwrap().size
    }

    fn take_error(&mut self) -> KeyError {
        self.outcomes.remove(0).1.unwrap_err()
    }
}

#[test]
fn the_read_size_is_the_lowest_of_the_answers_that_make_a_key_absent() {
    let mut harness = Harness::new();
    harness.push_keys([0]);
    harness.answer_lookup(LookupKind::Minimal, &[900, 40, 800].map(|it| build_answer(it, None)));
    assert_eq!(harness.get_read_size(), 40);
}

#[test]
fn faulty_nodes_alone_make_a_key_neither_absent_nor_used() {
    let unknown = KeyAnswer { size: 50, unknown_key_indexes: vec![0], ..KeyAnswer::default() };
    for (lie, truth) in [(None, Some(7)), (Some(3), None), (Some(3), Some(7))] {
        let mut harness = Harness::new();
        harness.push_keys([0]);
        let [lie, answer] = [lie, truth].map(|last_use| build_answer(50, last_use));
        let mut answers = vec![lie.clone(), lie, unknown.clone(), answer.clone(), answer.clone()];
        assert!(harness.answer_lookup(LookupKind::Minimal, &answers));
        harness.lookups.push_back(harness.lookups[0].clone());
        assert!(!harness.answer_lookup(LookupKind::Exhaustive, &answers));
        assert!(harness.entries.is_empty() && harness.uses.is_empty());
        answers.push(answer);
        assert!(harness.answer_lookup(LookupKind::Exhaustive, &answers));
        assert_eq!(harness.uses.first().map(|it| it.position.0), truth);
        assert_eq!(harness.entries.len(), usize::from(truth.is_none()));
    }
}

#[test]
fn a_voter_counts_once_and_another_node_not_at_all() {
    let mut tally = KeyTally::new(Harness::new().committee);
    for node_id in [0, 0, 1, 7, 8] {
        tally.record_answer(NodeId(node_id), build_answer(5, None));
    }
    assert_eq!(tally.find_verdict(0), None);
}

#[test]
fn a_key_without_a_verdict_delays_no_other() {
    let mut harness = Harness::new();
    harness.push_keys([0, 1]);
    let answer = KeyAnswer { size: 50, unknown_key_indexes: vec![0], ..KeyAnswer::default() };
    harness.answer_lookup(LookupKind::Minimal, &vec![answer; 3]);
    assert_eq!(
        Vec::from_iter(harness.entries.iter().map(|it| &it.payload)),
        [&harness.encode_entry(1)]
    );
    harness.now = DEADLINE;
    harness.poll_queue();
    assert_eq!(harness.take_error(), KeyError::NotSent);
}

/// Honest nodes that are behind name a key's first use, and a later one has the request's bytes.
#[test]
fn a_conflict_needs_the_last_use_at_a_confirmed_size() {
    for (last_use, expected) in
        [(3, Err(KeyError::KeyConflict { position: Position(3) })), (70, Ok(70))]
    {
        let mut harness = Harness::new();
        harness.push_keys([0]);
        harness.answer_unanimously(LookupKind::Minimal, 50, Some(3));
        harness.supply_original("other".into());
        assert!(harness.outcomes.is_empty());
        harness.answer_unanimously(LookupKind::Confirmed, 90, Some(last_use));
        if expected.is_ok() {
            harness.supply_original(harness.encode_entry(0));
        }
        assert_eq!(harness.outcomes.remove(0).1.map(|it| it.entry.position.0), expected);
    }
}

/// The nodes disagree on whether the use at position 3 has expired.
#[test]
fn a_use_below_a_signed_read_size_is_no_conflict() {
    for (position, expected) in
        [(49, KeyError::Unknown), (50, KeyError::KeyConflict { position: Position(50) })]
    {
        let mut harness = Harness::new();
        harness.push_keys([0]);
        harness.answer_unanimously(LookupKind::Minimal, 50, None);
        harness.withdraw_entries(WithdrawalCause::KeyConflict);
        harness.answer_unanimously(LookupKind::Minimal, 60, Some(position));
        harness.supply_original("other".into());
        harness.answer_unanimously(LookupKind::Confirmed, 60, Some(position));
        assert_eq!(harness.take_error(), expected);
    }
}

#[test]
fn a_withdrawn_entry_that_has_committed_is_no_repeat() {
    let mut harness = Harness::new();
    harness.push_keys([0, 0]);
    harness.answer_unanimously(LookupKind::Minimal, 50, None);
    assert_eq!(harness.entries.len(), 1);
    harness.withdraw_entries(WithdrawalCause::KeyConflict);
    harness.answer_unanimously(LookupKind::Minimal, 60, Some(55));
    harness.supply_original(harness.encode_entry(0));
    let is_repeat =
        BTreeSet::from_iter(harness.outcomes.iter().map(|it| it.1.as_ref().unwrap().is_repeat));
    assert_eq!((harness.outcomes.len(), is_repeat.len()), (2, 2));
}

#[test]
fn an_entry_that_was_sent_never_counts_as_unsent() {
    let mut harness = Harness::new();
    harness.push_keys([0]);
    harness.answer_unanimously(LookupKind::Minimal, 50, None);
    harness.withdraw_entries(WithdrawalCause::NewEpoch);
    let (lookup_id, ..) = harness.lookups[0];
    harness.queue.handle_lookup_end(lookup_id, true, harness.now);
    harness.poll_queue();
    assert_eq!(harness.take_error(), KeyError::Unknown);
}

#[test]
fn the_origin_changes_exactly_if_no_lookup_explains_its_refusal() {
    let expired_size = 50 + u64::from(GENERATION_LENGTH);
    for (size, last_use, expected_count) in
        [(60, None, 1), (60, Some(55), 0), (expired_size, None, 0)]
    {
        let mut harness = Harness::new();
        harness.push_keys([0]);
        harness.answer_unanimously(LookupKind::Minimal, 50, None);
        harness.withdraw_entries(WithdrawalCause::KeyConflict);
        // Faulty nodes keep stating the old size.
        harness.answer_unanimously(LookupKind::Minimal, 50, None);
        harness.answer_unanimously(LookupKind::Exhaustive, 50, None);
        assert!(harness.entries.is_empty());
        harness.answer_unanimously(LookupKind::Confirmed, size, last_use);
        assert_eq!(harness.origin_change_count, expected_count);
        assert_eq!(harness.entries.len(), usize::from(last_use.is_none()));
    }
}

#[test]
fn an_expired_submission_is_signed_again_only_at_a_confirmed_size() {
    let mut harness = Harness::new();
    harness.push_keys([0]);
    harness.answer_unanimously(LookupKind::Minimal, 50, None);
    harness.withdraw_entries(WithdrawalCause::KeyConflict);
    let [old_size, current_size] = [2, 900].map(|count| count * u64::from(GENERATION_LENGTH));
    harness.answer_unanimously(LookupKind::Minimal, old_size, None);
    harness.answer_unanimously(LookupKind::Exhaustive, old_size, None);
    harness.answer_unanimously(LookupKind::Confirmed, current_size, None);
    assert_eq!((harness.entries.len(), harness.get_read_size()), (1, current_size));
}

/// Three nodes lack the key's second use, which has the bytes of the first.
#[test]
fn the_repeat_of_an_old_entry_needs_a_confirmed_size() {
    let mut harness = Harness::new();
    harness.push_keys([0]);
    harness.answer_unanimously(LookupKind::Minimal, 50, Some(3));
    harness.supply_aged_original(harness.encode_entry(0), OriginalAge::Old);
    harness.answer_unanimously(LookupKind::Confirmed, 60, Some(55));
    harness.supply_aged_original(harness.encode_entry(0), OriginalAge::Old);
    assert_eq!(harness.outcomes.remove(0).1.unwrap().entry.position, Position(55));
}

/// The committed keys of the queue's member. Each step takes one round trip.
#[derive(Default)]
struct Ledger(HashMap<KeyDigest, (u64, Bytes)>);

impl Ledger {
    fn commit_key(&mut self, digest: KeyDigest, stored: Bytes) -> u64 {
        let position = self.0.len() as u64;
        self.0.entry(digest).or_insert((position, stored)).0
    }

    fn answer_lookups(&self, harness: &mut Harness) {
        while let Some((_, kind, digests)) = harness.lookups.front() {
            let find_use = |(index, digest)| Some((index, Position(self.0.get(digest)?.0)));
            let last_uses = (0..).zip(digests).filter_map(find_use).collect();
            let answer = KeyAnswer { size: self.0.len() as u64, last_uses, ..KeyAnswer::default() };
            harness.answer_lookup(*kind, &vec![answer; 3]);
        }
        while let Some(key_use) = harness.uses.first() {
            harness.supply_original(self.0[&key_use.digest].1.clone());
        }
    }

    /// Commits the submissions before the first conflict, and refuses the others.
    fn apply_submissions(&mut self, harness: &mut Harness) {
        let entries = std::mem::take(&mut harness.entries);
        let get_digest = |harness: &Harness, entry: &QueuedEntry<u64>| {
            harness.queue.appending[&entry.recipient.unwrap()].0
        };
        let mut committed_count = 0;
        for submission in entries.chunk_by(|_, next| !next.starts_submission) {
            if submission.iter().any(|entry| self.0.contains_key(&get_digest(harness, entry))) {
                break;
            }
            for entry in submission {
                let position = self.commit_key(get_digest(harness, entry), entry.payload.clone());
                let committed = build_entry(position, entry.payload.clone());
                harness.queue.handle_append_outcome(entry.recipient.unwrap(), Ok(committed));
            }
            committed_count += submission.len();
        }
        harness.entries = entries.into_iter().skip(committed_count).collect();
        harness.withdraw_entries(WithdrawalCause::KeyConflict);
    }
}

#[test]
fn a_bulk_request_outruns_a_worker_that_redelivers_its_keys() {
    const KEY_COUNT: u32 = 2000;
    let (mut harness, mut ledger, mut round_count) = (Harness::new(), Ledger::default(), 0);
    harness.push_keys(0..KEY_COUNT);
    while !harness.queue.is_empty() {
        ledger.answer_lookups(&mut harness);
        if let Some(key) = (0..KEY_COUNT).find(|key| !ledger.0.contains_key(&compute_digest(*key)))
        {
            ledger.commit_key(compute_digest(key), harness.encode_entry(key));
        }
        ledger.apply_submissions(&mut harness);
        round_count += 1;
    }
    assert!(round_count <= 24, "{round_count} rounds");
    assert!(harness.outcomes.iter().all(|(_, outcome)| outcome.is_ok()));
    assert_eq!(harness.origin_change_count, 0);
}

/// The other gateway commits each even key just after this queue's first lookup of it.
#[test]
fn no_key_starves_while_another_gateway_wins_half_of_all_keys() {
    const KEYS_PER_ROUND: u32 = 100;
    let (mut harness, mut ledger) = (Harness::new(), Ledger::default());
    for round_index in 0..50 {
        let keys = round_index * KEYS_PER_ROUND..(round_index + 1) * KEYS_PER_ROUND;
        harness.push_keys(keys.clone());
        ledger.answer_lookups(&mut harness);
        for key in keys.step_by(2) {
            ledger.commit_key(compute_digest(key), harness.encode_entry(key));
        }
        ledger.apply_submissions(&mut harness);
        assert_eq!(harness.outcomes.len() as u32, round_index * KEYS_PER_ROUND);
    }
    let is_correct =
        |(key, outcome): &KeyOutcome<u32, ()>| outcome.is_ok() && *key < 49 * KEYS_PER_ROUND;
    assert!(harness.outcomes.iter().all(is_correct));
}

fn start_ordered_list(key_count: u32) -> Harness {
    let mut harness = Harness::new();
    harness.queue.keep_order();
    harness.push_keys(0..key_count);
    harness
}

fn list_sent_ids(harness: &Harness) -> Vec<u64> {
    harness.entries.iter().map(|entry| entry.recipient.unwrap()).collect()
}

/// An earlier attempt with other entries commits the first key while this list is in flight.
#[test]
fn an_ordered_list_sends_nothing_after_an_entry_with_a_conflict() {
    let mut harness = start_ordered_list(3);
    harness.answer_unanimously(LookupKind::Minimal, 10, None);
    assert_eq!(list_sent_ids(&harness), [1, 2, 3]);
    harness.push_keys([3]);
    harness.answer_unanimously(LookupKind::Minimal, 10, None);
    harness.withdraw_entries(WithdrawalCause::KeyConflict);
    harness.answer_unanimously(LookupKind::Minimal, 20, Some(15));
    harness.supply_original("other".into());
    harness.answer_unanimously(LookupKind::Confirmed, 20, Some(15));
    assert!(harness.entries.is_empty() && harness.queue.is_empty());
    let conflict = KeyError::KeyConflict { position: Position(15) };
    let expected = [conflict, KeyError::Unknown, KeyError::Unknown, KeyError::EarlierEntryFailed];
    assert_eq!(expected.map(|_| harness.take_error()), expected);
}

#[test]
fn an_ordered_list_continues_in_order_after_an_equal_original() {
    let mut harness = start_ordered_list(50);
    harness.answer_unanimously(LookupKind::Minimal, 10, None);
    harness.withdraw_entries(WithdrawalCause::KeyConflict);
    harness.answer_unanimously(LookupKind::Minimal, 20, Some(15));
    assert!(harness.entries.is_empty());
    harness.supply_original(harness.encode_entry(0));
    assert_eq!(list_sent_ids(&harness), Vec::from_iter(2..=50));
}

#[test]
fn an_ordered_list_sends_nothing_after_an_entry_that_has_timed_out() {
    let mut harness = start_ordered_list(1);
    harness.now = DEADLINE;
    harness.lookups.clear();
    harness.poll_queue();
    assert_eq!(harness.take_error(), KeyError::NotSent);
    let stored = harness.encode_entry(1);
    harness.queue.push_request(compute_digest(1), stored, 2 * DEADLINE, 1, harness.now);
    harness.poll_queue();
    harness.queue.handle_lookup_end(1, false, harness.now);
    harness.answer_unanimously(LookupKind::Minimal, 10, None);
    assert!(harness.entries.is_empty());
    assert_eq!(harness.take_error(), KeyError::EarlierEntryFailed);
}
