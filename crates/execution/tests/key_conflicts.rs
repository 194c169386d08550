//! I3, I4: the window and its tables give the verdicts of a scan of the whole chain.

use std::collections::BTreeSet;
use std::sync::Arc;

use nuvale_execution::fixtures::{Branch, ChainBuilder};
use nuvale_execution::*;
use nuvale_types::envelope::KeyDigest;
use nuvale_types::fixtures::*;
use nuvale_types::*;
use proptest::prelude::*;

fn get_keyed_stream(member_id: u32, index: u32) -> StreamKey {
    let stream_id = KeyedStreams::DEFAULT.get_stream_id(index);
    StreamKey { member_id: MemberId(member_id), stream_id }
}

/// Applies I3 as it is written, to every key of the epoch.
#[derive(Clone, Default)]
struct Scan {
    keys: Vec<(MemberId, KeyDigest, u64)>,
    /// The ledger's size at the start of each generation but the first.
    generation_starts: Vec<u64>,
    size: u64,
}

impl Scan {
    fn is_skipped(&self, submission: &Submission) -> bool {
        let Some(ReadVersion { size, .. }) = submission.read_version() else { return false };
        let window_start = self.generation_starts.iter().nth_back(1).copied().unwrap_or(0);
        self.keys.iter().any(|(member_id, digest, position)| {
            (*member_id == submission.stream().member_id && *position >= size)
                && (size < window_start || submission.key_digests().contains(digest))
        })
    }

    fn append_submission(&mut self, submission: &Submission) {
        let digests = submission.key_digests().iter().zip(self.size..);
        self.keys
            .extend(digests.map(|(it, position)| (submission.stream().member_id, *it, position)));
        self.size += submission.entry_count();
    }

    fn end_block(&mut self, generation_length: u32) {
        let start = self.generation_starts.last().copied().unwrap_or(0);
        if self.keys.iter().filter(|key| key.2 >= start).count() >= generation_length as usize {
            self.generation_starts.push(self.size);
        }
    }
}

/// A member, its keys (none for a plain entry), and how far the read size is behind. A negative lag is a lie.
type Request = (u32, BTreeSet<u8>, i64);

#[derive(Clone, Debug)]
struct BlockPlan {
    /// How many uncommitted blocks a fork replaces.
    fork_depth: usize,
    /// Each with whether the leader adds it.
    batches: Vec<(Vec<Request>, bool)>,
    commit_count: usize,
    is_restart: bool,
}

fn generate_block() -> impl Strategy<Value = BlockPlan> {
    let request = (0..3_u32, prop::collection::btree_set(0..12_u8, 0..4), -6..30_i64);
    let batch = (prop::collection::vec(request, 1..4), prop::bool::weighted(0.75));
    let fork_depth = prop_oneof![4 => Just(0), 1 => 1..3_usize];
    (fork_depth, prop::collection::vec(batch, 0..4), 0..3_usize, prop::bool::weighted(0.1))
        .prop_map(|(fork_depth, batches, commit_count, is_restart)| BlockPlan {
            fork_depth,
            batches,
            commit_count,
            is_restart,
        })
}

/// The ledger after a block, as the test expects it.
#[derive(Clone, Default)]
struct Expected {
    scan: Scan,
    heads: std::collections::BTreeMap<StreamKey, StreamHead>,
}

impl Expected {
    /// Signs `request` on its stream's head, and returns whether it is skipped.
    fn add_request(&mut self, committee: &Committee, request: &Request) -> (Submission, bool) {
        let (member_id, keys, lag) = request;
        let mut stream = get_keyed_stream(*member_id, 0);
        stream.stream_id.0 *= u32::from(!keys.is_empty());
        let head = self.heads.entry(stream).or_insert(StreamHead::EMPTY);
        let keys = Vec::from_iter(keys.iter().map(u8::to_string));
        let read_size = self.scan.size.saturating_add_signed(-lag);
        let submission = match keys.is_empty() {
            true => sign_submission(committee, stream, *head, &["plain"]),
            false => sign_keyed_submission(committee, stream, *head, read_size, &keys),
        };
        let is_skipped = self.scan.is_skipped(&submission);
        if !is_skipped {
            *head = submission.get_next_head();
            self.scan.append_submission(&submission);
        }
        (submission, is_skipped)
    }
}

proptest! {
    #[test]
    fn verdicts_equal_a_scan_of_the_chain_whatever_is_committed(
        generation_length in 1..8_u32,
        plans in prop::collection::vec(generate_block(), 1..20),
    ) {
        let committee = build_keyed_committee(4, 3, generation_length);
        let mut chain = ChainBuilder::new(committee.clone());
        let mut table = KeyTable::from_state(&chain.state).unwrap();
        let mut committed = Expected::default();
        let mut uncommitted: Vec<(Vec<Arc<Batch>>, Execution, Expected)> = Vec::new();
        for plan in plans {
            uncommitted.truncate(uncommitted.len().saturating_sub(plan.fork_depth));
            let mut expected = uncommitted.last().map_or(&committed, |it| &it.2).clone();
            let ancestors = Vec::from_iter(uncommitted.iter().rev().map(|it| &it.1));
            let mut builder = chain.state.start_block(&ancestors, SkipRule::Checked(&table));
            let (mut batches, mut skips) = (Vec::new(), Vec::new());
            for (requests, is_added) in &plan.batches {
                let mut next = expected.clone();
                let (submissions, batch_skips): (Vec<_>, Vec<_>) =
                    requests.iter().map(|request| next.add_request(&committee, request)).unzip();
                let batch = chain.build_batch(submissions, Vec::new());
                builder.try_add_batch(&batch, |_, _| *is_added);
                if *is_added {
                    batches.push(batch);
                    skips.extend(batch_skips);
                    expected = next;
                }
            }
            expected.scan.end_block(generation_length);
            let execution = builder.finish();
            let skip_list = SkipList::from_iter((0..skips.len()).filter(|index| skips[*index]));
            prop_assert_eq!(&execution.skipped_submissions, &skip_list);
            prop_assert_eq!(execution.checkpoint.size, expected.scan.size);
            let listed = chain.state.execute(&ancestors, &batches, &skip_list);
            prop_assert_eq!(listed.checkpoint, execution.checkpoint);
            uncommitted.push((batches, if plan.is_restart { listed } else { execution }, expected));

            for (batches, execution, expected) in
                uncommitted.drain(..plan.commit_count.min(uncommitted.len()))
            {
                chain.commit_execution(batches, execution);
                committed = expected;
            }
            table.update(&chain.state);
            if plan.is_restart {
                chain.state = CommittedState::decode(committee.clone(), &chain.state.encode()).unwrap();
                table = KeyTable::from_state(&chain.state).unwrap();
            }
        }
    }
}

#[test]
fn every_key_of_both_generations_conflicts_across_chunks() {
    let (mut chain, stream) =
        (ChainBuilder::new(build_keyed_committee(4, 1, 9000)), get_keyed_stream(0, 0));
    let mut table = KeyTable::from_state(&chain.state).unwrap();
    for block_index in 0..8 {
        let keys = Vec::from_iter((3000 * block_index..).take(3000).map(|it: u64| it.to_string()));
        let submission = chain.sign_next_keys(stream, 3000 * block_index, &keys);
        chain.commit_batches(vec![chain.build_batch(vec![submission], Vec::new())]);
        table.update(&chain.state);
    }
    let generations = chain.state.key_window().unwrap().generations();
    assert_eq!(generations.map(|it| (it.start(), it.count_keys())), [(9000, 9000), (18_000, 6000)]);
    let is_skipped = |key: u64, read_size| {
        let submission = chain.sign_next_keys(stream, read_size, &[key.to_string()]);
        let batch = chain.build_batch(vec![submission], Vec::new());
        !chain.state.measure_batch(&batch, SkipRule::Checked(&table)).0.is_useful()
    };
    for position in [9000, 13_095, 13_096, 17_999, 18_000, 22_095, 22_096, 23_999] {
        assert!(
            is_skipped(position, position) && !is_skipped(position, position + 1),
            "{position}"
        );
    }
    assert!(is_skipped(99_999, 8999) && !is_skipped(99_999, 9000));
}

#[test]
fn a_table_refuses_an_omitted_skip_and_an_innocent_one() {
    let branch = Branch::new(build_keyed_committee(4, 1, 8));
    let (state, committee) = (&branch.state, branch.state.committee());
    let sign = |index, key| {
        sign_keyed_submission(committee, get_keyed_stream(0, index), StreamHead::EMPTY, 0, &[key])
    };
    let plain = sign_submission(committee, Branch::STREAM, StreamHead::EMPTY, &["plain"]);
    let submissions = vec![sign(0, "a"), sign(1, "a"), sign(2, "b"), plain];
    let table = KeyTable::from_state(state).unwrap();
    // The last two cases list a submission without keys, and one that the block does not have.
    for (indexes, is_exact, is_executable) in [
        (&[1][..], true, true),
        (&[], false, true),
        (&[0], false, true),
        (&[1, 2], false, true),
        (&[1, 3], false, false),
        (&[1, 4], false, false),
    ] {
        let skip_list = SkipList::from_iter(indexes.iter().copied());
        let forged = branch.add_listed_submissions(submissions.clone(), &skip_list);
        for (key_table, is_valid) in [(Some(&table), is_exact), (None, is_executable)] {
            let (uncommitted, find_committed) = (Vec::new(), &|_, _| None);
            let ancestry =
                Ancestry { state, uncommitted, find_committed, is_certified: false, key_table };
            let error = validate_block(&ancestry, forged.blocks[0].full_block.clone()).err();
            assert_eq!(error, (!is_valid).then_some(VerifyError::WrongSkipList), "{indexes:?}");
        }
    }
}

#[test]
fn keyed_streams_do_not_count_toward_the_limit_even_if_they_predate_the_activation() {
    let mut configuration = build_configuration(4, 1);
    (configuration.format_version, configuration.limits.max_streams_per_member) =
        (FormatVersion::V2, 1);
    let genesis = Committee::from_genesis(configuration.clone()).unwrap();
    let mut chain = ChainBuilder::new(genesis.clone());
    chain.commit_entries(get_keyed_stream(0, 0), &["numbered"]);
    configuration.format_version = FormatVersion::V3;
    let record = sign_configuration_record(&genesis, configuration);
    let records = vec![ControlRecord::Configuration(record.into())];
    chain.commit_batches(vec![chain.build_batch(Vec::new(), records)]);
    let decoded = CommittedState::decode(genesis, &chain.state.encode()).unwrap();
    for state in [decoded, chain.state.clone()] {
        let mut chain = ChainBuilder { state, ..chain.clone() };
        let keyed =
            |index: u32| chain.sign_next_keys(get_keyed_stream(0, index), 2, &[index.to_string()]);
        let numbered = |id| {
            chain.sign_next_submission(
                StreamKey { stream_id: StreamId(id), ..Branch::STREAM },
                &["a"],
            )
        };
        let submissions = vec![keyed(1), numbered(0), keyed(2), numbered(1)];
        let commit = chain.commit_batches(vec![chain.build_batch(submissions, Vec::new())]);
        let appended = commit.blocks[0].execution.appended.iter().map(|it| it.submission_index);
        assert_eq!(Vec::from_iter(appended), [0, 1, 2]);
        assert_eq!(chain.state.streams().get_stream_count(MemberId(0)), 1);
    }
}
