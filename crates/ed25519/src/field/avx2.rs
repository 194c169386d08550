//! Four field elements on the double-precision multipliers of AVX2 with FMA.
//!
//! Every operation is exact. Adding a [`get_rounder`] rounds a value to a multiple of a limb's weight,
//! and a fused multiplication then recovers the rest of a product. That takes a quarter fewer
//! instructions than the 32-bit integer multipliers, and six registers per element instead of ten.

use std::arch::asm;
use std::arch::x86_64::{
    __m256d, __m256i, _mm256_add_pd as add, _mm256_and_si256 as and, _mm256_castsi256_pd,
    _mm256_fmadd_pd as multiply_add, _mm256_fnmadd_pd, _mm256_mul_pd, _mm256_or_si256 as or,
    _mm256_permute2x128_si256, _mm256_set1_epi64x, _mm256_slli_epi64 as shift_left,
    _mm256_sllv_epi64, _mm256_srli_epi64 as shift_right, _mm256_sub_pd as subtract,
    _mm256_unpackhi_epi64, _mm256_unpacklo_epi64, _mm256_xor_pd,
};

use bytemuck::must_cast;

use super::{Elements, Encoding, encode_limbs, implement_elements};

const LANE_COUNT: usize = 4;
const LIMB_COUNT: usize = 6;
/// Turns a multiple of `2^255` into the congruent multiple of 19.
const WRAP_FACTOR: __m256d = splat(19.0 / raise_two(255));

const fn splat(value: f64) -> __m256d {
    must_cast([value; LANE_COUNT])
}

const fn raise_two(exponent: u32) -> f64 {
    f64::from_bits((1023 + exponent as u64) << 52)
}

/// The bit at which a limb starts. Limbs have 43 and 42 bits in turn.
pub(super) const fn get_limb_start(index: usize) -> u32 {
    (85 * index as u32).div_ceil(2)
}

/// The last bit of this number has the weight of limb `index`, also after adding up to `±2^51` such units.
const fn get_rounder(index: usize) -> f64 {
    3.0 * raise_two(51 + get_limb_start(index))
}

/// Returns `value`, which the compiler can neither fold nor compute later. A postponed addition would
/// spill its operands.
#[target_feature(enable = "avx2")]
#[inline]
fn hide_value(mut value: __m256d) -> __m256d {
    // SAFETY: the template is empty.
    #[expect(unsafe_code)]
    unsafe {
        asm!("/* {} */", inout(ymm_reg) value, options(nomem, nostack, preserves_flags));
    }
    value
}

/// Four field elements, one in each lane. Each is the plain sum of its six limbs.
///
/// Invariant: limb `i` is a multiple of `2^get_limb_start(i)`, its unit, and its magnitude is at most the
/// unit of limb `i + 1`.
#[derive(Clone, Copy)]
pub struct Avx2Elements(pub(super) [__m256d; LIMB_COUNT]);

/// Invariant: each term adds less than `2^50` units to a limb.
#[derive(Clone, Copy)]
pub struct Avx2Sum([__m256d; LIMB_COUNT]);

implement_elements!(Avx2Elements, Avx2Sum, LANE_COUNT, "avx2,fma", splat(0.0), splat(1.0));

impl Avx2Elements {
    #[target_feature(enable = "avx2,fma")]
    #[inline]
    fn decode(encodings: [&Encoding; LANE_COUNT]) -> Self {
        let [first, second, third, fourth]: [__m256i; 4] =
            must_cast([*encodings[0], *encodings[1], *encodings[2], *encodings[3]]);
        let low = [
            _mm256_permute2x128_si256::<0x20>(first, third),
            _mm256_permute2x128_si256::<0x20>(second, fourth),
        ];
        let high = [
            _mm256_permute2x128_si256::<0x31>(first, third),
            _mm256_permute2x128_si256::<0x31>(second, fourth),
        ];
        let words = [
            _mm256_unpacklo_epi64(low[0], low[1]),
            _mm256_unpackhi_epi64(low[0], low[1]),
            _mm256_unpacklo_epi64(high[0], high[1]),
            _mm256_unpackhi_epi64(high[0], high[1]),
        ];
        let integers = [
            words[0],
            or(shift_right::<43>(words[0]), shift_left::<21>(words[1])),
            shift_right::<21>(words[1]),
            words[2],
            or(shift_right::<42>(words[2]), shift_left::<22>(words[3])),
            shift_right::<21>(words[3]),
        ];
        let mut limbs = Self::ZERO.0;
        for (index, limb) in limbs.iter_mut().enumerate() {
            let mask = (1 << (get_limb_start(index + 1) - get_limb_start(index))) - 1;
            let rounder = splat(get_rounder(index));
            let bits = or(and(integers[index], _mm256_set1_epi64x(mask)), must_cast(rounder));
            *limb = subtract(_mm256_castsi256_pd(bits), rounder);
        }
        Self(limbs)
    }

    #[target_feature(enable = "avx2,fma")]
    fn encode(&self) -> [Encoding; LANE_COUNT] {
        let mut integers = [[0; LIMB_COUNT]; LANE_COUNT];
        for (index, limb) in self.0.into_iter().enumerate() {
            let bits = get_limb_start(index + 1) - get_limb_start(index);
            // Adding `2p` makes every limb positive.
            let limb_of_twice_p = (2 << bits) - if index == 0 { 38 } else { 2 };
            let rounded: [u64; LANE_COUNT] = must_cast(add(limb, splat(get_rounder(index))));
            for (integers, rounded) in integers.iter_mut().zip(rounded) {
                integers[index] = rounded + limb_of_twice_p - get_rounder(index).to_bits();
            }
        }
        integers.map(|limbs| encode_limbs(limbs, get_limb_start))
    }

    #[target_feature(enable = "avx2,fma")]
    #[inline(never)]
    fn multiply(&self, other: &Self) -> Avx2Sum {
        // Each column's part below the next limb's unit, and the rest. A product is at most `2^43` of those
        // units, or 19 times that if it wraps, so a column is at most `96 * 2^43` of them.
        let mut columns = [[splat(0.0); 2]; LIMB_COUNT];
        for (index, [_, high]) in columns.iter_mut().enumerate() {
            *high = splat(get_rounder(index + 1));
        }
        macro_rules! add_rows {
            ($($index:literal)*) => { $(self.add_row::<$index>(other, &mut columns);)* };
        }
        add_rows!(0 1 2 3 4 5);
        for (index, [_, high]) in columns.iter_mut().enumerate() {
            *high = subtract(*high, splat(get_rounder(index + 1)));
        }
        Avx2Sum(Self::add_carries(columns))
    }

    /// Adds the products of limb `INDEX` to `columns`.
    #[target_feature(enable = "avx2,fma")]
    #[inline]
    fn add_row<const INDEX: usize>(&self, other: &Self, columns: &mut [[__m256d; 2]; LIMB_COUNT]) {
        let mut left = self.0[INDEX];
        macro_rules! add_products {
            ($($right_index:literal)*) => {$(
                if INDEX + $right_index == LIMB_COUNT {
                    left = _mm256_mul_pd(left, WRAP_FACTOR);
                }
                let [low, high] = &mut columns[(INDEX + $right_index) % LIMB_COUNT];
                let remainder = other.add_product::<$right_index>(left, high);
                *low = if INDEX == 0 { remainder } else { hide_value(add(*low, remainder)) };
            )*};
        }
        add_products!(0 1 2 3 4 5);
    }

    /// Adds the product of `factor` and limb `INDEX` to `high`, and returns what the rounding has left out.
    /// The compiler would keep the limb in a register, and spill the columns.
    #[target_feature(enable = "avx2,fma")]
    #[inline]
    fn add_product<const INDEX: usize>(&self, factor: __m256d, high: &mut __m256d) -> __m256d {
        let mut remainder = *high;
        // SAFETY: the instructions need only AVX and FMA, and read only limb `INDEX`, which exists.
        #[expect(unsafe_code)]
        unsafe {
            const { assert!(INDEX < LIMB_COUNT) };
            asm!(
                "vmovapd {sum}, [{limbs} + {offset}]",
                "vfmadd213pd {sum}, {factor}, {remainder}",
                "vsubpd {remainder}, {remainder}, {sum}",
                "vfmadd231pd {remainder}, {factor}, [{limbs} + {offset}]",
                sum = out(ymm_reg) *high,
                remainder = inout(ymm_reg) remainder,
                factor = in(ymm_reg) factor,
                limbs = in(reg) self.0.as_ptr(),
                offset = const INDEX * size_of::<__m256d>(),
                options(readonly, nostack, preserves_flags),
            );
        }
        remainder
    }

    /// Adds the high part of each limb to the low part of the next one.
    #[target_feature(enable = "avx2,fma")]
    #[inline]
    fn add_carries(parts: [[__m256d; 2]; LIMB_COUNT]) -> [__m256d; LIMB_COUNT] {
        let mut limbs = Self::ZERO.0;
        limbs[0] = multiply_add(parts[LIMB_COUNT - 1][1], WRAP_FACTOR, parts[0][0]);
        for index in 1..LIMB_COUNT {
            limbs[index] = add(parts[index][0], parts[index - 1][1]);
        }
        limbs
    }

    #[target_feature(enable = "avx2,fma")]
    #[inline]
    fn widen(&self) -> Avx2Sum {
        Avx2Sum(self.0)
    }

    #[target_feature(enable = "avx2,fma")]
    #[inline]
    fn add(left: &Avx2Sum, right: &Avx2Sum) -> Avx2Sum {
        let mut sum = *left;
        for (limb, right) in sum.0.iter_mut().zip(right.0) {
            *limb = add(*limb, right);
        }
        sum
    }

    #[target_feature(enable = "avx2,fma")]
    #[inline]
    fn subtract(left: &Avx2Sum, right: &Avx2Sum) -> Avx2Sum {
        let mut difference = *left;
        for (limb, right) in difference.0.iter_mut().zip(right.0) {
            *limb = subtract(*limb, right);
        }
        difference
    }

    #[target_feature(enable = "avx2,fma")]
    #[inline]
    fn negate_lanes(sum: &Avx2Sum, lane_mask: u8) -> Avx2Sum {
        let bits =
            _mm256_sllv_epi64(_mm256_set1_epi64x(lane_mask.into()), must_cast([63u64, 62, 61, 60]));
        let signs = _mm256_castsi256_pd(and(bits, _mm256_set1_epi64x(i64::MIN)));
        let mut result = *sum;
        for limb in &mut result.0 {
            *limb = _mm256_xor_pd(*limb, signs);
        }
        result
    }

    /// Each limb keeps at most half of the next limb's unit, and receives fewer than `2^15` of its own.
    #[target_feature(enable = "avx2,fma")]
    #[inline]
    fn reduce(sum: &Avx2Sum) -> Self {
        // Multiplying by one moves half of the additions to the multipliers, which are idle here.
        let (mut parts, one) = ([[splat(0.0); 2]; LIMB_COUNT], hide_value(splat(1.0)));
        for (index, limb) in sum.0.into_iter().enumerate() {
            let rounder = splat(get_rounder(index + 1));
            let high = subtract(multiply_add(limb, one, rounder), rounder);
            parts[index] = [_mm256_fnmadd_pd(high, one, limb), high];
        }
        Self(Self::add_carries(parts))
    }

    #[target_feature(enable = "avx2,fma")]
    #[inline]
    fn swap_lanes(&self, distance: usize) -> Self {
        let mut result = *self;
        for limb in &mut result.0 {
            let lanes: [f64; LANE_COUNT] = must_cast(*limb);
            let swapped: [f64; LANE_COUNT] =
                std::array::from_fn(|lane| lanes[(lane ^ distance) % LANE_COUNT]);
            *limb = must_cast(swapped);
        }
        result
    }
}
