//! The tables of Finite State Entropy (RFC 8878, section 4.1.1).

use crate::bits::{BackwardReader, decode_integer};
use crate::require;

const MAX_STATE_COUNT: usize = 512;
const MAX_SYMBOL_COUNT: usize = 53;

/// What a symbol stands for: `base`, plus an integer in the next `extra_bits` of the stream.
#[derive(Clone, Copy, Default)]
pub(crate) struct Code {
    pub base: u32,
    pub extra_bits: u8,
}

/// Returns codes for consecutive ranges of values, of which the first starts at `base`.
pub(crate) const fn build_codes<const N: usize>(mut base: u32, extra_bits: [u8; N]) -> [Code; N] {
    let (mut codes, mut index) = ([Code { base: 0, extra_bits: 0 }; N], 0);
    while index < N {
        codes[index] = Code { base, extra_bits: extra_bits[index] };
        base = base.wrapping_add(1 << extra_bits[index]);
        index += 1;
    }
    codes
}

/// A state's [`Code`], and the range of its successors.
#[derive(Clone, Copy, Default)]
pub(crate) struct State {
    pub base: u32,
    pub extra_bits: u8,
    next_bits: u8,
    next_base: u16,
}

pub(crate) struct Table {
    accuracy_log: u8,
    states: [State; MAX_STATE_COUNT],
}

impl Table {
    pub fn new() -> Self {
        Self { accuracy_log: 0, states: [State::default(); MAX_STATE_COUNT] }
    }

    pub fn load_single_code(&mut self, Code { base, extra_bits }: Code) {
        self.accuracy_log = 0;
        self.states[0] = State { base, extra_bits, next_bits: 0, next_base: 0 };
    }

    /// Removes a table's description from the start of `bytes`. `codes` has an item for each allowed symbol.
    pub fn load_description(
        &mut self,
        bytes: &mut &[u8],
        codes: &[Code],
        max_accuracy_log: u8,
    ) -> Option<()> {
        let peek_bits = |offset: usize, bit_count: u32| {
            let word = decode_integer(bytes.get(offset / 8..).unwrap_or_default());
            (word >> (offset % 8)) as u32 & ((1 << bit_count) - 1)
        };
        let accuracy_log = peek_bits(0, 4) as u8 + 5;
        require(accuracy_log <= max_accuracy_log)?;
        let mut counts = [0; MAX_SYMBOL_COUNT];
        let counts = &mut counts[..codes.len()];
        let (mut offset, mut symbol, mut remaining_count) = (4, 0, 1u32 << accuracy_log);
        while remaining_count > 0 {
            // The values are 0 to `remaining_count + 1`, and the lowest `short_count` take one bit less.
            let short_bits = (remaining_count + 1).ilog2();
            let short_count = (2 << short_bits) - 2 - remaining_count;
            let mut value = peek_bits(offset, short_bits);
            offset += short_bits as usize;
            if value >= short_count {
                value += peek_bits(offset, 1) * ((1 << short_bits) - short_count);
                offset += 1;
            }
            let count = value as i16 - 1;
            // A distribution has at least two symbols.
            require(count < 1 << accuracy_log)?;
            *counts.get_mut(symbol)? = count;
            remaining_count -= u32::from(count.unsigned_abs());
            symbol += 1;
            let mut has_more_zeros = count == 0;
            while has_more_zeros {
                let zero_count = peek_bits(offset, 2) as usize;
                (offset, symbol, has_more_zeros) =
                    (offset + 2, symbol + zero_count, zero_count == 3);
            }
        }
        bytes.split_off(..offset.div_ceil(8))?;
        self.load_counts(&counts[..symbol], accuracy_log, codes);
        Some(())
    }

    /// A count of -1 stands for one state at the table's end. The counts' absolute values add up to
    /// `1 << accuracy_log`.
    pub fn load_counts(&mut self, counts: &[i16], accuracy_log: u8, codes: &[Code]) {
        let state_count = 1 << accuracy_log;
        let (mut symbols, mut spread_end) = ([0u8; MAX_STATE_COUNT], state_count);
        let mut ranks = [0u16; MAX_SYMBOL_COUNT];
        for (symbol, &count) in counts.iter().enumerate() {
            ranks[symbol] = count.unsigned_abs();
            if count < 0 {
                spread_end -= 1;
                symbols[spread_end] = symbol as u8;
            }
        }
        let (mut index, step) = (0, state_count / 2 + state_count / 8 + 3);
        for (symbol, &count) in counts.iter().enumerate() {
            for _ in 0..count {
                while index >= spread_end {
                    index = (index + step) & (state_count - 1);
                }
                symbols[index] = symbol as u8;
                index = (index + step) & (state_count - 1);
            }
        }
        for (state, &symbol) in self.states.iter_mut().zip(&symbols[..state_count]) {
            let (rank, code) = (&mut ranks[usize::from(symbol)], codes[usize::from(symbol)]);
            let next_bits = accuracy_log - rank.ilog2() as u8;
            let next_base = (*rank << next_bits) - state_count as u16;
            *state = State { base: code.base, extra_bits: code.extra_bits, next_bits, next_base };
            *rank += 1;
        }
        self.accuracy_log = accuracy_log;
    }

    #[inline(always)]
    pub fn read_first_state(&self, reader: &mut BackwardReader) -> State {
        self.states[reader.read_bits(self.accuracy_log)]
    }

    #[inline(always)]
    pub fn read_next_state(&self, state: State, reader: &mut BackwardReader) -> State {
        // The modulo changes no index, and removes the bounds check.
        let index = usize::from(state.next_base) + reader.read_bits(state.next_bits);
        self.states[index % MAX_STATE_COUNT]
    }
}
