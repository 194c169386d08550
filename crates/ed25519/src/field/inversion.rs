//! Inversion of one element by divsteps, in variable time (Bernstein and Yang, ePrint 2019/266).

use super::{Encoding, encode_limbs};

const LIMB_BITS: u32 = 62;
const LIMB_MASK: i64 = (1 << LIMB_BITS) - 1;
const P: Integer = [-19, 0, 0, 0, 1 << (255 - 4 * LIMB_BITS)];
/// `1 / 19` modulo `2^62`, which is also `-1 / p`.
const INVERSE_OF_19: i64 = 0x86bc_a1af_286b_ca1b_u64 as i64 & LIMB_MASK;

/// Signed limbs of radix `2^62`, lowest first.
type Integer = [i64; 5];
/// `2^62` times the effect of 62 divsteps on `(f, g)`. The magnitudes in a row total at most `2^62`.
type Matrix = [[i64; 2]; 2];

/// `encoding` must be canonical and not zero.
pub fn invert_element(encoding: &Encoding) -> Encoding {
    let words: [u64; 4] = bytemuck::must_cast(*encoding);
    let get_word = |index: usize| u128::from(words.get(index).copied().unwrap_or(0));
    let element: Integer = std::array::from_fn(|index| {
        let start = LIMB_BITS as usize * index;
        ((get_word(start / 64) | get_word(start / 64 + 1) << 64) >> (start % 64)) as i64 & LIMB_MASK
    });
    // Invariant: `f = d * element` and `g = e * element` modulo `p`.
    let ([mut f, mut g], [mut d, mut e], mut eta) = ([P, element], [[0; 5], [1, 0, 0, 0, 0]], -1);
    while g != [0; 5] {
        let matrix = compute_divsteps(&mut eta, f[0], g[0]);
        [f, g] = matrix.map(|row| combine_integers(row, &f, &g));
        [d, e] = matrix.map(|row| combine_integers(row, &d, &e));
    }
    // `f` is 1 or -1. Each of at most 12 iterations has added less than `p` to the magnitude of `d`.
    let [sign, modulus_factor] = [if f[4] < 0 { -1 } else { 1 }, 16];
    let mut carry = 0;
    let limbs: [u64; 5] = std::array::from_fn(|index| {
        let sum = carry + sign * d[index] + modulus_factor * P[index];
        carry = sum >> LIMB_BITS;
        (sum & LIMB_MASK) as u64
    });
    encode_limbs(limbs, |index| (LIMB_BITS * index as u32).min(255))
}

/// `f` and `g` are the lowest limbs. `eta` is the paper's `-delta`.
fn compute_divsteps(eta: &mut i32, mut f: i64, mut g: i64) -> Matrix {
    let ([mut f_row, mut g_row], mut remaining_count): (Matrix, _) = ([[1, 0], [0, 1]], LIMB_BITS);
    loop {
        let zero_count = (g | 1 << remaining_count).trailing_zeros();
        (g, f_row) = (g >> zero_count, f_row.map(|factor| factor << zero_count));
        (*eta, remaining_count) = (*eta - zero_count as i32, remaining_count - zero_count);
        if remaining_count == 0 {
            return [f_row, g_row];
        }
        if *eta < 0 {
            (*eta, f, g) = (-*eta, g, f.wrapping_neg());
            (f_row, g_row) = (g_row, f_row.map(|factor| -factor));
        }
        // Clears up to 6 bits of `g` at once, because `f * (f^2 - 2) = -1 / f` modulo 64.
        let mask = (1 << remaining_count.min(*eta as u32 + 1).min(6)) - 1;
        let multiple = f.wrapping_mul(g).wrapping_mul(f.wrapping_mul(f).wrapping_sub(2)) & mask;
        g = g.wrapping_add(f.wrapping_mul(multiple));
        g_row = [g_row[0] + f_row[0] * multiple, g_row[1] + f_row[1] * multiple];
    }
}

/// Divides `row[0] * left + row[1] * right` by `2^62`, after adding the least multiple of `p` that allows it.
#[inline(always)]
fn combine_integers(row: [i64; 2], left: &Integer, right: &Integer) -> Integer {
    let multiply = |left: i64, right: i64| i128::from(left) * i128::from(right);
    let get_column = |index: usize| multiply(row[0], left[index]) + multiply(row[1], right[index]);
    let modulus_factor = (get_column(0) as i64).wrapping_mul(INVERSE_OF_19) & LIMB_MASK;
    let (mut result, mut sum) = ([0; 5], get_column(0) + multiply(modulus_factor, P[0]));
    for index in 1..5 {
        sum = (sum >> LIMB_BITS) + get_column(index) + multiply(modulus_factor, P[index]);
        result[index - 1] = sum as i64 & LIMB_MASK;
    }
    result[4] = (sum >> LIMB_BITS) as i64;
    result
}

#[cfg(test)]
mod tests {
    use num_bigint::BigUint;
    use proptest::prelude::*;

    use super::*;

    fn check_inverse(element: &BigUint) {
        let p: BigUint = (BigUint::from(1u8) << 255) - 19u8;
        for element in [element % &p, &p - element % &p] {
            let Some(expected) = element.modinv(&p) else { continue };
            let mut encoding = element.to_bytes_le();
            encoding.resize(32, 0);
            let actual = invert_element(&encoding.try_into().unwrap());
            assert_eq!(BigUint::from_bytes_le(&actual), expected);
        }
    }

    #[test]
    fn elements_near_a_power_of_two_are_inverted() {
        for (exponent, offset) in (0..256).flat_map(|it| (0..3u8).map(move |offset| (it, offset))) {
            check_inverse(&((BigUint::from(1u8) << exponent) + offset - 1u8));
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5000))]
        #[test]
        fn elements_of_any_length_are_inverted(bytes: [u8; 32], length in 1..64_usize) {
            check_inverse(&BigUint::from_bytes_le(&bytes[..length.min(32)]));
        }
    }
}
