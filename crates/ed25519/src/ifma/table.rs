//! Precomputed multiples of one point `P`, as signed combs (Hamburg, ePrint 2012/309, section 3.3).
//!
//! Any multiple of `P` is the sum of `±[2^i]H` over all 256 bit indexes `i`, where `H = [1/2]P`. Each
//! lane covers 32 of them. A comb selects `TOOTH_COUNT` evenly spaced ones, and the table has their sum
//! for every choice of signs. One pass adds one comb per lane, and a doubling separates two passes.

use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
use std::sync::LazyLock;

use curve25519_dalek::edwards::{CompressedEdwardsY, EdwardsPoint};
use curve25519_dalek::scalar::Scalar;

use super::LANE_COUNT;
use super::field::{Elements, Encoding};
use super::point::Addends;

/// `i`: the even square root of -1.
const SQRT_MINUS_ONE: Encoding = bytemuck::must_cast([
    0xc4ee_1b27_4a0e_a0b0_u64,
    0x2f43_1806_ad2f_e478,
    0x2b4d_0099_3dfb_d7a7,
    0x2b83_2480_4fc1_df0b,
]);

/// More teeth cost more in cache misses than they save in additions.
const TOOTH_COUNT: usize = 4;
/// Also the distance between two teeth, in bits.
pub const PASS_COUNT: usize = 32 / TOOTH_COUNT;
const ENTRIES_PER_LANE: usize = 1 << (TOOTH_COUNT - 1);

/// A scalar as the signs of the powers of two, by lane. A set bit stands for `+`.
pub struct Signs([u32; LANE_COUNT]);

impl Signs {
    pub fn new(scalar: &Scalar) -> Self {
        /// `(2^256 - 1) / 2`.
        static OFFSET: LazyLock<Scalar> =
            LazyLock::new(|| Scalar::from_bytes_mod_order([u8::MAX; 32]).div_by_2());
        Self(bytemuck::must_cast((scalar + *OFFSET).to_bytes()))
    }
}

/// One lane of [`Addends`].
#[repr(align(32))]
struct Entry {
    /// `y + x` and `y - x`. Negating the point swaps them.
    sum_and_difference: [Encoding; 2],
    twice_dxy: Encoding,
}

/// The sums whose highest tooth is positive, by lane and then by the signs of the other teeth: 6 KiB.
pub struct Table(Vec<Entry>);

impl Table {
    /// Returns `None` unless `point` is of prime order, because [`Signs`] are modulo that order.
    #[target_feature(enable = "avx512ifma")]
    pub fn new(point: EdwardsPoint) -> Option<Self> {
        if !point.is_torsion_free() {
            return None;
        }
        let half = point * Scalar::ONE.div_by_2();
        let powers = std::iter::successors(Some(half), |power| Some(power + power));
        let teeth: Vec<_> = powers.take(256).step_by(PASS_COUNT).collect();
        let mut sums = Vec::with_capacity(LANE_COUNT * ENTRIES_PER_LANE);
        for [others @ .., highest] in teeth.as_chunks::<TOOTH_COUNT>().0 {
            let first_index = sums.len();
            sums.push(highest - others.iter().sum::<EdwardsPoint>());
            for tooth in others {
                let difference = tooth + tooth;
                for index in first_index..sums.len() {
                    sums.push(sums[index] + difference);
                }
            }
        }
        Some(Self(convert_to_entries(&sums)))
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn prefetch_entries(&self) {
        for offset in (0..size_of_val(&self.0[..])).step_by(64) {
            _mm_prefetch::<_MM_HINT_T1>(self.0.as_ptr().cast::<i8>().wrapping_add(offset));
        }
    }

    /// The multiple of `P` is the sum of all lanes of all passes, where pass `i` counts `2^i` times.
    #[target_feature(enable = "avx512ifma")]
    pub fn select_addends(&self, signs: &Signs, pass_index: usize) -> Addends {
        let [mut y_plus_x, mut y_minus_x, mut twice_dxy] = [[[0; 32]; LANE_COUNT]; 3];
        let mut negation_mask = 0;
        for (lane, signs) in signs.0.into_iter().enumerate() {
            let get_sign = |tooth| (signs as usize >> (pass_index + tooth * PASS_COUNT)) & 1;
            let negation_bit = 1 - get_sign(TOOTH_COUNT - 1);
            let index: usize =
                (0..TOOTH_COUNT - 1).map(|tooth| (get_sign(tooth) ^ negation_bit) << tooth).sum();
            let entry = &self.0[lane * ENTRIES_PER_LANE + index];
            y_plus_x[lane] = entry.sum_and_difference[negation_bit];
            y_minus_x[lane] = entry.sum_and_difference[1 - negation_bit];
            twice_dxy[lane] = entry.twice_dxy;
            negation_mask |= (negation_bit as u8) << lane;
        }
        Addends {
            y_plus_x: Elements::decode(y_plus_x),
            y_minus_x: Elements::decode(y_minus_x),
            twice_dxy: Elements::decode(twice_dxy).negate_lanes(negation_mask),
        }
    }
}

/// `curve25519-dalek` reveals only a point's `y`. Adding the point `(i, 0)` to `(x, y)` gives
/// `(iy, ix)`, which reveals `x` too.
#[target_feature(enable = "avx512ifma")]
fn convert_to_entries(points: &[EdwardsPoint]) -> Vec<Entry> {
    let offset = CompressedEdwardsY([0; 32]).decompress().expect("(i, 0) is on the curve");
    let translated: Vec<_> = points.iter().map(|point| point + offset).collect();
    let [y, ix] = [points, &translated].map(EdwardsPoint::compress_batch_alloc);
    let inverse_i = Elements::ZERO.subtract(&Elements::decode([SQRT_MINUS_ONE; LANE_COUNT]));
    let decode_y =
        |points: &[CompressedEdwardsY; LANE_COUNT]| Elements::decode(points.map(|point| point.0));
    let mut entries = Vec::with_capacity(points.len());
    for (y, ix) in y.as_chunks().0.iter().zip(ix.as_chunks().0) {
        let (x, y) = (decode_y(ix).multiply(&inverse_i), decode_y(y));
        let addends = Addends::from_coordinates(&x, &y, &x.multiply(&y));
        let (sums, differences) = (addends.y_plus_x.encode(), addends.y_minus_x.encode());
        for (lane, twice_dxy) in addends.twice_dxy.encode().into_iter().enumerate() {
            entries.push(Entry { sum_and_difference: [sums[lane], differences[lane]], twice_dxy });
        }
    }
    entries
}
