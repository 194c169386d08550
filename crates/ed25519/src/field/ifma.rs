//! Eight field elements on the 52-bit multipliers of AVX-512 IFMA.

use std::arch::x86_64::{
    __m512i, _mm512_add_epi64 as add, _mm512_and_si512 as and, _mm512_madd52hi_epu64,
    _mm512_madd52lo_epu64, _mm512_mask_blend_epi64, _mm512_or_si512 as or,
    _mm512_permutex2var_epi64, _mm512_slli_epi64 as shift_left, _mm512_srli_epi64 as shift_right,
    _mm512_sub_epi64 as subtract,
};

use bytemuck::must_cast;

use super::{Elements, Encoding, implement_elements};

const LANE_COUNT: usize = 8;
const LIMB_BITS: u32 = 51;
const LIMB_MASK: u64 = (1 << LIMB_BITS) - 1;
/// `2p`, whose every limb is above that of any element.
const TWICE_P: [u64; 5] =
    [2 * (LIMB_MASK - 18), 2 * LIMB_MASK, 2 * LIMB_MASK, 2 * LIMB_MASK, 2 * LIMB_MASK];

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
pub struct IfmaElements(pub(super) [__m512i; 5]);

implement_elements!(IfmaElements, LANE_COUNT, "avx512ifma");

impl IfmaElements {
    #[target_feature(enable = "avx512ifma")]
    #[inline]
    fn decode(encodings: [Encoding; LANE_COUNT]) -> Self {
        let vectors: [__m512i; 4] = must_cast(encodings);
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
        // An element is below `2p`. It is at least `p` exactly if adding 19 carries into bit 255.
        let mut quotient = splat(19);
        for limb in self.0 {
            quotient = shift_right::<LIMB_BITS>(add(limb, quotient));
        }
        let (mut limbs, mut carry) = (self.0, _mm512_madd52lo_epu64(splat(0), quotient, splat(19)));
        for limb in &mut limbs {
            let sum = add(*limb, carry);
            (*limb, carry) = (and(sum, splat(LIMB_MASK)), shift_right::<LIMB_BITS>(sum));
        }
        let words: [[u64; LANE_COUNT]; 4] = must_cast([
            or(limbs[0], shift_left::<51>(limbs[1])),
            or(shift_right::<13>(limbs[1]), shift_left::<38>(limbs[2])),
            or(shift_right::<26>(limbs[2]), shift_left::<25>(limbs[3])),
            or(shift_right::<39>(limbs[3]), shift_left::<12>(limbs[4])),
        ]);
        std::array::from_fn(|lane| must_cast(words.map(|word| word[lane])))
    }

    /// Restores the invariant for any `limbs`: a carry is below `2^13`, and `2^255 = 19`.
    #[target_feature(enable = "avx512ifma")]
    #[inline]
    fn propagate_carries(limbs: [__m512i; 5]) -> Self {
        let mut result = limbs;
        for index in 0..5 {
            let low_bits = and(limbs[index], splat(LIMB_MASK));
            let carry = shift_right::<LIMB_BITS>(limbs[(index + 4) % 5]);
            result[index] = match index {
                0 => _mm512_madd52lo_epu64(low_bits, carry, splat(19)),
                _ => add(low_bits, carry),
            };
        }
        Self(result)
    }

    #[target_feature(enable = "avx512ifma")]
    #[inline]
    fn add(&self, other: &Self) -> Self {
        let mut limbs = self.0;
        for (limb, other) in limbs.iter_mut().zip(&other.0) {
            *limb = add(*limb, *other);
        }
        Self::propagate_carries(limbs)
    }

    #[target_feature(enable = "avx512ifma")]
    #[inline]
    fn subtract(&self, other: &Self) -> Self {
        let mut limbs = self.0;
        for index in 0..5 {
            limbs[index] = subtract(add(limbs[index], splat(TWICE_P[index])), other.0[index]);
        }
        Self::propagate_carries(limbs)
    }

    #[target_feature(enable = "avx512ifma")]
    #[inline]
    fn multiply(&self, other: &Self) -> Self {
        // Each sums at most five halves of products, so it is below `5 * 2^52`.
        let (mut low_halves, mut high_halves) = ([splat(0); 10], [splat(0); 10]);
        for left_index in 0..5 {
            for right_index in 0..5 {
                let (left, right) = (self.0[left_index], other.0[right_index]);
                let index = left_index + right_index;
                low_halves[index] = _mm512_madd52lo_epu64(low_halves[index], left, right);
                high_halves[index + 1] = _mm512_madd52hi_epu64(high_halves[index + 1], left, right);
            }
        }
        // A high half starts at bit 52, which is twice the radix. A column is below `2^56`.
        let get_column = |index: usize| add(low_halves[index], shift_left::<1>(high_halves[index]));
        let mut limbs = Self::ZERO.0;
        for (index, limb) in limbs.iter_mut().enumerate() {
            let excess = get_column(index + 5);
            let excess_times_18 = add(shift_left::<4>(excess), shift_left::<1>(excess));
            *limb = add(add(get_column(index), excess), excess_times_18);
        }
        Self::propagate_carries(limbs)
    }

    #[target_feature(enable = "avx512ifma")]
    #[inline]
    fn negate_lanes(&self, lane_mask: u8) -> Self {
        let mut result = Self::ZERO.subtract(self);
        for (negated, original) in result.0.iter_mut().zip(&self.0) {
            *negated = _mm512_mask_blend_epi64(lane_mask, *original, *negated);
        }
        result
    }

    #[target_feature(enable = "avx512ifma")]
    #[inline]
    fn deinterleave_lanes(&self) -> [Self; 2] {
        let (mut even, mut odd) = (Self::ZERO, Self::ZERO);
        for index in 0..5 {
            [even.0[index], odd.0[index]] = deinterleave_lanes(self.0[index], self.0[index]);
        }
        [even, odd]
    }
}
