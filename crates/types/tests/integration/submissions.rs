//! Limits and signatures of submissions and batches.

use std::sync::Arc;

use nuvale_types::fixtures::*;
use nuvale_types::limits::{MAX_SUBMISSION_BYTES, MAX_SUBMISSION_ENTRIES};
use nuvale_types::*;
use proptest::prelude::*;

use crate::samples::*;

fn sign_as(
    signer: u32,
    next_sequence: u64,
    payloads: &[Vec<u8>],
) -> Result<Submission, VerifyError> {
    let previous = StreamHead { next_sequence, ..StreamHead::EMPTY };
    let header = SubmissionHeader { stream: STREAM, previous, salt: Salt([3; 16]) };
    Submission::sign(COMMITTEE.ledger_id(), header, payloads, &derive_member_key(MemberId(signer)))
}

#[test]
fn each_limit_is_exact() {
    let is_accepted = |next_sequence, entry_count, entry_bytes| {
        let submission = sign_as(1, next_sequence, &vec![vec![0; entry_bytes]; entry_count]);
        submission.and_then(|submission| submission.verify(&COMMITTEE)).is_ok()
    };
    assert!(is_accepted(0, 1, 1) && !is_accepted(0, 0, 1) && !is_accepted(0, 1, 0));
    assert!(is_accepted(0, 1, 64 << 10) && !is_accepted(0, 1, (64 << 10) + 1));
    assert!(is_accepted(0, MAX_SUBMISSION_ENTRIES, 1));
    assert!(!is_accepted(0, MAX_SUBMISSION_ENTRIES + 1, 1));
    assert!(is_accepted(u64::MAX - 2, 2, 1) && !is_accepted(u64::MAX - 1, 2, 1));

    let longest = MAX_SUBMISSION_BYTES - Submission::FIXED_BYTES - Submission::ENTRY_OVERHEAD_BYTES;
    assert!(sign_as(1, 0, &[vec![0; longest]]).is_ok());
    assert!(sign_as(1, 0, &[vec![0; longest + 1]]).is_err());
}

#[test]
fn a_forged_submission_fails_alone_but_fails_its_whole_batch() {
    let submissions = [1, 2, 1].map(|signer| sign_as(signer, 0, &[vec![1]]).unwrap()).to_vec();
    let results = Submission::verify_each(submissions.clone(), &COMMITTEE);
    assert_eq!(results.iter().map(Result::is_ok).collect::<Vec<_>>(), [true, false, true]);
    let batch = Batch::new(build_batch().header().clone(), submissions);
    let result = VerifiedBatch::verify(Arc::new(batch), &COMMITTEE);
    assert_eq!(result, Err(VerifyError::InvalidSignature));
}

#[test]
fn a_submission_holds_on_one_ledger_only() {
    let result = build_submission().verify(&build_committee(7, 4));
    assert_eq!(result.err(), Some(VerifyError::InvalidSignature));
}

#[test]
fn a_rejoin_record_needs_the_host_key_of_its_node() {
    let record =
        RejoinRecord::sign(&COMMITTEE, NodeId(3), Digest::ZERO, &derive_host_key(NodeId(2)));
    let result =
        VerifiedBatch::from_control_record(&COMMITTEE, NodeId(2), 0, ControlRecord::Rejoin(record));
    assert_eq!(result, Err(VerifyError::InvalidSignature));
}

#[test]
fn offsets_locate_the_submissions_of_a_batch() {
    let batch = build_batch();
    let decode_at =
        |offset| Submission::decode_prefix(&mut batch.encoded().slice(offset..)).unwrap();
    let located: Vec<_> =
        batch.locate_submissions().iter().map(|it| decode_at(it.range.start)).collect();
    assert_eq!(located, batch.submissions());
}

proptest! {
    #[test]
    fn leaf_hashes_follow_the_documented_layout(
        first_sequence in 0..u64::MAX - 64,
        payloads in prop::collection::vec(prop::collection::vec(any::<u8>(), 1..300), 1..40),
    ) {
        let submission = Submission::decode(sign_as(1, first_sequence, &payloads)?.encoded().clone())?;
        prop_assert_eq!(submission.leaf_hashes().len(), payloads.len());
        for (index, entry) in submission.iter_entries().enumerate() {
            let sequence = (first_sequence + index as u64).to_le_bytes();
            let salt = Digest::hash_parts(&[&[3; 16], &sequence]);
            let prefix = [0, 1, 0, 1, 0, 0, 0, 2, 0, 0, 0];
            let expected = Digest::hash_parts(&[&prefix, &sequence, &salt.0[..16], &payloads[index]]);
            prop_assert_eq!(submission.leaf_hashes()[index], expected);
            prop_assert_eq!(entry.compute_leaf_hash(), expected);
        }
    }
}
