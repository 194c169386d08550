//! C6: which reports count toward the proof of the tail, through `build_report` and `plan_recovery`.

use nuvale_enclave::{Counter, LastVote};
use nuvale_execution::LogRecord;
use nuvale_recovery::{
    Named, NextStep, Plan, PlanOptions, Refusal, ReportKind, Survivor, SurvivorReport, UnprovedLog,
    UnprovedTail, build_report, get_min_survivor_count, plan_recovery,
};
use nuvale_types::fixtures::*;
use nuvale_types::*;
use rayon::prelude::*;

use super::*;

/// The node has the log `logged`, and its counter, if any, has the vote for the tip of `voted`.
pub fn export_log(node_id: u16, logged: &Branch, voted: Option<&Branch>) -> Named<SurvivorReport> {
    let build_counter = |voted: &Branch| Counter {
        last_vote: (voted.find_tip_header()).map(|header| LastVote {
            block: header.compute_id(),
            prepared_height: header.prepared.height,
        }),
        lock: voted.find_tip_header().map(|header| crate::locks::build_lock(voted, header)),
        ..Counter::default()
    };
    let (value, cause) = build_report(Survivor {
        node_id: NodeId(node_id),
        host_key: derive_host_key(NodeId(node_id)).public_key(),
        recovered: logged.replay_log(),
        counter: voted.map(build_counter).ok_or(UnprovedLog::LostCounter),
        attachments: Vec::new(),
        committed_blocks: Vec::new(),
        missing_history: Default::default(),
        later_proofs: Vec::new(),
    });
    assert_eq!(value.kind == ReportKind::Unproved, cause.is_some());
    Named { name: node_id.to_string(), value }
}

fn export_intact_log(node_id: u16, log: &Branch) -> Named<SurvivorReport> {
    export_log(node_id, log, Some(log))
}

/// Plans a configuration in which every node has new keys.
pub fn plan_with_epochs(
    reports: &[Named<SurvivorReport>],
    receipts: &[Named<VerifiedCertificate>],
    known_epochs: EpochChain,
    accepts_unproved_tail: bool,
) -> Result<Plan, Refusal> {
    let edit_configuration = &|committee: &Committee| {
        let rekey = |id| NodeIdentity { id: NodeId(id), ..build_node_identity(NodeId(id + 100)) };
        Ok(Configuration {
            nodes: (0..7).map(rekey).collect(),
            ..committee.configuration().clone()
        })
    };
    let options = PlanOptions {
        known_epochs,
        edit_configuration,
        accepts_lost_history: false,
        accepts_unproved_tail,
    };
    plan_recovery(reports, receipts, &options)
}

fn plan_from_reports(
    reports: &[Named<SurvivorReport>],
    accepts_unproved_tail: bool,
) -> Result<Plan, Refusal> {
    let epochs = reports[0].value.recovered.state.epochs().clone();
    plan_with_epochs(reports, &[], epochs, accepts_unproved_tail)
}

/// Each survivor has voted for the first block or for both. Its log is intact or an earlier copy, and it has its
/// counter or not. Any number of logs may be old, and the lost nodes have voted for both blocks.
#[test]
fn a_plan_keeps_every_acknowledged_block_or_has_a_signed_mark() {
    // The index of the voted block, that of the logged one, and whether the node has its counter.
    let states =
        [(0, 0), (1, 0), (1, 1)].map(|(voted, logged)| [true, false].map(|it| (voted, logged, it)));
    let states = states.as_flattened();
    for node_count in [4, 7] {
        let committee = build_committee(node_count, 1);
        let first = Branch::new(committee.clone()).add_entries(&["first"]);
        let branches = [first.clone(), first.add_pipelined_entry("second")];
        let check_case = |indexes: Vec<usize>| {
            let survivors = Vec::from_iter(indexes.iter().map(|index| states[*index]));
            let reports = Vec::from_iter((0..).zip(&survivors).map(
                |(node_id, &(voted, logged, has_counter))| {
                    export_log(node_id, &branches[logged], has_counter.then(|| &branches[voted]))
                },
            ));
            let vote_count =
                usize::from(node_count) - survivors.iter().filter(|it| it.0 == 0).count();
            let intact_count = survivors.iter().filter(|it| it.0 == it.1 && it.2).count();
            let plan = plan_from_reports(&reports, true).unwrap();
            let is_marked = plan.recovery.has_unproved_tail();
            let is_lost = vote_count >= committee.quorums().quorum
                && plan.recovery.header.prepared != branches[1].get_tip();
            assert!(is_marked || !is_lost, "{survivors:?}: the plan drops a block silently");
            assert_eq!(
                is_marked,
                intact_count < get_min_survivor_count(&committee),
                "{survivors:?}"
            );
            let highest_logged = survivors.iter().map(|it| it.1).max().unwrap();
            assert_eq!(plan.recovery.header.prepared, branches[highest_logged].get_tip());
            match plan_from_reports(&reports, false) {
                Ok(default_plan) => assert!(!is_marked && default_plan.recovery == plan.recovery),
                Err(refusal) => assert!(is_marked && matches!(refusal, Refusal::UnprovedTail(_))),
            }
            (is_marked, is_lost)
        };
        let cases = (1..=node_count.into()).flat_map(|count| list_multisets(states.len(), count));
        let counts =
            count_outcomes(Vec::from_iter(cases).into_par_iter().map(check_case).collect());
        eprintln!("{node_count} nodes, (is_marked, is_lost): {counts:?}");
        assert_eq!(counts.len(), 3, "{counts:?}");
    }
}

/// The change keeps nodes 0 to 3, of which two must survive to show that its epoch has no entry.
#[test]
fn the_epoch_of_a_pending_change_ends_unmarked_only_with_enough_of_its_voters() {
    let record = sign_configuration_record(&build_committee(7, 1), build_configuration(4, 1));
    let log = build_branch(&[]).add_control_record(ControlRecord::Configuration(record.into()));
    let export_logs = |node_ids: [u16; 3]| node_ids.map(|node_id| export_intact_log(node_id, &log));
    let plan = plan_from_reports(&export_logs([2, 3, 4]), false).unwrap();
    assert_eq!(plan.next_step, NextStep::RecoverAgain);

    let without_counter =
        [vec![export_log(2, &log, None)], export_logs([3, 4, 5]).to_vec()].concat();
    for reports in [&export_logs([3, 4, 5])[..], &export_logs([4, 5, 6]), &without_counter] {
        let refusal = plan_from_reports(reports, false).unwrap_err();
        assert!(
            matches!(
                refusal,
                Refusal::UnprovedTail(UnprovedTail::TooFewSurvivors { epoch: Epoch(1), .. })
            ),
            "{refusal}"
        );
        let first = plan_from_reports(reports, true).unwrap();
        assert_eq!(
            (first.next_step, first.recovery.has_unproved_tail()),
            (NextStep::PlanAgain, false)
        );
        let mut epochs = first.chain.epochs().clone();
        epochs.extend(sign_plan(&first.recovery, 0..5)).unwrap();
        assert!(plan_with_epochs(reports, &[], epochs.clone(), false).is_err());
        let second = plan_with_epochs(reports, &[], epochs, true).unwrap().recovery;
        assert_eq!((second.header.epoch, second.has_unproved_tail()), (Epoch(1), true));
    }
}

fn list_outdated_ids(
    reports: &[Named<SurvivorReport>],
    receipts: &[Named<VerifiedCertificate>],
) -> Vec<u16> {
    let epochs = reports[0].value.recovered.state.epochs().clone();
    match plan_with_epochs(reports, receipts, epochs, false) {
        Err(Refusal::UnprovedTail(UnprovedTail::TooFewSurvivors { outdated_ids, .. })) => {
            outdated_ids
        }
        result => result.map(|_| Vec::new()).unwrap(),
    }
}

#[test]
fn a_machine_image_is_outdated_without_a_voted_block_unless_it_has_a_later_view() {
    let (committee, prefix) = (build_v1_committee(), build_v1_branch(&["first", "prepared"]));
    let voted = prefix.add_entries(&["uncommitted"]).add_pipelined_entry("voted");
    let certificate = build_certificate(&committee, *voted.find_tip_header().unwrap(), 5);
    let receipts =
        [Named { name: "receipt".into(), value: certificate.verify(&committee).unwrap() }];
    let later_view = prefix.enter_view(View(2)).add_entries(&["fork"]);
    let reports =
        [(0, &voted), (2, &later_view), (3, &prefix)].map(|(id, log)| export_intact_log(id, log));
    assert_eq!(list_outdated_ids(&reports, &receipts), [3]);
}

/// Nodes 0 to 4 have signed the receipt, which commits its own block.
#[test]
fn a_machine_image_is_outdated_without_a_voted_block_with_an_echo_round() {
    let (committee, prefix) = (build_committee(7, 1), build_branch(&["first", "prepared"]));
    let voted = prefix.add_pipelined_entry("voted");
    let certificate = build_certificate(&committee, *voted.find_tip_header().unwrap(), 5);
    let receipts =
        [Named { name: "receipt".into(), value: certificate.verify(&committee).unwrap() }];
    let later_view = voted.enter_view(View(2)).add_entries(&["later"]);
    for (image_id, expected_ids) in [(3, vec![3]), (5, vec![])] {
        let logs = [(0, &voted), (2, &later_view), (image_id, &prefix)];
        let reports = logs.map(|(id, log)| export_intact_log(id, log));
        assert_eq!(list_outdated_ids(&reports, &receipts), expected_ids);
    }
}

/// Nodes 0 to 4 sign each justification. No report has a certificate.
#[test]
fn a_valid_justification_shows_a_machine_image_and_a_forged_one_does_not() {
    let valid = Block::clone(&build_branch(&["a", "b"]).blocks[1].full_block.block);
    let mut forged = valid.clone();
    forged.header.prepared.digest = Digest::ZERO;
    for (block, expected_ids) in [(valid, vec![0]), (forged, vec![])] {
        let mut reports = [5, 6, 0].map(|node_id| export_intact_log(node_id, &build_branch(&[])));
        reports[0].value.recovered.recent_blocks.push(block.into());
        assert_eq!(list_outdated_ids(&reports, &[]), expected_ids);
    }
}

/// The leader, node 1, is lost.
#[test]
fn a_marked_plan_ends_below_an_undecided_fork_and_clients_reject_both_branches_as_lost() {
    let [common, left, right] = [&["a"][..], &["a", "b"], &["a", "x"]].map(build_branch);
    let reports = [(2, &left), (3, &left), (4, &right), (5, &right)]
        .map(|(id, log)| export_log(id, log, Some(&common)));
    let refusal = plan_from_reports(&reports, false).unwrap_err();
    assert!(matches!(refusal, Refusal::UnprovedTail(UnprovedTail::Fork(_))), "{refusal}");
    let plan = plan_from_reports(&reports, true).unwrap();
    let (mut epochs, proof) = (plan.chain.epochs().clone(), sign_plan(&plan.recovery, 0..5));
    epochs.extend(proof.clone()).unwrap();
    let verify_tip = |branch: &Branch| {
        let header = *branch.find_tip_header().unwrap();
        epochs.verify_certificate(build_certificate(&build_committee(7, 1), header, 6)).err()
    };
    let lost = Some(VerifyError::LostTail { epoch: Epoch(0), position: 1 });
    assert_eq!([&common, &left, &right].map(verify_tip), [None, lost.clone(), lost]);

    // The signatures cover the mark.
    let mut certificate = Certificate::clone(&proof.certificate);
    certificate.header =
        plan.chain.build_plan(plan.recovery.record.change.configuration.clone()).header;
    let unmarked = EpochProof { certificate: certificate.into(), ..EpochProof::clone(&proof) };
    assert!(!unmarked.has_unproved_tail());
    assert_eq!(unmarked.verify(&build_committee(7, 1)).err(), Some(VerifyError::InvalidSignature));
}

fn certify_tip(branch: &Branch) -> Certificate {
    build_certificate(&build_committee(7, 1), *branch.find_tip_header().unwrap(), 6)
}

/// The only survivor has led view 1 and was cut off. The lost nodes have committed another entry in view 2.
#[test]
fn a_dropped_receipt_below_the_size_of_a_marked_plan_does_not_verify() {
    let certified = build_branch(&["a"]);
    let middle = certified.add_pipelined_entry("b");
    let kept = middle.add_pipelined_entry("c");
    let dropped = certified.enter_view(View(2)).add_entries(&["x"]);
    let mut replay = kept.start_replay();
    replay.push_record(LogRecord::Certificate(certify_tip(&certified).into())).unwrap();
    let mut reports = [export_intact_log(1, &kept)];
    reports[0].value.recovered = replay.finish();

    for receipt in [None, Some(&dropped)] {
        let verify = |branch| certify_tip(branch).verify(&build_committee(7, 1)).unwrap();
        let receipts = receipt.map(|it| Named { name: "receipt".into(), value: verify(it) });
        let mut epochs = EpochChain::from_committee(build_committee(7, 1));
        let plan = plan_with_epochs(&reports, receipts.as_slice(), epochs.clone(), true).unwrap();
        assert_eq!(plan.recovery.header.prepared, kept.get_tip());
        epochs.extend(sign_plan(&plan.recovery, 0..5)).unwrap();
        let verify_tip = |branch| epochs.verify_certificate(certify_tip(branch)).err();
        // The epoch proof does not distinguish `middle` from `dropped`, so only an audit accepts `middle`.
        let lost = Some(VerifyError::LostTail { epoch: Epoch(0), position: 1 });
        let errors = [&certified, &kept, &middle, &dropped].map(verify_tip);
        assert_eq!(errors, [None, None, lost.clone(), lost]);
    }
}

/// Every report precedes a committed change, whose proof the operators have.
#[test]
fn a_known_epoch_that_no_log_reaches_is_an_unproved_tail() {
    let (committee, log) = (build_committee(7, 1), build_branch(&["a"]));
    let reports = [0, 1, 2].map(|node_id| export_intact_log(node_id, &log));
    let plan_after_change = |configuration, accepts_unproved_tail| {
        let record = sign_configuration_record(&committee, configuration);
        let sealed = log.add_control_record(ControlRecord::Configuration(record.into()));
        let mut replay = sealed.start_replay();
        replay.push_record(LogRecord::Certificate(certify_tip(&sealed).into())).unwrap();
        let epochs = replay.finish().state.epochs().clone();
        plan_with_epochs(&reports, &[], epochs, accepts_unproved_tail)
    };
    let refusal = plan_after_change(build_configuration(7, 2), false).unwrap_err();
    assert!(matches!(refusal, Refusal::UnprovedTail(_)), "{refusal}");
    let plan = plan_after_change(build_configuration(7, 2), true).unwrap();
    assert_eq!((plan.recovery.header.epoch, plan.recovery.has_unproved_tail()), (Epoch(0), true));

    // The dropped epoch has a node with keys of the plan, whose votes would count in the plan's epoch.
    let mut configuration = build_configuration(7, 1);
    configuration.nodes.push(build_node_identity(NodeId(100)));
    let refusal = plan_after_change(configuration, true).unwrap_err();
    assert!(matches!(refusal, Refusal::KeptKeys { node_id: NodeId(0), .. }), "{refusal}");
}
