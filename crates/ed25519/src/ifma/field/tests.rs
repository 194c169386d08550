//! Compares every operation with arbitrary-precision integers, up to the bound of the invariant.

use num_bigint::BigUint;
use proptest::array::{uniform5, uniform8};
use proptest::prelude::*;

use super::*;

const MAX_LIMB: u64 = (1 << LIMB_BITS) + (1 << 18) - 1;

/// By limb index, then by lane.
type Limbs = [[u64; LANE_COUNT]; 5];

/// Carries and the final reduction depend on limbs near 0 and near `2^51`.
fn generate_limbs() -> impl Strategy<Value = Limbs> {
    let limb = prop_oneof![
        1 => 0..=MAX_LIMB,
        1 => 0..2u64,
        1 => LIMB_MASK - 20..=LIMB_MASK + 20,
        1 => Just(MAX_LIMB),
        4 => Just(LIMB_MASK),
    ];
    uniform5(uniform8(limb))
}

fn convert_to_integer(limbs: &Limbs, lane: usize) -> BigUint {
    limbs.iter().rev().fold(BigUint::ZERO, |high, limb| (high << LIMB_BITS) + limb[lane])
}

#[target_feature(enable = "avx512ifma")]
fn check_operations(left_limbs: Limbs, right_limbs: Limbs) {
    let p = (BigUint::from(1u8) << 255) - 19u8;
    let (left, right) = (Elements(must_cast(left_limbs)), Elements(must_cast(right_limbs)));
    let check_result =
        |actual: Elements, compute_expected: &dyn Fn(BigUint, BigUint) -> BigUint| {
            let limbs: Limbs = must_cast(actual.0);
            assert!(limbs.as_flattened().iter().all(|limb| *limb <= MAX_LIMB));
            for (lane, encoding) in actual.encode().iter().enumerate() {
                let [left, right] =
                    [&left_limbs, &right_limbs].map(|limbs| convert_to_integer(limbs, lane));
                assert_eq!(BigUint::from_bytes_le(encoding), compute_expected(left, right) % &p);
            }
        };
    check_result(left, &|left, _| left);
    check_result(Elements::decode(left.encode()), &|left, _| left);
    check_result(left.add(&right), &|left, right| left + right);
    check_result(left.subtract(&right), &|left, right| left + &p * 2u8 - right);
    check_result(left.multiply(&right), &|left, right| left * right);
    check_result(left.negate_lanes(u8::MAX), &|left, _| &p * 2u8 - left);
    check_result(left.invert(), &|left, _| left.modpow(&(&p - 2u8), &p));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn operations_match_integer_arithmetic(left in generate_limbs(), right in generate_limbs()) {
        if crate::is_supported() {
            // SAFETY: `is_supported` has detected the only target feature that the function enables.
            #[expect(unsafe_code)]
            unsafe { check_operations(left, right) };
        }
    }
}
