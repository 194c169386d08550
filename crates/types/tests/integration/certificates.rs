//! S4: which votes commit which checkpoint.

use std::sync::Arc;

use nuvale_types::fixtures::*;
use nuvale_types::limits::PIPELINE_WINDOW;
use nuvale_types::*;

use crate::samples::*;

#[test]
fn the_vote_count_selects_the_commit_path() {
    let rows =
        [(1, 4, 3, 3), (1, 7, 5, 6), (1, 31, 21, 30), (2, 4, 3, 3), (2, 7, 5, 5), (2, 31, 21, 21)];
    for (version, node_count, quorum, fast_quorum) in rows {
        let committee = build_committee_with_version(node_count, 1, FormatVersion(version));
        let header = build_header(&committee, committee.genesis_block(), 0);
        for actual in 0..=usize::from(node_count) {
            let expected = match actual {
                _ if actual >= fast_quorum => Ok((CommitPath::OneRound, header.compute_ref())),
                _ if actual >= quorum => Ok((CommitPath::TwoRounds, header.prepared)),
                _ => Err(VerifyError::WrongSignatureCount { actual, required: quorum }),
            };
            let verified = build_certificate(&committee, header, actual).verify(&committee);
            assert_eq!(verified.map(|result| (result.path(), result.committed_block())), expected);
        }
    }
}

#[test]
fn a_majority_commits_only_under_the_enclave_only_rule() {
    let commit_rule = CommitRule::EnclaveOnly;
    let configuration = Configuration { commit_rule, ..build_configuration(7, 1) };
    let production = Configuration { test_ledger: false, ..configuration.clone() };
    assert_eq!(production.validate(), Err(ConfigurationError::UnsafeCommitRule));

    let committee = Committee::from_genesis(configuration).unwrap();
    let header = build_header(&committee, committee.genesis_block(), 0);
    let verify = |vote_count| build_certificate(&committee, header, vote_count).verify(&committee);
    assert_eq!(verify(4).unwrap().path(), CommitPath::OneRound);
    assert!(verify(3).is_err());
}

#[test]
fn repeated_and_unknown_voters_are_rejected() {
    let mut certificate = build_certificate(&COMMITTEE, build_chain(1, 0)[0], 5);
    certificate.votes.push(certificate.votes[4]);
    let result = certificate.clone().verify(&COMMITTEE);
    assert_eq!(result, Err(VerifyError::UnorderedSigners));

    let vote = Statement::Vote(certificate.header.compute_id());
    let SignedStatement { node_id, signature, .. } = sign_statement(&COMMITTEE, NodeId(7), vote);
    certificate.votes[5] = NodeSignature { node_id, signature };
    assert_eq!(certificate.verify(&COMMITTEE), Err(VerifyError::UnknownNode(node_id)));
}

#[test]
fn signatures_for_another_purpose_or_ledger_are_not_votes() {
    let header = build_chain(1, 0)[0];
    let proposals = collect_signatures(&COMMITTEE, Statement::Proposal(header.compute_id()), 7);
    let foreign_votes = build_certificate(&build_committee(7, 4), header, 7).votes;
    for votes in [proposals, foreign_votes] {
        let result = Certificate { header, votes }.verify(&COMMITTEE);
        assert_eq!(result, Err(VerifyError::InvalidSignature));
    }
}

#[test]
fn a_justification_holds_only_for_its_view_and_kind() {
    let Block { header, justification, .. } = build_block();
    let justification = justification.unwrap();
    assert!(justification.verify(&Header { view: View(2), ..header }, &COMMITTEE).is_err());
    let as_votes = Justification::Votes(justification.signatures().to_vec());
    assert!(as_votes.verify(&header, &COMMITTEE).is_err());
    let too_few = Justification::ViewStarts(justification.signatures()[1..].to_vec());
    assert!(too_few.verify(&header, &COMMITTEE).is_err());
}

#[test]
fn prepared_must_lie_within_the_pipeline_window() {
    for (height, is_valid) in [(0, false), (PIPELINE_WINDOW, true), (PIPELINE_WINDOW + 1, false)] {
        let header = Header { height: Height(height), ..build_chain(1, 0)[0] };
        assert_eq!(build_certificate(&COMMITTEE, header, 7).verify(&COMMITTEE).is_ok(), is_valid);
    }
}

#[test]
fn five_votes_give_a_receipt_only_from_a_later_header() {
    let mut receipt = build_receipt();
    let header = receipt.certificate.header;
    let one_round = receipt.verify(&build_epochs()).unwrap();
    receipt.certificate = Arc::new(build_certificate(&COMMITTEE, header, 5));
    assert!(receipt.verify(&build_epochs()).is_err());
    assert!(receipt.verify_with(&one_round).is_err());

    let child = build_header(&COMMITTEE, header.compute_ref(), 0);
    receipt.certificate = Arc::new(build_certificate(&COMMITTEE, child, 5));
    assert_eq!(receipt.verify(&build_epochs()).unwrap().path(), CommitPath::TwoRounds);
}

#[test]
fn known_votes_excuse_only_the_same_signature_on_the_same_block() {
    let [header, other_header] = [0, 1].map(|index| build_chain(2, 0)[index]);
    let (certificate, mut known) =
        (build_certificate(&COMMITTEE, header, 6), VerifiedVotes::default());
    known.verify(&COMMITTEE, header.compute_id(), &certificate.votes[..5]).unwrap();
    assert!(known.contains(&certificate.votes[4]) && !known.contains(&certificate.votes[5]));

    let mut forged = certificate.clone();
    forged.votes[5].signature = forged.votes[4].signature;
    let moved = Certificate { header: other_header, votes: certificate.votes[..5].to_vec() };
    for invalid in [forged, moved] {
        assert_eq!(invalid.verify_with(&COMMITTEE, &mut known), Err(VerifyError::InvalidSignature));
    }
    let other_ledger = build_committee(7, 4);
    let result = known.verify(&other_ledger, header.compute_id(), &certificate.votes[..5]);
    assert_eq!(result, Err(VerifyError::InvalidSignature));

    certificate.clone().verify_with(&COMMITTEE, &mut known).unwrap();
    assert!(known.contains(&certificate.votes[5]));
}
