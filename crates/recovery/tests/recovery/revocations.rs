//! C6: a plan that drops a configuration change must repeat its revocations.

use nuvale_execution::fixtures::ChainBuilder;
use nuvale_recovery::{Named, PlanOptions, Refusal, SurvivorReport, plan_recovery};
use nuvale_types::fixtures::*;
use nuvale_types::*;

use super::counting::export_log;
use super::*;

type Edit = fn(&mut Configuration);

/// Each takes a right from one key of the genesis configuration.
const REVOCATIONS: [Edit; 7] = [
    |it| drop(it.members.pop()),
    suspend_member,
    |it| it.members[1].key = derive_member_key(MemberId(50)).public_key(),
    |it| {
        let member = &mut it.members[1];
        member.read_keys.push(member.key);
        member.key = derive_member_key(MemberId(50)).public_key();
    },
    |it| _ = it.auditors.pop(),
    |it| _ = it.operators.pop(),
    |it| it.standby_nodes[0].host_key = derive_host_key(NodeId(50)).public_key(),
];

fn suspend_member(configuration: &mut Configuration) {
    configuration.members[1].suspended_keys = vec![configuration.members[1].key];
}

fn build_genesis() -> Committee {
    let standby_nodes = vec![build_node_identity(NodeId(7))];
    Committee::from_genesis(Configuration { standby_nodes, ..build_configuration(7, 2) }).unwrap()
}

fn sign_change(committee: &Committee, edit: Edit) -> ControlRecord {
    let mut configuration = committee.configuration().clone();
    edit(&mut configuration);
    ControlRecord::Configuration(sign_configuration_record(committee, configuration).into())
}

fn commit_changes(edits: &[Edit]) -> EpochChain {
    let mut builder = ChainBuilder::new(build_genesis());
    builder.commit_entries(Branch::STREAM, &["reported", "dropped"]);
    for &edit in edits {
        let record = sign_change(builder.state.committee(), edit);
        let batch = builder.build_batch(Vec::new(), vec![record]);
        builder.commit_batches(vec![batch]);
    }
    builder.state.epochs().clone()
}

fn build_log() -> Branch {
    Branch::new(build_genesis()).add_entries(&["reported"])
}

/// Gives each voter new keys, and applies `edit`.
fn check_plan(
    reports: &[Named<SurvivorReport>],
    known_epochs: &EpochChain,
    edit: Edit,
) -> Result<(), Refusal> {
    let edit_configuration = &|committee: &Committee| {
        let rekey = |id| NodeIdentity { id: NodeId(id), ..build_node_identity(NodeId(id + 100)) };
        let mut next = committee.configuration().clone();
        next.nodes = (0..7).map(rekey).collect();
        edit(&mut next);
        Ok(next)
    };
    let options = PlanOptions {
        known_epochs: known_epochs.clone(),
        edit_configuration,
        accepts_lost_history: false,
        accepts_unproved_tail: true,
    };
    plan_recovery(reports, &[], &options).map(drop)
}

fn assert_revocation_is_required(
    reports: &[Named<SurvivorReport>],
    known_epochs: &EpochChain,
    revoke: Edit,
) {
    let result = check_plan(reports, known_epochs, |_| ());
    assert!(matches!(result, Err(Refusal::RevokedKeys(_))), "{result:?}");
    check_plan(reports, known_epochs, revoke).unwrap();
}

#[test]
fn a_plan_repeats_the_revocations_of_saved_epochs() {
    let reports = [export_log(0, &build_log(), None)];
    for revoke in REVOCATIONS {
        let known_epochs = commit_changes(&[revoke, |it| it.limits.max_entry_bytes = 9]);
        assert_revocation_is_required(&reports, &known_epochs, revoke);
    }
}

#[test]
fn a_plan_repeats_the_revocations_that_only_a_report_has_saved() {
    let mut report = export_log(0, &build_log(), None);
    report.value.later_proofs = commit_changes(&[suspend_member]).proofs().to_vec();
    let known_epochs = EpochChain::from_committee(build_genesis());
    assert_revocation_is_required(&[report], &known_epochs, suspend_member);
}

#[test]
fn a_plan_repeats_the_revocations_in_blocks_that_it_drops() {
    let (log, known_epochs) = (build_log(), EpochChain::from_committee(build_genesis()));
    for revoke in REVOCATIONS {
        let changed_log = log.add_control_record(sign_change(&build_genesis(), revoke));
        let reports = [export_log(0, &log, None), export_log(7, &changed_log, None)];
        assert_revocation_is_required(&reports, &known_epochs, revoke);
    }
}

#[test]
fn a_plan_may_keep_a_key_whose_suspension_has_ended() {
    let known_epochs = commit_changes(&[suspend_member, |it| it.members[1].suspended_keys.clear()]);
    check_plan(&[export_log(0, &build_log(), None)], &known_epochs, |_| ()).unwrap();
}

/// The proofs in a receipt have only the root of the members.
#[test]
fn a_plan_suspends_all_members_unless_it_repeats_a_change_that_omits_them() {
    let reports = [export_log(0, &build_log(), None)];
    let omit_members = |edit| {
        let mut epochs = EpochChain::from_committee(build_genesis());
        epochs.extend(commit_changes(&[edit]).proofs()[0].omit_members(None)).unwrap();
        epochs
    };
    let known_epochs = omit_members(suspend_member);
    let result = check_plan(&reports, &known_epochs, |_| ());
    assert!(
        matches!(&result, Err(Refusal::UnknownMemberChanges(ids)) if ids == &[0, 1]),
        "{result:?}"
    );
    check_plan(&reports, &known_epochs, suspend_member).unwrap();
    check_plan(&reports, &known_epochs, |it| {
        suspend_member(it);
        it.members[0].suspended_keys = vec![it.members[0].key];
    })
    .unwrap();
    check_plan(&reports, &omit_members(|it| it.limits.max_entry_bytes = 9), |_| ()).unwrap();
}
