//! Several points of the curve `-x² + y² = 1 + dx²y²` at a time.
//!
//! The formulas are those of RFC 8032, section 5.1.4, with their variable names. They are complete,
//! so equal points, the identity and points of small order need no special case.

use crate::field::{Elements, Encoding};

/// `d = -121665 / 121666`.
const D: Encoding = bytemuck::must_cast([
    0x75eb_4dca_1359_78a3_u64,
    0x0070_0a4d_4141_d8ab,
    0x8cc7_4079_7779_e898,
    0x5203_6cee_2b6f_fe73,
]);

/// `(p + 1) / 2`.
pub const ONE_HALF: Encoding =
    bytemuck::must_cast([u64::MAX - 8, u64::MAX, u64::MAX, u64::MAX >> 2]);

/// Affine points in the form that makes an addition cheapest: half of the RFC's factors.
pub struct Addends<Field, const LANES: usize> {
    /// `(y + x) / 2`.
    pub half_sum: Field,
    /// `(y - x) / 2`.
    pub half_difference: Field,
    /// `dxy`, but negated in the lanes of `negation_mask`.
    pub dxy: Field,
    pub negation_mask: u8,
}

impl<Field: Elements<LANES>, const LANES: usize> Addends<Field, LANES> {
    #[inline(always)]
    pub fn from_coordinates(x: &Field, y: &Field, xy: &Field) -> Self {
        let one_half = Field::decode([&ONE_HALF; LANES]);
        let (half_x, half_y) = (x.multiply(&one_half), y.multiply(&one_half));
        Self {
            half_sum: Field::reduce_sum(&half_y, &half_x),
            half_difference: Field::reduce_difference(&half_y, &half_x),
            dxy: xy.reduce_product(&Field::decode([&D; LANES])),
            negation_mask: 0,
        }
    }
}

/// A point is `(e / g, h / f)`. Its extended coordinates are products of those, and each operation
/// computes only the ones that it needs.
#[derive(Clone, Copy)]
pub struct Points<Field, const LANES: usize> {
    e: Field,
    f: Field,
    g: Field,
    h: Field,
}

impl<Field: Elements<LANES>, const LANES: usize> Points<Field, LANES> {
    #[inline(always)]
    pub fn from_addends(addends: &Addends<Field, LANES>) -> Self {
        let (a, b) = (addends.half_difference.widen(), addends.half_sum.widen());
        let (e, h) = (Field::reduce_difference(&b, &a), Field::reduce_sum(&b, &a));
        Self { e, f: Field::ONE, g: Field::ONE, h }
    }

    /// Returns `x`, `y` and `z`, where the point is `(x / z, y / z)`.
    #[inline(always)]
    fn compute_projective(&self) -> [Field::Sum; 3] {
        [self.e.multiply(&self.f), self.g.multiply(&self.h), self.f.multiply(&self.g)]
    }

    /// Returns `t = xy / z`.
    #[inline(always)]
    fn compute_t(&self) -> Field {
        self.e.reduce_product(&self.h)
    }

    /// No step here or in `add_coordinates` needs the previous multiplication, which is too long for a
    /// processor to reorder.
    #[inline(always)]
    pub fn add_affine(&self, addends: &Addends<Field, LANES>) -> Self {
        let Self { e, f, g, h } = self;
        let (t, x, y) = (e.multiply(h), e.multiply(f), g.multiply(h));
        let t = Field::reduce(&t);
        Self::add_coordinates(&[x, y, f.multiply(g)], &t, addends)
    }

    #[inline(always)]
    fn add_coordinates(
        [x, y, z]: &[Field::Sum; 3],
        t: &Field,
        addends: &Addends<Field, LANES>,
    ) -> Self {
        let (difference, sum) = (Field::reduce_difference(y, x), Field::reduce_sum(y, x));
        let a = difference.multiply(&addends.half_difference);
        let b = sum.multiply(&addends.half_sum);
        let c = t.multiply(&addends.dxy);
        let (e, h) = (Field::reduce_difference(&b, &a), Field::reduce_sum(&b, &a));
        let c = Field::negate_lanes(&c, addends.negation_mask);
        Self { e, f: Field::reduce_difference(z, &c), g: Field::reduce_sum(z, &c), h }
    }

    #[inline(always)]
    pub fn double(&self) -> Self {
        let [x, y, z] = self.compute_projective();
        let x_plus_y = Field::reduce_sum(&x, &y);
        let (x, y, z) = (Field::reduce(&x), Field::reduce(&y), Field::reduce(&z));
        let (a, b, half_c) = (x.multiply(&x), y.multiply(&y), z.multiply(&z));
        let (h, g) = (Field::add(&a, &b), Field::subtract(&a, &b));
        Self {
            e: Field::reduce_difference(&h, &x_plus_y.multiply(&x_plus_y)),
            f: Field::reduce_sum(&Field::add(&half_c, &half_c), &g),
            g: Field::reduce(&g),
            h: Field::reduce(&h),
        }
    }

    /// Lane `i` of the result is the sum of lanes `i` and `i ^ distance`. The formulas use the two values
    /// of `z` only as their product.
    #[inline(always)]
    pub fn add_swapped_lanes(&self, distance: usize) -> Self {
        let ([x, y, z], t) = (self.compute_projective(), self.compute_t());
        let addends = Addends::from_coordinates(
            &Field::reduce(&x).swap_lanes(distance),
            &Field::reduce(&y).swap_lanes(distance),
            &t.swap_lanes(distance),
        );
        let z = Field::reduce(&z);
        Self::add_coordinates(&[x, y, z.multiply(&z.swap_lanes(distance))], &t, &addends)
    }

    /// Replaces each of `vectors` by the same points with `f = g = 1`, with one inversion (Montgomery's
    /// trick). No point has `z = 0`.
    #[inline(always)]
    pub fn normalize_all(vectors: &mut [Self]) {
        let mut product = Field::ONE;
        for points in vectors.iter_mut() {
            let [x, y, z] = points.compute_projective();
            let z = Field::reduce(&z);
            *points = Self { e: Field::reduce(&x), f: product, g: z, h: Field::reduce(&y) };
            product = product.reduce_product(&z);
        }
        let mut inverse = product.invert();
        for points in vectors.iter_mut().rev() {
            let Self { e: x, f: prefix_product, g: z, h: y } = *points;
            let inverse_z = inverse.reduce_product(&prefix_product);
            let (e, h) = (x.reduce_product(&inverse_z), y.reduce_product(&inverse_z));
            *points = Self { e, f: Field::ONE, g: Field::ONE, h };
            inverse = inverse.reduce_product(&z);
        }
    }

    /// The points must be normalized.
    #[inline(always)]
    pub fn convert_to_addends(&self) -> Addends<Field, LANES> {
        Addends::from_coordinates(&self.e, &self.h, &self.compute_t())
    }

    /// Returns the canonical encodings of normalized points: `y`, with the lowest bit of `x` in bit 255.
    #[inline(always)]
    pub fn compress(&self) -> [Encoding; LANES] {
        let mut encodings = self.h.encode();
        for (encoding, x) in encodings.iter_mut().zip(self.e.encode()) {
            encoding[31] |= x[0] << 7;
        }
        encodings
    }
}
