//! Two writers share a stream with a third, and nodes reorder, replay, refuse and withhold at will.

use bytes::Bytes;
use nuvale_types::fixtures::derive_member_key;
use nuvale_types::{LedgerId, MemberId, Salt, StreamId, StreamKey, SubmissionHeader};
use proptest::prelude::*;
use proptest::sample::Index;

use super::*;
use crate::SaltSource;

const STREAM: StreamKey = StreamKey { member_id: MemberId(0), stream_id: StreamId(0) };
const TIMEOUT: Duration = Duration::from_secs(10);
const GROUP_INTERVAL: Duration = Duration::from_millis(1);

/// Derives each submission's salt from the previous one.
struct TestSealer(Salt);

impl Sealer for TestSealer {
    fn seal_submission(&mut self, previous: StreamHead, payloads: &[&Bytes]) -> Submission {
        self.0 = self.0.derive_entry_salt(0);
        let header = SubmissionHeader { stream: STREAM, previous, salt: self.0 };
        Submission::sign(LedgerId::ZERO, header, payloads, &derive_member_key(STREAM.member_id))
            .unwrap()
    }
}

struct Writer {
    /// An entry's recipient is its index in `payloads`.
    machine: Machine<usize, ()>,
    sealer: TestSealer,
    payloads: Vec<Bytes>,
    transmissions: Vec<Transmission>,
}

struct World {
    has_fixed_sequences: bool,
    now: Timestamp,
    writers: [Writer; 2],
    /// The stream's committed entries.
    ledger: Vec<ProvedEntry<()>>,
}

impl World {
    fn new(has_fixed_sequences: bool) -> Self {
        let now = Timestamp::ZERO;
        let writers = [0, 1].map(|seed| {
            let (sealer, pacing) = (TestSealer(Salt([seed; 16])), Pacing::new(GROUP_INTERVAL, now));
            let machine = Machine::new(StreamHead::EMPTY, has_fixed_sequences, pacing);
            Writer { machine, sealer, payloads: Vec::new(), transmissions: Vec::new() }
        });
        Self { has_fixed_sequences, now, writers, ledger: Vec::new() }
    }

    /// With fixed sequences both writers append the same file, like a process and its successor.
    fn append_entries(&mut self, writer_index: usize, count: usize) {
        let writer = &mut self.writers[writer_index];
        let owner = if self.has_fixed_sequences { 0 } else { writer_index };
        for index in writer.payloads.len()..writer.payloads.len() + count {
            let payload = Bytes::from(format!("writer {owner} entry {index}"));
            writer.payloads.push(payload.clone());
            writer
                .machine
                .push_entries([QueuedEntry::new(payload, self.now + TIMEOUT, index)], self.now);
        }
    }

    fn poll_transmissions(&mut self, writer_index: usize) -> Vec<Transmission> {
        let writer = &mut self.writers[writer_index];
        let sent: Vec<_> =
            std::iter::from_fn(|| writer.machine.poll_transmission(self.now, &mut writer.sealer))
                .collect();
        writer.transmissions.extend(sent.clone());
        sent
    }

    fn get_head(&self) -> StreamHead {
        self.ledger.last().map_or(StreamHead::EMPTY, ProvedEntry::get_next_head)
    }

    /// Returns whether the submission continued the stream. Positions are sequences plus 100.
    fn execute_submission(&mut self, submission: &Submission) -> bool {
        let is_appended = submission.header().previous == self.get_head();
        let entries = submission.iter_entries().filter(|_| is_appended);
        self.ledger.extend(entries.map(|entry| ProvedEntry {
            position: Position(entry.sequence + 100),
            sequence: entry.sequence,
            leaf_hash: entry.compute_leaf_hash(),
            payload: entry.payload,
            salt: SaltSource::Entry(entry.salt),
            proof: (),
        }));
        is_appended
    }

    fn commit_conflicting_entry(&mut self) {
        let payload = Bytes::from("third writer");
        self.execute_submission(
            &TestSealer(Salt([9; 16])).seal_submission(self.get_head(), &[&payload]),
        );
    }

    fn acknowledge_if_committed(&mut self, writer_index: usize, submission: &Submission) {
        if let Some(first) = self.ledger.get(submission.first_sequence() as usize)
            && first.leaf_hash == submission.leaf_hashes()[0]
        {
            let machine = &mut self.writers[writer_index].machine;
            machine.handle_appended(submission, first.position, ());
        }
    }

    /// Answers from a node that admits only to the first `length` entries.
    fn answer_query(&mut self, writer_index: usize, length: usize) {
        let machine = &mut self.writers[writer_index].machine;
        let Some(query) = machine.get_query(self.now) else { return };
        let from = match query {
            StreamQuery::Range { from_sequence, .. } => from_sequence as usize,
            StreamQuery::LastEntry => length.saturating_sub(1),
        };
        machine.handle_page(query, self.ledger[from.min(length)..length].to_vec());
    }

    fn apply_step(&mut self, writer_index: usize, step: Step) {
        let transmissions = &self.writers[writer_index].transmissions;
        let select = |age: usize| transmissions.iter().rev().nth(age).cloned();
        match step {
            Step::Append(count) => self.append_entries(writer_index, count),
            Step::Send => drop(self.poll_transmissions(writer_index)),
            Step::Execute(age) => {
                select(age).map(|sent| self.execute_submission(&sent.submission));
            }
            Step::Acknowledge(age) => {
                let Some(sent) = select(age) else { return };
                self.acknowledge_if_committed(writer_index, &sent.submission);
            }
            Step::Refuse(age, reason) => {
                let Some(sent) = select(age) else { return };
                let machine = &mut self.writers[writer_index].machine;
                machine.handle_refusal(&sent, reason, Duration::ZERO, self.now);
            }
            Step::AnswerQuery(length) => {
                self.answer_query(writer_index, length.index(self.ledger.len() + 1));
            }
            Step::FailOver => self.writers[writer_index].machine.handle_new_call(self.now),
            Step::CommitConflictingEntry => self.commit_conflicting_entry(),
            Step::Wait(duration) => {
                self.now += duration;
                self.writers[writer_index].machine.handle_timeout(self.now);
            }
        }
    }

    /// Connects the writer to an honest node until every entry has its outcome, with no timeout.
    fn run_honest_node(&mut self, writer_index: usize) {
        self.writers[writer_index].machine.handle_new_call(self.now);
        for _ in 0..20 {
            self.now += Duration::from_secs(1);
            self.answer_query(writer_index, self.ledger.len());
            for sent in self.poll_transmissions(writer_index) {
                let is_used = sent.submission.first_sequence() < self.ledger.len() as u64;
                let reason =
                    if is_used { RefusalReason::SequenceUsed } else { RefusalReason::OutOfOrder };
                if self.execute_submission(&sent.submission) {
                    self.acknowledge_if_committed(writer_index, &sent.submission);
                } else {
                    let machine = &mut self.writers[writer_index].machine;
                    machine.handle_refusal(&sent, reason, Duration::ZERO, self.now);
                }
            }
        }
        let machine = &self.writers[writer_index].machine;
        assert_eq!(machine.get_deadline(), None, "an entry has no outcome");
    }

    /// A faulty node proposes every submission that was ever sent.
    fn replay_all_submissions(&mut self) {
        let all: Vec<_> =
            self.writers.iter().flat_map(|writer| writer.transmissions.clone()).collect();
        while all.iter().any(|sent| self.execute_submission(&sent.submission)) {}
    }

    fn check_outcomes(&self, writer: &Writer) {
        let outcomes = &writer.machine.outcomes;
        assert!(outcomes.iter().map(|(index, _)| *index).eq(0..writer.payloads.len()));
        let is_own = |entry: &&ProvedEntry<()>| {
            let mut submissions = writer.transmissions.iter().map(|sent| &sent.submission);
            submissions.any(|submission| submission.leaf_hashes().contains(&entry.leaf_hash))
        };
        let get_index = |entry: &ProvedEntry<()>| {
            writer.payloads.iter().position(|payload| *payload == entry.payload).unwrap()
        };
        let appended: Vec<_> = self.ledger.iter().filter(is_own).map(get_index).collect();
        assert!(appended.is_sorted_by(|left, right| left < right), "not once and in order");

        for (index, result) in outcomes {
            match result {
                Ok(entry) => {
                    let stored = &self.ledger[entry.sequence as usize];
                    assert_eq!(
                        (entry.position, entry.leaf_hash),
                        (stored.position, stored.leaf_hash)
                    );
                    assert_eq!(stored.payload, writer.payloads[*index]);
                    assert!(!self.has_fixed_sequences || entry.sequence == *index as u64);
                }
                Err(EntryError::Unknown) => {}
                Err(rejection) => {
                    assert!(!appended.contains(index), "entry {index} is rejected and appended");
                    if matches!(rejection, EntryError::SequenceConflict { .. }) {
                        assert_ne!(self.ledger[*index].payload, writer.payloads[*index]);
                    }
                }
            }
        }
    }
}

/// A `usize` counts transmissions back from the writer's newest.
#[derive(Clone, Copy, Debug)]
enum Step {
    Append(usize),
    Send,
    Execute(usize),
    Acknowledge(usize),
    Refuse(usize, RefusalReason),
    AnswerQuery(Index),
    FailOver,
    CommitConflictingEntry,
    Wait(Duration),
}

fn generate_step() -> impl Strategy<Value = Step> {
    use RefusalReason::{OutOfOrder, Overloaded, Retry, SequenceUsed};
    let reasons =
        prop::sample::select(vec![SequenceUsed, SequenceUsed, OutOfOrder, Overloaded, Retry]);
    prop_oneof![
        8 => (1..4usize).prop_map(Step::Append),
        12 => Just(Step::Send),
        12 => (0..4usize).prop_map(Step::Execute),
        6 => (0..4usize).prop_map(Step::Acknowledge),
        6 => (0..3usize, reasons).prop_map(|(age, reason)| Step::Refuse(age, reason)),
        10 => any::<Index>().prop_map(Step::AnswerQuery),
        2 => Just(Step::FailOver),
        1 => Just(Step::CommitConflictingEntry),
        8 => (1..300u64).prop_map(|ms| Step::Wait(Duration::from_millis(ms))),
        2 => (3..8u64).prop_map(|seconds| Step::Wait(Duration::from_secs(seconds))),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn entries_are_appended_once_and_in_order(
        has_fixed_sequences: bool,
        steps in prop::collection::vec((0..2usize, generate_step()), 0..200),
    ) {
        let mut world = World::new(has_fixed_sequences);
        for (writer_index, step) in steps {
            world.apply_step(writer_index, step);
        }
        world.replay_all_submissions();
        for writer_index in 0..2 {
            world.append_entries(writer_index, 1);
            world.run_honest_node(writer_index);
            let outcomes = &world.writers[writer_index].machine.outcomes;
            let has_gap = has_fixed_sequences
                && world.writers[writer_index].machine.rejection.is_some();
            prop_assert!(has_gap || outcomes.last().unwrap().1.is_ok(), "the writer is unusable");
        }
        world.replay_all_submissions();
        for writer in &world.writers {
            world.check_outcomes(writer);
        }
    }
}

fn get_entry_counts(transmissions: &[Transmission]) -> Vec<u64> {
    transmissions.iter().map(|sent| sent.submission.entry_count()).collect()
}

#[test]
fn short_burst_is_sent_at_once_and_followers_are_grouped() {
    let mut world = World::new(false);
    for _ in 0..8 {
        world.append_entries(0, 1);
        assert_eq!(get_entry_counts(&world.poll_transmissions(0)), [1]);
    }

    world.append_entries(0, MAX_SUBMISSION_ENTRIES + 5);
    assert!(world.poll_transmissions(0).is_empty());
    world.now += GROUP_INTERVAL;
    assert_eq!(get_entry_counts(&world.poll_transmissions(0)), [MAX_SUBMISSION_ENTRIES as u64, 5]);
}

#[test]
fn caller_that_awaits_each_receipt_never_waits() {
    let mut world = World::new(false);
    world.writers[0].machine.pacing.suggested_interval = Duration::from_millis(4);
    for _ in 0..3 {
        world.append_entries(0, 1);
        let [sent] = world.poll_transmissions(0).try_into().expect("the entry is sent at once");
        assert!(world.execute_submission(&sent.submission));
        world.acknowledge_if_committed(0, &sent.submission);
    }
}

#[test]
fn busy_writer_counts_the_suggested_interval_from_the_first_entry_of_a_group() {
    let (mut world, interval) = (World::new(false), Duration::from_millis(4));
    world.writers[0].machine.pacing.suggested_interval = interval;
    world.append_entries(0, 1);
    world.poll_transmissions(0);
    world.now += 10 * interval;
    world.append_entries(0, 1);
    assert_eq!(world.writers[0].machine.get_wake_time(), Some(world.now + interval));
}

#[test]
fn overload_delays_the_unchanged_submission() {
    let mut world = World::new(false);
    world.append_entries(0, 3);
    let sent = world.poll_transmissions(0).remove(0);
    let retry_after = Duration::from_millis(50);
    let machine = &mut world.writers[0].machine;
    machine.handle_refusal(&sent, RefusalReason::Overloaded, retry_after, world.now);
    assert!(world.poll_transmissions(0).is_empty());
    world.now += retry_after;
    assert_eq!(world.poll_transmissions(0)[0].submission, sent.submission);
}

#[test]
fn a_range_query_is_limited_to_the_queued_entries() {
    for (queued_count, max_count) in [(1, 16), (100, 100), (20_000, 16_384)] {
        let mut world = World::new(true);
        world.append_entries(0, queued_count);
        let query = world.writers[0].machine.get_range_query();
        assert_eq!(query, StreamQuery::Range { from_sequence: 0, max_count });
    }
}

#[test]
fn a_submission_that_a_page_proves_in_part_is_not_resent() {
    let mut world = World::new(false);
    world.append_entries(0, 3);
    let transmission = world.poll_transmissions(0).remove(0);
    assert!(world.execute_submission(&transmission.submission));
    let (machine, now) = (&mut world.writers[0].machine, world.now);
    machine.handle_refusal(&transmission, RefusalReason::SequenceUsed, Duration::ZERO, now);
    for entry in &world.ledger[..2] {
        machine.handle_page(machine.get_query(now).unwrap(), vec![entry.clone()]);
        assert!(machine.copy_transmissions(now, now).is_empty());
    }
    assert!(world.poll_transmissions(0).is_empty());
}

#[test]
fn a_late_copy_of_a_page_does_not_end_a_repeat() {
    let mut world = World::new(true);
    for writer_index in 0..2 {
        world.append_entries(writer_index, 3);
    }
    world.answer_query(0, 0);
    let original = world.poll_transmissions(0).remove(0);
    assert!(world.execute_submission(&original.submission));
    let (machine, now) = (&mut world.writers[1].machine, world.now);
    let query = machine.get_query(now).unwrap();
    for _ in 0..2 {
        machine.handle_page(query, world.ledger[..1].to_vec());
        assert!(matches!(
            machine.get_query(now),
            Some(StreamQuery::Range { from_sequence: 1, .. })
        ));
    }
}
