//! I2 and I4: the validity of keyed submissions, and the encodings of format version 3.

use std::sync::Arc;

use nuvale_types::encoding::{decode, encode};
use nuvale_types::envelope::{KEYED_STREAM_ID, KeyDigest};
use nuvale_types::fixtures::*;
use nuvale_types::limits::{MAX_BATCH_KEYS, MAX_SUBMISSION_ENTRIES};
use nuvale_types::*;

const KEYED_STREAM: StreamKey = get_stream(KeyedStreams::DEFAULT.first_stream_id);

const fn get_stream(stream_id: StreamId) -> StreamKey {
    StreamKey { member_id: MemberId(1), stream_id }
}

fn sign_keys(committee: &Committee, stream: StreamKey, keys: &[impl AsRef<str>]) -> Submission {
    sign_keyed_submission(committee, stream, StreamHead::EMPTY, 0, keys)
}

fn sign_payloads(
    committee: &Committee,
    payloads: &[impl AsRef<[u8]>],
) -> Result<Submission, VerifyError> {
    let template = sign_keys(committee, KEYED_STREAM, &["a"]);
    let (header, read_version) = (*template.header(), template.read_version().unwrap());
    let key = derive_member_key(KEYED_STREAM.member_id);
    Submission::sign_keyed(committee.ledger_id(), header, read_version, payloads, &key)
}

fn build_batch(submissions: Vec<Submission>) -> Arc<Batch> {
    let header =
        BatchHeader { epoch: Epoch(0), origin: NodeId(0), nonce: 0, control_records: Vec::new() };
    Batch::new(header, submissions).into()
}

#[track_caller]
fn assert_invalid<T: std::fmt::Debug>(result: Result<T, VerifyError>, expected_text: &str) {
    let error = result.unwrap_err();
    assert!(
        matches!(error, VerifyError::InvalidKeyedSubmission(text) if text.contains(expected_text)),
        "{error}"
    );
}

#[test]
fn the_signature_covers_the_read_version_and_the_leaves_do_not() {
    let committee = build_keyed_committee(4, 2, 8);
    let submission =
        sign_keyed_submission(&committee, KEYED_STREAM, StreamHead::EMPTY, 7, &["a", "b"]);
    let payloads = Vec::from_iter(submission.iter_payloads());
    let plain = sign_submission(&committee, KEYED_STREAM, StreamHead::EMPTY, &payloads);
    assert_eq!(submission.leaf_hashes(), plain.leaf_hashes());
    assert_eq!(submission.get_payload_bytes(), plain.get_payload_bytes());
    assert_eq!(submission.encoded().len(), plain.encoded().len() + ReadVersion::BYTES);
    assert_eq!(submission.key_digests(), ["a", "b"].map(|it| KeyDigest::compute(MemberId(1), it)));
    assert_eq!(Submission::decode(submission.encoded().clone()).as_ref(), Ok(&submission));
    submission.clone().verify(&committee).unwrap();

    let mut edited = submission.encoded().to_vec();
    edited[plain.encoded().len() + 32] += 1;
    let edited = Submission::decode(edited.into()).unwrap();
    assert_eq!(edited.read_version().map(|it| it.size), Some(8));
    assert_eq!(edited.verify(&committee).unwrap_err(), VerifyError::InvalidSignature);
    Submission::decode(submission.encoded().slice(..submission.encoded().len() - 1)).unwrap_err();
}

#[test]
fn a_submission_has_a_read_version_exactly_on_a_keyed_stream() {
    let committee = build_keyed_committee(4, 2, 8);
    let first_id = KEYED_STREAM.stream_id.0;
    let keyed_entry = encode_keyed_entry(&committee, "a");
    for (id, is_keyed) in
        [(first_id - 1, false), (first_id, true), (u32::MAX - 1, true), (u32::MAX, false)]
    {
        let stream = get_stream(StreamId(id));
        assert_eq!(sign_keys(&committee, stream, &["a"]).verify(&committee).is_ok(), is_keyed);
        let plain = sign_submission(&committee, stream, StreamHead::EMPTY, &["a"]);
        assert_eq!(plain.verify(&committee).is_ok(), !is_keyed);
        let payloads = [&b"plain"[..], &keyed_entry];
        let unread = sign_submission(&committee, stream, StreamHead::EMPTY, &payloads);
        assert_eq!(unread.verify(&committee).unwrap_err(), VerifyError::WrongReadEpoch);
    }
}

#[test]
fn version_2_has_keys_without_read_versions_only() {
    let committee = build_committee_with_version(4, 2, FormatVersion::V2);
    for stream in [KEYED_STREAM, get_stream(KEYED_STREAM_ID)] {
        assert_invalid(sign_keys(&committee, stream, &["a"]).verify(&committee), "no keyed stream");
        let payloads = [encode_keyed_entry(&committee, "a")];
        let submission = sign_submission(&committee, stream, StreamHead::EMPTY, &payloads);
        assert_eq!(submission.verify(&committee).unwrap().key_digests(), []);
    }
}

#[test]
fn each_entry_needs_a_distinct_key_of_this_ledger() {
    let (committee, other) = (build_keyed_committee(4, 2, 8), build_keyed_committee(4, 3, 8));
    let (own, foreign) = (encode_keyed_entry(&committee, "a"), encode_keyed_entry(&other, "b"));
    assert_invalid(sign_payloads(&committee, &[&own, &own]), "same key");
    assert_invalid(sign_payloads(&committee, &[&own[..], b"plain"]), "no idempotency key");
    assert_invalid(sign_payloads(&committee, &[&own, &foreign]), "no idempotency key");
    let submission = sign_payloads(&committee, &[&foreign]).unwrap();
    assert_invalid(submission.verify(&committee), "no idempotency key");
}

#[test]
fn a_read_version_is_of_the_epoch_and_not_below_its_start() {
    let genesis = build_keyed_committee(4, 2, 8);
    let mut history = EpochHistory::new(genesis.clone());
    history.end_epoch(EpochEnd::Commit, |_| {});
    let next = history.epochs.current();
    let start = next.genesis_block().checkpoint.size;
    let verify = |committee, read_size| {
        sign_keyed_submission(committee, KEYED_STREAM, StreamHead::EMPTY, read_size, &["a"])
            .verify(next)
    };
    verify(next, start).unwrap();
    assert_invalid(verify(next, start - 1), "precedes its epoch");
    assert_eq!(verify(&genesis, start).unwrap_err(), VerifyError::WrongReadEpoch);
}

#[test]
fn a_batch_has_a_key_limit_and_survives_compression() {
    let committee = build_keyed_committee(4, 2, 8);
    let keys = Vec::from_iter((0..MAX_SUBMISSION_ENTRIES).map(|index| format!("key {index}")));
    let mut submissions =
        vec![sign_keys(&committee, KEYED_STREAM, &keys); MAX_BATCH_KEYS / keys.len()];
    submissions.push(sign_submission(
        &committee,
        get_stream(StreamId(0)),
        StreamHead::EMPTY,
        &["a"],
    ));
    let batch = VerifiedBatch::verify(build_batch(submissions.clone()), &committee).unwrap();
    let compressed = batch.clone().compress(&committee);
    assert!(compressed.encoded().len() < batch.encoded().len());
    for encoded in [batch.encoded(), compressed.encoded()] {
        assert_eq!(Batch::decode(encoded.clone()).unwrap().submissions(), submissions);
    }
    submissions.push(sign_keys(&committee, KEYED_STREAM, &["a"]));
    let error = VerifiedBatch::verify(build_batch(submissions), &committee).unwrap_err();
    assert!(matches!(error, VerifyError::TooLarge { limit: MAX_BATCH_KEYS, .. }));
}

#[test]
fn the_keyed_streams_are_signed_and_fixed_from_the_activation() {
    let old = build_committee_with_version(4, 2, FormatVersion::V2);
    let keyed_streams = KeyedStreams { first_stream_id: StreamId(5000), generation_length: 8 };
    let inactive = Configuration { keyed_streams, ..old.configuration().clone() };
    assert_eq!(inactive.validate(), Err(ConfigurationError::InactiveKeyedStreams));
    let active = Configuration { format_version: FormatVersion::V3, ..inactive };
    assert_eq!(decode::<Configuration>(&encode(&active)).as_ref(), Ok(&active));
    ConfigurationChange::new(&old, active.clone()).validate(&old).unwrap();
    Configuration { test_ledger: false, ..active.clone() }.validate().unwrap_err();

    let moved = Configuration { keyed_streams: KeyedStreams::DEFAULT, ..active.clone() };
    assert_ne!(moved.compute_digest(), active.compute_digest());
    let committee = Committee::from_genesis(active).unwrap();
    let result = ConfigurationChange::new(&committee, moved).validate(&committee);
    assert!(matches!(result, Err(VerifyError::InvalidEpochChange(_))));
}

#[test]
fn a_skip_list_has_one_encoding_and_only_an_empty_one_keeps_the_digest() {
    let list = SkipList::from_iter([0, 9]);
    assert_eq!(encode(&list), [2, 0, 0, 0, 1, 2]);
    assert_eq!(Vec::from_iter(decode::<SkipList>(&encode(&list)).unwrap().iter_indexes()), [0, 9]);
    decode::<SkipList>(&encode(&vec![1_u8, 0])).unwrap_err();
    decode::<SkipList>(&encode(&vec![1_u8; SkipList::MAX_BYTES + 1])).unwrap_err();
    let (digests, expected) = ([Digest::ZERO], Header::hash_batch_list(&[Digest::ZERO]));
    assert_eq!(Header::hash_block_content(&digests, SkipList::EMPTY), expected);
    assert_ne!(Header::hash_block_content(&digests, &list), expected);
}

#[test]
fn the_free_range_is_the_highest_without_a_used_id() {
    let find_first_id = |highest_id: u32, used_ids: &[u32]| {
        let highest = KeyedStreams { first_stream_id: StreamId(highest_id), ..Default::default() };
        Some(highest.find_free_range(used_ids.iter().copied().map(StreamId))?.first_stream_id.0)
    };
    assert_eq!(find_first_id(10_000, &[9999, 11_024]), Some(10_000));
    assert_eq!(find_first_id(10_000, &[11_023]), Some(9999));
    assert_eq!(find_first_id(10_000, &[7951, 8976, 10_000, 8976]), Some(7952));
    assert_eq!(find_first_id(1000, &[1024]), Some(0));
    assert_eq!(find_first_id(1000, &[1023]), None);
}
