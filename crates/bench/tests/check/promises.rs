//! Each faulty run is reported with exactly the promises that it breaks.

use std::sync::Arc;

use nuvale_bench::check::{Observations, Promise};
use nuvale_bench::history::{Fingerprint, InboxPage, Lookup, Outcome, Record};
use nuvale_types::fixtures::{build_certificate, derive_host_key};
use nuvale_types::{
    Certificate, Digest, Envelope, MemberId, NodeId, Salt, Signature, Submission, SubmissionHeader,
};
use tempfile::TempDir;

use crate::run::{Run, STREAM, build_evidence, build_genesis};

#[test]
fn correct_run_passes_with_unknown_outcomes_and_unrecorded_writers() {
    let mut run = Run::start();
    run.commit_payload(2);
    run.record_append(2, Outcome::Unknown);
    run.record_append(3, Outcome::Unknown);
    run.record_append(4, Outcome::Refused);
    run.commit_submission(run.chain.sign_next_submission(STREAM, &[b"an entry of another run"]));
    run.append(5);
    run.record_read(1, 5);
    run.assert_broken(&[]);
}

#[test]
fn client_certificate_commits_a_block_that_the_node_only_logged() {
    let mut run = Run::start();
    run.log.pop();
    run.assert_broken(&[]);
}

#[test]
fn lost_entry_breaks_p1() {
    let mut run = Run::start();
    run.log.truncate(2);
    run.assert_broken(&[Promise::P1]);
    let text = run.check().to_string();
    assert!(text.contains("member 0, stream 1") && text.contains("payloads 1..2"), "{text}");
    assert!(!text.contains("P2"), "{text}");
}

#[test]
fn acknowledgment_of_a_wrong_position_breaks_p1() {
    let mut run = Run::start();
    run.commit_payload(2);
    let certificate = Certificate::clone(&run.commit_payload(3).certificate);
    run.acknowledge(2, certificate);
    run.assert_broken(&[Promise::P1]);
}

#[test]
fn acknowledgment_without_a_valid_certificate_breaks_p1() {
    let mut run = Run::start();
    let mut certificate = Certificate::clone(&run.commit_payload(2).certificate);
    certificate.votes[3].signature = Signature::ZERO;
    run.acknowledge(2, certificate);
    run.assert_broken(&[Promise::P1]);
    run.history.remove(run.history.len() - 2);
    run.assert_broken(&[Promise::P1]);
}

#[test]
fn read_of_other_entries_breaks_p2() {
    let mut run = Run::start();
    run.leaf_hashes.swap(0, 1);
    run.record_read(0, 2);
    run.assert_broken(&[Promise::P2]);
}

#[test]
fn fork_that_the_client_detected_breaks_p2() {
    let mut run = Run::start();
    run.history.push(Record::Fork { detail: "two roots at size 2".into() });
    run.assert_broken(&[Promise::P2]);
}

#[test]
fn conflicting_certificates_break_p2_and_need_evidence_against_each_voter() {
    let mut run = Run::start();
    let other_branch = run.clone().append(7);
    let own_branch = run.append(2);
    run.history.push(Record::Certificate(Arc::new(other_branch.clone())));
    for evidence in build_evidence(&own_branch, &other_branch) {
        run.assert_broken(&[Promise::P2, Promise::P5]);
        run.evidence.push(evidence);
    }
    run.assert_broken(&[Promise::P2]);
}

#[test]
fn read_that_omits_an_earlier_append_breaks_p3() {
    let mut run = Run::start();
    run.record_read(0, 1);
    run.assert_broken(&[Promise::P3]);
}

#[test]
fn read_may_omit_a_later_append() {
    let mut run = Run::start();
    run.append(2);
    run.time_ns -= 1500;
    run.record_read(0, 2);
    run.assert_broken(&[]);
}

#[test]
fn acknowledgment_by_four_nodes_breaks_p4() {
    let mut run = Run::start();
    let header = run.commit_payload(2).certificate.header;
    run.acknowledge(2, build_certificate(&build_genesis(), header, 4));
    run.assert_broken(&[Promise::P4]);
}

#[test]
fn invalid_stored_evidence_breaks_p5() {
    let mut run = Run::start();
    run.evidence = build_evidence(&run.clone().append(2), &run.clone().append(3));
    run.assert_broken(&[]);
    run.evidence[0].second.signature = Signature::ZERO;
    run.assert_broken(&[Promise::P5]);
}

#[test]
fn duplicate_entry_breaks_exactly_once() {
    let mut run = Run::start();
    run.commit_payload(1);
    run.assert_broken(&[Promise::ExactlyOnce]);
}

#[test]
fn committed_entry_that_was_reported_rejected_breaks_exactly_once() {
    let mut run = Run::start();
    run.commit_payload(2);
    run.record_append(2, Outcome::Rejected);
    run.assert_broken(&[Promise::ExactlyOnce]);
}

#[test]
fn swapped_entries_break_stream_order() {
    let mut run = Run::start();
    run.append(3);
    run.append(2);
    run.assert_broken(&[Promise::StreamOrder]);
}

#[test]
fn entry_that_a_node_signed_is_forged() {
    let mut run = Run::start();
    let previous = run.chain.state.streams().get_head(STREAM);
    let header = SubmissionHeader { stream: STREAM, previous, salt: Salt::ZERO };
    let key = derive_host_key(NodeId(1));
    run.commit_submission(
        Submission::sign(build_genesis().ledger_id(), header, &[b"pay the node"], &key).unwrap(),
    );
    run.assert_broken(&[Promise::NoForgedEntry]);
}

#[test]
fn truncated_history_loads_and_foreign_files_do_not() {
    let directory = TempDir::new().unwrap();
    let (paths, ledger_id) =
        ([Run::start().write_history(&directory)], build_genesis().ledger_id());
    let get_error = |ledger_id| Observations::load(&paths, ledger_id).unwrap_err().to_string();
    assert!(get_error(Digest::ZERO).contains("the history is of ledger"));

    let bytes = std::fs::read(&paths[0]).unwrap();
    std::fs::write(&paths[0], &bytes[..bytes.len() - 1]).unwrap();
    let observations = Observations::load(&paths, ledger_id).unwrap();
    assert_eq!((observations.count_acknowledged_entries(), observations.count_reads()), (2, 0));
    assert_eq!(observations.truncated_paths, paths);

    std::fs::write(&paths[0], "{}").unwrap();
    assert!(get_error(ledger_id).contains("not a history"));
}

#[test]
fn an_inbox_that_omits_or_adds_an_entry_is_reported() {
    let mut run = Run::start();
    let format = run.chain.state.epochs().get_envelope_format();
    let payloads = [1, 0, 1, 1].map(|id| {
        let envelope = Envelope { recipients: vec![MemberId(id)], ..Envelope::default() };
        format.encode_entry(&envelope, b"payment").unwrap()
    });
    let submission = run.chain.sign_next_submission(STREAM, &payloads);
    let entries = Vec::from_iter((2..).zip(submission.iter_entries()));
    run.commit_submission(submission);
    let broken = &[Promise::CompleteInbox][..];
    for (positions, expected) in
        [(&[2, 4, 5][..], &[][..]), (&[2, 5], broken), (&[2, 3, 4, 5], broken)]
    {
        let (mut run, mut fingerprint) = (run.clone(), Fingerprint::default());
        let received = entries.iter().filter(|(position, _)| positions.contains(position));
        received.for_each(|(position, entry)| fingerprint.add_salt(*position, &entry.salt));
        let page =
            InboxPage { member_id: MemberId(1), from_position: 1, end_position: 6, fingerprint };
        run.history.push(Record::Inbox(page));
        run.assert_broken(expected);
    }
}

#[test]
fn a_lookup_that_omits_or_adds_an_entry_is_reported() {
    let broken = &[Promise::CompleteLookup][..];
    for (found_positions, expected) in [(vec![1], &[][..]), (vec![], broken), (vec![0, 1], broken)]
    {
        let mut run = Run::start();
        run.history.push(Record::Lookup(Lookup { position: 1, found_positions }));
        run.assert_broken(expected);
    }
}
