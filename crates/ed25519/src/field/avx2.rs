//! Four field elements on the 32-bit multipliers of AVX2.

use std::arch::x86_64::{
    __m256i, _mm256_add_epi64 as add, _mm256_and_si256 as and, _mm256_blendv_epi8,
    _mm256_cmpeq_epi64, _mm256_mul_epu32 as multiply, _mm256_or_si256 as or,
    _mm256_permute2x128_si256, _mm256_permute4x64_epi64, _mm256_sllv_epi64 as shift_left,
    _mm256_srlv_epi64 as shift_right, _mm256_sub_epi64 as subtract, _mm256_unpackhi_epi64,
    _mm256_unpacklo_epi64,
};

use bytemuck::must_cast;

use super::{Elements, Encoding, implement_elements};

const LANE_COUNT: usize = 4;
const LIMB_COUNT: usize = 10;

const fn splat(value: u64) -> __m256i {
    must_cast([value; LANE_COUNT])
}

/// The bit at which a limb starts. Limbs have 26 and 25 bits in turn.
const fn get_limb_start(index: usize) -> u64 {
    (51 * index as u64).div_ceil(2)
}

const fn get_limb_bits(index: usize) -> u64 {
    get_limb_start(index + 1) - get_limb_start(index)
}

const fn get_limb_mask(index: usize) -> u64 {
    (1 << get_limb_bits(index)) - 1
}

/// Four field elements, one in each lane, as ten limbs of radix `2^25.5`.
///
/// Invariant: every limb exceeds its mask by at most `2^16`.
#[derive(Clone, Copy)]
pub struct Avx2Elements(pub(super) [__m256i; LIMB_COUNT]);

implement_elements!(Avx2Elements, LANE_COUNT, "avx2");

impl Avx2Elements {
    #[target_feature(enable = "avx2")]
    #[inline]
    fn decode(encodings: [Encoding; LANE_COUNT]) -> Self {
        let [first, second, third, fourth]: [__m256i; 4] = must_cast(encodings);
        let even = [_mm256_unpacklo_epi64(first, second), _mm256_unpacklo_epi64(third, fourth)];
        let odd = [_mm256_unpackhi_epi64(first, second), _mm256_unpackhi_epi64(third, fourth)];
        let words = [
            _mm256_permute2x128_si256::<0x20>(even[0], even[1]),
            _mm256_permute2x128_si256::<0x20>(odd[0], odd[1]),
            _mm256_permute2x128_si256::<0x31>(even[0], even[1]),
            _mm256_permute2x128_si256::<0x31>(odd[0], odd[1]),
            splat(0),
        ];
        let mut limbs = Self::ZERO.0;
        for (index, limb) in limbs.iter_mut().enumerate() {
            let (word_index, shift) =
                (get_limb_start(index) as usize / 64, get_limb_start(index) % 64);
            let low_bits = shift_right(words[word_index], splat(shift));
            let high_bits = shift_left(words[word_index + 1], splat(64 - shift));
            *limb = and(or(low_bits, high_bits), splat(get_limb_mask(index)));
        }
        Self(limbs)
    }

    #[target_feature(enable = "avx2")]
    fn encode(&self) -> [Encoding; LANE_COUNT] {
        // An element is below `2p`. It is at least `p` exactly if adding 19 carries into bit 255.
        let mut quotient = splat(19);
        for (index, limb) in self.0.into_iter().enumerate() {
            quotient = shift_right(add(limb, quotient), splat(get_limb_bits(index)));
        }
        let (mut words, mut carry) = ([splat(0); 5], multiply(quotient, splat(19)));
        for (index, limb) in self.0.into_iter().enumerate() {
            let (word_index, shift) =
                (get_limb_start(index) as usize / 64, get_limb_start(index) % 64);
            let sum = add(limb, carry);
            let limb = and(sum, splat(get_limb_mask(index)));
            carry = shift_right(sum, splat(get_limb_bits(index)));
            words[word_index] = or(words[word_index], shift_left(limb, splat(shift)));
            words[word_index + 1] = shift_right(limb, splat(64 - shift));
        }
        let words: [[u64; LANE_COUNT]; 4] = must_cast([words[0], words[1], words[2], words[3]]);
        std::array::from_fn(|lane| must_cast(words.map(|word| word[lane])))
    }

    /// Moves each limb's excess to the next, where `2^255 = 19`. That restores the invariant for `limbs`
    /// below `2^41`, of which the last is below `2^36`.
    #[target_feature(enable = "avx2")]
    #[inline]
    fn propagate_carries(limbs: [__m256i; LIMB_COUNT]) -> Self {
        let mut result = limbs;
        for index in 0..LIMB_COUNT {
            let lower_index = (index + LIMB_COUNT - 1) % LIMB_COUNT;
            let mut carry = shift_right(limbs[lower_index], splat(get_limb_bits(lower_index)));
            if index == 0 {
                carry = add(carry, add(shift_left(carry, splat(4)), shift_left(carry, splat(1))));
            }
            result[index] = add(and(limbs[index], splat(get_limb_mask(index))), carry);
        }
        Self(result)
    }

    #[target_feature(enable = "avx2")]
    #[inline]
    fn add(&self, other: &Self) -> Self {
        let mut limbs = self.0;
        for (limb, other) in limbs.iter_mut().zip(&other.0) {
            *limb = add(*limb, *other);
        }
        Self::propagate_carries(limbs)
    }

    /// Adds `2p`, whose every limb is above that of any element.
    #[target_feature(enable = "avx2")]
    #[inline]
    fn subtract(&self, other: &Self) -> Self {
        let mut limbs = self.0;
        for (index, limb) in limbs.iter_mut().enumerate() {
            let limb_of_p = get_limb_mask(index) - if index == 0 { 18 } else { 0 };
            *limb = subtract(add(*limb, splat(2 * limb_of_p)), other.0[index]);
        }
        Self::propagate_carries(limbs)
    }

    #[target_feature(enable = "avx2")]
    #[inline(never)]
    fn multiply(&self, other: &Self) -> Self {
        let (mut doubled, mut wrapped) = (*self, *other);
        for index in 0..LIMB_COUNT {
            doubled.0[index] = add(self.0[index], self.0[index]);
            wrapped.0[index] = multiply(other.0[index], splat(19));
        }
        // Otherwise the compiler regroups the factors, and then needs 64-bit multiplications.
        let wrapped = std::hint::black_box(&wrapped);
        let factors = [self, &doubled, other, wrapped];
        macro_rules! sum_columns {
            ($($index:literal)*) => { [$(Self::sum_column::<$index>(factors)),*] };
        }
        // A column is below `2^60`, so two rounds of carries suffice.
        Self::propagate_carries(Self::propagate_carries(sum_columns!(0 1 2 3 4 5 6 7 8 9)).0)
    }

    #[target_feature(enable = "avx2")]
    #[inline]
    fn sum_column<const INDEX: usize>(
        [left, doubled_left, right, wrapped_right]: [&Self; 4],
    ) -> __m256i {
        let mut sum = splat(0);
        for left_index in 0..LIMB_COUNT {
            let right_index = (INDEX + LIMB_COUNT - left_index) % LIMB_COUNT;
            // The starts of two odd limbs are each rounded up by half a bit.
            let left = if left_index & right_index & 1 == 1 { doubled_left } else { left };
            let right = if left_index > INDEX { wrapped_right } else { right };
            sum = add(sum, multiply(left.0[left_index], right.0[right_index]));
        }
        sum
    }

    #[target_feature(enable = "avx2")]
    #[inline]
    fn negate_lanes(&self, lane_mask: u8) -> Self {
        let is_kept =
            _mm256_cmpeq_epi64(and(splat(lane_mask.into()), must_cast([1u64, 2, 4, 8])), splat(0));
        let mut result = Self::ZERO.subtract(self);
        for (negated, original) in result.0.iter_mut().zip(&self.0) {
            *negated = _mm256_blendv_epi8(*negated, *original, is_kept);
        }
        result
    }

    #[target_feature(enable = "avx2")]
    #[inline]
    fn deinterleave_lanes(&self) -> [Self; 2] {
        let (mut even, mut odd) = (*self, *self);
        for index in 0..LIMB_COUNT {
            even.0[index] = _mm256_permute4x64_epi64::<0b10_00_10_00>(self.0[index]);
            odd.0[index] = _mm256_permute4x64_epi64::<0b11_01_11_01>(self.0[index]);
        }
        [even, odd]
    }
}
