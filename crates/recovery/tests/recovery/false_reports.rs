//! A false report drops no acknowledged block, and gets no honest survivor left out.

use std::collections::BTreeMap;

use nuvale_execution::fixtures::{Branch, Tampering};
use nuvale_execution::{CommittedState, LogRecord, Recovered};
use nuvale_recovery::RebuildError;
use nuvale_types::encoding::encode;
use nuvale_types::fixtures::*;
use nuvale_types::merkle::Frontier;
use nuvale_types::*;

use crate::{build_v1_branch, get_tip, rebuild_chain};

/// Seven nodes have an echo round (S8) only in the second.
const FORMAT_VERSIONS: [FormatVersion; 2] = [FormatVersion::V1, FormatVersion::V2];

fn build_branch(version: FormatVersion, payloads: &[&str]) -> Branch {
    Branch::new(build_committee_with_version(7, 1, version)).add_entries(payloads)
}

/// The height that the justification of the block at `tip_height` commits (S4).
fn compute_committed_height(version: FormatVersion, tip_height: u64) -> u64 {
    tip_height - if version.commits_in_one_round() { 1 } else { 2 }
}

/// The report of a node that has logged a one-round certificate for the tip of `branch`.
fn commit_branch(branch: &Branch) -> Recovered {
    let (committee, header) = (branch.state.committee(), *branch.find_tip_header().unwrap());
    let certificate = build_certificate(committee, header, committee.get_one_round_threshold());
    let mut replay = branch.start_replay();
    replay.push_record(LogRecord::Certificate(certificate.into())).unwrap();
    replay.finish()
}

#[test]
fn a_report_that_omits_a_parent_cannot_displace_an_acknowledged_block() {
    let acknowledged = build_v1_branch(&["a", "acknowledged"]).replay_log();
    let conflicting = build_v1_branch(&["a", "x"]).add_pipelined_entry("y").replay_log();
    let tampered = Tampering::OmitAncestors.apply(conflicting.clone());
    let reports = [conflicting, tampered, acknowledged.clone(), acknowledged];
    let mut survivors: BTreeMap<_, _> = (0..).map(NodeId).zip(reports).collect();

    let error = crate::rebuild_logs(&survivors, &[]).unwrap_err();
    assert_eq!(error.find_faulty_survivor(), Some(NodeId(1)), "{error}");
    survivors.remove(&NodeId(1));
    let tip = get_tip(&crate::rebuild_logs(&survivors, &[]).unwrap());
    assert_eq!(tip, build_v1_branch(&["a", "acknowledged"]).get_tip());
}

#[test]
fn a_report_without_recent_headers_invalidates_no_other_report() {
    for version in FORMAT_VERSIONS {
        let complete = build_branch(version, &["a", "b", "c", "acknowledged", "e"]);
        let lagging = build_branch(version, &["a", "b"]).replay_log();
        let tampered = Tampering::OmitAllBlocks.apply(complete.replay_log());
        let reports = [complete.replay_log(), lagging.clone(), lagging, tampered];
        assert_eq!(get_tip(&rebuild_chain(reports).unwrap()), complete.get_tip());
    }
}

#[test]
fn false_stream_heads_are_attributed_only_with_proof_or_enough_other_reports() {
    for version in FORMAT_VERSIONS {
        let complete = build_branch(version, &["a", "b", "c", "acknowledged", "e"]);
        let (honest, lagging) = (complete.replay_log(), build_branch(version, &[]).replay_log());
        let tampered = Tampering::OmitStreamHeads.apply(honest.clone());

        let reports = [honest.clone(), honest.clone(), lagging.clone(), tampered.clone()];
        let error = rebuild_chain(reports).unwrap_err();
        assert!(matches!(error, RebuildError::OutnumberedStreamHeads { node_id: NodeId(3), .. }));

        let reports = [honest.clone(), lagging.clone(), lagging.clone(), tampered.clone()];
        let groups = vec![vec![0], vec![3]];
        let error = rebuild_chain(reports).unwrap_err();
        let height = Height(compute_committed_height(version, 5));
        assert_eq!(error, RebuildError::DisputedStreamHeads { height, groups });

        let reports = [commit_branch(&complete), lagging.clone(), lagging, tampered];
        let error = rebuild_chain(reports).unwrap_err();
        let height = height.next();
        assert_eq!(error, RebuildError::FalseStreamHeads { node_id: NodeId(3), height });
    }
}

/// No node could execute the block, so operators would have signed a plan that ends nothing.
#[test]
fn a_block_that_is_valid_only_with_false_stream_heads_enters_no_plan() {
    for version in FORMAT_VERSIONS {
        let committed = build_branch(version, &["a", "b"]);
        let mut tampered = Tampering::OmitStreamHeads.apply(commit_branch(&committed));
        let mut forged = build_branch(version, &[]);
        forged.state = tampered.state.clone();
        tampered.uncommitted_blocks = forged.add_entries(&["a"]).iter_full_blocks().collect();

        let honest = committed.replay_log();
        let error = rebuild_chain([honest.clone(), tampered, honest.clone(), honest]).unwrap_err();
        assert_eq!(error.find_faulty_survivor(), Some(NodeId(1)), "{error}");
    }
}

#[test]
fn a_report_cannot_hide_that_its_certificate_ends_the_epoch() {
    for version in FORMAT_VERSIONS {
        let committee = build_committee_with_version(7, 1, version);
        let record = sign_configuration_record(&committee, build_configuration(9, 2));
        let first = build_branch(version, &["a"]);
        let sealed = first.add_control_record(ControlRecord::Configuration(record.into()));
        let ended = commit_branch(&sealed).state;
        let no_proofs: Vec<EpochProof> = Vec::new();
        let certificate = ended.certificate().map(|certificate| certificate.as_shared());
        let heads: Vec<_> = ended.streams().iter_heads().collect();
        let frontier: &Frontier = ended.frontier();
        let encoded = encode(&(no_proofs, certificate, frontier, heads));
        let state = CommittedState::decode(committee, &encoded).unwrap();

        let (honest, lagging) = (sealed.replay_log(), first.replay_log());
        let tampered = Recovered { state, ..build_branch(version, &[]).replay_log() };
        let error = rebuild_chain([honest, lagging.clone(), lagging, tampered]).unwrap_err();
        assert_eq!(error, RebuildError::HiddenEpoch { node_id: NodeId(3), height: Height(2) });
    }
}

#[test]
fn a_plan_carries_valid_copies_of_what_any_survivor_has_not_committed() {
    for version in FORMAT_VERSIONS {
        let complete = build_branch(version, &["a", "b", "c", "d", "e"]);
        let all_blocks: Vec<_> = complete.iter_full_blocks().collect();
        let lagging = build_branch(version, &["a", "b", "c"]).replay_log();
        let uncommitted = &all_blocks[compute_committed_height(version, 3) as usize..];
        let with_committed =
            Recovered { uncommitted_blocks: all_blocks.clone(), ..complete.replay_log() };
        for tampering in [Tampering::OmitJustifications, Tampering::ForgeProposalSignatures] {
            let tampered = tampering.apply(lagging.clone());
            let reports = [tampered, lagging.clone(), lagging.clone(), with_committed.clone()];
            let carried = rebuild_chain(reports).unwrap().list_carried_blocks();
            assert_eq!((&carried.blocks[..], carried.lagging_survivors), (uncommitted, vec![]));
        }

        let newest =
            Recovered { uncommitted_blocks: all_blocks[3..].to_vec(), ..complete.replay_log() };
        let reports = [build_branch(version, &[]).replay_log(), lagging, newest];
        let carried = rebuild_chain(reports).unwrap().list_carried_blocks();
        assert_eq!(
            (&carried.blocks[..], carried.lagging_survivors),
            (uncommitted, vec![NodeId(0)])
        );
    }
}

#[test]
fn a_plan_carries_the_end_of_an_epoch_that_only_one_survivor_has_left() {
    for version in FORMAT_VERSIONS {
        let record = sign_configuration_record(
            &build_committee_with_version(7, 1, version),
            build_configuration(7, 2),
        );
        let sealed = build_branch(version, &["a"])
            .add_control_record(ControlRecord::Configuration(record.into()));
        let lagging = build_branch(version, &[]).replay_log();
        // With an echo round the first block is committed, and an export includes it.
        let uncommitted_blocks = sealed.iter_full_blocks().collect();
        let complete = Recovered { uncommitted_blocks, ..sealed.replay_log() };
        let reports = [complete, lagging.clone(), lagging, commit_branch(&sealed)];
        let chain = rebuild_chain(reports).unwrap();
        assert_eq!(chain.epochs().current().epoch(), Epoch(1));
        let carried = chain.list_carried_blocks();
        assert_eq!(carried.blocks, Vec::from_iter(sealed.iter_full_blocks()));
        assert_eq!(carried.lagging_survivors, []);
    }
}

/// The report of a node that has adopted the state after `block_count` blocks (J1), and logged the rest.
fn join_branch(branch: &Branch, block_count: usize) -> Recovered {
    let (adopted, logged) = branch.blocks.split_at(block_count);
    Recovered {
        state: branch.state.clone().apply_uncertified(adopted),
        recent_blocks: adopted.iter().map(|block| block.full_block.block.clone()).collect(),
        uncommitted_blocks: logged.iter().map(|block| block.full_block.clone()).collect(),
        last_votes: Default::default(),
    }
}

#[test]
fn a_survivor_counts_although_it_has_no_certificate_for_its_snapshot() {
    for version in FORMAT_VERSIONS {
        let branch = build_branch(version, &["a", "b", "c", "d"]);
        let complete = branch.add_pipelined_entry("acknowledged");
        for block_count in 1..=4 {
            let joined = join_branch(&complete, block_count);
            let chain = rebuild_chain([joined, branch.replay_log(), branch.replay_log()]).unwrap();
            assert_eq!(
                (get_tip(&chain), chain.get_certified_size()),
                (complete.get_tip(), compute_committed_height(version, 4))
            );
        }
    }
}

#[test]
fn a_snapshot_outside_the_other_reports_chain_is_neither_trusted_nor_dropped() {
    for version in FORMAT_VERSIONS {
        let honest = build_branch(version, &["a", "acknowledged"]).replay_log();
        for payloads in [&["a", "x"][..], &["a", "acknowledged", "c"]] {
            let joined = join_branch(&build_branch(version, payloads), payloads.len());
            let error = rebuild_chain([honest.clone(), honest.clone(), joined]).unwrap_err();
            assert_eq!(error.find_faulty_survivor(), Some(NodeId(2)), "{error}");
        }
    }
}

#[test]
fn a_voter_whose_snapshot_is_above_the_certified_block_confirms_no_stream_heads() {
    for version in FORMAT_VERSIONS {
        let branch = build_branch(version, &["a", "b"]).add_pipelined_entry("c");
        // Nodes 0 to 4 have voted for the block that commits `a`: itself with an echo round, else `c`.
        let certified = match version.commits_in_one_round() {
            true => branch.replay_log(),
            false => branch.add_entries(&["d"]).replay_log(),
        };
        let lagging = build_branch(version, &[]).replay_log();
        let survivors = BTreeMap::from([
            (NodeId(0), Tampering::AddStreamHead.apply(certified)),
            (NodeId(4), join_branch(&branch, 2)),
            (NodeId(5), lagging.clone()),
            (NodeId(6), lagging),
        ]);
        let error = crate::rebuild_logs(&survivors, &[]).unwrap_err();
        assert!(matches!(error, RebuildError::UnconfirmedStreamHeads { .. }), "{error}");
    }
}
