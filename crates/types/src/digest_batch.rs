//! SHA-256 of many independent messages, two at a time. See `journal/hashing.md`.
//!
//! Each round of the SHA extensions waits for the previous one, so one message leaves that unit half idle.

use std::cell::Cell;

use sha2::block_api::compress256;

use crate::Digest;

const BLOCK_BYTES: usize = 64;
/// The queued messages stay in the first-level cache.
const MAX_QUEUED_BYTES: usize = 16 << 10;
const MAX_CACHED_BYTES: usize = 256 << 10;

/// FIPS 180-4, section 5.3.3.
#[rustfmt::skip]
const INITIAL_STATE: State = [
    0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
];

type Block = [u8; BLOCK_BYTES];
type State = [u32; 8];

/// Returns the results of [`Digest::hash_parts`] for several messages.
#[derive(Default)]
pub struct DigestBatch {
    /// The padded messages that have no digest yet.
    queued_bytes: Vec<u8>,
    /// The block count of each of those.
    block_counts: Vec<usize>,
    digests: Vec<Digest>,
}

impl DigestBatch {
    /// Adds the concatenation of `parts` as one message.
    #[inline(always)]
    pub fn push(&mut self, parts: &[&[u8]]) {
        #[cfg(feature = "meter")]
        crate::meter::record_hash(parts);
        let length: usize = parts.iter().map(|part| part.len()).sum();
        let block_count = (length + 1 + size_of::<u64>()).div_ceil(BLOCK_BYTES);
        let end = self.queued_bytes.len() + block_count * BLOCK_BYTES;
        self.queued_bytes.reserve(block_count * BLOCK_BYTES + BLOCK_BYTES);
        for part in parts {
            self.queued_bytes.extend_from_slice(part);
        }
        self.queued_bytes.push(0x80);
        self.queued_bytes.extend_from_slice(&[0; BLOCK_BYTES]);
        self.queued_bytes.truncate(end - size_of::<u64>());
        self.queued_bytes.extend_from_slice(&(8 * length as u64).to_be_bytes());
        self.block_counts.push(block_count);
        if end >= MAX_QUEUED_BYTES && self.block_counts.len() > 1 {
            self.hash_queued_messages();
        }
    }

    /// Removes the messages, and returns their digests in order.
    pub fn drain_digests(&mut self) -> impl Iterator<Item = Digest> {
        self.hash_queued_messages();
        self.digests.drain(..)
    }

    /// Lends `run` this thread's empty batch, whose buffers are reused.
    pub fn run_with_cached<T>(run: impl FnOnce(&mut Self) -> T) -> T {
        thread_local!(static CACHED: Cell<DigestBatch> = Cell::default());
        let mut batch = CACHED.take();
        let result = run(&mut batch);
        let capacity_bytes =
            batch.queued_bytes.capacity() + size_of::<Digest>() * batch.digests.capacity();
        if capacity_bytes <= MAX_CACHED_BYTES
            && batch.block_counts.is_empty()
            && batch.digests.is_empty()
        {
            CACHED.set(batch);
        }
        result
    }

    fn hash_queued_messages(&mut self) {
        let first_index = self.digests.len();
        self.digests.resize(first_index + self.block_counts.len(), Digest::ZERO);
        let mut queue = Queue {
            blocks: self.queued_bytes.as_chunks().0,
            block_counts: &self.block_counts,
            digests: &mut self.digests[first_index..],
        };
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("sha") && is_x86_feature_detected!("sse4.1") {
            // SAFETY: the condition has detected the features.
            #[expect(unsafe_code)]
            unsafe {
                interleaved::hash_pairs(&mut queue);
            }
        }
        while let Some((blocks, digest)) = queue.take_message() {
            finish_message(INITIAL_STATE, blocks, digest);
        }
        self.queued_bytes.clear();
        self.block_counts.clear();
    }
}

struct Queue<'batch> {
    blocks: &'batch [Block],
    block_counts: &'batch [usize],
    digests: &'batch mut [Digest],
}

impl<'batch> Queue<'batch> {
    /// Returns the next message's blocks, and the destination of its digest.
    #[inline(always)]
    fn take_message(&mut self) -> Option<(&'batch [Block], &'batch mut Digest)> {
        let blocks = self.blocks.split_off(..*self.block_counts.split_off_first()?)?;
        Some((blocks, self.digests.split_off_first_mut()?))
    }
}

#[inline(always)]
fn finish_message(mut state: State, blocks: &[Block], digest: &mut Digest) {
    if !blocks.is_empty() {
        compress256(&mut state, blocks);
    }
    digest.0 = bytemuck::must_cast(state.map(u32::to_be_bytes));
}

#[cfg(target_arch = "x86_64")]
mod interleaved {
    use std::arch::x86_64::{
        __m128i, _mm_add_epi32 as add, _mm_alignr_epi8, _mm_sha256msg1_epu32, _mm_sha256msg2_epu32,
        _mm_sha256rnds2_epu32, _mm_shuffle_epi8, _mm_shuffle_epi32,
    };

    use bytemuck::must_cast;

    use super::{Block, INITIAL_STATE, Queue, State, finish_message};

    /// FIPS 180-4, section 4.2.2.
    #[rustfmt::skip]
    const ROUND_CONSTANTS: [__m128i; 16] = must_cast::<[u32; 64], _>([
        0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5,
        0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174,
        0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da,
        0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967,
        0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13, 0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85,
        0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070,
        0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3,
        0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7, 0xc67178f2,
    ]);
    const BYTE_SWAP: __m128i = must_cast([3u8, 2, 1, 0, 7, 6, 5, 4, 11, 10, 9, 8, 15, 14, 13, 12]);

    /// The order in which the instructions expect the variables.
    type Registers = [__m128i; 2];

    const INITIAL_REGISTERS: Registers = {
        let [a, b, c, d, e, f, g, h] = INITIAL_STATE;
        must_cast([f, e, b, a, h, g, d, c])
    };

    #[inline(always)]
    fn convert_to_state(registers: Registers) -> State {
        let [f, e, b, a, h, g, d, c]: State = must_cast(registers);
        [a, b, c, d, e, f, g, h]
    }

    /// Hashes all messages of `queue`, unless it has only one. A lane that ends a message takes the next one.
    #[target_feature(enable = "sha,sse4.1")]
    pub fn hash_pairs(queue: &mut Queue) {
        if queue.block_counts.len() < 2 {
            return;
        }
        let mut messages = [(); 2].map(|()| queue.take_message().expect("queue has two messages"));
        let mut registers = [INITIAL_REGISTERS; 2];
        loop {
            while let [([first, first_rest @ ..], _), ([second, second_rest @ ..], _)] = messages {
                compress_blocks(&mut registers, [first, second]);
                (messages[0].0, messages[1].0) = (first_rest, second_rest);
            }
            if !messages[0].0.is_empty() {
                messages.swap(0, 1);
                registers.swap(0, 1);
            }
            finish_message(convert_to_state(registers[0]), &[], messages[0].1);
            let Some(next) = queue.take_message() else {
                return finish_message(
                    convert_to_state(registers[1]),
                    messages[1].0,
                    messages[1].1,
                );
            };
            (messages[0], registers[0]) = (next, INITIAL_REGISTERS);
        }
    }

    #[target_feature(enable = "sha,sse4.1")]
    #[inline]
    fn compress_blocks(registers: &mut [Registers; 2], blocks: [&Block; 2]) {
        let (mut words, mut variables): ([[__m128i; 4]; 2], _) =
            (must_cast([*blocks[0], *blocks[1]]), *registers);
        macro_rules! run_steps {
            ($($step:literal)*) => {$(
                run_four_rounds::<$step>(&mut variables[0], &mut words[0]);
                run_four_rounds::<$step>(&mut variables[1], &mut words[1]);
            )*};
        }
        run_steps!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
        for (register, variable) in
            registers.as_flattened_mut().iter_mut().zip(variables.as_flattened())
        {
            *register = add(*register, *variable);
        }
    }

    /// `words` has the last 16 words of the message schedule, or at first the block.
    #[target_feature(enable = "sha,sse4.1")]
    #[inline]
    fn run_four_rounds<const STEP: usize>([abef, cdgh]: &mut Registers, words: &mut [__m128i; 4]) {
        let get_words = |offset: usize| words[(STEP + offset) % 4];
        words[STEP % 4] = match STEP {
            0..4 => _mm_shuffle_epi8(get_words(0), BYTE_SWAP),
            _ => {
                let partial = _mm_sha256msg1_epu32(get_words(0), get_words(1));
                let partial = add(partial, _mm_alignr_epi8::<4>(get_words(3), get_words(2)));
                _mm_sha256msg2_epu32(partial, get_words(3))
            }
        };
        let inputs = add(words[STEP % 4], ROUND_CONSTANTS[STEP]);
        *cdgh = _mm_sha256rnds2_epu32(*cdgh, *abef, inputs);
        *abef = _mm_sha256rnds2_epu32(*abef, *cdgh, _mm_shuffle_epi32::<0b1110>(inputs));
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn digests_match_the_library(
            messages in vec(prop_oneof![20 => vec(any::<u8>(), 0..200), 1 => vec(any::<u8>(), 0..20_000)], 0..40),
        ) {
            let mut batch = DigestBatch::default();
            for messages in [&messages[..], &messages[..messages.len() / 2]] {
                for message in messages {
                    let (first, second) = message.split_at(message.len() / 3);
                    batch.push(&[first, second]);
                }
                let expected = messages.iter().map(|message| Digest::hash_parts(&[message]));
                prop_assert!(batch.drain_digests().eq(expected));
            }
        }
    }
}
