use nuvale_types::fixtures::build_configuration;
use nuvale_types::{Committee, Configuration, Digest, FormatVersion, NodeId};

use super::ReadinessError::*;
use super::*;

const SIZE: u64 = 100;

/// Seven voting nodes, of which the standby nodes 7, 8 and 9 replace nodes 4, 5 and 6.
fn build_replacement() -> (Committee, Configuration) {
    let mut current = Configuration { max_faulty: 2, ..build_configuration(10, 1) };
    let mut next = current.clone();
    current.standby_nodes = current.nodes.split_off(7);
    next.nodes.drain(4..7);
    (Committee::from_genesis(current).unwrap(), next)
}

/// Applies `edit` to the statuses of `node_ids`. All other nodes are ready.
fn check_replacement(
    node_ids: &[u16],
    edit: impl Fn(NodeId, &mut ReportedStatus),
) -> Result<(), ReadinessError> {
    let (current, next) = build_replacement();
    let build_status = |node_id: NodeId| {
        let mut status = ReportedStatus {
            has_rejoined: true,
            committed_size: SIZE,
            max_format_version: FormatVersion::LATEST,
            unavailable_ids: Vec::new(),
        };
        if node_ids.contains(&node_id.0) {
            edit(node_id, &mut status);
        }
        (node_id, status)
    };
    let statuses = (0..10).map(NodeId).map(build_status).collect();
    check_readiness(&current, &next, &statuses, find_reference_size(&current, &statuses).unwrap())
}

#[test]
fn an_activation_needs_the_support_of_every_remaining_node() {
    let mut next = Configuration { format_version: FormatVersion::V2, ..build_configuration(8, 1) };
    (next.max_faulty, next.standby_nodes) = (1, next.nodes.split_off(6));
    let mut current = Configuration { format_version: FormatVersion::V1, ..next.clone() };
    // The change removes node 5, and adds node 7.
    next.nodes.pop();
    current.standby_nodes.pop();
    let current = Committee::from_genesis(current).unwrap();
    let check_versions = |next: &Configuration, versions: [u8; 7]| {
        let build_status = |(id, version)| {
            let status = ReportedStatus {
                has_rejoined: true,
                committed_size: SIZE,
                max_format_version: FormatVersion(version),
                unavailable_ids: Vec::new(),
            };
            (version > 0).then_some((NodeId(id), status))
        };
        let statuses = (0..).zip(versions).filter_map(build_status).collect();
        check_readiness(&current, next, &statuses, SIZE)
    };
    // A version of 0 stands for no answer.
    assert_eq!(check_versions(&next, [2, 2, 2, 2, 3, 0, 2]), Ok(()));
    assert_eq!(check_versions(&next, [2, 2, 2, 2, 3, 0, 0]), Ok(()));
    let expected = UnsupportedVersion { version: next.format_version, node_ids: vec![0, 4, 6] };
    assert_eq!(check_versions(&next, [1, 2, 2, 2, 0, 1, 1]), Err(expected));
    next.format_version = FormatVersion::V1;
    assert_eq!(check_versions(&next, [1, 2, 2, 2, 0, 1, 1]), Ok(()));
}

#[test]
fn every_promoted_node_must_be_current_and_able_to_vote() {
    let node_id = NodeId(8);
    let behind = check_replacement(&[8], |_, status| status.committed_size = 3);
    assert_eq!(behind, Err(Behind { node_id, actual: 3, expected: SIZE }));
    let with_lost_state = check_replacement(&[8], |_, status| status.has_rejoined = false);
    assert_eq!(with_lost_state, Err(Unavailable(node_id)));
    let with_fault = check_replacement(&[8], |id, status| status.unavailable_ids.push(id));
    assert_eq!(with_fault, Err(Unavailable(node_id)));
}

#[test]
fn voting_nodes_that_report_a_fault_are_no_part_of_the_quorum() {
    let check =
        |node_ids| check_replacement(node_ids, |id, status| status.unavailable_ids.push(id));
    assert_eq!(check(&[0, 1, 4]), Ok(()));
    let unready_ids = vec![0, 1, 2];
    assert_eq!(check(&[0, 1, 2]), Err(NoQuorum { quorum: 5, ready_count: 4, unready_ids }));
}

#[test]
fn links_to_removed_nodes_do_not_count() {
    let check = |node_ids| {
        check_replacement(node_ids, |id, status| {
            status.unavailable_ids =
                if id.0 < 7 { [7, 8, 9] } else { [0, 1, 2] }.map(NodeId).into();
        })
    };
    assert_eq!(check(&[9]), Err(Disconnected(NodeId(9))));
    assert!(matches!(check(&[0, 1, 2]), Err(NoQuorum { ready_count: 4, .. })));
}

#[test]
fn two_false_statuses_block_no_change() {
    let result = check_replacement(&[0, 1], |id, status| {
        status.committed_size = u64::MAX;
        status.unavailable_ids = (0..10).map(NodeId).filter(|other| *other != id).collect();
    });
    assert_eq!(result, Ok(()));
}

/// An `archive_byte` of 0 stands for the node's own disk.
fn build_answer(digest_byte: u8, archive_byte: u8) -> ChallengeAnswer {
    let instance_id = Some(Digest([archive_byte; 32]));
    let archive_id =
        (archive_byte > 0).then_some(nuvale_types::ArchiveId { instance_id, bucket_and_url: None });
    ChallengeAnswer { digest: Digest([digest_byte; 32]), archive_id, gaps: Vec::new() }
}

#[test]
fn only_equal_answers_of_remaining_nodes_count_and_a_shared_archive_counts_once() {
    let (current, next) = build_replacement();
    assert!(HistoryChallenge::for_removal(&next, &next).is_none());
    let mut challenge = HistoryChallenge::for_removal(current.configuration(), &next).unwrap();
    for (node_id, digest_byte, archive_byte) in [(0, 1, 0), (1, 2, 0), (7, 1, 3), (8, 1, 3)] {
        challenge.record_answer(NodeId(node_id), build_answer(digest_byte, archive_byte)).unwrap();
    }
    challenge.record_answer(NodeId(4), build_answer(1, 0)).unwrap_err();
    assert_eq!(challenge.check_copies().unwrap_err().actual, 2);
    challenge.record_answer(NodeId(2), build_answer(1, 0)).unwrap();
    assert_eq!(challenge.check_copies(), Ok(()));
}

#[test]
fn a_wipe_counts_neither_its_own_node_nor_one_that_shares_its_archive() {
    let (current, _) = build_replacement();
    let archive_id = build_answer(1, 3).archive_id;
    let mut challenge = HistoryChallenge::for_wipe(current.configuration(), NodeId(0), archive_id);
    let results = [(0, 0), (1, 3), (2, 4), (3, 0)].map(|(node_id, byte)| {
        challenge.record_answer(NodeId(node_id), build_answer(1, byte)).err()
    });
    let excluded =
        [ExcludedCopyError::NotRemaining(NodeId(0)), ExcludedCopyError::SharedArchive(NodeId(1))];
    assert_eq!(results, [Some(excluded[0]), Some(excluded[1]), None, None]);
    assert_eq!(challenge.check_copies().unwrap_err().actual, 2);
}

#[test]
fn a_copy_counts_only_if_the_departing_node_lacks_all_of_its_lost_entries() {
    let (current, _) = build_replacement();
    let is_counted = |departing_gaps: &[(u64, u64)]| {
        let mut challenge = HistoryChallenge::for_wipe(current.configuration(), NodeId(0), None);
        let gaps = departing_gaps.iter().map(|(start, end)| *start..*end);
        challenge.record_departing_gaps(NodeId(0), gaps.collect());
        let answer = ChallengeAnswer { gaps: vec![10..30, 50..50], ..build_answer(1, 0) };
        challenge.record_answer(NodeId(1), answer).is_ok()
    };
    assert!(is_counted(&[(20, 40), (10, 20)]));
    assert!(!is_counted(&[(11, 31)]) && !is_counted(&[(10, 29)]) && !is_counted(&[]));
}

fn is_check_passed(check: Option<KeyIndexCheck>, indexed_ids: &[u16]) -> bool {
    let mut check = check.unwrap();
    indexed_ids.iter().for_each(|node_id| check.record_complete_index(NodeId(*node_id)));
    check.check_indexes().is_ok()
}

#[test]
fn a_change_must_not_raise_the_number_of_missing_key_indexes() {
    let (current, next) = build_replacement();
    let check = || KeyIndexCheck::for_change(current.configuration(), &next);
    assert!(is_check_passed(check(), &[0, 1, 4, 5, 7]));
    assert!(!is_check_passed(check(), &[0, 1, 4, 5, 6]));
    assert!(is_check_passed(check(), &[0, 1]) && !is_check_passed(check(), &[0, 4]));
    assert!(KeyIndexCheck::for_change(&next, &next).is_none());
    let lower = Configuration { max_faulty: 1, ..next.clone() };
    assert!(!is_check_passed(KeyIndexCheck::for_change(&lower, &next), &[0, 1]));
}

#[test]
fn a_voting_node_with_a_new_host_key_does_not_keep_its_key_index() {
    let current = build_configuration(4, 1);
    let mut next = current.clone();
    next.nodes[3].host_key = build_configuration(5, 1).nodes[4].host_key;
    let check = || KeyIndexCheck::for_change(&current, &next);
    assert!(is_check_passed(check(), &[0, 1, 3]) && !is_check_passed(check(), &[0, 3]));
    // A stopped node has no index to lose.
    assert!(is_check_passed(check(), &[0]));
}

#[test]
fn a_wipe_counts_the_key_indexes_of_the_other_voting_nodes() {
    let (current, _) = build_replacement();
    let check = |node_id| KeyIndexCheck::for_wipe(current.configuration(), NodeId(node_id));
    assert!(is_check_passed(check(0), &[1, 2, 3]));
    assert!(!is_check_passed(check(0), &[0, 1, 2, 7, 8]));
    assert!(check(7).is_none());
}
