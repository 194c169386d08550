//! Execution appends each submission at most once, in stream order and within the limits.

use std::collections::BTreeMap;
use std::sync::Arc;

use nuvale_execution::Execution;
use nuvale_execution::fixtures::ChainBuilder;
use nuvale_types::fixtures::*;
use nuvale_types::merkle::{Frontier, verify_inclusion};
use nuvale_types::*;
use proptest::prelude::*;

const STREAM_LIMIT: usize = 2;

fn start_chain() -> ChainBuilder {
    let mut configuration = build_configuration(4, 2);
    configuration.limits.max_streams_per_member = STREAM_LIMIT as u32;
    ChainBuilder::new(Committee::from_genesis(configuration).unwrap())
}

/// Three consecutive submissions of two entries each, whose content is `payload`.
fn sign_stream(chain: &ChainBuilder, member: u32, stream: u32, payload: &str) -> [Submission; 3] {
    let stream = StreamKey { member_id: MemberId(member), stream_id: StreamId(stream) };
    let mut head = StreamHead::EMPTY;
    [(); 3].map(|()| {
        let submission = sign_submission(chain.state.committee(), stream, head, &[payload; 2]);
        head = submission.get_next_head();
        submission
    })
}

fn list_appended_indexes(chain: &ChainBuilder, submissions: &[&Submission]) -> Vec<usize> {
    let batch = chain.build_batch(submissions.iter().copied().cloned().collect(), Vec::new());
    let execution = chain.state.execute(&[], &[batch], SkipList::EMPTY);
    execution.appended.iter().map(|appended| appended.submission_index).collect()
}

#[test]
fn duplicates_gaps_and_diverging_submissions_are_skipped() {
    let chain = start_chain();
    let ([first, second, third], other) =
        (&sign_stream(&chain, 0, 0, "a"), &sign_stream(&chain, 0, 0, "b"));
    assert_eq!(list_appended_indexes(&chain, &[first, first, second, first, second]), [0, 2]);
    assert_eq!(list_appended_indexes(&chain, &[second, first, third, second, third]), [1, 3, 4]);
    assert_eq!(list_appended_indexes(&chain, &[first, &other[0], &other[1], second]), [0, 3]);
}

#[test]
fn the_stream_limit_applies_per_member_to_new_streams_only() {
    let chain = start_chain();
    let [first, second, excess] = [0, 1, 2].map(|stream| sign_stream(&chain, 0, stream, "a"));
    let other_member = sign_stream(&chain, 1, 2, "a");
    let submissions = [&first[0], &second[0], &excess[0], &other_member[0], &first[1]];
    assert_eq!(list_appended_indexes(&chain, &submissions), [0, 1, 3, 4]);
}

#[test]
fn a_configuration_record_is_the_last_leaf_of_its_epoch() {
    let mut chain = start_chain();
    let [first, second, _] = sign_stream(&chain, 0, 0, "a");
    let records = [5, 6].map(|node_count| {
        let configuration = build_configuration(node_count, 2);
        Arc::new(sign_configuration_record(chain.state.committee(), configuration))
    });
    let control_records = records.clone().map(ControlRecord::Configuration).to_vec();
    let late_batch = chain.build_batch(vec![second.clone()], control_records[1..].to_vec());
    let batches = vec![chain.build_batch(vec![first], control_records), late_batch];

    let sealed = chain.state.execute(&[], &batches, SkipList::EMPTY);
    let seal = sealed.seal.as_ref().unwrap();
    assert_eq!(
        (&seal.record, seal.position, sealed.checkpoint.size),
        (&records[0], Position(2), 3)
    );
    verify_inclusion(records[0].compute_leaf_hash(), 2, &seal.inclusion_proof, sealed.checkpoint)
        .unwrap();
    let child = chain.state.execute(&[&sealed], &batches[1..], SkipList::EMPTY);
    assert_eq!((child.checkpoint, child.seal.is_some()), (sealed.checkpoint, true));

    assert!(chain.commit_batches(batches).ends_epoch());
    assert_eq!(chain.state.committee().quorums().node_count, 5);
    assert_eq!(chain.state.tip(), chain.state.committee().genesis_block());
    // The member's signature does not cover the epoch, so the skipped submission is still valid.
    second.clone().verify(chain.state.committee()).unwrap();
    let commit = chain.commit_batches(vec![chain.build_batch(vec![second.clone()], Vec::new())]);
    assert_eq!(commit.blocks[0].iter_appended().collect::<Vec<_>>(), [(Position(3), &second)]);
}

/// The rule of execution, without blocks or uncommitted state.
#[derive(Default)]
struct ReferenceLedger {
    heads: BTreeMap<StreamKey, StreamHead>,
    frontier: Frontier,
}

impl ReferenceLedger {
    fn try_append(&mut self, submission: &Submission) -> Option<Position> {
        let stream = submission.stream();
        let stream_count =
            self.heads.keys().filter(|key| key.member_id == stream.member_id).count();
        let new_head = (stream_count < STREAM_LIMIT).then_some(&StreamHead::EMPTY);
        (self.heads.get(&stream).or(new_head) == Some(&submission.header().previous)).then(|| {
            let position = Position(self.frontier.size());
            self.heads.insert(stream, submission.get_next_head());
            self.frontier.push_leaves(submission.leaf_hashes());
            position
        })
    }
}

proptest! {
    #[test]
    fn results_do_not_depend_on_how_many_ancestors_are_committed(
        blocks in prop::collection::vec(prop::collection::vec((0..12_u32, 0..3_usize), 0..12), 1..8),
        committed_count in 0..8_usize,
    ) {
        let (mut chain, mut reference) = (start_chain(), ReferenceLedger::default());
        let sign = |id: u32| sign_stream(&chain, id % 2, id % 3, if id < 6 { "a" } else { "b" });
        let streams: Vec<_> = (0..12).map(sign).collect();
        let mut uncommitted: Vec<Execution> = Vec::new();
        for (block_index, choices) in blocks.iter().enumerate() {
            let submissions: Vec<_> =
                choices.iter().map(|(id, index)| streams[*id as usize][*index].clone()).collect();
            let expected: Vec<_> =
                submissions.iter().filter_map(|submission| reference.try_append(submission)).collect();
            let batches: Vec<_> =
                submissions.chunks(5).map(|chunk| chain.build_batch(chunk.to_vec(), Vec::new())).collect();
            let execution = chain.state.execute(&uncommitted.iter().rev().collect::<Vec<_>>(), &batches, SkipList::EMPTY);
            let positions: Vec<_> = execution.appended.iter().map(|appended| appended.first_position).collect();
            prop_assert_eq!(positions, expected);
            prop_assert_eq!(execution.checkpoint, reference.frontier.compute_checkpoint());
            if block_index < committed_count {
                chain.commit_batches(batches);
                prop_assert_eq!(&chain.state.streams().iter_heads().collect::<BTreeMap<_, _>>(), &reference.heads);
            } else {
                uncommitted.push(execution);
            }
        }
    }
}

#[test]
fn a_refused_batch_leaves_no_trace_in_the_block() {
    let mut chain = start_chain();
    let [first, second, third] = sign_stream(&chain, 0, 0, "kept");
    let [opener, ..] = sign_stream(&chain, 0, 1, "refused");
    let [other_opener, ..] = sign_stream(&chain, 0, 2, "kept");
    chain.commit_batches(vec![chain.build_batch(vec![first], Vec::new())]);
    let refused = chain.build_batch(vec![second.clone(), third, opener], Vec::new());
    let kept = chain.build_batch(vec![second, other_opener], Vec::new());

    let mut builder =
        chain.state.start_block(&[], nuvale_execution::SkipRule::Listed(SkipList::EMPTY));
    assert_eq!(builder.try_add_batch(&refused, |_, _| false).skipped_bytes, 0);
    assert_eq!(builder.try_add_batch(&kept, |_, _| true).skipped_bytes, 0);
    let (built, expected) = (builder.finish(), chain.state.execute(&[], &[kept], SkipList::EMPTY));
    assert_eq!((built.checkpoint, built.appended), (expected.checkpoint, expected.appended));
}
