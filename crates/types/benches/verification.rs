//! The single-core cost of verifying signatures and decoding submissions.
//!
//! Run with `cargo bench -p nuvale-types`.

use std::hint::black_box;
use std::time::Instant;

use nuvale_types::fixtures::{build_committee, derive_member_key, sign_submission};
use nuvale_types::*;

const MEMBER_COUNT: u32 = 400;
const MESSAGE: &[u8] = &[7; 84];
const SAMPLE_COUNT: usize = 41;

/// The median duration of `run`, in microseconds per item.
fn measure_us(item_count: usize, mut run: impl FnMut()) -> f64 {
    let mut samples = [(); SAMPLE_COUNT].map(|()| {
        let start = Instant::now();
        run();
        start.elapsed()
    });
    samples.sort_unstable();
    samples[SAMPLE_COUNT / 2].as_secs_f64() * 1e6 / item_count as f64
}

fn verify_batch(signatures: &[(PublicKey, Signature)]) {
    let mut batch = SignatureBatch::default();
    for (key, signature) in signatures {
        batch.push(key, MESSAGE, signature).unwrap();
    }
    batch.verify().unwrap();
}

fn verify_batch_with_zebra(signatures: &[(PublicKey, Signature)]) {
    let mut batch = ed25519_zebra::batch::Verifier::new();
    for (key, signature) in signatures {
        batch.queue(((*key.as_bytes()).into(), signature.0.into(), MESSAGE));
    }
    batch.verify(rand::rng()).unwrap();
}

fn measure_signatures() {
    let keys = (0..MEMBER_COUNT).map(MemberId).map(derive_member_key);
    let signatures: Vec<_> = keys.map(|key| (key.public_key(), key.sign(MESSAGE))).collect();
    for _ in 0..nuvale_ed25519::MIN_USE_COUNT - 1 {
        verify_batch(&signatures);
    }
    let start = Instant::now();
    verify_batch(&signatures);
    println!("building the table of a key: {:.0?}", start.elapsed() / MEMBER_COUNT);
    let (key, signature) = signatures[0];
    let zebra_key = ed25519_zebra::VerificationKey::try_from(*key.as_bytes()).unwrap();
    let zebra_us = measure_us(1, || zebra_key.verify(&signature.0.into(), MESSAGE).unwrap());
    println!("ed25519-zebra, single: {zebra_us:.2} µs");
    println!("batch size | nuvale, µs per signature | ed25519-zebra");
    for batch_size in [1, 2, 4, 5, 8, 16, 21, 67, 256] {
        let batches = || signatures.chunks_exact(batch_size);
        let [own_us, zebra_us] = [verify_batch, verify_batch_with_zebra]
            .map(|verify| measure_us(batches().len() * batch_size, || batches().for_each(verify)));
        println!("{batch_size:10} | {own_us:24.2} | {zebra_us:13.2}");
    }
}

fn measure_decoding() {
    const ENTRY_TOTAL: usize = 2048;
    let committee = build_committee(4, 1);
    let stream = StreamKey { member_id: MemberId(0), stream_id: StreamId(0) };
    let payload = [1; 500];
    let floor_us = measure_us(ENTRY_TOTAL, || {
        (0..ENTRY_TOTAL).for_each(|_| _ = black_box(Digest::hash_parts(&[black_box(&payload)])));
    });
    println!("SHA-256 of 500 B: {floor_us:.3} µs");
    for entry_count in [1, 8, 64] {
        let payloads = vec![payload; entry_count];
        let submission = sign_submission(&committee, stream, StreamHead::EMPTY, &payloads);
        let decode_us = measure_us(ENTRY_TOTAL, || {
            for _ in 0..ENTRY_TOTAL / entry_count {
                black_box(Submission::decode(submission.encoded().clone()).unwrap());
            }
        });
        println!("decode, {entry_count} entries of 500 B: {decode_us:.3} µs per entry");
    }
}

fn main() {
    measure_signatures();
    measure_decoding();
}
