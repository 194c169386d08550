//! I6: what an origin does with keyed submissions.

use RefusalReason::{KeyConflict, Retry, WrongEpoch};
use nuvale_types::fixtures::{build_keyed_committee, encode_keyed_entry, sign_keyed_submission};
use nuvale_types::limits::{MAX_BATCH_KEYS, MAX_SUBMISSION_ENTRIES};
use nuvale_types::{FormatVersion, KeyedStreams};

use super::*;

fn get_keyed_stream(member_id: u32, index: u32) -> StreamKey {
    let stream_id = KeyedStreams::DEFAULT.get_stream_id(index);
    StreamKey { member_id: MemberId(member_id), stream_id }
}

/// `first_key`, and further keys that no other call with another `prefix` gives.
fn list_keys(first_key: &str, prefix: &str, count: usize) -> Vec<String> {
    let further = (1..count).map(|index| format!("{prefix} {index}"));
    std::iter::once(first_key.into()).chain(further).collect()
}

impl World {
    /// Members 0 and 1 have each committed the key `used`, at positions 0 and 1.
    fn start_with_used_keys() -> Self {
        let mut world = Self::from_committee(build_keyed_committee(4, 10, 1 << 20));
        for member_id in 0..2 {
            let stream = get_keyed_stream(member_id, 99);
            world.commit_through_other_node(&world.chain.sign_next_keys(stream, 0, &["used"]));
        }
        world
    }

    /// Sends consecutive submissions with the read size 0.
    fn send_chain(&mut self, stream: StreamKey, key_lists: &[Vec<String>]) -> Vec<Submission> {
        let mut head = self.chain.state.streams().get_head(stream);
        let send = |keys: &Vec<String>| {
            let submission =
                sign_keyed_submission(self.chain.state.committee(), stream, head, 0, keys);
            head = submission.get_next_head();
            self.send_submission(&submission);
            submission
        };
        key_lists.iter().map(send).collect()
    }

    fn get_charge(&self, member_id: u32) -> usize {
        self.ingress.skips.find_balance(MemberId(member_id), self.now).unwrap_or(0)
    }
}

#[test]
fn a_listed_submission_is_refused_once_with_its_successors() {
    let mut world = World::start_with_used_keys();
    let key_lists = ["used", "a", "b"].map(|key| vec![key.into()]);
    world.send_chain(get_keyed_stream(0, 0), &key_lists);
    world.send_next(1, 1000);
    let batches = world.take_batches();
    world.commit_batches(batches);
    assert_eq!(world.take_refusals(), [KeyConflict; 3]);
    assert_eq!(world.take_batches(), []);
    assert_eq!(world.get_charge(0), 0);
}

#[test]
fn a_member_is_never_refused_for_the_conflicts_of_its_redundant_writers() {
    let mut world = World::start_with_used_keys();
    let key_padding = "x".repeat(240);
    // Each round skips 7 copies of 100 kB, and the skip allowance is 8 MiB.
    for round in 0..20 {
        let keys = Vec::from_iter((0..200).map(|index| format!("{round} {index} {key_padding}")));
        for stream_index in 0..8 {
            world.send_chain(get_keyed_stream(0, stream_index), std::slice::from_ref(&keys));
            let batches = world.take_batches();
            world.commit_batches(batches);
        }
        assert_eq!(world.take_refusals(), [KeyConflict; 7], "round {round}");
    }
}

#[test]
fn a_retry_with_the_same_leaves_does_not_inherit_the_refusal() {
    let (mut world, stream) = (World::start_with_used_keys(), get_keyed_stream(0, 0));
    let outdated = world.send_chain(stream, &[vec!["used".into()]]).remove(0);
    let outdated_batches = world.take_batches();
    // The copy of a hedge commits first.
    world.commit_through_other_node(&outdated);
    assert_eq!(world.take_refusals(), [KeyConflict]);

    let retry = world.chain.sign_next_keys(stream, 2, &["used"]);
    assert_eq!(retry.get_next_head(), outdated.get_next_head());
    world.send_submission(&retry);
    let batches = world.take_batches();
    world.discard_batch(&outdated_batches[0]);
    world.commit_batches([outdated_batches, batches].concat());
    assert_eq!(world.outcomes, [(world.calls[0].0, Outcome::Appended(2..3))]);
}

#[test]
fn one_members_conflicts_make_no_batch_of_another_member_useless() {
    for is_plain_first in [false, true] {
        let mut world = World::start_with_used_keys();
        is_plain_first.then(|| world.send_next(2, 1));
        world.send_chain(
            get_keyed_stream(0, 0),
            &[list_keys("used", "a", 1), list_keys("b", "b", 500)],
        );
        world.send_chain(get_keyed_stream(1, 0), &[list_keys("used", "a", 50)]);
        let expected = world.send_next(3, 1);
        let batches = world.take_batches();
        assert_eq!(batches.len(), 3);
        let plain = batches.iter().find(|batch| batch.submissions().contains(&expected)).unwrap();
        assert!(plain.submissions().iter().all(|it| it.read_version().is_none()));
        assert_eq!(
            batches.iter().flat_map(|it| it.submissions()).count(),
            4 + usize::from(is_plain_first)
        );
    }
}

#[test]
fn a_discard_removes_the_conflicting_members_and_charges_nobody() {
    let mut world = World::start_with_used_keys();
    for member_id in 0..2 {
        world.send_chain(get_keyed_stream(member_id, 0), &[list_keys("used", "a", 50)]);
    }
    world.send_chain(get_keyed_stream(0, 1), &[vec!["new".into()]]);
    let innocent = world.send_next(2, 1);
    let batch = world.take_batches().remove(0);
    assert_eq!(batch.submissions().len(), 4);
    world.discard_batch(&batch);
    assert_eq!(world.take_refusals(), [KeyConflict, Retry, KeyConflict]);
    assert_eq!(world.take_batches()[0].submissions(), [innocent]);
    assert_eq!([0, 1, 2].map(|member_id| world.get_charge(member_id)), [0; 3]);
}

#[test]
fn two_members_conflicts_make_only_one_batch_of_another_member_useless() {
    let mut world = World::start_with_used_keys();
    for round in 0..3 {
        for member_id in 0..2 {
            world.send_chain(get_keyed_stream(member_id, round), &[list_keys("used", "a", 50)]);
        }
        let innocent = world.send_chain(get_keyed_stream(2, 0), &[vec![round.to_string()]]);
        let mut batches = world.take_batches();
        assert_eq!(batches[0].submissions().contains(&innocent[0]), round == 0);
        world.discard_batch(&batches.remove(0));
        batches.extend(world.take_batches());
        assert_eq!(batches[0].submissions(), innocent);
        world.commit_batches(batches);
    }
}

#[test]
fn a_conflict_within_a_discarded_batch_is_no_key_conflict_yet() {
    let mut world = World::start_with_used_keys();
    let first = world.send_chain(get_keyed_stream(0, 0), &[list_keys("new", "a", 1)]);
    world.send_chain(get_keyed_stream(0, 1), &[list_keys("new", "a", 50)]);
    let batch = world.take_batches().remove(0);
    world.discard_batch(&batch);
    assert_eq!(world.take_refusals(), [Retry]);
    assert_eq!(world.take_batches()[0].submissions(), first);
}

#[test]
fn a_key_without_a_read_version_of_the_epoch_is_refused_without_a_charge() {
    let (mut world, stream) = (World::start_with_used_keys(), get_keyed_stream(0, 0));
    let outdated = world.chain.sign_next_keys(stream, 2, &["a"]);
    let commit = world.chain.commit_epoch_end();
    world.ingress.set_committee(world.chain.state.committee().clone());
    world.ingress.handle_commit(&commit, world.now);
    world.send_submission(&outdated);
    let stream = StreamKey { stream_id: nuvale_types::envelope::KEYED_STREAM_ID, ..stream };
    let entry = encode_keyed_entry(world.chain.state.committee(), "a");
    world.send_submission(&world.chain.sign_next_submission(stream, &[entry]));
    assert_eq!(world.take_batches(), []);
    assert_eq!((world.take_refusals(), world.get_charge(0)), (vec![WrongEpoch; 2], 0));
}

#[test]
fn a_batch_stays_within_the_key_limit() {
    let mut world = World::start_with_used_keys();
    for member_id in 0..5 {
        let keys = list_keys("new", "", MAX_SUBMISSION_ENTRIES);
        let keys = Vec::from_iter(keys.iter().map(|key| key.trim().to_owned()));
        world.send_chain(get_keyed_stream(member_id, 0), &[keys]);
    }
    let count_keys = |batch: &Arc<Batch>| -> usize {
        batch.submissions().iter().map(|it| it.key_digests().len()).sum()
    };
    let counts = Vec::from_iter(world.take_batches().iter().map(count_keys));
    assert_eq!(counts, [MAX_BATCH_KEYS, MAX_SUBMISSION_ENTRIES]);
}

#[test]
fn a_member_at_its_stream_limit_starts_a_keyed_stream() {
    let mut configuration = build_keyed_committee(4, 10, 8).configuration().clone();
    configuration.limits.max_streams_per_member = 1;
    let mut world = World::from_committee(Committee::from_genesis(configuration).unwrap());
    for index in 0..3 {
        match index {
            1 => drop(world.send_next(0, 1)),
            _ => drop(world.send_chain(get_keyed_stream(0, index), &[vec![index.to_string()]])),
        }
        let batches = world.take_batches();
        world.commit_batches(batches);
    }
    assert_eq!((world.take_refusals(), world.chain.state.tip().checkpoint.size), (vec![], 3));
}

#[test]
fn before_the_activation_only_an_existing_stream_may_use_a_keyed_stream_id() {
    let committee = nuvale_types::fixtures::build_committee_with_version(4, 10, FormatVersion::V2);
    let mut world = World::from_committee(committee);
    let existing = world.chain.sign_next_submission(get_keyed_stream(0, 0), &["first"]);
    world.commit_through_other_node(&existing);
    let first_id = KeyedStreams::DEFAULT.first_stream_id.0;
    let cases = [
        (existing.stream().stream_id.0, vec![]),
        (first_id - 1, vec![]),
        (u32::MAX, vec![]),
        (first_id, vec![RefusalReason::Invalid]),
        (u32::MAX - 2, vec![RefusalReason::Invalid]),
    ];
    for (stream_id, expected) in cases {
        let stream = StreamKey { member_id: MemberId(0), stream_id: StreamId(stream_id) };
        world.send_submission(&world.chain.sign_next_submission(stream, &["entry"]));
        world.collect_answers();
        assert_eq!(world.take_refusals(), expected, "stream {stream_id}");
    }
}
