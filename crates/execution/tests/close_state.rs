//! T1, T2: which batches close a time, and that every copy of the state has the result.

use std::sync::Arc;

use nuvale_execution::fixtures::{Branch, ChainBuilder};
use nuvale_execution::*;
use nuvale_types::fixtures::*;
use nuvale_types::*;

fn build_close_batch(chain: &ChainBuilder, until_ms: u64) -> Arc<Batch> {
    let committee = chain.state.committee();
    Arc::new(sign_close_record(committee, until_ms).build_batch(committee, NodeId(0)))
}

fn commit_close(chain: &mut ChainBuilder, until_ms: u64) -> Commit {
    chain.timestamp_ms = chain.timestamp_ms.max(until_ms);
    chain.commit_batches(vec![build_close_batch(chain, until_ms)])
}

fn build_change_batch(chain: &ChainBuilder) -> Arc<Batch> {
    let record = sign_configuration_record(chain.state.committee(), build_configuration(7, 1));
    chain.build_batch(Vec::new(), vec![ControlRecord::Configuration(record.into())])
}

fn replay_commits(
    state: CommittedState,
    commits: &[Commit],
) -> Result<CommittedState, VerifyError> {
    let mut replay = Replay::new(state);
    for record in commits.iter().flat_map(Commit::iter_records) {
        replay.push_record(record)?;
    }
    Ok(replay.finish().state)
}

/// Entries, rising and falling closes, and an epoch change. Returns each commit, and the state before it.
fn build_history(chain: &mut ChainBuilder) -> (Vec<CommittedState>, Vec<Commit>) {
    let steps = "ee1.e3e2c.e.5.e4e".chars().map(|step| {
        let state = chain.state.clone();
        let commit = match step {
            'e' => chain.commit_entries(Branch::STREAM, &["entry"]),
            '.' => chain.commit_batches(Vec::new()),
            'c' => chain.commit_batches(vec![build_change_batch(chain)]),
            digit => commit_close(chain, 100 * u64::from(digit.to_digit(10).unwrap())),
        };
        (state, commit)
    });
    steps.unzip()
}

#[test]
fn only_more_than_f_distinct_voters_close_a_time() {
    for node_count in [4, 7, 31] {
        let chain = ChainBuilder::new(build_committee(node_count, 1));
        let (committee, batch) = (chain.state.committee(), build_close_batch(&chain, 100));
        assert_eq!(batch.find_close_time_ms(committee), Some(100));
        VerifiedBatch::verify(batch.clone(), committee).unwrap();

        let other = build_close_batch(&chain, 101).header().control_records[0].clone();
        type Edit<'a> = &'a dyn Fn(&mut Vec<ControlRecord>);
        let edits: [Edit; 4] = [
            &|records| drop(records.pop()),
            &|records| records[1] = records[0].clone(),
            &|records| records.reverse(),
            &|records| records[0] = other.clone(),
        ];
        for edit in edits {
            let mut records = batch.header().control_records.clone();
            edit(&mut records);
            let edited = chain.build_batch(Vec::new(), records);
            assert!(
                !chain
                    .state
                    .execute(&[], std::slice::from_ref(&edited), SkipList::EMPTY)
                    .close_state
                    .has_close()
            );
            assert_eq!(VerifiedBatch::verify(edited, committee).is_ok(), node_count < 31);
        }
    }
}

#[test]
fn a_signature_counts_for_one_node_time_and_epoch() {
    let mut chain = ChainBuilder::new(build_committee(7, 1));
    let (committee, mut record) = (chain.state.committee().clone(), CloseRecord::new(100));
    let signed = record.sign(&committee, NodeId(1), &derive_host_key(NodeId(1)));
    chain.commit_batches(vec![build_change_batch(&chain)]);
    assert!(record.add_signature(chain.state.committee(), signed).is_err());
    assert!(
        record.add_signature(&committee, NodeSignature { node_id: NodeId(2), ..signed }).is_err()
    );
    assert!(CloseRecord::new(101).add_signature(&committee, signed).is_err());
    (0..3).for_each(|_| record.add_signature(&committee, signed).unwrap());
    assert!(!record.is_complete(&committee));
}

#[test]
fn the_nonce_of_a_close_record_keeps_its_bytes() {
    let batch = build_close_batch(&ChainBuilder::new(build_committee(4, 1)), 0x0102);
    let ControlRecord::Rejoin(record) = batch.header().control_records[0] else { panic!() };
    assert_eq!(&record.nonce.0, b"\0\0\0\0\0\0\0\0nuvale/close/ms\0\x02\x01\0\0\0\0\0\0");
}

#[test]
fn a_header_below_closed_until_is_invalid_in_the_closing_block_and_in_later_epochs() {
    let mut chain = ChainBuilder::new(build_committee(7, 1));
    let check_next_block = |chain: &ChainBuilder, batches: Vec<Arc<Batch>>| {
        for (timestamp_ms, is_valid) in [(99, false), (100, true)] {
            let commit =
                ChainBuilder { timestamp_ms, ..chain.clone() }.commit_batches(batches.clone());
            assert_eq!(replay_commits(chain.state.clone(), &[commit]).is_ok(), is_valid);
        }
    };
    check_next_block(&chain, vec![build_close_batch(&chain, 100)]);
    commit_close(&mut chain, 100);
    check_next_block(&chain, Vec::new());
    chain.commit_batches(vec![build_change_batch(&chain)]);
    check_next_block(&chain, Vec::new());
}

/// Nodes commit different blocks after a seal.
#[test]
fn a_close_after_the_seal_is_skipped() {
    let mut chain = ChainBuilder::new(build_committee(7, 1));
    chain.commit_batches(vec![build_change_batch(&chain), build_close_batch(&chain, 100)]);
    assert_eq!(chain.state.close_state(), CloseState::default());
}

#[test]
fn snapshots_and_parts_of_a_replay_give_the_same_close_state() {
    let genesis = build_committee(7, 1);
    let mut chain = ChainBuilder::new(genesis.clone());
    let (states, commits) = build_history(&mut chain);
    let expected = CloseState { until_ms: 500, size: 6, first_size: 2 };
    assert_eq!(chain.state.close_state(), expected);
    for (index, state) in states.iter().enumerate() {
        let decoded = CommittedState::decode(genesis.clone(), &state.encode()).unwrap();
        assert_eq!(decoded.compute_snapshot_id(), state.compute_snapshot_id());
        let records: Vec<_> = commits[index..].iter().flat_map(Commit::iter_records).collect();
        let mut replay = Replay::new(decoded);
        for part in records.chunks(8) {
            replay.split_part(part, Forecast::from_records(part)).1.unwrap();
        }
        assert_eq!(replay.state().close_state(), expected, "from commit {index}");
    }
}

#[test]
fn a_replay_from_a_derived_snapshot_reaches_every_later_snapshot() {
    let (states, commits) = build_history(&mut ChainBuilder::new(build_committee(7, 1)));
    let last_close_state = states.last().unwrap().close_state();
    for (end, later) in states.iter().enumerate() {
        for (start, state) in states[..end].iter().enumerate() {
            let derived = CommittedState::from_parts(
                state.epochs(),
                state.committee().epoch(),
                state.tip(),
                state.frontier().clone(),
                state.streams().iter_heads().collect(),
                last_close_state.rewind(state.frontier().size()),
            );
            let replayed = replay_commits(derived.unwrap(), &commits[start..end]).unwrap();
            assert_eq!(replayed.compute_history_id(), later.compute_history_id());
            let (actual, expected) = (replayed.close_state(), later.close_state());
            if expected.has_close() {
                assert_eq!(actual.first_size, expected.first_size, "commits {start}..{end}");
                assert!((1..=expected.until_ms).contains(&actual.until_ms), "{actual:?}");
            }
        }
    }
}

#[test]
fn the_snapshot_id_covers_the_close_state_only_after_a_close() {
    let committee = build_committee_with_version(7, 1, FormatVersion::V2);
    let (tip, streams) = (committee.genesis_block(), StreamTable::default());
    let compute_digest = |until_ms| {
        SnapshotId::compute(
            &committee,
            tip,
            &streams,
            None,
            CloseState { until_ms, ..Default::default() },
        )
        .digest
    };
    assert_eq!(compute_digest(0), Domain::Snapshot.hash(&(tip, 0u32)));
    assert!(compute_digest(0) != compute_digest(1) && compute_digest(1) != compute_digest(2));
}

#[test]
fn legacy_times_end_at_the_first_close_or_with_format_version_1() {
    assert_eq!(CommittedState::new(build_committee(7, 1)).find_legacy_time_size(), Some(0));
    let mut chain = ChainBuilder::new(build_committee_with_version(7, 1, FormatVersion::V1));
    chain.commit_entries(Branch::STREAM, &["entry"]);
    assert_eq!(chain.state.find_legacy_time_size(), None);
    let mut activated = chain.clone();
    activated.commit_batches(vec![build_change_batch(&chain)]);
    assert_eq!(activated.state.find_legacy_time_size(), Some(2));
    build_history(&mut chain);
    assert_eq!(chain.state.find_legacy_time_size(), Some(3));
}
