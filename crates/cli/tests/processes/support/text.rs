//! Payloads that nodes do not compress, for tests that fill a segment or a link, or search a log.

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

/// Returns `byte_count` bytes without a line end. They have 7.4 bits of entropy each, so compression
/// saves less than the eighth that a node requires.
pub fn generate_text(seed: usize, byte_count: usize) -> String {
    let (mut random, mut text) = (Xoshiro256PlusPlus::seed_from_u64(seed as u64), String::new());
    while text.len() < byte_count {
        let is_ascii = text.len() + 1 == byte_count || random.random_ratio(2, 3);
        text.push(random.random_range(if is_ascii { '!'..='~' } else { '\u{a1}'..='\u{7ff}' }));
    }
    text
}

/// The line at each index is the result of [`generate_text`] for that seed.
pub fn generate_lines(line_bytes: usize, line_count: usize) -> String {
    (0..line_count).map(|index| generate_text(index, line_bytes) + "\n").collect()
}
