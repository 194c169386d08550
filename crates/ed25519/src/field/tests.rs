//! Compares every operation with arbitrary-precision integers, up to the bound of each invariant.

use bytemuck::{cast_slice, pod_read_unaligned};
use num_bigint::BigUint;
use proptest::prelude::*;

use super::Elements;
use super::avx2::Avx2Elements;
use super::ifma::IfmaElements;
use crate::Backend;

#[derive(Clone, Copy)]
struct Layout {
    lane_count: usize,
    limb_bits: &'static [u32],
    /// By how much a limb may exceed its mask.
    max_excess: u64,
}

const IFMA: Layout = Layout { lane_count: 8, limb_bits: &[51; 5], max_excess: 1 << 18 };
const AVX2: Layout =
    Layout { lane_count: 4, limb_bits: [[26, 25]; 5].as_flattened(), max_excess: 1 << 16 };

/// Limbs are ordered by their index, then by lane.
impl Layout {
    fn iter_masks(self) -> impl Iterator<Item = u64> {
        self.limb_bits.iter().flat_map(move |bits| vec![(1 << bits) - 1; self.lane_count])
    }

    /// Carries and the final reduction depend on limbs near 0 and near their masks.
    fn generate_limbs(self) -> impl Strategy<Value = Vec<u64>> {
        Vec::from_iter(self.iter_masks().map(|mask| {
            prop_oneof![
                1 => 0..=mask + self.max_excess,
                1 => 0..2u64,
                1 => mask - 20..=mask + 20,
                1 => Just(mask + self.max_excess),
                4 => Just(mask),
            ]
        }))
    }

    fn convert_to_integer(self, limbs: &[u64], lane: usize) -> BigUint {
        let limbs = limbs.chunks(self.lane_count).zip(self.limb_bits);
        limbs.rev().fold(BigUint::ZERO, |high, (limb, bits)| (high << bits) + limb[lane])
    }
}

fn check_operations<Field: Elements<LANES>, const LANES: usize>(
    layout: Layout,
    [left, right]: [Field; 2],
    get_limbs: fn(&Field) -> &[u64],
) {
    let p = (BigUint::from(1u8) << 255) - 19u8;
    let check_result = |actual: Field, compute_expected: &dyn Fn(BigUint, BigUint) -> BigUint| {
        let mut limbs = get_limbs(&actual).iter().zip(layout.iter_masks());
        assert!(limbs.all(|(limb, mask)| *limb <= mask + layout.max_excess));
        for (lane, encoding) in actual.encode().iter().enumerate() {
            let [left, right] =
                [&left, &right].map(|it| layout.convert_to_integer(get_limbs(it), lane));
            assert_eq!(BigUint::from_bytes_le(encoding), compute_expected(left, right) % &p);
        }
    };
    check_result(left, &|left, _| left);
    check_result(Field::decode(left.encode()), &|left, _| left);
    check_result(left.add(&right), &|left, right| left + right);
    check_result(left.subtract(&right), &|left, right| left + &p * 2u8 - right);
    check_result(left.multiply(&right), &|left, right| left * right);
    check_result(left.negate_lanes(u8::MAX), &|left, _| &p * 2u8 - left);
    if !left.encode().contains(&[0; 32]) {
        check_result(left.invert(), &|left, _| left.modpow(&(&p - 2u8), &p));
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn ifma_matches_integer_arithmetic(limbs in [IFMA.generate_limbs(), IFMA.generate_limbs()]) {
        if Backend::Ifma.is_supported() {
            let operands = limbs.map(|limbs| IfmaElements(pod_read_unaligned(cast_slice(&limbs))));
            check_operations(IFMA, operands, |elements| cast_slice(&elements.0));
        }
    }

    #[test]
    fn avx2_matches_integer_arithmetic(limbs in [AVX2.generate_limbs(), AVX2.generate_limbs()]) {
        if Backend::Avx2.is_supported() {
            let operands = limbs.map(|limbs| Avx2Elements(pod_read_unaligned(cast_slice(&limbs))));
            check_operations(AVX2, operands, |elements| cast_slice(&elements.0));
        }
    }
}
