//! Little-endian integers, and the bit streams that are read from their end (RFC 8878, section 4.1).

/// Removes an integer of `byte_count` bytes, at most 8, from the start of `bytes`.
pub(crate) fn split_integer(bytes: &mut &[u8], byte_count: usize) -> Option<u64> {
    bytes.split_off(..byte_count).map(decode_integer)
}

/// The integer in the first 8 bytes of `bytes`, or in all of them if there are fewer.
pub(crate) fn decode_integer(bytes: &[u8]) -> u64 {
    match bytes.first_chunk() {
        Some(word) => u64::from_le_bytes(*word),
        None => bytes.iter().rfold(0, |value, byte| value << 8 | u64::from(*byte)),
    }
}

/// Reads zeros past the stream's start, so a caller checks [`Self::is_finished`] after its last read.
#[derive(Clone, Copy)]
pub(crate) struct BackwardReader<'bytes> {
    bytes: &'bytes [u8],
    /// Negative once a read has passed the start.
    remaining_bits: isize,
    /// The next bits, from the most significant one.
    window: u64,
}

impl<'bytes> BackwardReader<'bytes> {
    /// How many bits may be read after [`Self::new`] or [`Self::refill_window`].
    pub const WINDOW_BITS: u8 = 57;

    /// The highest set bit of the last byte marks the end of the stream.
    pub fn new(bytes: &'bytes [u8]) -> Option<Self> {
        let marker_index = bytes.last()?.checked_ilog2()?;
        let remaining_bits = 8 * (bytes.len() as isize - 1) + marker_index as isize;
        let mut reader = Self { bytes, remaining_bits, window: 0 };
        reader.refill_window();
        Some(reader)
    }

    #[inline(always)]
    pub fn refill_window(&mut self) {
        let start = (self.remaining_bits - isize::from(Self::WINDOW_BITS)) >> 3;
        let word = self.bytes.get(start as usize..).and_then(<[u8]>::first_chunk);
        self.window = match word {
            Some(word) => u64::from_le_bytes(*word) << (-self.remaining_bits & 7),
            None => load_last_window(self.bytes, self.remaining_bits),
        };
    }

    /// `bit_count` is at most 32.
    #[inline(always)]
    pub fn peek_bits(&self, bit_count: u8) -> usize {
        (self.window >> 1 >> (63 - bit_count)) as usize
    }

    #[inline(always)]
    pub fn skip_bits(&mut self, bit_count: u8) {
        self.window <<= bit_count;
        self.remaining_bits -= isize::from(bit_count);
    }

    #[inline(always)]
    pub fn read_bits(&mut self, bit_count: u8) -> usize {
        let value = self.peek_bits(bit_count);
        self.skip_bits(bit_count);
        value
    }

    pub fn has_overflowed(&self) -> bool {
        self.remaining_bits < 0
    }

    /// Whether exactly the bits of the stream were read.
    pub fn is_finished(&self) -> bool {
        self.remaining_bits == 0
    }
}

/// `remaining_bits` is less than [`BackwardReader::WINDOW_BITS`].
#[cold]
fn load_last_window(bytes: &[u8], remaining_bits: isize) -> u64 {
    if remaining_bits > 0 { decode_integer(bytes) << (64 - remaining_bits) } else { 0 }
}
