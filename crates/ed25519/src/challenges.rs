//! The challenges `k = SHA-512(R, A, message)` of several signatures, four at a time with AVX2.

use std::ops::Range;

use curve25519_dalek::scalar::Scalar;
use sha2::block_api::compress512;

const BLOCK_BYTES: usize = 128;
const LANE_COUNT: usize = 4;

/// FIPS 180-4, section 5.3.5.
#[rustfmt::skip]
const INITIAL_STATE: [u64; 8] = [
    0x6a09e667f3bcc908, 0xbb67ae8584caa73b, 0x3c6ef372fe94f82b, 0xa54ff53a5f1d36f1,
    0x510e527fade682d1, 0x9b05688c2b3e6c1f, 0x1f83d9abfb41bd6b, 0x5be0cd19137e2179,
];

/// The padded inputs of SHA-512.
#[derive(Default)]
pub struct Challenges {
    bytes: Vec<u8>,
    block_ranges: Vec<Range<usize>>,
}

impl Challenges {
    pub fn push(&mut self, r: &[u8; 32], key: &[u8; 32], message: &[u8]) {
        let (start, length) = (self.bytes.len(), r.len() + key.len() + message.len());
        let bit_count = (8 * length as u128).to_be_bytes();
        let end = start + (length + 1 + bit_count.len()).next_multiple_of(BLOCK_BYTES);
        self.bytes.reserve(end - start);
        for part in [r, key, message, &[0x80]] {
            self.bytes.extend_from_slice(part);
        }
        self.bytes.resize(end - bit_count.len(), 0);
        self.bytes.extend_from_slice(&bit_count);
        self.block_ranges.push(start / BLOCK_BYTES..end / BLOCK_BYTES);
    }

    /// In the order of [`Challenges::push`].
    pub fn iter_scalars(&self) -> impl Iterator<Item = Scalar> {
        let (blocks, _) = self.bytes.as_chunks();
        (self.block_ranges.chunk_by(|left, right| left.len() == right.len()))
            .flat_map(|ranges| ranges.chunks(LANE_COUNT))
            .flat_map(|ranges| compute_states(blocks, ranges).into_iter().take(ranges.len()))
            .map(|state| bytemuck::must_cast(state.map(u64::to_be_bytes)))
            .map(|digest| Scalar::from_bytes_mod_order_wide(&digest))
    }
}

/// Returns the final state for each of `ranges`, which have the same length.
fn compute_states(blocks: &[[u8; BLOCK_BYTES]], ranges: &[Range<usize>]) -> [[u64; 8]; LANE_COUNT] {
    #[cfg(target_arch = "x86_64")]
    if ranges.len() > 2 && is_x86_feature_detected!("avx2") {
        let inputs = std::array::from_fn(|lane| &blocks[ranges[lane % ranges.len()].clone()]);
        // SAFETY: the condition has detected AVX2.
        #[expect(unsafe_code)]
        return unsafe { lanes::compute_states(inputs) };
    }
    let mut states = [INITIAL_STATE; LANE_COUNT];
    for (state, range) in states.iter_mut().zip(ranges) {
        compress512(state, &blocks[range.clone()]);
    }
    states
}

#[cfg(target_arch = "x86_64")]
mod lanes {
    use std::arch::x86_64::{
        __m256i, _mm256_add_epi64 as add, _mm256_and_si256 as and, _mm256_set1_epi64x,
        _mm256_slli_epi64 as shift_left, _mm256_srli_epi64 as shift_right, _mm256_xor_si256 as xor,
    };

    use bytemuck::must_cast;

    use super::{BLOCK_BYTES, INITIAL_STATE, LANE_COUNT};

    /// FIPS 180-4, section 4.2.3.
    #[rustfmt::skip]
    const ROUND_CONSTANTS: [u64; 80] = [
        0x428a2f98d728ae22, 0x7137449123ef65cd, 0xb5c0fbcfec4d3b2f, 0xe9b5dba58189dbbc,
        0x3956c25bf348b538, 0x59f111f1b605d019, 0x923f82a4af194f9b, 0xab1c5ed5da6d8118,
        0xd807aa98a3030242, 0x12835b0145706fbe, 0x243185be4ee4b28c, 0x550c7dc3d5ffb4e2,
        0x72be5d74f27b896f, 0x80deb1fe3b1696b1, 0x9bdc06a725c71235, 0xc19bf174cf692694,
        0xe49b69c19ef14ad2, 0xefbe4786384f25e3, 0x0fc19dc68b8cd5b5, 0x240ca1cc77ac9c65,
        0x2de92c6f592b0275, 0x4a7484aa6ea6e483, 0x5cb0a9dcbd41fbd4, 0x76f988da831153b5,
        0x983e5152ee66dfab, 0xa831c66d2db43210, 0xb00327c898fb213f, 0xbf597fc7beef0ee4,
        0xc6e00bf33da88fc2, 0xd5a79147930aa725, 0x06ca6351e003826f, 0x142929670a0e6e70,
        0x27b70a8546d22ffc, 0x2e1b21385c26c926, 0x4d2c6dfc5ac42aed, 0x53380d139d95b3df,
        0x650a73548baf63de, 0x766a0abb3c77b2a8, 0x81c2c92e47edaee6, 0x92722c851482353b,
        0xa2bfe8a14cf10364, 0xa81a664bbc423001, 0xc24b8b70d0f89791, 0xc76c51a30654be30,
        0xd192e819d6ef5218, 0xd69906245565a910, 0xf40e35855771202a, 0x106aa07032bbd1b8,
        0x19a4c116b8d2d0c8, 0x1e376c085141ab53, 0x2748774cdf8eeb99, 0x34b0bcb5e19b48a8,
        0x391c0cb3c5c95a63, 0x4ed8aa4ae3418acb, 0x5b9cca4f7763e373, 0x682e6ff3d6b2b8a3,
        0x748f82ee5defb2fc, 0x78a5636f43172f60, 0x84c87814a1f0ab72, 0x8cc702081a6439ec,
        0x90befffa23631e28, 0xa4506cebde82bde9, 0xbef9a3f7b2c67915, 0xc67178f2e372532b,
        0xca273eceea26619c, 0xd186b8c721c0c207, 0xeada7dd6cde0eb1e, 0xf57d4f7fee6ed178,
        0x06f067aa72176fba, 0x0a637dc5a2c898a6, 0x113f9804bef90dae, 0x1b710b35131c471b,
        0x28db77f523047d84, 0x32caab7b40c72493, 0x3c9ebe0a15c9bebc, 0x431d67c49c100d4c,
        0x4cc5d4becb3e42b6, 0x597f299cfc657e2a, 0x5fcb6fab3ad6faec, 0x6c44198c4a475817,
    ];

    /// The exclusive or of `$first` and of `$word` rotated right by each of `$bits`.
    macro_rules! mix_rotations {
        ($word:expr, $first:expr, $($bits:literal),*) => {{
            let mut result = $first;
            $(result = xor(result, xor(shift_right::<$bits>($word), shift_left::<{ 64 - $bits }>($word)));)*
            result
        }};
    }

    /// FIPS 180-4, section 6.4.2, with its variable names.
    #[target_feature(enable = "avx2")]
    pub fn compute_states(inputs: [&[[u8; BLOCK_BYTES]]; LANE_COUNT]) -> [[u64; 8]; LANE_COUNT] {
        let zero = _mm256_set1_epi64x(0);
        let mut state: [__m256i; 8] = must_cast(INITIAL_STATE.map(|word| [word; LANE_COUNT]));
        let mut w = [zero; 80];
        for block_index in 0..inputs[0].len() {
            for (t, word) in w[..16].iter_mut().enumerate() {
                let mut lanes = [0; LANE_COUNT];
                for (lane, input) in lanes.iter_mut().zip(inputs) {
                    *lane = u64::from_be_bytes(input[block_index].as_chunks().0[t]);
                }
                *word = must_cast(lanes);
            }
            for t in 16..80 {
                let sigma_0 = mix_rotations!(w[t - 15], shift_right::<7>(w[t - 15]), 1, 8);
                let sigma_1 = mix_rotations!(w[t - 2], shift_right::<6>(w[t - 2]), 19, 61);
                w[t] = add(add(w[t - 16], sigma_0), add(w[t - 7], sigma_1));
            }
            let mut variables = state;
            for (word, constant) in w.iter().zip(ROUND_CONSTANTS) {
                let [a, b, c, d, e, f, g, h] = variables;
                let (choice, majority) =
                    (xor(g, and(e, xor(f, g))), xor(b, and(xor(a, b), xor(b, c))));
                let input = add(h, add(*word, _mm256_set1_epi64x(constant as i64)));
                let t_1 = add(add(input, choice), mix_rotations!(e, zero, 14, 18, 41));
                let t_2 = add(majority, mix_rotations!(a, zero, 28, 34, 39));
                variables = [add(t_1, t_2), a, b, c, add(d, t_1), e, f, g];
            }
            for (word, variable) in state.iter_mut().zip(variables) {
                *word = add(*word, variable);
            }
        }
        let state: [[u64; LANE_COUNT]; 8] = must_cast(state);
        std::array::from_fn(|lane| state.map(|word| word[lane]))
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use sha2::{Digest, Sha512};

    use super::*;

    proptest! {
        /// The padding takes another block from a message of 48 or 176 bytes on.
        #[test]
        fn scalars_match_the_library(inputs in vec(any::<([u8; 32], [u8; 32])>().prop_flat_map(|pair| {
            (Just(pair), prop_oneof![vec(any::<u8>(), 0..300), vec(any::<u8>(), 47..50), vec(any::<u8>(), 173..177)])
        }), 0..20)) {
            let (mut challenges, mut expected) = (Challenges::default(), Vec::new());
            for ((r, key), message) in &inputs {
                challenges.push(r, key, message);
                let digest = Sha512::digest([r, key, &message[..]].concat());
                expected.push(Scalar::from_bytes_mod_order_wide(&digest.into()));
            }
            prop_assert_eq!(Vec::from_iter(challenges.iter_scalars()), expected);
        }
    }
}
