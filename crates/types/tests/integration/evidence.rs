//! P5: conflicts are provable, and nothing that an intact enclave signs is evidence.

use nuvale_types::Statement::{Proposal, Report, ViewStart, Vote};
use nuvale_types::fixtures::sign_statement;
use nuvale_types::*;

use crate::samples::*;

fn build_report(view: u64, last_vote: Option<BlockId>) -> Statement {
    Report { view: View(view), last_vote }
}

fn build_view_start(view: u64, base: BlockId) -> Statement {
    ViewStart { view: View(view), base_height: base.height, base_digest: base.digest }
}

#[test]
fn each_conflict_verifies_as_its_kind_only() {
    use EvidenceKind::*;
    let right_chain = build_chain(3, 1);
    let left = build_chain(1, 0)[0].compute_id();
    let [right, right_tip] = [0, 2].map(|index| right_chain[index].compute_id());
    let cases = [
        (Proposal(left), Proposal(right), &[][..], ConflictingProposals),
        (Proposal(left), Proposal(right_tip), &right_chain[1..], ConflictingProposals),
        (Vote(left), Vote(right), &[], ConflictingVotes),
        (Vote(left), Vote(right_tip), &right_chain[1..], ConflictingVotes),
        (build_report(2, None), build_report(2, Some(left)), &[], ConflictingReports),
        (build_view_start(2, left), build_view_start(2, right), &[], ConflictingViewStarts),
        (Vote(left), build_report(2, None), &[], HiddenVote),
        (Vote(left), build_report(2, Some(right)), &[], HiddenVote),
        (Vote(right_tip), build_report(5, Some(right)), &[], HiddenVote),
    ];
    for (first, second, headers, kind) in cases {
        let evidence = find_evidence(first, second, headers).unwrap();
        assert_eq!((evidence.node_id, evidence.kind), (NodeId(2), kind));
        evidence.clone().verify(&COMMITTEE).unwrap();
        let kind = if kind == HiddenVote { ConflictingVotes } else { HiddenVote };
        assert!(Evidence { kind, ..evidence }.verify(&COMMITTEE).is_err());
    }
}

#[test]
fn no_two_statements_of_an_intact_enclave_are_evidence() {
    let (chain, fork) = (build_chain(3, 0), build_chain(3, 1));
    let ids: Vec<_> = chain.iter().map(Header::compute_id).collect();
    let later_vote = Header { view: View(2), ..fork[0] }.compute_id();
    let mut statements = vec![build_report(1, None)];
    statements.extend(ids.iter().flat_map(|id| [Proposal(*id), Vote(*id)]));
    statements.extend([build_report(2, Some(ids[2])), build_view_start(2, ids[0])]);
    statements.extend([Vote(later_vote), build_report(3, Some(later_vote))]);
    statements.extend([build_view_start(3, ids[1]), build_report(4, Some(later_vote))]);

    // The accuser may attach any header list of up to three headers.
    let mut header_lists = vec![Vec::new()];
    for index in 0..1 + 6 + 36 {
        for header in chain.iter().chain(&fork) {
            header_lists.push([&header_lists[index][..], &[*header]].concat());
        }
    }
    let sign = |statement| sign_statement(&COMMITTEE, NodeId(2), statement);
    let statements: Vec<_> = statements.into_iter().map(sign).collect();
    for first in &statements {
        for second in &statements {
            for headers in &header_lists {
                let evidence =
                    Evidence::from_statements(Epoch(0), *first, *second, headers.clone());
                assert_eq!(evidence, None);
            }
        }
    }
}

#[test]
fn evidence_cannot_name_another_node() {
    let evidence = build_evidence();
    let second = sign_statement(&COMMITTEE, NodeId(3), evidence.second.statement);
    let relabeled = SignedStatement { node_id: NodeId(3), ..evidence.first };
    let forgeries = [
        Evidence { node_id: NodeId(3), ..evidence.clone() },
        Evidence { second, ..evidence.clone() },
        Evidence { node_id: NodeId(3), first: relabeled, second, ..evidence.clone() },
    ];
    for forgery in forgeries {
        assert!(forgery.verify(&COMMITTEE).is_err());
    }
}

#[test]
fn omitted_headers_must_all_follow_from_the_highest_down() {
    let chain = build_chain(3000, 1);
    let [fork, ancestor, higher] =
        [build_chain(1, 0)[0], chain[0], chain[2999]].map(|header| Vote(header.compute_id()));
    for (lower, is_fork) in [(fork, true), (ancestor, false)] {
        let [first, second] = [lower, higher].map(|it| sign_statement(&COMMITTEE, NodeId(2), it));
        let pair = Evidence { first, second, headers: chain[2990..].to_vec(), ..build_evidence() };
        assert!(pair.clone().verify(&COMMITTEE).is_err());
        let mut verifier = pair.start_verification(&COMMITTEE).unwrap();
        let check_log = |lowest: usize, highest: usize| {
            verifier.clone().finish_with_log(&chain[lowest], &chain[highest]).is_ok()
        };
        assert_eq!(
            [check_log(1, 2989), check_log(2, 2989), check_log(1, 2988)],
            [is_fork, false, false]
        );
        for invalid in [&[][..], &chain[2980..2989], &chain[2980..2991], &chain[1..2990]] {
            assert!(verifier.push_headers(invalid).is_err());
        }
        for headers in chain[1..2990].rchunks(1024) {
            assert!(verifier.clone().finish_verification().is_err());
            verifier.push_headers(headers).unwrap();
        }
        assert!(verifier.push_headers(&chain[..1]).is_err());
        assert_eq!(verifier.finish_verification().is_ok(), is_fork);
    }
}
