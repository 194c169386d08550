//! S8 on one follower of seven nodes.

use nuvale_enclave::{Counter, Request};
use nuvale_execution::FullBlock;
use nuvale_execution::fixtures::Branch;
use nuvale_types::fixtures::{build_certificate, build_committee, sign_statement};
use nuvale_types::{Epoch, Lock, NodeId, Signature, Statement, VerifyError, View, VoteProof};

use super::report::ReportVerifier;
use super::tests::{PERMISSION, build_lock};
use super::{Chain, Core, PendingBlock, Report};
use crate::fixtures::{START_TIME, build_config};
use crate::output::Outbox;
use crate::{Output, Vote};

/// Node 0 has validated and logged the first block of `branch`.
fn start_follower(branch: &Branch) -> Core {
    let chain = Chain::new(branch.state.clone(), Vec::new());
    let mut core =
        Core::new(build_config(NodeId(0)), chain, Counter::default(), Default::default());
    let first = &branch.blocks[0].full_block;
    core.validate_carried_block(first.clone(), &mut Outbox::new(Epoch(0))).unwrap();
    core.insert_proposal_echo(first.id, first.block.proposal_signature, START_TIME);
    core.queue_vote(first, START_TIME, first.block.header.timestamp_ms.into());
    core.set_durable_record_count(1);
    core
}

fn build_branch() -> Branch {
    Branch::new(build_committee(7, 1)).add_entries(&["a"]).add_pipelined_entry("b")
}

fn take_request(request: impl FnOnce(&mut Outbox)) -> Option<Request> {
    let mut outbox = Outbox::new(Epoch(0));
    request(&mut outbox);
    outbox.pop().map(|output| match output {
        Output::CallEnclave(_, request) => request,
        other => panic!("expected a request to the enclave, got {other:?}"),
    })
}

fn take_vote_lock(core: &mut Core) -> Option<Lock> {
    match take_request(|outbox| core.request_signatures(PERMISSION, outbox))? {
        Request::Vote { lock, .. } => Some(Lock::clone(&lock.expect("a vote has its lock"))),
        other => panic!("expected a vote request, got {other:?}"),
    }
}

fn sign_echo(node_id: NodeId, block: &FullBlock) -> Vote {
    let signed = sign_statement(&build_committee(7, 1), node_id, Statement::Proposal(block.id));
    let proposal_signature = block.block.proposal_signature;
    Vote { block: block.id, signature: signed.signature, proposal_signature }
}

#[test]
fn a_vote_waits_for_the_proposal_and_four_valid_echoes() {
    let branch = build_branch();
    let (mut core, block) = (start_follower(&branch), &branch.blocks[0].full_block);
    let invalid = Vote { signature: Signature::ZERO, ..sign_echo(NodeId(2), block) };
    core.insert_echoes(NodeId(2), &[invalid], START_TIME).unwrap();
    for node_id in [3, 3, 4, 5, 6].map(NodeId) {
        assert_eq!(take_vote_lock(&mut core), None, "before the echo of node {node_id}");
        core.insert_echoes(node_id, &[sign_echo(node_id, block)], START_TIME).unwrap();
    }
    let lock = take_vote_lock(&mut core).unwrap();
    lock.verify(&core.config.committee).unwrap();
    assert_eq!(Vec::from_iter(lock.signatures.iter().map(|it| it.node_id.0)), [1, 3, 4, 5, 6]);
}

#[test]
fn an_invalid_lock_allows_no_vote_and_a_certificate_replaces_the_echoes() {
    let branch = build_branch();
    let (mut core, block) = (start_follower(&branch), &branch.blocks[0].full_block);
    let committee = core.config.committee.clone();
    let mut short = Lock::clone(&build_lock(&committee, block.id));
    short.signatures.pop();
    let moved = Lock::clone(&build_lock(&committee, branch.blocks[1].full_block.id));
    for lock in [short, Lock { block: block.id, ..moved }] {
        core.insert_lock(lock.into(), START_TIME).unwrap_err();
        assert_eq!(take_vote_lock(&mut core), None);
    }
    let certificate = build_certificate(&committee, block.block.header, 7).verify(&committee);
    core.insert_certificate_lock(&certificate.unwrap(), START_TIME);
    take_vote_lock(&mut core).unwrap().verify(&committee).unwrap();
}

#[test]
fn a_proposal_is_echoed_without_its_batches_unless_it_is_stale() {
    for (age_ms, expected_count) in [(10_000, 2), (10_001, 1)] {
        let branch = build_branch();
        let (mut core, second) = (start_follower(&branch), &branch.blocks[1].full_block);
        core.insert_pending_block(PendingBlock {
            id: second.id,
            block: second.block.clone(),
            source: NodeId(1),
            received_at: START_TIME,
            origins: Vec::new(),
            logged: None,
        });
        core.queue_pending_echoes((second.block.header.timestamp_ms + age_ms).into());
        let headers = branch.iter_full_blocks().map(|it| it.block.header).take(expected_count);
        let expected =
            Request::Echo { headers: headers.collect(), echo_count: expected_count as u32 };
        assert_eq!(take_request(|outbox| core.request_echoes(PERMISSION, outbox)), Some(expected));
    }
}

#[test]
fn a_report_is_valid_only_with_the_lock_of_its_vote() {
    let (branch, committee) = (build_branch(), build_committee(7, 1));
    let voted = &branch.blocks[0].full_block;
    let statement = Statement::Report { view: View(2), last_vote: Some(voted.id) };
    let proof = VoteProof {
        headers: vec![voted.block.header],
        proposal_signature: voted.block.proposal_signature,
        justification: voted.block.justification.clone(),
    };
    let verify_report = |verifier: &mut ReportVerifier, lock| {
        let signed = sign_statement(&committee, NodeId(2), statement);
        let report = Report { signed, proof: Some(proof.clone()), lock };
        verifier.verify_report(report, &committee).map(|verified| verified.report.lock)
    };
    let mut verifier = ReportVerifier::default();
    let [lock, other] =
        [0, 1].map(|index| build_lock(&committee, branch.blocks[index].full_block.id));
    let moved = Lock { block: voted.id, ..Lock::clone(&other) };
    let missing = Err(VerifyError::InvalidReport("the vote has no lock"));
    assert_eq!(verify_report(&mut verifier, None), missing);
    assert_eq!(verify_report(&mut verifier, Some(other)), missing);
    assert_eq!(
        verify_report(&mut verifier, Some(moved.into())),
        Err(VerifyError::InvalidSignature)
    );
    assert_eq!(verify_report(&mut verifier, Some(lock.clone())), Ok(Some(lock.clone())));
    assert_eq!(verify_report(&mut verifier, None), Ok(Some(lock)));
}
