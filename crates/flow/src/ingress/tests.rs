//! One ingress, with a chain that commits what the test chooses.

mod keys;

use nuvale_execution::fixtures::ChainBuilder;
use nuvale_execution::{KeyTable, SkipRule};
use nuvale_types::fixtures::{build_committee, derive_member_key, sign_submission};
use nuvale_types::{Batch, Digest, StreamHead, StreamId, StreamKey, VerifiedBatch};

use super::*;

const NODE_ID: NodeId = NodeId(1);
const LARGE_BYTES: usize = 60 << 10;
const FIXED_CREDIT_BYTES: usize = 1 << 20;

struct World {
    now: Timestamp,
    chain: ChainBuilder,
    ingress: Ingress,
    /// By member ID, each with the head after its last submission, and whether it may be read.
    calls: Vec<(CallId, StreamHead, bool)>,
    outcomes: Vec<(CallId, Outcome)>,
}

fn get_stream(member_index: usize) -> StreamKey {
    StreamKey { member_id: MemberId(member_index as u32), stream_id: StreamId(0) }
}

fn count_bytes(batches: &[Arc<Batch>], member_index: usize) -> usize {
    let submissions = batches.iter().flat_map(|batch| batch.submissions());
    submissions
        .filter(|submission| submission.stream() == get_stream(member_index))
        .map(get_cost)
        .sum()
}

impl World {
    fn new() -> Self {
        Self::from_committee(build_committee(4, 10))
    }

    fn from_committee(committee: Committee) -> Self {
        let chain = ChainBuilder::new(committee);
        let mut ingress =
            Ingress::new(NODE_ID, chain.state.committee().clone(), StreamTable::default());
        let calls =
            (0..10).map(|id| (ingress.open_call(MemberId(id)), StreamHead::EMPTY, true)).collect();
        Self { now: Timestamp::from_secs(1), chain, ingress, calls, outcomes: Vec::new() }
    }

    fn sign_next(&mut self, member_index: usize, payload_bytes: usize) -> Submission {
        let (committee, head) = (self.chain.state.committee(), &mut self.calls[member_index].1);
        let submission =
            sign_submission(committee, get_stream(member_index), *head, &[vec![0; payload_bytes]]);
        *head = submission.get_next_head();
        submission
    }

    fn send_submission(&mut self, submission: &Submission) {
        let (call_id, _, may_read) = &mut self.calls[submission.stream().member_id.0 as usize];
        *may_read = self.ingress.handle_request(*call_id, [Ok(submission.clone())], self.now);
    }

    fn send_next(&mut self, member_index: usize, payload_bytes: usize) -> Submission {
        let submission = self.sign_next(member_index, payload_bytes);
        self.send_submission(&submission);
        submission
    }

    /// Sends large submissions until the call is no longer read.
    fn fill_call(&mut self, member_index: usize) {
        while self.calls[member_index].2 {
            self.send_next(member_index, LARGE_BYTES);
        }
    }

    fn take_batches(&mut self) -> Vec<Arc<Batch>> {
        let (committee, mut batches) = (self.chain.state.committee().clone(), Vec::new());
        self.ingress.advance(self.now);
        while let Some((submissions, _)) = self.ingress.poll_batch(self.now) {
            let results = Submission::verify_each(submissions, &committee);
            if let Some((nonce, verified)) = self.ingress.handle_verified(results, self.now) {
                let batch = VerifiedBatch::from_submissions(&committee, NODE_ID, nonce, verified);
                batches.push(batch.as_shared().clone());
            }
        }
        self.collect_answers();
        batches
    }

    fn collect_answers(&mut self) {
        while let Some((call_id, answers)) = self.ingress.poll_answers() {
            self.calls[call_id.0 as usize - 1].2 |= answers.may_read;
            self.outcomes
                .extend(answers.by_submission.into_iter().map(|(_, outcome)| (call_id, outcome)));
        }
    }

    fn commit_batches(&mut self, batches: Vec<Arc<Batch>>) {
        self.ingress.handle_commit(&self.chain.commit_batches(batches), self.now);
        self.collect_answers();
    }

    fn commit_through_other_node(&mut self, submission: &Submission) {
        self.commit_batches(vec![self.chain.build_batch(vec![submission.clone()], Vec::new())]);
    }

    fn discard_batch(&mut self, batch: &Arc<Batch>) {
        let table = KeyTable::from_state(&self.chain.state).unwrap();
        let (_, skips) = self.chain.state.measure_batch(batch, SkipRule::Checked(&table));
        let discarded =
            DiscardedBatch { batch: batch.clone(), key_skip_indexes: skips.key_indexes };
        self.ingress.handle_discard(&discarded, self.now);
        self.collect_answers();
    }

    fn take_refusals(&mut self) -> Vec<RefusalReason> {
        let get_reason = |(_, outcome)| match outcome {
            Outcome::Refused(refusal) => Some(refusal.reason),
            Outcome::Appended(_) => None,
        };
        self.outcomes.drain(..).filter_map(get_reason).collect()
    }

    /// Member 0 offers unlimited load to a cluster that commits `bytes_per_ms`, each batch at the
    /// earliest `base_latency` after its start. Returns the rate and the highest latency of the
    /// last tenth.
    fn run_saturated(
        &mut self,
        bytes_per_ms: usize,
        base_latency: Duration,
        duration_ms: usize,
    ) -> (usize, Duration) {
        let (mut in_flight, mut allowance) = (VecDeque::new(), 0);
        let (mut bytes, mut max_latency) = (0, Duration::ZERO);
        for step_index in (0..duration_ms).step_by(2) {
            self.now += Duration::from_millis(2);
            self.fill_call(0);
            in_flight.extend(self.take_batches());
            allowance = if in_flight.is_empty() { 0 } else { allowance + 2 * bytes_per_ms };
            while let Some(batch) = in_flight.pop_front_if(|batch| {
                batch.encoded().len() <= allowance
                    && self.now >= find_batch_time(batch).unwrap() + base_latency
            }) {
                allowance -= batch.encoded().len();
                if step_index >= duration_ms * 9 / 10 {
                    bytes += batch.encoded().len();
                    max_latency = max_latency.max(self.now - find_batch_time(&batch).unwrap());
                }
                self.commit_batches(vec![batch]);
            }
        }
        (bytes * 10 / duration_ms, max_latency)
    }
}

#[test]
fn outage_of_any_length_leaves_the_same_backlog_and_batches_nothing_twice() {
    let mut world = World::new();
    let first = world.send_next(0, LARGE_BYTES);
    let mut batches = Vec::new();
    for _ in 0..9 {
        world.fill_call(0);
        batches.extend(world.take_batches());
        world.now += Duration::from_secs(1);
    }
    assert_eq!(world.take_refusals(), []);
    world.now += Duration::from_secs(3600);
    batches.extend(world.take_batches());
    let queued_count = MAX_QUEUED_BYTES_PER_CALL.div_ceil(get_cost(&first));
    assert_eq!(world.take_refusals(), vec![RefusalReason::Overloaded; queued_count]);
    assert!(count_bytes(&batches, 0) <= FIXED_CREDIT_BYTES);

    world.send_submission(&first);
    assert_eq!(world.take_batches(), []);
    world.commit_batches(batches);
    assert_eq!(world.take_batches(), []);
    assert_eq!(world.take_refusals(), [RefusalReason::SequenceUsed]);
}

#[test]
fn small_member_passes_the_backlog_and_large_members_share_equally() {
    let mut world = World::new();
    // These use up the node's credit.
    (3..10).for_each(|member_index| world.fill_call(member_index));
    let first_batches = world.take_batches();
    for (member_index, count) in [(0, 100), (1, 50), (2, 1)] {
        let payload_bytes = if count == 1 { 500 } else { LARGE_BYTES };
        let submissions: Vec<_> =
            (0..count).map(|_| Ok(world.sign_next(member_index, payload_bytes))).collect();
        world.ingress.handle_request(world.calls[member_index].0, submissions, world.now);
    }
    world.commit_batches(first_batches);
    let batches = world.take_batches();
    assert_eq!(batches[0].submissions()[0].stream(), get_stream(2));
    assert!(count_bytes(&batches, 0).abs_diff(count_bytes(&batches, 1)) < 2 * LARGE_BYTES);
}

#[test]
fn small_submission_uses_the_credit_that_a_large_one_does_not_fit() {
    let mut world = World::new();
    world.fill_call(0);
    world.take_batches();
    let small = world.send_next(1, 500);
    world.now += Duration::from_millis(1);
    assert_eq!(world.take_batches()[0].submissions(), [small]);
}

#[test]
fn member_with_shorter_submissions_gets_its_share_of_a_commit() {
    let mut world = World::new();
    world.fill_call(0);
    let first_batches = world.take_batches();
    while world.calls[1].2 {
        world.send_next(1, LARGE_BYTES / 8);
    }
    world.commit_batches(first_batches);
    let batches = world.take_batches();
    assert!(4 * count_bytes(&batches, 1) > 3 * count_bytes(&batches, 0));
}

#[test]
fn credit_grows_to_fill_a_long_path() {
    let latency = Duration::from_millis(100);
    let (bytes_per_ms, _) = World::new().run_saturated(40_000, latency, 3000);
    assert!(bytes_per_ms > 3 * FIXED_CREDIT_BYTES / 100, "{bytes_per_ms} bytes per ms");
}

#[test]
fn latency_that_other_origins_cause_does_not_limit_a_steady_rate() {
    let (mut world, mut in_flight) = (World::new(), VecDeque::new());
    for step_index in 0..1500 {
        // From 5 ms to three times the target within a second.
        let latency = Duration::from_micros(5000 + 140 * step_index.min(500));
        world.now += Duration::from_millis(2);
        assert!(world.calls[0].2, "the call is not read at a latency of {latency:?}");
        world.send_next(0, LARGE_BYTES);
        in_flight.extend(world.take_batches());
        while let Some(batch) =
            in_flight.pop_front_if(|batch| world.now >= find_batch_time(batch).unwrap() + latency)
        {
            world.commit_batches(vec![batch]);
        }
    }
}

#[test]
fn lasting_overload_does_not_raise_the_target_latency() {
    let (bytes_per_ms, latency) =
        World::new().run_saturated(10_000, Duration::from_millis(2), 35_000);
    assert!(bytes_per_ms > 9000, "{bytes_per_ms} bytes per ms");
    // The fixed part alone takes 105 ms at this rate.
    assert!(latency < Duration::from_millis(200), "{latency:?}");
}

/// Member 0 queues long submissions, and then member 1 a short one. Returns whose is admitted first.
fn find_first_admitted_member(idle_duration: Duration, outage_duration: Duration) -> u32 {
    let mut world = World::new();
    world.now += idle_duration;
    let used_members = 3..10;
    used_members.for_each(|member_index| {
        let submissions =
            Vec::from_iter((0..10).map(|_| Ok(world.sign_next(member_index, LARGE_BYTES))));
        world.ingress.handle_request(world.calls[member_index].0, submissions, world.now);
    });
    let first_batches = world.take_batches();
    world.send_next(0, LARGE_BYTES);
    world.send_next(1, 500);
    world.now += outage_duration;
    world.commit_batches(first_batches);
    let mut member_ids = Vec::new();
    while let batches @ [_, ..] = world.take_batches().as_slice() {
        member_ids.extend(
            batches.iter().flat_map(|it| it.submissions()).map(|it| it.stream().member_id.0),
        );
        world.now += Duration::from_millis(100);
        world.commit_batches(batches.to_vec());
    }
    member_ids.into_iter().find(|id| *id < 2).unwrap()
}

#[test]
fn the_backlog_of_an_outage_is_admitted_in_the_order_of_arrival() {
    let cases = [(0, 1), (0, 5), (20, 1)].map(|it| [it.0, it.1].map(Duration::from_secs));
    assert_eq!(cases.map(|[idle, outage]| find_first_admitted_member(idle, outage)), [1, 0, 1]);
}

#[test]
fn successor_of_an_invalid_submission_enters_no_batch() {
    let mut world = World::new();
    let valid = world.sign_next(0, 1);
    let key = derive_member_key(MemberId(0));
    world.send_submission(&Submission::sign(Digest::ZERO, *valid.header(), &[[0]], &key).unwrap());
    world.send_next(0, 1);
    let other = world.send_next(1, 1);
    assert_eq!(world.take_batches()[0].submissions(), [other]);
    assert_eq!(world.take_refusals(), [RefusalReason::Invalid, RefusalReason::OutOfOrder]);
}

#[test]
fn stream_has_one_chain_which_a_competing_commit_ends() {
    let mut world = World::new();
    let competing = world.chain.sign_next_submission(get_stream(0), &["competing"]);
    world.send_next(0, 1);
    world.send_submission(&competing);
    assert_eq!(world.take_batches()[0].submissions().len(), 1);
    assert_eq!(world.take_refusals(), [RefusalReason::OutOfOrder]);

    world.send_next(0, 1);
    world.commit_through_other_node(&competing);
    assert_eq!(world.take_batches(), []);
    assert_eq!(world.take_refusals(), [RefusalReason::SequenceUsed, RefusalReason::OutOfOrder]);
}

#[test]
fn discarded_batch_returns_its_credit_and_what_can_still_commit_is_batched_again() {
    let mut world = World::new();
    let (duplicate, other) = (world.send_next(0, 1), world.send_next(1, 1));
    let discarded = world.take_batches().remove(0);
    let successor = world.send_next(1, 1);
    world.commit_through_other_node(&duplicate);
    world.discard_batch(&discarded);
    let batches = world.take_batches();
    let contents: Vec<_> = batches.iter().map(|batch| batch.submissions()).collect();
    assert_eq!(contents, [[other], [successor]]);
    assert_eq!(batches[0].header().nonce, discarded.header().nonce + 1);

    world.commit_batches([vec![discarded], batches].concat());
    assert_eq!(world.outcomes.len(), 3);
    assert_eq!(world.take_refusals(), []);
}

#[test]
fn forged_origin_and_nonce_return_no_credit() {
    let mut world = World::new();
    world.fill_call(0);
    let header = world.take_batches()[0].header().clone();
    let forged = Batch::new(header, vec![world.sign_next(1, 1)]);
    world.commit_batches(vec![Arc::new(forged)]);
    assert_eq!(world.take_batches(), []);
}

#[test]
fn member_whose_submissions_are_skipped_is_refused_alone() {
    let mut world = World::new();
    let mut skipped_bytes = 0;
    while !world.take_refusals().contains(&RefusalReason::Overloaded) {
        assert!(skipped_bytes < 9 << 20);
        world.calls[0].1 = world.chain.state.streams().get_head(get_stream(0));
        let competing = world.chain.sign_next_submission(get_stream(0), &["competing"]);
        world.send_next(0, LARGE_BYTES);
        let batches = world.take_batches();
        skipped_bytes += count_bytes(&batches, 0);
        world.commit_batches(
            [vec![world.chain.build_batch(vec![competing], Vec::new())], batches].concat(),
        );
    }
    let other = world.send_next(1, 1);
    assert_eq!(world.take_batches()[0].submissions(), [other]);
}

#[test]
fn batch_without_an_end_returns_its_credit_only_while_others_commit() {
    let mut world = World::new();
    world.send_next(0, 1);
    world.take_batches();
    for commit_count in 1..=100 {
        world.now += Duration::from_secs(60);
        world.commit_batches(Vec::new());
        assert_eq!(world.take_refusals().contains(&RefusalReason::Retry), commit_count == 100);
    }
}

#[test]
fn a_writer_that_stays_is_offered_every_ingress_node_while_one_role_keeps_changing() {
    let (mut world, mut suggested_ids) = (World::new(), std::collections::BTreeSet::new());
    for index in 0..12 {
        let ingress_ids = [0, 2, 3 + index % 2].map(NodeId).into();
        world.ingress.set_roles(&Roles { ingress_ids, ..Roles::from_leader(NodeId(5)) });
        world.now += Duration::from_millis(300);
        world.send_next(0, 1);
        let commit = world.chain.commit_batches(Vec::new());
        world.ingress.handle_commit(&commit, world.now);
        world.ingress.answers.entry(world.calls[0].0).or_default();
        suggested_ids.extend(world.ingress.poll_answers().unwrap().1.suggested_node);
    }
    assert_eq!(suggested_ids, [0, 2, 3, 4].map(NodeId).into());
}
