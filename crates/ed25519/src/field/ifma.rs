//! Eight field elements on the 52-bit multipliers of AVX-512 IFMA.

use std::arch::x86_64::{
    __m512i, _mm512_add_epi64 as add, _mm512_and_si512 as and, _mm512_madd52hi_epu64,
    _mm512_madd52lo_epu64, _mm512_mask_sub_epi64, _mm512_or_si512 as or, _mm512_permutex2var_epi64,
    _mm512_permutexvar_epi64, _mm512_slli_epi64 as shift_left, _mm512_sllv_epi64,
    _mm512_srli_epi64 as shift_right, _mm512_sub_epi64 as subtract, _mm512_xor_si512,
};

use bytemuck::must_cast;

use super::{Elements, Encoding, encode_limbs, implement_elements};

const LANE_COUNT: usize = 8;
const LIMB_COUNT: usize = 5;
const LIMB_BITS: u32 = 51;
const LIMB_MASK: u64 = (1 << LIMB_BITS) - 1;

const fn splat(value: u64) -> __m512i {
    must_cast([value; LANE_COUNT])
}

/// Returns the even and the odd lanes of the 16 in `low` and `high`.
#[target_feature(enable = "avx512ifma")]
#[inline]
fn deinterleave_lanes(low: __m512i, high: __m512i) -> [__m512i; 2] {
    let even_indexes: __m512i = must_cast([0u64, 2, 4, 6, 8, 10, 12, 14]);
    [
        _mm512_permutex2var_epi64(low, even_indexes, high),
        _mm512_permutex2var_epi64(low, add(even_indexes, splat(1)), high),
    ]
}

/// Eight field elements, one in each lane, as five limbs of radix `2^51`.
///
/// Invariant: every limb is below `2^51 + 2^18`, so it fits the 52 bits that a multiplier reads.
#[derive(Clone, Copy)]
pub struct IfmaElements(pub(super) [__m512i; LIMB_COUNT]);

/// Invariant: limbs are signed, and each term adds less than `2^60` to their magnitude.
#[derive(Clone, Copy)]
pub struct IfmaSum([__m512i; LIMB_COUNT]);

implement_elements!(IfmaElements, IfmaSum, LANE_COUNT, "avx512ifma", splat(0), splat(1));

impl IfmaElements {
    #[target_feature(enable = "avx512ifma")]
    #[inline]
    fn decode(encodings: [&Encoding; LANE_COUNT]) -> Self {
        let mut vectors = [splat(0); 4];
        for (index, vector) in vectors.iter_mut().enumerate() {
            *vector = must_cast([*encodings[2 * index], *encodings[2 * index + 1]]);
        }
        let [low_even, low_odd] = deinterleave_lanes(vectors[0], vectors[1]);
        let [high_even, high_odd] = deinterleave_lanes(vectors[2], vectors[3]);
        let [word_0, word_2] = deinterleave_lanes(low_even, high_even);
        let [word_1, word_3] = deinterleave_lanes(low_odd, high_odd);
        let mut limbs = [
            word_0,
            or(shift_right::<51>(word_0), shift_left::<13>(word_1)),
            or(shift_right::<38>(word_1), shift_left::<26>(word_2)),
            or(shift_right::<25>(word_2), shift_left::<39>(word_3)),
            shift_right::<12>(word_3),
        ];
        for limb in &mut limbs {
            *limb = and(*limb, splat(LIMB_MASK));
        }
        Self(limbs)
    }

    #[target_feature(enable = "avx512ifma")]
    fn encode(&self) -> [Encoding; LANE_COUNT] {
        let limbs: [[u64; LANE_COUNT]; LIMB_COUNT] = must_cast(self.0);
        std::array::from_fn(|lane| {
            encode_limbs(limbs.map(|limb| limb[lane]), |index| LIMB_BITS * index as u32)
        })
    }

    #[target_feature(enable = "avx512ifma")]
    #[inline]
    fn multiply(&self, other: &Self) -> IfmaSum {
        let mut columns = [splat(0); 2 * LIMB_COUNT];
        for (left_index, left) in self.0.into_iter().enumerate() {
            for (right_index, right) in other.0.into_iter().enumerate() {
                let column = &mut columns[left_index + right_index + 1];
                *column = _mm512_madd52hi_epu64(*column, left, right);
            }
        }
        // A high half starts at bit 52, which is twice the radix.
        for column in &mut columns {
            *column = add(*column, *column);
        }
        for (left_index, left) in self.0.into_iter().enumerate() {
            for (right_index, right) in other.0.into_iter().enumerate() {
                let column = &mut columns[left_index + right_index];
                *column = _mm512_madd52lo_epu64(*column, left, right);
            }
        }
        // A column has at most five halves of each kind, so it is below `8 * 2^52`. `2^255 = 19`.
        let mut limbs = Self::ZERO.0;
        // With a visible shift count, the compiler would use a slow 64-bit multiplication.
        let four = *std::hint::black_box(&const { splat(4) });
        for (index, limb) in limbs.iter_mut().enumerate() {
            let excess = columns[index + LIMB_COUNT];
            let excess_times_18 = add(_mm512_sllv_epi64(excess, four), add(excess, excess));
            *limb = add(add(columns[index], excess), excess_times_18);
        }
        IfmaSum(limbs)
    }

    #[target_feature(enable = "avx512ifma")]
    #[inline]
    fn widen(&self) -> IfmaSum {
        IfmaSum(self.0)
    }

    #[target_feature(enable = "avx512ifma")]
    #[inline]
    fn add(left: &IfmaSum, right: &IfmaSum) -> IfmaSum {
        let mut sum = *left;
        for (limb, right) in sum.0.iter_mut().zip(right.0) {
            *limb = add(*limb, right);
        }
        sum
    }

    #[target_feature(enable = "avx512ifma")]
    #[inline]
    fn subtract(left: &IfmaSum, right: &IfmaSum) -> IfmaSum {
        let mut difference = *left;
        for (limb, right) in difference.0.iter_mut().zip(right.0) {
            *limb = subtract(*limb, right);
        }
        difference
    }

    #[target_feature(enable = "avx512ifma")]
    #[inline]
    fn negate_lanes(sum: &IfmaSum, lane_mask: u8) -> IfmaSum {
        let mut result = *sum;
        for limb in &mut result.0 {
            *limb = _mm512_mask_sub_epi64(*limb, lane_mask, splat(0), *limb);
        }
        result
    }

    /// Adds `2^12 * p`, which makes every limb positive. A carry is then below `2^13`.
    #[target_feature(enable = "avx512ifma")]
    #[inline]
    fn reduce(sum: &IfmaSum) -> Self {
        let mut limbs = sum.0;
        for (index, limb) in limbs.iter_mut().enumerate() {
            *limb = add(*limb, splat((LIMB_MASK - if index == 0 { 18 } else { 0 }) << 12));
        }
        let mut result = limbs;
        for index in 0..LIMB_COUNT {
            let low_bits = and(limbs[index], splat(LIMB_MASK));
            let carry = shift_right::<LIMB_BITS>(limbs[(index + LIMB_COUNT - 1) % LIMB_COUNT]);
            result[index] = match index {
                0 => _mm512_madd52lo_epu64(low_bits, carry, splat(19)),
                _ => add(low_bits, carry),
            };
        }
        Self(result)
    }

    #[target_feature(enable = "avx512ifma")]
    #[inline]
    fn swap_lanes(&self, distance: usize) -> Self {
        let indexes =
            _mm512_xor_si512(must_cast([0u64, 1, 2, 3, 4, 5, 6, 7]), splat(distance as u64));
        let mut result = *self;
        for limb in &mut result.0 {
            *limb = _mm512_permutexvar_epi64(indexes, *limb);
        }
        result
    }
}
