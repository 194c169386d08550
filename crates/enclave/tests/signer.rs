//! Rules E1 to E6, and E9.

use nuvale_enclave::{Counter, Refusal, Request, Response, Signer};
use nuvale_types::fixtures::derive_enclave_key;
use nuvale_types::limits::MAX_LOCK_SIGNATURES;
use nuvale_types::{
    BlockRef, Checkpoint, Digest, Epoch, FormatVersion, Header, Height, LedgerId, Lock, LockKind,
    NodeId, NodeSignature, Signature, Statement, View,
};

const LEDGER_ID: LedgerId = Digest([1; 32]);

fn start_signer(stored_counter: Option<Counter>) -> Signer {
    Signer::new(derive_enclave_key(NodeId(0)), LEDGER_ID, false, stored_counter)
}

fn create_signer() -> Signer {
    start_signer(Some(Counter::default()))
}

fn restart_signer(signer: &Signer) -> Signer {
    start_signer(Some(signer.counter().clone()))
}

fn build_first_header(view: u64) -> Header {
    let checkpoint = Checkpoint::empty();
    Header {
        format_version: FormatVersion::LATEST,
        ledger_id: LEDGER_ID,
        epoch: Epoch(0),
        view: View(view),
        height: Height(1),
        parent: Digest::ZERO,
        batch_list_digest: Digest::ZERO,
        checkpoint,
        prepared: BlockRef { height: Height(0), digest: Digest::ZERO, checkpoint },
        timestamp_ms: 0,
    }
}

fn build_child(parent: Header) -> Header {
    Header { height: parent.height.next(), parent: parent.compute_digest(), ..parent }
}

fn build_sibling(header: Header) -> Header {
    Header { timestamp_ms: header.timestamp_ms + 1, ..header }
}

fn request_proposal(header: Header) -> Request {
    Request::Propose(Box::new(header))
}

fn request_vote(header: Header) -> Request {
    Request::Vote { headers: vec![header], vote_count: 1, lock: None }
}

fn request_report(view: u64) -> Request {
    Request::Report { epoch: Epoch(0), view: View(view) }
}

fn request_view_start(view: u64, base_height: u64) -> Request {
    let (view, base_height) = (View(view), Height(base_height));
    Request::StartView { epoch: Epoch(0), view, base_height, base_digest: Digest::ZERO }
}

/// Returns the statements, whose signatures it verifies.
#[track_caller]
fn assert_signed(signer: &mut Signer, request: Request) -> Vec<Statement> {
    let response = signer.handle_request(&request);
    let Response::Signed { epoch, statements } = response else { panic!("{response:?}") };
    let key = derive_enclave_key(NodeId(0)).public_key();
    for (statement, signature) in &statements {
        key.verify(&statement.encode_signed_bytes(LEDGER_ID, epoch), signature).unwrap();
    }
    statements.into_iter().map(|(statement, _)| statement).collect()
}

#[track_caller]
fn assert_refused(signer: &mut Signer, request: Request, expected: Refusal) {
    assert_eq!(signer.handle_request(&request), Response::Refused(expected));
}

#[test]
fn e1_nothing_is_signed_in_a_lower_view() {
    let build_requests = |view| {
        let header = build_first_header(view);
        [
            request_proposal(header),
            request_vote(header),
            request_report(view),
            request_view_start(view, 0),
        ]
    };
    for request in build_requests(2) {
        let mut signer = create_signer();
        assert_signed(&mut signer, request);
        for stale_request in build_requests(1) {
            assert_refused(&mut restart_signer(&signer), stale_request, Refusal::StaleView);
        }
    }
}

#[test]
fn e1_a_new_epoch_ends_all_views_of_the_old_one() {
    let mut signer = create_signer();
    assert_signed(&mut signer, request_vote(build_first_header(5)));
    let report = assert_signed(&mut signer, Request::Report { epoch: Epoch(1), view: View(1) });
    assert_eq!(report, [Statement::Report { view: View(1), last_vote: None }]);
    assert_refused(&mut signer, request_vote(build_first_header(6)), Refusal::StaleView);
}

#[test]
fn e1_proposals_and_votes_each_form_one_chain() {
    for build_request in [request_proposal, request_vote] {
        let (mut signer, first) = (create_signer(), build_first_header(1));
        assert_signed(&mut signer, build_request(first));
        let sibling = build_sibling(first);
        for conflicting in [sibling, build_child(sibling), build_child(build_child(first))] {
            assert_refused(&mut signer, build_request(conflicting), Refusal::NotOneChain);
        }
        assert_signed(&mut signer, build_request(build_child(first)));
        let foreign = Header { ledger_id: Digest::ZERO, ..build_first_header(2) };
        assert_refused(&mut signer, build_request(foreign), Refusal::WrongLedger);
    }
}

#[test]
fn e1_prepared_never_decreases() {
    let (mut signer, first) = (create_signer(), build_first_header(1));
    let second = Header { prepared: first.compute_ref(), ..build_child(first) };
    assert_signed(&mut signer, request_vote(second));
    let third = Header { prepared: first.prepared, ..build_child(second) };
    assert_refused(&mut restart_signer(&signer), request_vote(third), Refusal::PreparedDecreased);
}

#[test]
fn e1_one_view_start_is_signed_per_view() {
    let mut signer = create_signer();
    assert_signed(&mut signer, request_view_start(1, 3));
    assert_refused(&mut restart_signer(&signer), request_view_start(1, 4), Refusal::AlreadySigned);
    assert_signed(&mut signer, request_view_start(2, 4));
}

#[test]
fn e2_a_report_attests_the_last_vote_and_precedes_the_votes_of_its_view() {
    let (mut signer, header) = (create_signer(), build_first_header(1));
    assert_signed(&mut signer, request_vote(header));
    assert_refused(&mut signer, request_report(1), Refusal::AlreadySigned);
    assert_signed(&mut signer, request_view_start(2, 0));
    let expected = Statement::Report { view: View(3), last_vote: Some(header.compute_id()) };
    assert_eq!(assert_signed(&mut signer, request_report(3)), [expected]);
}

#[test]
fn e2_lost_state_prevents_reports_until_the_next_vote() {
    let mut declared = create_signer();
    declared.handle_request(&Request::DeclareLostState);
    for mut signer in [start_signer(None), restart_signer(&declared)] {
        assert_signed(&mut signer, request_view_start(1, 0));
        assert_refused(&mut signer, request_report(2), Refusal::LostState);
        assert_signed(&mut signer, request_vote(build_first_header(1)));
        assert_signed(&mut signer, request_report(2));
    }
}

#[test]
fn e2_clearing_lost_state_ends_the_earlier_epochs() {
    let mut signer = start_signer(None);
    signer.handle_request(&Request::ClearLostState { epoch: Epoch(1) });
    let mut signer = restart_signer(&signer);
    assert_refused(&mut signer, request_report(9), Refusal::StaleView);
    assert_signed(&mut signer, Request::Report { epoch: Epoch(1), view: View(1) });

    signer.handle_request(&Request::DeclareLostState);
    assert_refused(&mut signer, Request::ClearLostState { epoch: Epoch(0) }, Refusal::StaleView);
    assert!(signer.counter().has_lost_state);
}

#[test]
fn e3_a_repeated_request_gets_the_same_signature_after_a_restart() {
    let mut signer = create_signer();
    let requests =
        [request_report(1), request_view_start(1, 0), request_vote(build_first_header(1))];
    let responses = requests.each_ref().map(|request| signer.handle_request(request));
    assert!(responses.iter().all(|response| matches!(response, Response::Signed { .. })));
    let mut signer = restart_signer(&signer);
    assert_eq!(requests.each_ref().map(|request| signer.handle_request(request)), responses);
}

#[test]
fn e4_a_restart_ends_proposals_in_the_stored_view() {
    let (mut signer, first) = (create_signer(), build_first_header(1));
    assert_signed(&mut signer, request_proposal(first));
    let mut signer = restart_signer(&signer);
    assert_refused(&mut signer, request_proposal(build_child(first)), Refusal::RestartedInView);
    assert_signed(&mut signer, request_proposal(build_first_header(2)));
}

#[test]
fn e5_one_request_votes_for_the_end_of_a_chain() {
    let (mut signer, first) = (create_signer(), build_first_header(1));
    let headers = vec![first, build_child(first), build_child(build_child(first))];
    for vote_count in [0, 4] {
        let request = Request::Vote { headers: headers.clone(), vote_count, lock: None };
        assert_refused(&mut signer, request, Refusal::NotOneChain);
    }
    let two_views = vec![first, Header { view: View(2), ..headers[1] }];
    assert_refused(
        &mut signer,
        Request::Vote { headers: two_views, vote_count: 2, lock: None },
        Refusal::NotOneChain,
    );
    let expected = [headers[1], headers[2]].map(|header| Statement::Vote(header.compute_id()));
    assert_eq!(
        assert_signed(&mut signer, Request::Vote { headers, vote_count: 2, lock: None }),
        expected
    );
}

#[test]
fn e6_the_test_switch_exists_only_on_a_test_ledger() {
    let (key, request) = (derive_enclave_key(NodeId(0)), Request::SignAnything(b"any".to_vec()));
    let mut test_signer = Signer::new(key.clone(), LEDGER_ID, true, None);
    assert_eq!(test_signer.handle_request(&request), Response::Signature(key.sign(b"any")));
    assert_refused(&mut create_signer(), request, Refusal::NotTestLedger);
}

fn request_echo(header: Header) -> Request {
    Request::Echo { headers: vec![header], echo_count: 1 }
}

#[test]
fn e1_the_echoes_and_proposals_of_a_view_form_one_chain() {
    let (mut signer, first) = (create_signer(), build_first_header(1));
    let (second, third) = (build_child(first), build_child(build_child(first)));
    assert_signed(&mut signer, request_echo(first));
    for header in [build_sibling(first), third] {
        assert_refused(&mut signer, request_echo(header), Refusal::NotOneChain);
        assert_refused(&mut signer, request_proposal(header), Refusal::NotOneChain);
    }
    for last in [build_child(build_sibling(second)), Header { view: View(2), ..third }] {
        let request = Request::Echo { headers: vec![second, last], echo_count: 2 };
        assert_refused(&mut signer, request, Refusal::NotOneChain);
    }
    let request = Request::Echo { headers: vec![second, third], echo_count: 1 };
    assert_eq!(assert_signed(&mut signer, request), [Statement::Proposal(third.compute_id())]);
}

#[test]
fn e4_a_restarted_enclave_echoes_only_in_a_later_view_and_may_vote_for_another_chain() {
    let (mut signer, first) = (create_signer(), build_first_header(1));
    assert_signed(&mut signer, request_echo(first));
    let mut signer = restart_signer(&signer);
    for header in [first, build_sibling(first), build_child(first)] {
        assert_refused(&mut signer, request_echo(header), Refusal::RestartedInView);
    }
    assert_signed(&mut signer, request_vote(build_sibling(first)));
    assert_signed(&mut signer, request_echo(build_first_header(2)));
}

#[test]
fn e9_the_lock_stays_with_the_last_vote_until_the_epoch_ends() {
    let (mut signer, first) = (create_signer(), build_first_header(1));
    let request_locked_vote = |signature_count| {
        let signatures =
            vec![NodeSignature { node_id: NodeId(0), signature: Signature::ZERO }; signature_count];
        let lock = Lock { block: first.compute_id(), kind: LockKind::Echoes, signatures };
        Request::Vote { headers: vec![first], vote_count: 1, lock: Some(lock.into()) }
    };
    assert_refused(&mut signer, request_locked_vote(MAX_LOCK_SIGNATURES + 1), Refusal::LockTooLong);
    assert_signed(&mut signer, request_locked_vote(MAX_LOCK_SIGNATURES));
    assert_signed(&mut signer, request_report(2));
    assert_eq!(signer.counter().lock.as_ref().map(|lock| lock.block), Some(first.compute_id()));
    assert_signed(&mut signer, Request::Report { epoch: Epoch(1), view: View(1) });
    assert_eq!(signer.counter().lock, None);
}
