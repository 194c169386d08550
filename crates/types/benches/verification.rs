//! The single-core cost of verifying signatures and decoding submissions.
//!
//! Run with `cargo bench -p nuvale-types`.

use std::hint::black_box;
use std::time::Instant;

use curve25519_dalek::{EdwardsPoint, Scalar};
use nuvale_ed25519::{Backend, Equation};
use nuvale_types::fixtures::{build_committee, derive_member_key, sign_submission};
use nuvale_types::*;

const MEMBER_COUNT: u32 = 400;
const MESSAGE: &[u8] = &[7; 84];
const SAMPLE_COUNT: usize = 21;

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
    println!("building the small table of a key: {:.0?}", start.elapsed() / MEMBER_COUNT);
    for _ in 0..256 {
        verify_batch(&signatures);
    }
    let signing_key = derive_member_key(MemberId(0));
    println!("signing: {:.2} µs", measure_us(1, || _ = black_box(signing_key.sign(MESSAGE))));
    let (key, signature) = signatures[0];
    let zebra_key = ed25519_zebra::VerificationKey::try_from(*key.as_bytes()).unwrap();
    let zebra_us = measure_us(1, || zebra_key.verify(&signature.0.into(), MESSAGE).unwrap());
    println!("ed25519-zebra, single: {zebra_us:.2} µs");
    println!("batch size | nuvale, µs per signature | ed25519-zebra");
    for batch_size in [1, 2, 5, 8, 16, 67] {
        let batches = || signatures.chunks_exact(batch_size);
        let [own_us, zebra_us] = [verify_batch, verify_batch_with_zebra]
            .map(|verify| measure_us(batches().len() * batch_size, || batches().for_each(verify)));
        println!("{batch_size:10} | {own_us:24.2} | {zebra_us:13.2}");
    }
}

/// The equations alone, on each instruction set that this processor has.
fn measure_backends() {
    let secrets = Vec::from_iter((0..MEMBER_COUNT).map(|_| generate_scalar()));
    let equations = Vec::from_iter((0..1920).map(|_| {
        let secret = secrets[rand::random_range(0..secrets.len())];
        let (s, k) = (generate_scalar(), generate_scalar());
        let [key, r] = [secret, s - k * secret].map(|it| EdwardsPoint::mul_base(&it).compress());
        Equation { key, r, s, k }
    }));
    for backend in [Backend::Avx2, Backend::Ifma].into_iter().filter(|it| it.is_supported()) {
        backend.confirm_equations(&equations.repeat(64));
        let durations_us = [1, 4, 16, 64].map(|batch_size| {
            let confirm_batch = |batch| _ = black_box(backend.confirm_equations(batch));
            measure_us(equations.len(), || equations.chunks(batch_size).for_each(confirm_batch))
        });
        println!("{backend:?}, batches of 1, 4, 16 and 64: {durations_us:.2?} µs per equation");
    }
}

fn generate_scalar() -> Scalar {
    Scalar::from_bytes_mod_order(rand::random())
}

fn measure_decoding() {
    const ENTRY_TOTAL: usize = 2048;
    const SUBMISSIONS_PER_BATCH: usize = 16;
    let committee = build_committee(4, 1);
    let stream = StreamKey { member_id: MemberId(0), stream_id: StreamId(0) };
    let payload = [1; 500];
    let floor_us = measure_us(ENTRY_TOTAL, || {
        (0..ENTRY_TOTAL).for_each(|_| _ = black_box(Digest::hash_parts(&[black_box(&payload)])));
    });
    println!("SHA-256 of 500 B: {floor_us:.3} µs");
    for entry_count in [1, 2, 64] {
        let payloads = vec![payload; entry_count];
        let submission = sign_submission(&committee, stream, StreamHead::EMPTY, &payloads);
        let header = BatchHeader {
            epoch: Epoch(0),
            origin: NodeId(0),
            nonce: 0,
            control_records: Vec::new(),
        };
        let batch = Batch::new(header, vec![submission.clone(); SUBMISSIONS_PER_BATCH]);
        let alone_us = measure_us(ENTRY_TOTAL, || {
            for _ in 0..ENTRY_TOTAL / entry_count {
                black_box(Submission::decode(submission.encoded().clone()).unwrap());
            }
        });
        let batched_us = measure_us(ENTRY_TOTAL, || {
            for _ in 0..ENTRY_TOTAL / entry_count / SUBMISSIONS_PER_BATCH {
                black_box(Batch::decode(batch.encoded().clone()).unwrap());
            }
        });
        println!(
            "decode, {entry_count} entries of 500 B: {alone_us:.3} µs per entry, {batched_us:.3} in a batch"
        );
    }
}

fn main() {
    measure_signatures();
    measure_backends();
    measure_decoding();
}
