//! C6, C12: saved epochs skip a change of members that another one follows.

use nuvale_execution::fixtures::ChainBuilder;
use nuvale_execution::{LossDeclaration, SignedLoss};
use nuvale_recovery::{PlanOptions, Refusal, UnprovedTail, Warning, plan_recovery};
use nuvale_types::fixtures::*;
use nuvale_types::*;

use super::counting::{export_log, plan_with_epochs};
use super::*;

fn build_member_change(committee: &Committee, member_count: u32) -> ControlRecord {
    let record = sign_configuration_record(committee, build_configuration(7, member_count));
    ControlRecord::Configuration(record.into())
}

/// The stored epochs after two changes of members, which skip epoch 1.
fn build_saved_epochs() -> EpochChain {
    let mut builder = ChainBuilder::new(build_committee(7, 1));
    builder.commit_entries(Branch::STREAM, &["reported", "dropped"]);
    for member_count in [2, 3] {
        let record = build_member_change(builder.state.committee(), member_count);
        let batch = builder.build_batch(Vec::new(), vec![record]);
        builder.commit_batches(vec![batch]);
    }
    let mut saved = EpochChain::from_committee(build_committee(7, 1));
    for proof in builder.state.epochs().list_stored_proofs() {
        saved.extend(proof).unwrap();
    }
    assert!(saved.current().epoch() == Epoch(2) && saved.get_committee(Epoch(1)).is_err());
    saved
}

#[test]
fn a_plan_that_drops_a_skipped_epoch_needs_the_mark_and_new_keys() {
    let log = build_branch(&["reported"]);
    let pending_log = log.add_control_record(build_member_change(&build_committee(7, 1), 4));
    for log in [log, pending_log] {
        let reports = Vec::from_iter((0..7).map(|node_id| export_log(node_id, &log, Some(&log))));
        let refusal = plan_with_epochs(&reports, &[], build_saved_epochs(), false).unwrap_err();
        assert!(
            matches!(refusal, Refusal::UnprovedTail(UnprovedTail::DroppedEpoch(Epoch(1)))),
            "{refusal}"
        );
        let plan = plan_with_epochs(&reports, &[], build_saved_epochs(), true).unwrap();
        assert!(plan.recovery.has_unproved_tail());
        assert!(matches!(
            plan.warnings[..],
            [Warning::UnprovedTail(UnprovedTail::DroppedEpoch(Epoch(1)))]
        ));

        let options = PlanOptions {
            known_epochs: build_saved_epochs(),
            edit_configuration: &|committee| Ok(committee.configuration().clone()),
            accepts_lost_history: false,
            accepts_unproved_tail: true,
        };
        let refusal = plan_recovery(&reports, &[], &options).unwrap_err();
        assert!(matches!(refusal, Refusal::KeptKeys { .. }), "{refusal}");
    }
}

#[test]
fn a_signed_loss_of_a_skipped_epoch_is_verified() {
    let epochs = build_saved_epochs();
    let declaration =
        LossDeclaration { ledger_id: epochs.ledger_id(), epoch: Epoch(1), ranges: Vec::new() };
    let sign = |operator_id| OperatorSignature {
        operator_id,
        signature: derive_operator_key(operator_id).sign(&declaration.encode_signed_bytes()),
    };
    let signatures = Vec::from_iter((0..5).map(OperatorId).map(sign));
    let mut loss = SignedLoss { declaration, signatures, snapshots: Vec::new() };
    loss.verify(&epochs).unwrap();
    loss.signatures.pop();
    loss.verify(&epochs).unwrap_err();
}
