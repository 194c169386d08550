//! Precomputed multiples of one point `P`, as signed combs (Hamburg, ePrint 2012/309, section 3.3).
//!
//! Any odd multiple of `P` is the sum of `±[2^i]P` over all 256 bit indexes `i`. A comb selects
//! `TOOTH_COUNT` evenly spaced ones, and the table has their sum for every choice of signs. One pass
//! adds one entry per comb, and a doubling separates two passes.

use std::arch::x86_64::{
    __m256i, _MM_HINT_T0, _mm_prefetch, _mm256_movemask_epi8, _mm256_set1_epi32, _mm256_sllv_epi32,
};
use std::hint::select_unpredictable;
use std::sync::Arc;

use curve25519_dalek::edwards::{CompressedEdwardsY, EdwardsPoint};
use curve25519_dalek::scalar::Scalar;

use crate::field::{Elements, Encoding};
use crate::point::{Addends, ONE_HALF, Points};

/// `i`: the even square root of -1.
const SQRT_MINUS_ONE: Encoding = bytemuck::must_cast([
    0xc4ee_1b27_4a0e_a0b0_u64,
    0x2f43_1806_ad2f_e478,
    0x2b4d_0099_3dfb_d7a7,
    0x2b83_2480_4fc1_df0b,
]);

/// Low half first.
const GROUP_ORDER: [u128; 2] = [0x14de_f9de_a2f7_9cd6_5812_631a_5cf5_d3ed, 1 << 124];

/// Also the distance between two teeth, in bits.
pub const PASS_COUNT: usize = 8;
const TEETH_PER_PASS: usize = 256 / PASS_COUNT;

/// Returns the signs of the powers of two whose sum is `scalar`, by pass. A set bit stands for `+`.
#[target_feature(enable = "avx2")]
pub fn convert_to_signs(scalar: &Scalar) -> [u32; PASS_COUNT] {
    let [low, high]: [u128; 2] = bytemuck::must_cast(scalar.to_bytes());
    let offset = select_unpredictable(low % 2 == 0, GROUP_ORDER, [0; 2]);
    let (low, has_carry) = low.overflowing_add(offset[0]);
    let high = high + offset[1] + u128::from(has_carry);
    // That odd integer is `2 * signs - (2^256 - 1)`.
    let bytes: __m256i = bytemuck::must_cast([low >> 1 | high << 127, high >> 1 | 1 << 127]);
    // Pass `i` has bit `i` of each byte.
    std::array::from_fn(|index| {
        _mm256_movemask_epi8(_mm256_sllv_epi32(bytes, _mm256_set1_epi32(7 - index as i32))) as u32
    })
}

/// One lane of [`Addends`].
#[repr(C, align(32))]
struct Entry {
    /// `half_sum` and `half_difference`. Negating the point swaps them.
    halves: [Encoding; 2],
    dxy: Encoding,
}

/// An entry with its sign.
#[derive(Clone, Copy)]
pub struct Term<'table> {
    entry: &'table Entry,
    is_negative: bool,
}

impl Term<'_> {
    pub const IDENTITY: Self =
        Self { entry: &Entry { halves: [ONE_HALF; 2], dxy: [0; 32] }, is_negative: false };

    /// An entry spans two cache lines.
    #[inline(always)]
    pub fn prefetch_entry(self) {
        // SAFETY: every x86-64 processor has SSE.
        #[expect(unsafe_code)]
        unsafe {
            _mm_prefetch::<_MM_HINT_T0>(self.entry.halves.as_ptr().cast());
            _mm_prefetch::<_MM_HINT_T0>(self.entry.dxy.as_ptr().cast());
        }
    }
}

/// The sums whose highest tooth is positive, by comb and then by the signs of the other teeth.
#[derive(Clone)]
pub struct Table<const TOOTH_COUNT: usize>(Arc<[Entry]>);

impl<const TOOTH_COUNT: usize> Table<TOOTH_COUNT> {
    pub const COMB_COUNT: usize = TEETH_PER_PASS.div_ceil(TOOTH_COUNT);
    const ENTRIES_PER_COMB: usize = 1 << (TOOTH_COUNT - 1);

    /// Returns `None` unless `point` is of prime order, because the signs are modulo that order.
    pub fn new<Field: Elements<LANES>, const LANES: usize>(point: EdwardsPoint) -> Option<Self> {
        if !point.is_torsion_free() {
            return None;
        }
        let powers = std::iter::successors(Some(point), |power| Some(power + power));
        let mut teeth: Vec<_> = powers.take(256).step_by(PASS_COUNT).collect();
        // The identity completes the last comb, since its sign does not matter.
        teeth.resize(Self::COMB_COUNT * TOOTH_COUNT, EdwardsPoint::default());
        let teeth = convert_to_entries::<Field, LANES>(&teeth);
        let mut entries = Vec::with_capacity(Self::COMB_COUNT * Self::ENTRIES_PER_COMB);
        for comb in teeth.chunks_exact(TOOTH_COUNT).take(Self::COMB_COUNT) {
            Field::vectorize(
                #[inline(always)]
                || Self::push_comb::<Field, LANES>(comb, &mut entries),
            );
        }
        Some(Self(entries.into()))
    }

    /// Appends the sums of `teeth`. The lane determines the signs of the lowest ones.
    #[inline(always)]
    fn push_comb<Field: Elements<LANES>, const LANES: usize>(
        teeth: &[Entry],
        entries: &mut Vec<Entry>,
    ) {
        let get_terms = |index: usize, get_sign: &dyn Fn(usize) -> usize| -> [Term; LANES] {
            std::array::from_fn(|lane| Term {
                entry: &teeth[index],
                is_negative: get_sign(lane) == 0,
            })
        };
        let highest = load_addends::<Field, LANES>(&get_terms(TOOTH_COUNT - 1, &|_| 1));
        let mut sums = vec![Points::from_addends(&highest)];
        for index in 0..TOOTH_COUNT - 1 {
            let count = sums.len();
            if index >= LANES.ilog2() as usize {
                sums.extend_from_within(..);
            }
            for (half_index, half) in sums.chunks_mut(count).enumerate() {
                let addends =
                    load_addends(&get_terms(index, &|lane| lane >> index & 1 | half_index));
                for sum in half {
                    *sum = sum.add_affine(&addends);
                }
            }
        }
        Points::normalize_all(&mut sums);
        for sum in &sums {
            push_entries(&sum.convert_to_addends(), entries);
        }
    }

    /// The term of one comb, for the `signs` of one pass.
    #[inline(always)]
    pub fn get_term(&self, signs: u32, comb_index: usize) -> Term<'_> {
        let signs = signs as usize >> (comb_index * TOOTH_COUNT);
        let is_negative = signs & Self::ENTRIES_PER_COMB == 0;
        let index = select_unpredictable(is_negative, !signs, signs) % Self::ENTRIES_PER_COMB;
        Term { entry: &self.0[comb_index * Self::ENTRIES_PER_COMB + index], is_negative }
    }
}

#[inline(always)]
pub fn load_addends<Field: Elements<LANES>, const LANES: usize>(
    terms: &[Term; LANES],
) -> Addends<Field, LANES> {
    let [mut half_sum, mut half_difference, mut dxy] = [[&ONE_HALF; LANES]; 3];
    let mut negation_mask = 0;
    for (lane, &Term { entry, is_negative }) in terms.iter().enumerate() {
        half_sum[lane] = &entry.halves[usize::from(is_negative)];
        half_difference[lane] = &entry.halves[usize::from(!is_negative)];
        dxy[lane] = &entry.dxy;
        negation_mask |= u8::from(is_negative) << lane;
    }
    Addends {
        half_sum: Field::decode(half_sum),
        half_difference: Field::decode(half_difference),
        dxy: Field::decode(dxy),
        negation_mask,
    }
}

#[inline(always)]
fn push_entries<Field: Elements<LANES>, const LANES: usize>(
    addends: &Addends<Field, LANES>,
    entries: &mut Vec<Entry>,
) {
    let (sums, differences) = (addends.half_sum.encode(), addends.half_difference.encode());
    for (lane, dxy) in addends.dxy.encode().into_iter().enumerate() {
        entries.push(Entry { halves: [sums[lane], differences[lane]], dxy });
    }
}

/// Returns the entries of `points`, and then repeats some up to a multiple of `LANES`.
///
/// `curve25519-dalek` reveals only a point's `y`. Adding the point `(i, 0)` to `(x, y)` gives
/// `(iy, ix)`, which reveals `x` too.
fn convert_to_entries<Field: Elements<LANES>, const LANES: usize>(
    points: &[EdwardsPoint],
) -> Vec<Entry> {
    let offset = CompressedEdwardsY([0; 32]).decompress().expect("(i, 0) is on the curve");
    let pairs: Vec<_> = points.iter().flat_map(|point| [*point, point + offset]).collect();
    let i = Field::decode([&SQRT_MINUS_ONE; LANES]);
    let inverse_i = Field::reduce_difference(&Field::ZERO.widen(), &i.widen());
    let mut entries = Vec::new();
    for pairs in EdwardsPoint::compress_batch_alloc(&pairs).chunks(2 * LANES) {
        let [y, ix] = [0, 1].map(|index| {
            Field::decode(std::array::from_fn(|lane| &pairs[(2 * lane + index) % pairs.len()].0))
        });
        let x = ix.reduce_product(&inverse_i);
        push_entries(&Addends::from_coordinates(&x, &y, &x.reduce_product(&y)), &mut entries);
    }
    entries
}
