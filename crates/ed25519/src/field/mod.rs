//! Arithmetic modulo `p = 2^255 - 19` on several elements at a time.

pub mod avx2;
pub mod ifma;
#[cfg(test)]
mod tests;

use crypto_bigint::{Odd, U256};

const P: Odd<U256> =
    Odd::<U256>::from_be_hex("7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffed");

/// A little-endian integer. Bit 255 is not part of a field element.
pub type Encoding = [u8; 32];

/// One field element in each lane. Only `Backend` may choose an implementation, because each needs its
/// instruction set.
pub trait Elements<const LANES: usize>: Copy {
    const ZERO: Self;
    const ONE: Self;

    /// Compiles `compute` for the instruction set, so that the operations in it are inlined.
    fn vectorize<T>(compute: impl FnOnce() -> T) -> T;
    fn decode(encodings: [Encoding; LANES]) -> Self;
    /// Returns the canonical encodings, which are below `p`.
    fn encode(&self) -> [Encoding; LANES];
    fn add(&self, other: &Self) -> Self;
    fn subtract(&self, other: &Self) -> Self;
    fn multiply(&self, other: &Self) -> Self;
    /// Negates lane `i` if bit `i` of `lane_mask` is set.
    fn negate_lanes(&self, lane_mask: u8) -> Self;
    /// Returns the even and the odd lanes, each in the lower half.
    fn deinterleave_lanes(&self) -> [Self; 2];

    /// Inverts the product of all lanes, and derives each lane's inverse from that. No lane may be zero.
    fn invert(&self) -> Self {
        let (mut product, mut other_lanes) = (*self, Self::ONE);
        for distance in (0..LANES.ilog2()).map(|level| 1 << level) {
            let encodings = product.encode();
            let partner = Self::decode(std::array::from_fn(|lane| encodings[lane ^ distance]));
            (product, other_lanes) = (product.multiply(&partner), other_lanes.multiply(&partner));
        }
        let inverse = U256::from_le_slice(&product.encode()[0]).invert_odd_mod_vartime(&P);
        other_lanes.multiply(&Self::decode(
            [inverse.expect("no lane is zero").to_le_bytes().into(); LANES],
        ))
    }
}

/// Implements [`Elements`] with the inherent functions of the same names, which enable `$feature`.
macro_rules! implement_elements {
    ($name:ident, $lanes:expr, $feature:literal) => {
        // SAFETY: `Backend` uses this type only after it has detected `$feature`.
        #[expect(unsafe_code)]
        impl super::Elements<$lanes> for $name {
            const ZERO: Self = Self([splat(0); _]);
            const ONE: Self = {
                let mut one = Self::ZERO;
                one.0[0] = splat(1);
                one
            };

            #[inline(always)]
            fn vectorize<T>(compute: impl FnOnce() -> T) -> T {
                #[target_feature(enable = $feature)]
                fn call<T>(compute: impl FnOnce() -> T) -> T {
                    compute()
                }
                unsafe { call(compute) }
            }

            #[inline(always)]
            fn decode(encodings: [Encoding; $lanes]) -> Self {
                unsafe { Self::decode(encodings) }
            }

            #[inline(always)]
            fn encode(&self) -> [Encoding; $lanes] {
                unsafe { Self::encode(self) }
            }

            #[inline(always)]
            fn add(&self, other: &Self) -> Self {
                unsafe { Self::add(self, other) }
            }

            #[inline(always)]
            fn subtract(&self, other: &Self) -> Self {
                unsafe { Self::subtract(self, other) }
            }

            #[inline(always)]
            fn multiply(&self, other: &Self) -> Self {
                unsafe { Self::multiply(self, other) }
            }

            #[inline(always)]
            fn negate_lanes(&self, lane_mask: u8) -> Self {
                unsafe { Self::negate_lanes(self, lane_mask) }
            }

            #[inline(always)]
            fn deinterleave_lanes(&self) -> [Self; 2] {
                unsafe { Self::deinterleave_lanes(self) }
            }
        }
    };
}
use implement_elements;
