//! Compares every operation with arbitrary-precision integers, up to the bound of each invariant.

use std::ops::RangeInclusive;

use bytemuck::{cast_slice, pod_read_unaligned};
use num_bigint::{BigInt, Sign};
use proptest::prelude::*;

use super::Elements;
use super::avx2::{Avx2Elements, get_limb_start};
use super::ifma::IfmaElements;
use crate::Backend;

/// A backend's limbs as integers, ordered by their index and then by lane.
trait Limbs<const LANES: usize>: Elements<LANES> {
    const LIMB_COUNT: usize;

    fn get_limb_start(index: usize) -> u32;
    fn get_limb_range(index: usize) -> RangeInclusive<i64>;
    fn from_limbs(limbs: &[i64]) -> Self;
    fn to_limbs(&self) -> Vec<i64>;

    /// Carries and the final reduction depend on limbs near 0 and near their masks. The sums of products are
    /// largest if all limbs are at one bound.
    fn generate_limbs() -> impl Strategy<Value = Vec<i64>> {
        let indexes = || (0..Self::LIMB_COUNT * LANES).map(|index| index / LANES);
        let mixed = Vec::from_iter(indexes().map(|index| {
            let (min, max) = Self::get_limb_range(index).into_inner();
            let mask =
                (1i64 << (Self::get_limb_start(index + 1) - Self::get_limb_start(index))) - 1;
            prop_oneof![
                2 => min..=max,
                1 => 0..2i64,
                1 => mask - 20..=max.min(mask + 20),
                1 => Just(min),
                1 => Just(max),
                4 => Just(mask),
            ]
        }));
        let (lowest, highest): (Vec<_>, Vec<_>) = (indexes().map(Self::get_limb_range))
            .map(RangeInclusive::into_inner)
            .map(|(min, max)| (min..=min + 999, max - 999..=max))
            .unzip();
        prop_oneof![2 => mixed, 1 => lowest, 1 => highest]
    }

    fn convert_to_integer(&self, lane: usize) -> BigInt {
        let limbs = self.to_limbs().into_iter().skip(lane).step_by(LANES).enumerate();
        limbs.map(|(index, limb)| BigInt::from(limb) << Self::get_limb_start(index)).sum()
    }
}

impl Limbs<8> for IfmaElements {
    const LIMB_COUNT: usize = 5;

    fn get_limb_start(index: usize) -> u32 {
        51 * index as u32
    }

    fn get_limb_range(_: usize) -> RangeInclusive<i64> {
        0..=(1 << 51) + (1 << 18) - 1
    }

    fn from_limbs(limbs: &[i64]) -> Self {
        Self(pod_read_unaligned(cast_slice(limbs)))
    }

    fn to_limbs(&self) -> Vec<i64> {
        cast_slice(&self.0).to_vec()
    }
}

fn get_avx2_unit(index: usize) -> f64 {
    2f64.powi(get_limb_start(index / 4) as i32)
}

impl Limbs<4> for Avx2Elements {
    const LIMB_COUNT: usize = 6;

    fn get_limb_start(index: usize) -> u32 {
        get_limb_start(index)
    }

    fn get_limb_range(index: usize) -> RangeInclusive<i64> {
        let max = 1 << (get_limb_start(index + 1) - get_limb_start(index));
        -max..=max
    }

    fn from_limbs(limbs: &[i64]) -> Self {
        let limbs: [f64; 24] =
            std::array::from_fn(|index| limbs[index] as f64 * get_avx2_unit(index));
        Self(bytemuck::must_cast(limbs))
    }

    fn to_limbs(&self) -> Vec<i64> {
        let convert_limb = |(index, limb): (usize, &f64)| {
            let unit_count = limb / get_avx2_unit(index);
            assert_eq!(unit_count.fract(), 0.0);
            unit_count as i64
        };
        cast_slice(&self.0).iter().enumerate().map(convert_limb).collect()
    }
}

fn check_operations<Field: Limbs<LANES>, const LANES: usize>(limbs: [Vec<i64>; 2]) {
    let [left, right] = limbs.map(|limbs| Field::from_limbs(&limbs));
    let p = (BigInt::from(1) << 255) - 19;
    let check_result = |actual: Field, compute_expected: &dyn Fn(BigInt, BigInt) -> BigInt| {
        for (index, limb) in actual.to_limbs().iter().enumerate() {
            assert!(Field::get_limb_range(index / LANES).contains(limb));
        }
        for (lane, encoding) in actual.encode().iter().enumerate() {
            let expected =
                compute_expected(left.convert_to_integer(lane), right.convert_to_integer(lane));
            assert_eq!(BigInt::from_bytes_le(Sign::Plus, encoding), (expected % &p + &p) % &p);
        }
    };
    check_result(left, &|left, _| left);
    check_result(Field::decode(left.encode().each_ref()), &|left, _| left);
    check_result(Field::reduce_sum(&left.widen(), &right.widen()), &|left, right| left + right);
    let product = left.multiply(&right);
    check_result(Field::reduce(&product), &|left, right| left * right);
    check_result(Field::reduce_difference(&left.widen(), &product), &|left, right| {
        &left - &left * right
    });
    let doubled = Field::add(&product, &product);
    let longest_sum = Field::add(&doubled, &doubled);
    check_result(Field::reduce(&longest_sum), &|left, right| left * right * 4);
    let negated = Field::negate_lanes(&longest_sum, u8::MAX);
    check_result(Field::reduce(&negated), &|left, right| left * right * -4);
    if !left.encode().contains(&[0; 32]) {
        check_result(left.invert(), &|left, _| left.modinv(&p).unwrap());
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn ifma_matches_integer_arithmetic(limbs in [IfmaElements::generate_limbs(), IfmaElements::generate_limbs()]) {
        if Backend::Ifma.is_supported() {
            check_operations::<IfmaElements, _>(limbs);
        }
    }

    #[test]
    fn avx2_matches_integer_arithmetic(limbs in [Avx2Elements::generate_limbs(), Avx2Elements::generate_limbs()]) {
        if Backend::Avx2.is_supported() {
            check_operations::<Avx2Elements, _>(limbs);
        }
    }
}
