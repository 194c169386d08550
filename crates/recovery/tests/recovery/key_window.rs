//! I4: a plan checks the skip list of each uncertified block against the window that the reports agree on.

use nuvale_execution::fixtures::ChainBuilder;
use nuvale_execution::{Commit, KeyWindow, LogRecord, Recovered, Replay};
use nuvale_recovery::{RebuildError, ReportKind, SurvivorReport};
use nuvale_types::fixtures::{build_keyed_committee, derive_host_key};
use nuvale_types::{Height, NodeId, VerifyError};

use crate::{get_tip, rebuild_chain};

const HEIGHT: Height = Height(3);

/// Has certified blocks up to `HEIGHT`, and its first key is "0".
fn build_chain() -> ChainBuilder {
    let mut chain = ChainBuilder::new(build_keyed_committee(7, 3, 1000));
    (0..HEIGHT.0).for_each(|_| drop(chain.commit_keyed_block(2)));
    chain
}

/// A block that repeats the first key. A leader without `has_window` omits that skip.
fn build_repeat(has_window: bool) -> Commit {
    let mut chain = build_chain();
    if !has_window {
        chain.state = chain.state.without_key_window();
    }
    let submissions =
        [(2, "0"), (3, "new")].map(|(index, key)| chain.sign_keys_on_stream((0, index), 0, &[key]));
    chain.commit_batches(vec![chain.build_batch(submissions.into(), Vec::new())])
}

fn build_report(uncertified: Option<&Commit>) -> Recovered {
    let mut chain = ChainBuilder::new(build_keyed_committee(7, 3, 1000));
    let mut replay = Replay::new(chain.state.clone());
    let certified = Vec::from_iter((0..HEIGHT.0).map(|_| chain.commit_keyed_block(2)));
    let blocks = uncertified.map(|commit| LogRecord::Block(commit.blocks[0].full_block.clone()));
    for record in certified.iter().flat_map(Commit::iter_records).chain(blocks) {
        replay.push_record(record).unwrap();
    }
    replay.finish()
}

fn replace_window(report: &Recovered, window: Option<KeyWindow>) -> Recovered {
    Recovered { state: report.state.clone().with_key_window(window), ..report.clone() }
}

#[test]
fn a_plan_keeps_an_uncertified_block_with_the_right_skip_list() {
    let block = build_repeat(true);
    let (holder, other) = (build_report(Some(&block)), build_report(None));
    let chain = rebuild_chain([other.clone(), holder, other]).unwrap();
    assert_eq!(get_tip(&chain), block.certificate.committed_block());
    assert_eq!(get_tip(&chain).checkpoint.size, chain.get_certified_size() + 1);
}

#[test]
fn a_plan_names_a_report_with_an_omitted_skip() {
    let (faulty, honest) = (build_report(Some(&build_repeat(false))), build_report(None));
    let expected = RebuildError::InvalidBlock {
        node_id: NodeId(0),
        height: HEIGHT.next(),
        error: VerifyError::WrongSkipList,
    };
    // Omitting the window does not avoid the check.
    for faulty in [replace_window(&faulty, None), faulty] {
        let reports = [faulty, honest.clone(), honest.clone(), honest.clone()];
        assert_eq!(rebuild_chain(reports).unwrap_err(), expected);
    }
}

#[test]
fn a_false_window_neither_admits_a_repeated_key_nor_convicts_an_honest_report() {
    let honest = build_report(Some(&build_repeat(true)));
    let faulty =
        replace_window(&build_report(Some(&build_repeat(false))), Some(KeyWindow::default()));
    let reports = [faulty.clone(), honest.clone(), honest.clone(), honest.clone()];
    let error = rebuild_chain(reports).unwrap_err();
    assert!(
        matches!(error, RebuildError::OutnumberedStreamHeads { node_id: NodeId(0), .. }),
        "{error}"
    );

    let windowless = replace_window(&honest, None);
    let error = rebuild_chain([faulty, honest, windowless.clone(), windowless]).unwrap_err();
    let groups = vec![vec![0], vec![1]];
    assert_eq!(error, RebuildError::DisputedStreamHeads { height: HEIGHT, groups });
}

#[test]
fn reports_without_a_window_keep_their_blocks_and_give_the_snapshot_of_the_next_epoch() {
    let block = build_repeat(true);
    let complete = build_report(Some(&block));
    let ids = [replace_window(&complete, None), complete].map(|report| {
        let chain = rebuild_chain(vec![report; 3]).unwrap();
        assert_eq!(get_tip(&chain), block.certificate.committed_block());
        let committee = chain.epochs().current();
        let plan = chain.build_plan(committee.configuration().clone());
        chain.compute_snapshot_id(&plan.validate(committee).unwrap())
    });
    assert_eq!(ids[0], ids[1]);
}

#[test]
fn a_report_file_has_the_window() {
    let (recovered, host_key) = (build_report(None), derive_host_key(NodeId(0)));
    let report = SurvivorReport {
        kind: ReportKind::Complete,
        node_id: NodeId(0),
        host_key: host_key.public_key(),
        recovered,
        missing_history: Default::default(),
        later_proofs: Vec::new(),
        lock: None,
    };
    let genesis = build_keyed_committee(7, 3, 1000);
    let decoded = SurvivorReport::decode(report.sign_and_encode(&host_key), &genesis).unwrap();
    assert_eq!(decoded.recovered.state.key_window(), build_chain().state.key_window());
}
