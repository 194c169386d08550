//! Precomputed multiples of one point `P`, as signed combs (Hamburg, ePrint 2012/309, section 3.3).
//!
//! Any multiple of `P` is the sum of `±[2^i]H` over all 256 bit indexes `i`, where `H = [1/2]P`. A
//! comb selects `TOOTH_COUNT` evenly spaced ones, and the table has their sum for every choice of
//! signs. One pass adds one entry per comb, and a doubling separates two passes.

use std::arch::x86_64::{
    __m256i, _MM_HINT_T1, _mm_prefetch, _mm256_movemask_epi8, _mm256_set1_epi32, _mm256_sllv_epi32,
};
use std::hint::select_unpredictable;

use curve25519_dalek::edwards::{CompressedEdwardsY, EdwardsPoint};
use curve25519_dalek::scalar::Scalar;

use crate::field::{Elements, Encoding};
use crate::point::Addends;

/// `i`: the even square root of -1.
const SQRT_MINUS_ONE: Encoding = bytemuck::must_cast([
    0xc4ee_1b27_4a0e_a0b0_u64,
    0x2f43_1806_ad2f_e478,
    0x2b4d_0099_3dfb_d7a7,
    0x2b83_2480_4fc1_df0b,
]);

/// Also the distance between two teeth, in bits.
pub const PASS_COUNT: usize = 8;
const TEETH_PER_PASS: usize = 256 / PASS_COUNT;

/// Returns the signs of the powers of two whose sum is `scalar`, by pass. A set bit stands for `+`.
#[target_feature(enable = "avx2")]
pub fn convert_to_signs(scalar: &Scalar) -> [u32; PASS_COUNT] {
    /// `(2^256 - 1) / 2` modulo the group order, low half first.
    const OFFSET: [u128; 2] =
        [0x6377_adfa_39be_e7b8_6b76_18ba_46cc_4a8e, 0x7ff_ffff_ffff_ffff_ffff_ffff_ffff_ffff];
    let (left, right) = (bytemuck::must_cast::<_, [u128; 2]>(scalar.to_bytes()), OFFSET);
    // Both are below 2^253, so the sum needs no reduction.
    let (low, has_carry) = left[0].overflowing_add(right[0]);
    let bytes: __m256i = bytemuck::must_cast([low, left[1] + right[1] + u128::from(has_carry)]);
    // Pass `i` has bit `i` of each byte.
    std::array::from_fn(|index| {
        _mm256_movemask_epi8(_mm256_sllv_epi32(bytes, _mm256_set1_epi32(7 - index as i32))) as u32
    })
}

/// One lane of [`Addends`].
#[repr(align(32))]
struct Entry {
    /// `y + x` and `y - x`. Negating the point swaps them.
    sum_and_difference: [Encoding; 2],
    twice_dxy: Encoding,
}

/// An entry with its sign.
#[derive(Clone, Copy)]
pub struct Term<'table> {
    entry: &'table Entry,
    is_negative: bool,
}

/// The sums whose highest tooth is positive, by comb and then by the signs of the other teeth.
pub struct Table<const TOOTH_COUNT: usize>(Vec<Entry>);

impl<const TOOTH_COUNT: usize> Table<TOOTH_COUNT> {
    pub const COMB_COUNT: usize = TEETH_PER_PASS.div_ceil(TOOTH_COUNT);
    const ENTRIES_PER_COMB: usize = 1 << (TOOTH_COUNT - 1);

    /// Returns `None` unless `point` is of prime order, because the signs are modulo that order.
    pub fn new<Field: Elements<LANES>, const LANES: usize>(point: EdwardsPoint) -> Option<Self> {
        if !point.is_torsion_free() {
            return None;
        }
        let half = point * Scalar::ONE.div_by_2();
        let powers = std::iter::successors(Some(half), |power| Some(power + power));
        let mut teeth: Vec<_> = powers.take(256).step_by(PASS_COUNT).collect();
        // The identity completes the last comb, since its sign does not matter.
        teeth.resize(Self::COMB_COUNT * TOOTH_COUNT, EdwardsPoint::default());
        let mut sums = Vec::with_capacity(Self::COMB_COUNT * Self::ENTRIES_PER_COMB);
        for (highest, others) in teeth.chunks(TOOTH_COUNT).filter_map(<[_]>::split_last) {
            let first_index = sums.len();
            sums.push(highest - others.iter().sum::<EdwardsPoint>());
            for tooth in others {
                let difference = tooth + tooth;
                for index in first_index..sums.len() {
                    sums.push(sums[index] + difference);
                }
            }
        }
        Some(Self(convert_to_entries::<Field, LANES>(&sums)))
    }

    /// Appends one term per comb, for the `signs` of one pass. Each entry is prefetched, because a table is
    /// rarely in the processor's cache.
    #[target_feature(enable = "avx2")]
    #[inline]
    pub fn push_terms<'table>(&'table self, signs: u32, terms: &mut Vec<Term<'table>>) {
        for comb_index in 0..Self::COMB_COUNT {
            let signs = signs as usize >> (comb_index * TOOTH_COUNT);
            let is_negative = signs & Self::ENTRIES_PER_COMB == 0;
            let index = select_unpredictable(is_negative, !signs, signs) % Self::ENTRIES_PER_COMB;
            let entry = &self.0[comb_index * Self::ENTRIES_PER_COMB + index];
            _mm_prefetch::<_MM_HINT_T1>(entry.sum_and_difference.as_ptr().cast());
            _mm_prefetch::<_MM_HINT_T1>(entry.twice_dxy.as_ptr().cast());
            terms.push(Term { entry, is_negative });
        }
    }
}

/// Loads the term at `index` of each lane.
#[inline(always)]
pub fn load_addends<Field: Elements<LANES>, const LANES: usize>(
    terms_by_lane: &[&[Term]; LANES],
    index: usize,
) -> Addends<Field, LANES> {
    let [mut y_plus_x, mut y_minus_x, mut twice_dxy] = [[[0; 32]; LANES]; 3];
    let mut negation_mask = 0;
    for (lane, terms) in terms_by_lane.iter().enumerate() {
        let Term { entry, is_negative } = terms[index];
        y_plus_x[lane] = entry.sum_and_difference[usize::from(is_negative)];
        y_minus_x[lane] = entry.sum_and_difference[usize::from(!is_negative)];
        twice_dxy[lane] = entry.twice_dxy;
        negation_mask |= u8::from(is_negative) << lane;
    }
    Addends {
        y_plus_x: Field::decode(y_plus_x),
        y_minus_x: Field::decode(y_minus_x),
        twice_dxy: Field::decode(twice_dxy).negate_lanes(negation_mask),
    }
}

/// `curve25519-dalek` reveals only a point's `y`. Adding the point `(i, 0)` to `(x, y)` gives
/// `(iy, ix)`, which reveals `x` too.
fn convert_to_entries<Field: Elements<LANES>, const LANES: usize>(
    points: &[EdwardsPoint],
) -> Vec<Entry> {
    let offset = CompressedEdwardsY([0; 32]).decompress().expect("(i, 0) is on the curve");
    let translated: Vec<_> = points.iter().map(|point| point + offset).collect();
    let [y, ix] = [points, &translated].map(EdwardsPoint::compress_batch_alloc);
    let inverse_i = Field::ZERO.subtract(&Field::decode([SQRT_MINUS_ONE; LANES]));
    let decode_y =
        |points: &[CompressedEdwardsY; LANES]| Field::decode(points.map(|point| point.0));
    let mut entries = Vec::with_capacity(points.len());
    for (y, ix) in y.as_chunks().0.iter().zip(ix.as_chunks().0) {
        let (x, y) = (decode_y(ix).multiply(&inverse_i), decode_y(y));
        let addends = Addends::<Field, LANES>::from_coordinates(&x, &y, &x.multiply(&y));
        let (sums, differences) = (addends.y_plus_x.encode(), addends.y_minus_x.encode());
        for (lane, twice_dxy) in addends.twice_dxy.encode().into_iter().enumerate() {
            entries.push(Entry { sum_and_difference: [sums[lane], differences[lane]], twice_dxy });
        }
    }
    entries
}
