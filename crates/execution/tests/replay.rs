//! Replay rebuilds the committed state from a log, with or without a snapshot.

use std::sync::Arc;

use nuvale_execution::fixtures::ChainBuilder;
use nuvale_execution::*;
use nuvale_types::fixtures::*;
use nuvale_types::*;

const STREAM: StreamKey = StreamKey { member_id: MemberId(0), stream_id: StreamId(0) };

fn start_chain() -> ChainBuilder {
    ChainBuilder::new(build_committee(7, 1))
}

fn commit_blocks(chain: &mut ChainBuilder, count: usize, payload: &str) -> Vec<Commit> {
    (0..count).map(|_| chain.commit_entries(STREAM, &[payload])).collect()
}

fn commit_epoch_change(chain: &mut ChainBuilder) -> Commit {
    let record = sign_configuration_record(chain.state.committee(), build_configuration(4, 1));
    let batch = chain.build_batch(Vec::new(), vec![ControlRecord::Configuration(record.into())]);
    chain.commit_batches(vec![batch])
}

fn log_block(commit: &Commit) -> LogRecord {
    LogRecord::Block(commit.blocks[0].full_block.clone())
}

fn log_certificate(commit: &Commit) -> LogRecord {
    LogRecord::Certificate(commit.certificate.as_shared().clone())
}

fn log_last_vote(commit: &Commit) -> LogRecord {
    let Block { header, proposal_signature, justification, .. } =
        Block::clone(&commit.blocks[0].full_block.block);
    LogRecord::LastVote(
        VoteProof { headers: vec![header], proposal_signature, justification }.into(),
    )
}

fn log_commits(commits: &[Commit]) -> Vec<LogRecord> {
    commits.iter().flat_map(|commit| [log_block(commit), log_certificate(commit)]).collect()
}

fn replay_from(state: CommittedState, records: &[LogRecord]) -> Result<Recovered, VerifyError> {
    let mut replay = Replay::new(state);
    records.iter().try_for_each(|record| replay.push_record(record.clone()).map(drop))?;
    Ok(replay.finish())
}

fn replay_log(records: &[LogRecord]) -> Result<Recovered, VerifyError> {
    replay_from(start_chain().state, records)
}

#[test]
fn justifications_alone_commit_all_but_one_block_per_round() {
    for (version, tip_index, path) in [(1, 2, CommitPath::TwoRounds), (2, 3, CommitPath::OneRound)]
    {
        let mut chain =
            ChainBuilder::new(build_committee_with_version(7, 1, FormatVersion(version)));
        let (genesis, commits) = (chain.state.clone(), commit_blocks(&mut chain, 5, "a"));
        let recovered =
            replay_from(genesis, &Vec::from_iter(commits.iter().map(log_block))).unwrap();
        assert_eq!(recovered.state.tip(), commits[tip_index].certificate.committed_block());
        assert_eq!(recovered.state.certificate().unwrap().path(), path);
        let uncommitted = commits[tip_index + 1..].iter().map(|it| it.blocks[0].full_block.clone());
        assert_eq!(recovered.uncommitted_blocks, Vec::from_iter(uncommitted));
    }
}

#[test]
fn a_certificate_selects_one_branch_of_a_fork() {
    // In format version 2, the justification of each branch's second block would commit its first.
    let mut chain = ChainBuilder::new(build_committee_with_version(7, 1, FormatVersion::V1));
    let genesis = chain.state.clone();
    let mut records = log_commits(&commit_blocks(&mut chain, 1, "shared"));
    let discarded = commit_blocks(&mut chain.clone(), 2, "discarded");
    let kept = commit_blocks(&mut chain, 2, "kept");
    records.extend([&discarded[0], &kept[0], &discarded[1], &kept[1]].map(log_block));
    records.extend([log_certificate(&kept[1]), log_certificate(&kept[0])]);
    let recovered = replay_from(genesis, &records).unwrap();
    assert_eq!(recovered.state.encode(), chain.state.encode());
    assert_eq!((recovered.recent_blocks.len(), recovered.uncommitted_blocks.len()), (5, 0));
}

#[test]
fn a_certificate_or_justification_selects_one_branch_of_a_fork_with_an_echo_round() {
    let mut chain = start_chain();
    let shared = log_commits(&commit_blocks(&mut chain, 1, "shared"));
    let discarded = log_block(&commit_blocks(&mut chain.clone(), 1, "discarded")[0]);
    let kept = commit_blocks(&mut chain, 1, "kept").remove(0);
    let child = commit_blocks(&mut chain.clone(), 1, "child").remove(0);
    for fork in [[discarded.clone(), log_block(&kept)], [log_block(&kept), discarded]] {
        for (last_record, uncommitted_count) in
            [(log_certificate(&kept), 0), (log_block(&child), 1)]
        {
            let recovered = replay_log(&[&shared[..], &fork, &[last_record]].concat()).unwrap();
            assert_eq!(recovered.state.tip(), chain.state.tip());
            assert_eq!(recovered.uncommitted_blocks.len(), uncommitted_count);
        }
    }
}

#[test]
fn an_inconsistent_log_is_an_error() {
    let [left, right] = ["a", "b"].map(|payload| commit_blocks(&mut start_chain(), 2, payload));
    let mut replaced_batches = FullBlock::clone(&left[0].blocks[0].full_block);
    replaced_batches.batches = right[0].blocks[0].full_block.batches.clone();
    let mut forged = Certificate::clone(&left[0].certificate);
    forged.votes[0].signature = forged.votes[1].signature;
    let cases = [
        (vec![log_block(&left[1]), log_certificate(&left[1])], "missing from the log"),
        ([log_commits(&left[..1]), log_commits(&right)].concat(), "does not extend"),
        (
            vec![LogRecord::Block(replaced_batches.into()), log_certificate(&left[0])],
            "do not match",
        ),
        (vec![log_block(&left[0]), LogRecord::Certificate(Arc::new(forged))], "signature"),
    ];
    for (records, expected) in cases {
        let message = replay_log(&records).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn every_snapshot_recovers_the_same_state_across_an_epoch_change() {
    let mut chain = start_chain();
    let mut commits = commit_blocks(&mut chain, 3, "old");
    commits.push(commit_epoch_change(&mut chain));
    commits.extend(commit_blocks(&mut chain, 2, "new"));
    let mut records = log_commits(&commits);
    records.insert(2, log_last_vote(&commits[0]));
    for record_count in 0..=records.len() {
        let snapshot = replay_log(&records[..record_count]).unwrap().state.encode();
        let state = CommittedState::decode(build_committee(7, 1), &snapshot).unwrap();
        let recovered = replay_from(state, &records).unwrap();
        assert_eq!(recovered.state.tip(), chain.state.tip());
        assert_eq!(recovered.state.streams().get_head(STREAM).next_sequence, 5);
        assert_eq!(recovered.state.epochs().proofs().len(), 1);
        assert_eq!(
            (recovered.recent_blocks.len(), recovered.last_votes.get_proofs().len()),
            (2, 0)
        );
    }
}

#[test]
fn records_of_an_epoch_without_its_proof_are_an_error() {
    let mut chain = start_chain();
    let sealing = commit_epoch_change(&mut chain);
    let records = [log_block(&sealing), log_block(&chain.commit_entries(STREAM, &["new"]))];
    assert_eq!(replay_log(&records).err(), Some(VerifyError::UnknownEpoch(Epoch(1))));
}

#[test]
fn the_last_vote_outlives_the_bounded_recent_blocks() {
    let commits = commit_blocks(&mut start_chain(), RECENT_BLOCK_COUNT as usize + 10, "a");
    let mut records = log_commits(&commits);
    records.insert(2, log_last_vote(&commits[0]));
    let recovered = replay_log(&records).unwrap();
    assert_eq!(recovered.recent_blocks[0].header.height, Height(10));
    assert_eq!(LogRecord::LastVote(recovered.last_votes.get_proofs()[0].clone()), records[2]);
}

#[test]
fn an_altered_snapshot_cannot_change_the_tip() {
    let (genesis, mut chain) = (build_committee(7, 1), start_chain());
    commit_epoch_change(&mut chain);
    commit_blocks(&mut chain, 2, "a");
    let snapshot = chain.state.encode();
    for offset in 0..snapshot.len() {
        assert!(CommittedState::decode(genesis.clone(), &snapshot[..offset]).is_err());
        let mut altered = snapshot.clone();
        altered[offset] ^= 0x81;
        // No certificate covers the stream heads. The snapshot file's checksum does.
        if let Ok(state) = CommittedState::decode(genesis.clone(), &altered) {
            assert_eq!(
                (state.tip(), state.frontier()),
                (chain.state.tip(), chain.state.frontier())
            );
        }
    }
}

#[test]
fn parts_of_any_length_give_the_state_of_a_serial_replay() {
    let mut chain = start_chain();
    let mut records: Vec<_> = commit_blocks(&mut chain, 4, "a").iter().map(log_block).collect();
    records.extend(commit_blocks(&mut chain.clone(), 1, "discarded").iter().map(log_block));
    for index in 0..12 {
        let commit =
            chain.commit_entries(StreamKey { stream_id: StreamId(index % 5), ..STREAM }, &["b"]);
        let repeated = chain.commit_batches(commit.blocks[0].full_block.batches.clone());
        records.extend([log_block(&commit), log_block(&repeated), log_last_vote(&commit)]);
    }
    // The skipped submission has the leaves of the appended one, and another previous hash.
    let head = chain.state.streams().get_head(STREAM);
    let submissions = [StreamHead { last_leaf_hash: Digest::ZERO, ..head }, head]
        .map(|head| sign_submission(chain.state.committee(), STREAM, head, &["d"; 11]));
    let batch = chain.build_batch(submissions.into(), Vec::new());
    records.push(log_block(&chain.commit_batches(vec![batch])));
    let other_stream = StreamKey { stream_id: StreamId(1), ..STREAM };
    records.extend((0..4).map(|_| log_block(&chain.commit_entries(other_stream, &["e"; 3]))));
    records.extend(log_commits(&[commit_epoch_change(&mut chain)]));
    records.extend(log_commits(&commit_blocks(&mut chain, 5, "c")));
    assert!(records.chunks(9).filter_map(Forecast::from_records).count() > 1);

    let describe = |replay: &Replay| {
        let Recovered { state, recent_blocks, uncommitted_blocks, last_votes, .. } =
            replay.clone().finish();
        (state.encode(), state.streams().clone(), recent_blocks, uncommitted_blocks, last_votes)
    };
    for part_length in 1..=records.len() {
        let [mut serial, mut skipping, mut merged] =
            [(); 3].map(|()| Replay::new(start_chain().state));
        for records in records.chunks(part_length) {
            let (mut part, result) = skipping.split_part(records, Forecast::from_records(records));
            result.unwrap();
            for record in records {
                serial.push_record(record.clone()).unwrap();
                part.push_record(record.clone()).unwrap();
            }
            merged.merge_part(part);
            assert_eq!(describe(&skipping), describe(&serial), "parts of {part_length}");
            assert_eq!(describe(&merged), describe(&serial), "parts of {part_length}");
        }
    }
}

#[test]
fn a_part_refuses_a_block_that_appends_a_submission_with_another_previous_hash() {
    let mut chain = start_chain();
    commit_blocks(&mut chain, 2, "a");
    let (mut replay, head) =
        (Replay::new(chain.state.clone()), chain.state.streams().get_head(STREAM));
    let [valid, invalid] =
        [head, StreamHead { last_leaf_hash: Digest::ZERO, ..head }].map(|head| {
            let submission = sign_submission(chain.state.committee(), STREAM, head, &["b"]);
            vec![chain.build_batch(vec![submission], Vec::new())]
        });
    let mut commits =
        vec![chain.commit_execution(invalid, chain.state.execute(&[], &valid, SkipList::EMPTY))];
    let other_stream = StreamKey { stream_id: StreamId(1), ..STREAM };
    commits.extend((0..2).map(|_| chain.commit_entries(other_stream, &["c"])));
    let records: Vec<_> = commits.iter().map(log_block).collect();
    let forecast = Forecast::from_records(&records).unwrap();
    let (mut part, _) = replay.split_part(&records, Some(forecast));
    assert_eq!(
        records.into_iter().find_map(|record| part.push_record(record).err()),
        Some(VerifyError::InvalidBlock("execution does not give the header's checkpoint"))
    );
}

#[test]
fn a_forecast_follows_skip_lists_and_collects_keys() {
    let mut chain = ChainBuilder::new(build_keyed_committee(7, 3, 10));
    let initial_state = chain.state.clone();
    let records =
        Vec::from_iter((0..40).map(|index| log_block(&chain.commit_keyed_block(1 + index % 5))));
    assert!(records.chunks(9).filter_map(Forecast::from_records).count() > 1);
    for part_length in 1..=records.len() {
        let [mut serial, mut skipping, mut merged] =
            [(); 3].map(|()| Replay::new(initial_state.clone()));
        for records in records.chunks(part_length) {
            let (mut part, result) = skipping.split_part(records, Forecast::from_records(records));
            result.unwrap();
            for record in records {
                serial.push_record(record.clone()).unwrap();
                part.push_record(record.clone()).unwrap();
            }
            merged.merge_part(part);
            let ids = [&skipping, &merged].map(|replay| replay.state().compute_snapshot_id());
            assert_eq!(ids, [serial.state().compute_snapshot_id(); 2], "parts of {part_length}");
        }
    }
}
