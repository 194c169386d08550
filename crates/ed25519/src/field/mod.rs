//! Arithmetic modulo `p = 2^255 - 19` on several elements at a time.

pub mod avx2;
pub mod ifma;
mod inversion;
#[cfg(test)]
mod tests;

/// A little-endian integer. Bit 255 is not part of a field element.
pub type Encoding = [u8; 32];

/// One field element in each lane, with limbs that are small enough to multiply. Only `Backend` may
/// choose an implementation, because each needs its instruction set.
pub trait Elements<const LANES: usize>: Copy {
    /// A sum of at most four terms, each a positive or negative product or widened element. Its
    /// carries are not propagated, so an addition takes one instruction per limb.
    type Sum: Copy;

    const ZERO: Self;
    const ONE: Self;

    /// Compiles `compute` for the instruction set, so that the operations in it are inlined.
    fn vectorize<T>(compute: impl FnOnce() -> T) -> T;
    fn decode(encodings: [&Encoding; LANES]) -> Self;
    /// Returns the canonical encodings, which are below `p`.
    fn encode(&self) -> [Encoding; LANES];
    fn multiply(&self, other: &Self) -> Self::Sum;
    fn widen(&self) -> Self::Sum;
    fn add(left: &Self::Sum, right: &Self::Sum) -> Self::Sum;
    fn subtract(left: &Self::Sum, right: &Self::Sum) -> Self::Sum;
    /// Negates lane `i` if bit `i` of `lane_mask` is set.
    fn negate_lanes(sum: &Self::Sum, lane_mask: u8) -> Self::Sum;
    fn reduce(sum: &Self::Sum) -> Self;
    /// Lane `i` of the result is lane `i ^ distance`.
    fn swap_lanes(&self, distance: usize) -> Self;

    #[inline(always)]
    fn reduce_sum(left: &Self::Sum, right: &Self::Sum) -> Self {
        Self::reduce(&Self::add(left, right))
    }

    #[inline(always)]
    fn reduce_difference(left: &Self::Sum, right: &Self::Sum) -> Self {
        Self::reduce(&Self::subtract(left, right))
    }

    #[inline(always)]
    fn reduce_product(&self, other: &Self) -> Self {
        Self::reduce(&self.multiply(other))
    }

    /// Inverts the product of all lanes, and derives each lane's inverse from that. No lane may be zero.
    #[inline(always)]
    fn invert(&self) -> Self {
        let (mut product, mut other_lanes) = (*self, Self::ONE);
        for level in 0..LANES.ilog2() {
            let partner = product.swap_lanes(1 << level);
            product = product.reduce_product(&partner);
            other_lanes = other_lanes.reduce_product(&partner);
        }
        let inverse = inversion::invert_element(&product.encode()[0]);
        other_lanes.reduce_product(&Self::decode([&inverse; LANES]))
    }
}

/// Returns the canonical encoding of the element whose limb `i`, which is below `2^63`, starts at bit
/// `get_limb_start(i)`. The limb after the last one would start at bit 255.
#[inline(always)]
fn encode_limbs<const COUNT: usize>(
    mut limbs: [u64; COUNT],
    get_limb_start: impl Fn(usize) -> u32,
) -> Encoding {
    let propagate_carries = |limbs: &mut [u64; COUNT], mut carry: u64| {
        for (index, limb) in limbs.iter_mut().enumerate() {
            let (sum, bits) = (*limb + carry, get_limb_start(index + 1) - get_limb_start(index));
            (*limb, carry) = (sum % (1 << bits), sum >> bits);
        }
        carry
    };
    let excess = 19 * propagate_carries(&mut limbs, 0);
    // With `excess`, the element is below `2p`. It is at least `p` exactly if adding 19 carries into bit 255.
    let quotient = propagate_carries(&mut { limbs }, excess + 19);
    propagate_carries(&mut limbs, excess + 19 * quotient);
    let mut words = [0u64; 5];
    for (index, limb) in limbs.into_iter().enumerate() {
        let start = get_limb_start(index) as usize;
        let shifted = u128::from(limb) << (start % 64);
        words[start / 64] |= shifted as u64;
        words[start / 64 + 1] |= (shifted >> 64) as u64;
    }
    bytemuck::must_cast([words[0], words[1], words[2], words[3]])
}

/// Implements [`Elements`] with the inherent functions of the same names, which enable `$features`.
macro_rules! implement_elements {
    ($name:ident, $sum:ty, $lanes:expr, $features:literal, $zero:expr, $one:expr) => {
        // SAFETY: `Backend` uses this type only after it has detected `$features`.
        #[expect(unsafe_code)]
        impl super::Elements<$lanes> for $name {
            type Sum = $sum;

            const ZERO: Self = Self([$zero; _]);
            const ONE: Self = {
                let mut one = Self::ZERO;
                one.0[0] = $one;
                one
            };

            #[inline(always)]
            fn vectorize<T>(compute: impl FnOnce() -> T) -> T {
                #[target_feature(enable = $features)]
                fn call<T>(compute: impl FnOnce() -> T) -> T {
                    compute()
                }
                unsafe { call(compute) }
            }

            implement_elements! {
                decode(encodings: [&Encoding; $lanes]) -> Self;
                encode(self: &Self) -> [Encoding; $lanes];
                multiply(self: &Self, other: &Self) -> $sum;
                widen(self: &Self) -> $sum;
                add(left: &$sum, right: &$sum) -> $sum;
                subtract(left: &$sum, right: &$sum) -> $sum;
                negate_lanes(sum: &$sum, lane_mask: u8) -> $sum;
                reduce(sum: &$sum) -> Self;
                swap_lanes(self: &Self, distance: usize) -> Self;
            }
        }
    };
    ($($function:ident($($parameter:ident: $type:ty),*) -> $result:ty;)*) => {$(
        #[inline(always)]
        fn $function($($parameter: $type),*) -> $result {
            unsafe { Self::$function($($parameter),*) }
        }
    )*};
}
use implement_elements;
