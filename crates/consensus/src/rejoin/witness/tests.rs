use nuvale_enclave::{Refusal, Signer};
use nuvale_execution::fixtures::Branch;
use nuvale_types::encoding::decode;
use nuvale_types::fixtures::{build_committee, derive_enclave_key};
use nuvale_types::{Digest, Header, NodeId};

use super::*;

pub(super) fn start_signer(counter: Option<Counter>) -> Signer {
    let ledger_id = build_committee(4, 1).ledger_id();
    Signer::new(derive_enclave_key(NodeId(0)), ledger_id, false, counter)
}

pub(super) fn load_witness(stored: Option<&[u8]>) -> CounterWitness {
    let stored = stored.map(|bytes| decode(bytes).unwrap());
    CounterWitness::from_stored(stored, derive_enclave_key(NodeId(0)).public_key())
}

/// A chain of three blocks in each of the views 1 to 3.
pub(super) fn list_requests() -> Vec<Request> {
    let template = Branch::new(build_committee(4, 1)).add_entries(&["a"]);
    let mut header: Header = template.find_tip_header().unwrap().to_owned();
    let (mut requests, epoch) = (Vec::new(), Epoch(0));
    for view in (1..=3).map(View) {
        if view == View(2) {
            let (base_height, base_digest) = (header.height, Digest::ZERO);
            requests.push(Request::Report { epoch, view });
            requests.push(Request::StartView { epoch, view, base_height, base_digest });
        }
        for _ in 0..3 {
            let (parent, height) = (header.compute_digest(), Height(header.height.0 + 1));
            header = Header { view, parent, height, ..header };
            if view < View(3) {
                requests.push(Request::Echo { headers: vec![header], echo_count: 1 });
            }
            requests.push(Request::Vote { headers: vec![header], vote_count: 1, lock: None });
        }
    }
    requests
}

/// After each request: the counter, and the stored witness. Also counts the writes that follow a signature.
fn run_requests() -> (Vec<(Counter, Vec<u8>)>, usize) {
    let (mut signer, mut witness) = (start_signer(Some(Counter::default())), load_witness(None));
    let (mut stored, mut serial_write_count) = (encode(&witness), 0);
    let mut states = vec![(Counter::default(), stored.clone())];
    for request in list_requests() {
        if witness.record_request(&request) {
            stored = encode(&witness);
        }
        let response = signer.handle_request(&request);
        assert!(matches!(response, Response::Signed { .. }), "{response:?}");
        if witness.record_response(&response) {
            (stored, serial_write_count) = (encode(&witness), serial_write_count + 1);
        }
        states.push((signer.counter().clone(), stored.clone()));
    }
    (states, serial_write_count)
}

#[test]
fn every_earlier_counter_becomes_current_or_has_lost_state() {
    let (states, _) = run_requests();
    let mut repeated_vote_count = 0;
    for (index, (expected, stored)) in states.iter().enumerate() {
        for (counter, _) in &states[..=index] {
            let mut signer = start_signer(Some(counter.clone()));
            let request = load_witness(Some(stored)).find_start_request(counter);
            repeated_vote_count += usize::from(matches!(request, Some(Request::Vote { .. })));
            request.map(|request| signer.handle_request(&request));
            assert!(signer.counter() == expected || signer.counter().has_lost_state, "{index}");
            if let Some(Request::Echo { headers, .. }) = list_requests().get(index)
                && headers[0].view == expected.view
                && !signer.counter().has_lost_state
            {
                let response = signer.handle_request(&list_requests()[index]);
                assert_eq!(response, Response::Refused(Refusal::RestartedInView));
            }
        }
    }
    assert!(repeated_vote_count > 0);
}

/// A crash may leave either of the parallel writes of a vote without the other.
#[test]
fn no_crash_and_no_earlier_witness_causes_lost_state() {
    let ((states, _), requests) = (run_requests(), list_requests());
    for (index, (counter, _)) in states.iter().enumerate() {
        let is_vote_pending = matches!(requests.get(index), Some(Request::Vote { headers, .. }) if headers[0].view == counter.view);
        for (_, stored) in &states[..=index + usize::from(is_vote_pending)] {
            let request = load_witness(Some(stored)).find_start_request(counter);
            assert_ne!(request, Some(Request::DeclareLostState), "{index}");
        }
    }
}

#[test]
fn only_a_new_view_a_report_and_a_view_start_wait_for_a_write_after_their_signature() {
    assert_eq!(run_requests().1, 4);
}

#[test]
fn a_vote_after_lost_state_replaces_a_higher_bound() {
    let (states, _) = run_requests();
    let (mut signer, mut witness) =
        (start_signer(None), load_witness(Some(&states.last().unwrap().1)));
    assert_eq!(witness.find_start_request(signer.counter()), None);
    witness.record_start(signer.counter());
    let vote = &list_requests()[1];
    assert!(!witness.record_request(vote) && witness.record_response(&signer.handle_request(vote)));
    assert_eq!(witness.find_start_request(signer.counter()), None);
}

#[test]
fn the_witness_of_another_key_is_ignored() {
    let stored = load_witness(Some(&run_requests().0.last().unwrap().1));
    let key = derive_enclave_key(NodeId(1)).public_key();
    assert_eq!(
        CounterWitness::from_stored(Some(stored), key).find_start_request(&Counter::default()),
        None
    );
}
