//! Compressed batches have the content of uncompressed ones, and no encoding is expensive to decode.

use std::sync::{Arc, LazyLock};

use nuvale_types::compression::{CHUNK_BYTES, DecompressedGroup, Packing};
use nuvale_types::encoding::encode;
use nuvale_types::fixtures::{build_committee, build_configuration, sign_submission};
use nuvale_types::limits::{MAX_BATCH_BYTES, MAX_BATCH_EXPANSION, MAX_SUBMISSION_ENTRIES};
use nuvale_types::*;
use proptest::prelude::*;
use rand::RngExt;

static COMMITTEE: LazyLock<Committee> = LazyLock::new(|| build_committee(4, 1));

fn generate_text(length: usize) -> Vec<u8> {
    (0..length).map(|_| rand::rng().random_range(b'a'..=b'h')).collect()
}

fn sign_payloads(committee: &Committee, payloads: &[Vec<u8>]) -> Submission {
    let stream = StreamKey { member_id: MemberId(0), stream_id: StreamId(0) };
    sign_submission(committee, stream, StreamHead::EMPTY, payloads)
}

fn build_header() -> BatchHeader {
    BatchHeader { epoch: Epoch(0), origin: NodeId(1), nonce: 7, control_records: Vec::new() }
}

fn build_batch(committee: &Committee, submissions: Vec<Submission>) -> VerifiedBatch {
    VerifiedBatch::verify(Arc::new(Batch::new(build_header(), submissions)), committee).unwrap()
}

/// Encodes each of `groups` as given, and pads them with zeros to `min_length`.
fn encode_groups(submission_count: u32, groups: &[&[u8]], min_length: usize) -> Vec<u8> {
    let mut encoded = Vec::new();
    for group in groups {
        let compress_chunk = |chunk| {
            let mut frame = Vec::new();
            nuvale_zstd::compress_frame(chunk, &mut frame);
            frame
        };
        let chunks = Vec::from_iter(group.chunks(CHUNK_BYTES).map(compress_chunk));
        encoded.extend((group.len() as u32).to_le_bytes());
        encoded.extend(chunks.iter().flat_map(|chunk| (chunk.len() as u32).to_le_bytes()));
        encoded.extend(chunks.concat());
    }
    encoded.resize(encoded.len().max(min_length), 0);
    [encode(&(build_header(), submission_count | 1 << 31)), encoded].concat()
}

fn assert_refused(encoded: Vec<u8>, expected_text: &str) {
    let error = Batch::decode(encoded.into()).unwrap_err().to_string();
    assert!(error.contains(expected_text), "{error}");
}

#[test]
fn random_payloads_and_batches_of_format_version_1_stay_uncompressed() {
    let random = Vec::from_iter((0..5000).map(|_| rand::random::<u8>()));
    let batch = build_batch(&COMMITTEE, vec![sign_payloads(&COMMITTEE, &[random])]);
    assert_eq!(batch.clone().compress(&COMMITTEE), batch);

    let configuration =
        Configuration { format_version: FormatVersion::V1, ..build_configuration(4, 1) };
    let old = Committee::from_genesis(configuration).unwrap();
    let batch = build_batch(&old, vec![sign_payloads(&old, &[generate_text(5000)])]);
    assert_eq!(batch.clone().compress(&old), batch);
    let compressed = batch.compress(&COMMITTEE).as_shared().clone();
    let error = VerifiedBatch::verify(compressed, &old).unwrap_err();
    assert!(error.to_string().contains("needs format_version 2"), "{error}");
}

fn compress_member_payloads(payloads: [&[u8]; 2]) -> VerifiedBatch {
    static COMMITTEE: LazyLock<Committee> = LazyLock::new(|| build_committee(4, 2));
    let sign_payload = |(member_id, payload)| {
        let stream = StreamKey { member_id: MemberId(member_id), stream_id: StreamId(0) };
        sign_submission(&COMMITTEE, stream, StreamHead::EMPTY, &[payload])
    };
    build_batch(&COMMITTEE, (0..).zip(payloads).map(sign_payload).collect()).compress(&COMMITTEE)
}

#[test]
fn a_correct_guess_of_the_payload_of_another_member_changes_no_compressed_length() {
    let [first, second] = [(); 2].map(|()| generate_text(2000));
    let get_guess_length = |secret: &[u8]| {
        let batch = compress_member_payloads([secret, &first]);
        let location = batch.locate_submissions().remove(1);
        assert_ne!(location.packing, Packing::Uncompressed);
        location.range.len()
    };
    assert_eq!(get_guess_length(&first), get_guess_length(&second));
}

#[test]
fn a_correct_guess_of_the_byte_values_of_another_member_does_not_decide_the_compression() {
    let build_payload = |values: std::ops::Range<u8>| Vec::from_iter(values.cycle().take(2000));
    let guess = build_payload(0..101);
    for secret in [build_payload(0..101), build_payload(101..202)] {
        let batch = compress_member_payloads([&secret, &guess]);
        assert!(batch.encoded().len() < batch.get_uncompressed_bytes());
    }
}

#[test]
fn two_encodings_of_one_content_have_different_digests() {
    let submission = sign_payloads(&COMMITTEE, &[generate_text(5000)]);
    let [first, second] = [4000, 4001].map(|min_length| {
        Batch::decode(encode_groups(1, &[submission.encoded()], min_length).into()).unwrap()
    });
    assert_eq!(first.submissions(), second.submissions());
    assert_ne!(first.digest(), second.digest());
}

#[test]
fn an_encoding_that_expands_too_much_is_refused() {
    let zeros = sign_payloads(&COMMITTEE, &vec![vec![0; 60_000]; 15]);
    assert_refused(encode_groups(1, &[zeros.encoded()], 0), "the length that the content needs");
    let groups = [&zeros.encoded()[..]; 3];
    assert_refused(encode_groups(3, &groups, MAX_BATCH_BYTES / 2), "the uncompressed length");

    // The leaf hashes count too.
    let short = sign_payloads(&COMMITTEE, &vec![vec![0]; MAX_SUBMISSION_ENTRIES]);
    let encoded = encode_groups(1, &[short.encoded()], short.encoded().len() / 2);
    assert_refused(encoded, "the length that the content needs");

    // An origin pads its own batch instead.
    let batch = build_batch(&COMMITTEE, vec![zeros]).compress(&COMMITTEE);
    assert_eq!(batch.get_uncompressed_bytes() / batch.encoded().len(), MAX_BATCH_EXPANSION - 1);
    assert_eq!(Batch::decode(batch.encoded().clone()).unwrap(), *batch);
}

#[test]
fn an_encoding_that_an_index_cannot_describe_is_refused() {
    let submission = sign_payloads(&COMMITTEE, &[generate_text(CHUNK_BYTES * 2 / 3)]);
    let bytes = submission.encoded();
    assert_refused(encode_groups(2, &[&bytes.repeat(2)], 0), "several submissions");
    assert_refused(encode_groups(1, &[&bytes[..500], &bytes[500..]], 0), "truncated");
    assert_refused(encode_groups(1, &[bytes], bytes.len() + 1), "the compressed length");
    assert_refused(encode_groups(1, &[bytes, bytes], 0), "bytes follow the batch");
    for declared_length in [bytes.len() - 1, bytes.len() + 1] {
        let (mut encoded, offset) =
            (encode_groups(1, &[bytes], 0), encode(&build_header()).len() + 4);
        encoded[offset..offset + 4].copy_from_slice(&(declared_length as u32).to_le_bytes());
        assert_refused(encoded, "its declared length");
    }
}

fn generate_submissions() -> impl Strategy<Value = Vec<Submission>> {
    let fitting_bytes = CHUNK_BYTES - Submission::FIXED_BYTES - Submission::ENTRY_OVERHEAD_BYTES;
    let lengths = prop_oneof![
        8 => prop::collection::vec(1000..3000_usize, 1..5),
        1 => prop::collection::vec(fitting_bytes - 1..fitting_bytes + 2, 1..4),
    ];
    let sign_lengths = |lengths: Vec<usize>| {
        sign_payloads(&COMMITTEE, &Vec::from_iter(lengths.into_iter().map(generate_text)))
    };
    prop::collection::vec(lengths.prop_map(sign_lengths), 1..16)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn each_submission_is_found_at_its_location(submissions in generate_submissions()) {
        let original = build_batch(&COMMITTEE, submissions.clone());
        let batch = original.clone().compress(&COMMITTEE);
        prop_assert!(batch.encoded().len() < original.encoded().len() * 2 / 3);
        prop_assert_eq!(batch.get_uncompressed_bytes(), original.encoded().len());
        prop_assert_eq!(batch.submissions(), &submissions);
        prop_assert_eq!(&Batch::decode(batch.encoded().clone()).unwrap(), &*batch);
        for (submission, location) in submissions.iter().zip(batch.locate_submissions()) {
            let is_long = submission.encoded().len() > CHUNK_BYTES;
            prop_assert_eq!(location.packing == Packing::MultipleChunks, is_long);
            let group = DecompressedGroup::decompress(&batch.encoded()[location.range]).unwrap();
            prop_assert_eq!(&group.find_submission(location.packing).unwrap(), submission.encoded());
        }
    }

    #[test]
    fn an_altered_encoding_is_refused_or_has_another_digest(submissions in generate_submissions()) {
        let batch = build_batch(&COMMITTEE, submissions).compress(&COMMITTEE);
        for index in (0..64).chain((0..32).map(|_| rand::random_range(0..batch.encoded().len()))) {
            let mut altered = batch.encoded().to_vec();
            altered[index] ^= rand::random_range(1..=u8::MAX);
            for bytes in [altered[..index].to_vec(), altered] {
                prop_assert!(!Batch::decode(bytes.into()).is_ok_and(|it| it.digest() == batch.digest()));
            }
        }
    }
}
