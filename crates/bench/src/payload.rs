//! Payloads that identify themselves, so that a history need not store them.
//!
//! In a random payload, the first 8 bytes are a permutation of a counter, which makes all payloads of a connection
//! distinct. Each connection starts its counter at a random 64-bit value in every run. The other
//! bytes are a pseudorandom function of the counter and the length.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Deserialize;

use crate::payment_message::{MIN_MESSAGE_BYTES, fill_message, parse_counter};

/// The shortest payload that holds its counter.
const MIN_PAYLOAD_BYTES: usize = 8;

/// An odd number without structure: the fractional bits of the square root of 3.
const MULTIPLIER: u64 = 0xbb67_ae85_84ca_a73b;
const MULTIPLIER_INVERSE: u64 = invert_odd(MULTIPLIER);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum PayloadFormat {
    /// Incompressible.
    #[default]
    Random,
    /// A credit transfer, whose message ID is the permuted counter.
    #[serde(alias = "ISO20022")]
    Iso20022,
}

impl PayloadFormat {
    pub fn get_min_bytes(self) -> usize {
        match self {
            Self::Random => MIN_PAYLOAD_BYTES,
            Self::Iso20022 => MIN_MESSAGE_BYTES,
        }
    }
}

/// The payloads of one connection in one run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PayloadSeries {
    pub first_counter: u64,
}

impl PayloadSeries {
    /// Overwrites `payload`, of at least the format's minimum length, with the payload at `entry_index`.
    pub fn fill_payload(self, format: PayloadFormat, entry_index: u64, payload: &mut [u8]) {
        let mut word = permute(self.first_counter.wrapping_add(entry_index), MULTIPLIER);
        if format == PayloadFormat::Iso20022 {
            return fill_message(word, payload);
        }
        let mut state = word ^ permute(payload.len() as u64, MULTIPLIER);
        let (chunks, remainder) = payload.as_chunks_mut::<8>();
        for chunk in chunks {
            *chunk = word.to_le_bytes();
            state = state.wrapping_add(MULTIPLIER);
            word = permute(state, MULTIPLIER);
        }
        remainder.copy_from_slice(&word.to_le_bytes()[..remainder.len()]);
    }

    /// Returns the index, below `entry_count`, at which the series has exactly `payload`.
    pub fn find_entry_index(self, payload: &[u8], entry_count: u64) -> Option<u64> {
        let (format, word) = match parse_counter(payload) {
            Some(word) if payload.len() >= MIN_MESSAGE_BYTES => (PayloadFormat::Iso20022, word),
            _ => (PayloadFormat::Random, u64::from_le_bytes(*payload.first_chunk()?)),
        };
        let counter = permute(word, MULTIPLIER_INVERSE);
        let entry_index = counter.wrapping_sub(self.first_counter);
        if entry_index >= entry_count {
            return None;
        }
        let mut expected = vec![0; payload.len()];
        self.fill_payload(format, entry_index, &mut expected);
        (expected == payload).then_some(entry_index)
    }
}

/// A bijection for each odd `multiplier`. The multiplier's inverse gives the inverse bijection,
/// because a 32-bit xorshift is an involution.
fn permute(value: u64, multiplier: u64) -> u64 {
    let shift = |value: u64| value ^ (value >> 32);
    shift(shift(shift(value).wrapping_mul(multiplier)).wrapping_mul(multiplier))
}

/// The inverse modulo 2^64 by Newton's method, which doubles the correct bits in each step.
const fn invert_odd(value: u64) -> u64 {
    let mut inverse = value;
    while value.wrapping_mul(inverse) != 1 {
        inverse = inverse.wrapping_mul(2u64.wrapping_sub(value.wrapping_mul(inverse)));
    }
    inverse
}

#[cfg(test)]
mod tests {
    use super::*;

    const SERIES: PayloadSeries = PayloadSeries { first_counter: u64::MAX - 3 };

    fn build_payload(entry_index: u64, length: usize) -> Vec<u8> {
        let mut payload = vec![0; length];
        SERIES.fill_payload(PayloadFormat::Random, entry_index, &mut payload);
        payload
    }

    #[test]
    fn payload_identifies_its_index() {
        for (entry_index, length) in (0..100).zip(MIN_PAYLOAD_BYTES..) {
            let payload = build_payload(entry_index, length);
            assert_eq!(SERIES.find_entry_index(&payload, 100), Some(entry_index));
            assert_eq!(SERIES.find_entry_index(&payload, entry_index), None);
        }
    }

    #[test]
    fn payment_message_identifies_its_index_unless_it_is_altered() {
        let mut payload = vec![0; 2048];
        SERIES.fill_payload(PayloadFormat::Iso20022, 5, &mut payload);
        assert_eq!(SERIES.find_entry_index(&payload, 100), Some(5));
        assert_eq!(SERIES.find_entry_index(&payload[..1000], 100), None);
        payload[1500] ^= 1;
        assert_eq!(SERIES.find_entry_index(&payload, 100), None);
    }

    #[test]
    fn altered_or_truncated_payload_has_no_index() {
        let mut payload = build_payload(5, 203);
        assert_eq!(SERIES.find_entry_index(&payload[..200], 100), None);
        assert_eq!(SERIES.find_entry_index(&payload[..7], 100), None);
        payload[202] ^= 1;
        assert_eq!(SERIES.find_entry_index(&payload, 100), None);
    }

    #[test]
    fn bytes_are_uniform_and_words_never_repeat() {
        let bytes: Vec<u8> = (0..2000).flat_map(|index| build_payload(index, 512)).collect();
        let mut counts = [0u32; 256];
        bytes.iter().for_each(|byte| counts[usize::from(*byte)] += 1);
        assert!(counts.iter().all(|count| (3700..4300).contains(count)), "{counts:?}");
        let words: std::collections::HashSet<_> = bytes.chunks(8).collect();
        assert_eq!(words.len(), bytes.len() / 8);
    }
}
