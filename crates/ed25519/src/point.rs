//! Several points of the curve `-x² + y² = 1 + dx²y²` at a time.
//!
//! The formulas are those of RFC 8032, section 5.1.4, with their variable names. They are complete,
//! so equal points, the identity and points of small order need no special case.

use crate::field::{Elements, Encoding};

/// `2d`, where `d = -121665 / 121666`.
const TWICE_D: Encoding = bytemuck::must_cast([
    0xebd6_9b94_26b2_f159_u64,
    0x00e0_149a_8283_b156,
    0x198e_80f2_eef3_d130,
    0x2406_d9dc_56df_fce7,
]);

/// Affine points in the form that makes an addition cheapest.
pub struct Addends<Field, const LANES: usize> {
    pub y_plus_x: Field,
    pub y_minus_x: Field,
    pub twice_dxy: Field,
}

impl<Field: Elements<LANES>, const LANES: usize> Addends<Field, LANES> {
    #[inline(always)]
    pub fn from_coordinates(x: &Field, y: &Field, xy: &Field) -> Self {
        let twice_dxy = xy.multiply(&Field::decode([TWICE_D; LANES]));
        Self { y_plus_x: y.add(x), y_minus_x: y.subtract(x), twice_dxy }
    }
}

/// Extended coordinates: a point is `(x / z, y / z)`, and `t = xy / z`.
#[derive(Clone, Copy)]
pub struct Points<Field, const LANES: usize> {
    x: Field,
    y: Field,
    z: Field,
    t: Field,
}

impl<Field: Elements<LANES>, const LANES: usize> Points<Field, LANES> {
    pub fn build_identity() -> Self {
        Self { x: Field::ZERO, y: Field::ONE, z: Field::ONE, t: Field::ZERO }
    }

    #[inline(always)]
    pub fn add_affine(&mut self, addends: &Addends<Field, LANES>) {
        let a = self.y.subtract(&self.x).multiply(&addends.y_minus_x);
        let b = self.y.add(&self.x).multiply(&addends.y_plus_x);
        let c = self.t.multiply(&addends.twice_dxy);
        let d = self.z.add(&self.z);
        let (e, f, g, h) = (b.subtract(&a), d.subtract(&c), d.add(&c), b.add(&a));
        *self = Self { x: e.multiply(&f), y: g.multiply(&h), z: f.multiply(&g), t: e.multiply(&h) };
    }

    #[inline(always)]
    pub fn double(&self) -> Self {
        let (a, b) = (self.x.multiply(&self.x), self.y.multiply(&self.y));
        let c = self.z.multiply(&self.z.add(&self.z));
        let (x_plus_y, h, g) = (self.x.add(&self.y), a.add(&b), a.subtract(&b));
        let (e, f) = (h.subtract(&x_plus_y.multiply(&x_plus_y)), c.add(&g));
        Self { x: e.multiply(&f), y: g.multiply(&h), z: f.multiply(&g), t: e.multiply(&h) }
    }

    /// The formulas use the two values of `z` only as their product.
    #[inline(always)]
    fn add(&self, other: &Self) -> Self {
        let addends = Addends::from_coordinates(&other.x, &other.y, &other.t);
        let mut sum = Self { z: self.z.multiply(&other.z), ..*self };
        sum.add_affine(&addends);
        sum
    }

    /// Lane `i` of the result is the sum of lanes `2i` and `2i + 1`, in the lower half.
    #[inline(always)]
    pub fn add_adjacent_lanes(&self) -> Self {
        let (mut even, mut odd) = (*self, *self);
        [even.x, odd.x] = self.x.deinterleave_lanes();
        [even.y, odd.y] = self.y.deinterleave_lanes();
        [even.z, odd.z] = self.z.deinterleave_lanes();
        [even.t, odd.t] = self.t.deinterleave_lanes();
        even.add(&odd)
    }

    /// Compresses all `vectors` with one inversion (Montgomery's trick). No point has `z = 0`.
    #[inline(always)]
    pub fn compress_all(vectors: &[Self]) -> Vec<[Encoding; LANES]> {
        let mut encodings = vec![[[0; 32]; LANES]; vectors.len()];
        if vectors.is_empty() {
            return encodings;
        }
        let (mut prefix_products, mut product) = (Vec::with_capacity(vectors.len()), Field::ONE);
        for points in vectors {
            prefix_products.push(product);
            product = product.multiply(&points.z);
        }
        let mut inverse = product.invert();
        for (index, points) in vectors.iter().enumerate().rev() {
            encodings[index] = points.compress(&inverse.multiply(&prefix_products[index]));
            inverse = inverse.multiply(&points.z);
        }
        encodings
    }

    /// Returns the canonical encodings: `y`, with the lowest bit of `x` in bit 255.
    #[inline(always)]
    fn compress(&self, inverse_z: &Field) -> [Encoding; LANES] {
        let mut encodings = self.y.multiply(inverse_z).encode();
        for (encoding, x) in encodings.iter_mut().zip(self.x.multiply(inverse_z).encode()) {
            encoding[31] |= x[0] << 7;
        }
        encodings
    }
}
