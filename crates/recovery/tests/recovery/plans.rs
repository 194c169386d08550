//! The plans that true reports give.

use std::sync::Arc;

use nuvale_execution::fixtures::Branch;
use nuvale_execution::{CommittedState, FullBlock, LogRecord};
use nuvale_recovery::{RebuildError, RebuiltChain};
use nuvale_types::fixtures::*;
use nuvale_types::*;

use crate::{build_branch, build_v1_branch, sign_plan};

fn rebuild_chain(logs: &[&Branch]) -> Result<RebuiltChain, RebuildError> {
    crate::rebuild_chain(logs.iter().map(|log| log.replay_log()))
}

fn build_plan(logs: &[&Branch]) -> RecoveryPlan {
    rebuild_chain(logs).unwrap().build_plan(build_configuration(4, 1))
}

fn build_epochs() -> EpochChain {
    EpochChain::from_committee(build_committee(7, 1))
}

#[test]
fn blocks_that_one_survivor_logged_without_a_certificate_are_kept() {
    let (short, long) = (build_branch(&["a"]), build_branch(&["a", "b", "c", "d"]));
    let logs = [&short, &long, &build_branch(&[])];
    assert_eq!(rebuild_chain(&logs).unwrap().get_certified_size(), 3);
    assert_eq!(build_plan(&logs).header.prepared, long.get_tip());
}

#[test]
fn a_later_view_replaces_a_longer_chain() {
    let longer = build_v1_branch(&["a", "b", "c"]);
    let later = build_v1_branch(&["a"]).enter_view(View(2)).add_entries(&["x"]);
    assert_eq!(build_plan(&[&longer, &longer, &longer, &later]).header.prepared, later.get_tip());
}

#[test]
fn an_equivocation_is_resolved_only_if_one_branch_cannot_have_committed() {
    let [common, left, right, prepared_right] =
        [&["a"][..], &["a", "b"], &["a", "x"], &["a", "x", "y"]].map(build_v1_branch);
    let find_tip = |logs: [&Branch; 4]| build_plan(&logs).header.prepared;
    assert_eq!(find_tip([&left, &left, &left, &right]), left.get_tip());
    assert_eq!(find_tip([&left, &left, &common, &right]), left.get_tip());
    assert_eq!(find_tip([&left, &common, &common, &right]), common.get_tip());
    assert_eq!(find_tip([&left, &left, &left, &prepared_right]), prepared_right.get_tip());

    // The leader, node 1, is lost.
    let reports = [&left, &left, &right, &right].map(Branch::replay_log);
    let error = crate::rebuild_logs(&(2..).map(NodeId).zip(reports).collect(), &[]).unwrap_err();
    assert!(
        matches!(error, RebuildError::Ambiguous { leader_id: NodeId(1), height: Height(2), .. }),
        "{error}"
    );
}

#[test]
fn forked_commits_and_forged_blocks_are_refused() {
    let [left, right] = [["a", "b", "c"], ["x", "y", "z"]].map(|payloads| build_branch(&payloads));
    let error = rebuild_chain(&[&left, &right, &right]).unwrap_err();
    assert_eq!(error, RebuildError::ConflictingCommits(NodeId(0)));

    let mut forged = build_branch(&["a", "b"]).enter_view(View(9)).add_entries(&["c"]).replay_log();
    let last = Arc::make_mut(forged.uncommitted_blocks.last_mut().unwrap());
    Arc::make_mut(&mut last.block).justification = Some(Justification::ViewStarts(Vec::new()));
    let error = crate::rebuild_chain([left.replay_log(), left.replay_log(), forged]).unwrap_err();
    assert!(matches!(error, RebuildError::InvalidBlock { node_id: NodeId(2), .. }), "{error}");
}

#[test]
fn a_change_that_may_have_committed_is_completed() {
    let record = sign_configuration_record(&build_committee(7, 1), build_configuration(9, 2));
    let log = build_branch(&["a"]).add_control_record(ControlRecord::Configuration(record.into()));
    assert!(rebuild_chain(&[&log; 3]).unwrap().find_pending_record().is_some());

    let mut epochs = build_epochs();
    epochs.extend(sign_plan(&build_plan(&[&log; 3]), 0..5)).unwrap();
    assert_eq!(epochs.current().genesis_block().checkpoint, log.get_tip().checkpoint);
    assert_eq!(*epochs.current().configuration(), build_configuration(9, 2));
}

#[test]
fn every_quorum_of_operators_starts_the_same_epoch() {
    let plan = build_plan(&[&build_branch(&["a", "b"]); 3]);
    let mut epochs = build_epochs();
    let error = epochs.extend(sign_plan(&plan, 0..4)).unwrap_err();
    assert_eq!(error, VerifyError::WrongSignatureCount { actual: 4, required: 5 });
    let mut other_record = ConfigurationRecord::clone(&plan.record);
    other_record.change.configuration.members = Default::default();
    let swapped =
        EpochProof { record: other_record.into(), ..EpochProof::clone(&sign_plan(&plan, 0..5)) };
    assert!(epochs.extend(swapped.into()).is_err());
    let by_nodes = build_certificate(&build_committee(7, 1), plan.header, 7);
    assert_eq!(by_nodes.verify(&build_committee(7, 1)), Err(VerifyError::InvalidSignature));

    epochs.extend(sign_plan(&plan, 0..5)).unwrap();
    epochs.extend(sign_plan(&plan, 2..7)).unwrap();
    assert_eq!((epochs.proofs().len(), epochs.current().genesis_block().checkpoint.size), (1, 3));
}

#[test]
fn old_certificates_hold_only_up_to_the_recovered_size() {
    let proof = sign_plan(&build_plan(&[&build_branch(&["a", "b"]); 3]), 0..5);
    let mut epochs = build_epochs();
    let recovery_certificate = Certificate::clone(&proof.certificate);
    let result = epochs.verify_certificate(recovery_certificate.clone());
    assert_eq!(result, Err(VerifyError::UnknownEpoch(Epoch(1))));
    epochs.extend(proof).unwrap();
    epochs.verify_certificate(recovery_certificate).unwrap();

    for block in build_branch(&["a", "b", "c", "d"]).iter_full_blocks() {
        let certificate = build_certificate(&build_committee(7, 1), block.block.header, 6);
        let size = block.block.header.checkpoint.size;
        assert_eq!(epochs.verify_certificate(certificate).is_ok(), size <= 2, "size {size}");
    }
}

#[test]
fn a_replay_follows_the_recovery_block() {
    let log = build_branch(&["a", "b", "c"]);
    let proof = sign_plan(&build_plan(&[&log; 3]), 0..5);
    let mut replay = log.start_replay();
    replay.push_record(LogRecord::Block(FullBlock::from_recovery_proof(&proof).into())).unwrap();
    let commit = replay.push_record(LogRecord::Certificate(proof.certificate.clone())).unwrap();
    assert_eq!(commit.unwrap().build_epoch_proof().as_ref(), Some(&*proof));

    let decoded = CommittedState::decode(build_committee(7, 1), &replay.state().encode()).unwrap();
    assert_eq!((decoded.committee().epoch(), decoded.tip().checkpoint.size), (Epoch(1), 4));
    assert_eq!(decoded.streams().get_head(Branch::STREAM).next_sequence, 3);
}
