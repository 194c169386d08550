//! Single and batch verification agree with each other and with `ed25519-zebra` (ZIP 215).

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use nuvale_types::{PublicKey, Signature, SignatureBatch, SigningKey};
use proptest::prelude::*;
use sha2::{Digest, Sha512};

const MESSAGE: &[u8] = b"settle";
const SECRET: u64 = 0x1234_5678_9abc;

fn verify_batch(signatures: &[(PublicKey, Signature)]) -> bool {
    let mut batch = SignatureBatch::default();
    signatures.iter().all(|(key, signature)| batch.push(key, MESSAGE, signature).is_ok())
        && batch.verify().is_ok()
}

fn sign_with_seed(seed: u8) -> (PublicKey, Signature) {
    let key = SigningKey::from_seed([seed; 32]);
    (key.public_key(), key.sign(MESSAGE))
}

/// Returns the verdict, after asserting that every verifier gives the same one.
fn get_verdict(key: PublicKey, signature: Signature) -> bool {
    let reference_key = ed25519_zebra::VerificationKey::try_from(*key.as_bytes()).unwrap();
    let expected = reference_key.verify(&signature.0.into(), MESSAGE).is_ok();
    // These verifications use no table, then the small one of the key, then its large one.
    for _ in 0..nuvale_ed25519::MIN_LARGE_TABLE_USE_COUNT {
        assert_eq!(key.verify(MESSAGE, &signature).is_ok(), expected);
    }
    let case = (key, signature);
    for batch in [&[case][..], &[case, case], &[sign_with_seed(1), case, sign_with_seed(2)]] {
        assert_eq!(verify_batch(batch), expected, "in a batch of {}", batch.len());
    }
    expected
}

/// Signs with the scalar `SECRET`. The prime-order part of `r_bytes` is `[nonce]B`.
fn sign_with_commitment(key: &PublicKey, r_bytes: [u8; 32], nonce: Scalar) -> Signature {
    let challenge = Sha512::digest([&r_bytes, key.as_bytes(), MESSAGE].concat());
    let s = nonce + Scalar::from_bytes_mod_order_wide(&challenge.into()) * Scalar::from(SECRET);
    Signature([r_bytes, s.to_bytes()].concat().try_into().unwrap())
}

/// The public key of `SECRET` plus each point of small order.
fn build_mixed_order_keys() -> [PublicKey; 8] {
    let point = EdwardsPoint::mul_base(&SECRET.into());
    EIGHT_TORSION.map(|torsion| PublicKey::from_bytes(&(point + torsion).compress().0).unwrap())
}

/// The encodings of points whose `y` is at least the field's modulus.
fn list_unreduced_encodings() -> impl Iterator<Item = [u8; 32]> {
    let encodings = (0xed..=0xff).flat_map(|low_byte| {
        [0x7f, 0xff].map(|high_byte| {
            let mut bytes = [0xff; 32];
            (bytes[0], bytes[31]) = (low_byte, high_byte);
            bytes
        })
    });
    encodings.filter(|bytes| CompressedEdwardsY(*bytes).decompress().is_some())
}

/// The 8 canonical and 6 non-canonical encodings of the points of small order.
fn list_small_order_encodings() -> Vec<[u8; 32]> {
    let both_signs = EIGHT_TORSION.iter().flat_map(|point| {
        let mut negated = point.compress().0;
        negated[31] ^= 0x80;
        [point.compress().0, negated]
    });
    let mut encodings: Vec<_> = both_signs.chain(list_unreduced_encodings()).collect();
    encodings.retain(|bytes| CompressedEdwardsY(*bytes).decompress().unwrap().is_small_order());
    encodings.sort_unstable();
    encodings.dedup();
    assert_eq!(encodings.len(), 14);
    encodings
}

#[test]
fn small_order_and_non_canonical_commitments_are_accepted() {
    for key in build_mixed_order_keys() {
        for r_bytes in list_small_order_encodings() {
            assert!(get_verdict(key, sign_with_commitment(&key, r_bytes, Scalar::ZERO)));
            assert!(!get_verdict(key, sign_with_commitment(&key, r_bytes, Scalar::ONE)));
        }
        for torsion in EIGHT_TORSION {
            let r_bytes = (EdwardsPoint::mul_base(&Scalar::ONE) + torsion).compress().0;
            assert!(get_verdict(key, sign_with_commitment(&key, r_bytes, Scalar::ONE)));
        }
    }
}

#[test]
fn an_unreduced_scalar_is_rejected() {
    let (key, mut signature) = sign_with_seed(3);
    // Adds the group order, as (order - 1) plus a carry.
    let mut sum = 1;
    for (byte, addend) in signature.0[32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
        sum += u16::from(*byte) + u16::from(addend);
        (*byte, sum) = (sum as u8, sum >> 8);
    }
    assert!(!get_verdict(key, signature));
}

#[test]
fn small_order_and_non_canonical_keys_are_rejected() {
    for bytes in list_small_order_encodings().into_iter().chain(list_unreduced_encodings()) {
        assert!(PublicKey::from_bytes(&bytes).is_err());
        assert!(PublicKey::try_from(nuvale_types::Digest(bytes)).is_err());
    }
}

#[test]
fn a_parsed_key_that_is_no_point_verifies_nothing_and_enters_no_change() {
    use nuvale_types::encoding::{decode, encode};
    use nuvale_types::{ConfigurationChange, ConfigurationError, Digest, fixtures};

    let mut encodings = (2..=u8::MAX).map(|byte| [byte; 32]);
    let bytes = encodings.find(|it| CompressedEdwardsY(*it).decompress().is_none()).unwrap();
    let key = PublicKey::try_from(Digest(bytes)).unwrap();
    for _ in 0..2 * nuvale_ed25519::MIN_USE_COUNT {
        assert!(key.verify(b"message", &sign_with_seed(3).1).is_err());
    }
    assert!(decode::<PublicKey>(&encode(&key)).is_err());

    let committee = fixtures::build_committee(4, 1);
    let mut next = committee.configuration().clone();
    next.members[0].key = key;
    let result = ConfigurationChange::new(&committee, next).validate(&committee);
    assert_eq!(result, Err(ConfigurationError::InvalidKey(key).into()));
}

#[test]
fn errors_that_cancel_in_a_plain_sum_are_rejected() {
    let key = build_mixed_order_keys()[0];
    let r_bytes = EdwardsPoint::mul_base(&Scalar::ONE).compress().0;
    let pair = [0_u8, 2].map(|nonce| (key, sign_with_commitment(&key, r_bytes, nonce.into())));
    assert!(!verify_batch(&pair));
}

proptest! {
    #[test]
    fn verdicts_agree_on_altered_signatures(seed: u8, bit in 0..512_usize) {
        let (key, mut signature) = sign_with_seed(seed);
        prop_assert!(get_verdict(key, signature));
        signature.0[bit / 8] ^= 1 << (bit % 8);
        prop_assert!(!get_verdict(key, signature));
    }

    #[test]
    fn one_invalid_signature_fails_a_batch(
        seeds in prop::collection::vec(0..24_u8, 1..40),
        index: prop::sample::Index,
    ) {
        let mut signatures: Vec<_> = seeds.into_iter().map(sign_with_seed).collect();
        prop_assert!(verify_batch(&signatures));
        index.get_mut(&mut signatures).1 = sign_with_seed(99).1;
        prop_assert!(!verify_batch(&signatures));
    }
}

#[test]
fn a_public_key_is_valid_exactly_if_its_encoding_is_canonical_and_its_order_is_large() {
    for (middle_byte, last_bytes) in [(0, [0, 0x80]), (0xff, [0x7f, 0xff]), (0xff, [0x7e, 0xfe])] {
        for (first_byte, last_byte) in
            (0..=u8::MAX).flat_map(|first| last_bytes.map(|last| (first, last)))
        {
            let mut bytes = [middle_byte; 32];
            (bytes[0], bytes[31]) = (first_byte, last_byte);
            let point = curve25519_dalek::edwards::CompressedEdwardsY(bytes).decompress();
            let expected = point.is_some_and(|it| !it.is_small_order() && it.compress().0 == bytes);
            assert_eq!(nuvale_types::PublicKey::from_bytes(&bytes).is_ok(), expected, "{bytes:?}");
        }
    }
}
