//! A block's literals section, and its Huffman code (RFC 8878, sections 3.1.1.3.1 and 4.2).

use crate::bits::{BackwardReader, split_integer};
use crate::fse::{self, Code, build_codes};
use crate::require;

const MAX_CODE_BITS: u8 = 11;
const SYMBOLS_PER_WINDOW: usize = (BackwardReader::WINDOW_BITS / MAX_CODE_BITS) as usize;
const WEIGHT_CODES: [Code; MAX_CODE_BITS as usize + 1] = build_codes(0, [0; _]);
const MAX_WEIGHT_ACCURACY_LOG: u8 = 6;
const MIN_FOUR_STREAM_LITERALS: usize = 6;

const RAW_LITERALS: u8 = 0;
const RLE_LITERALS: u8 = 1;
const COMPRESSED_LITERALS: u8 = 2;

/// Removes the section from the start of `block`, and returns at most `max_count` literals.
pub(crate) fn decode_section(block: &mut &[u8], max_count: usize) -> Option<Vec<u8>> {
    let (literals_type, size_format) = (block.first()? & 3, block.first()? >> 2 & 3);
    if literals_type == COMPRESSED_LITERALS {
        let (header_bytes, size_bits) = [(3, 10), (3, 10), (4, 14), (5, 18)][size_format as usize];
        let sizes = split_integer(block, header_bytes)? >> 4;
        let count = (sizes & ((1 << size_bits) - 1)) as usize;
        require((1..=max_count).contains(&count))?;
        let mut streams = block.split_off(..(sizes >> size_bits) as usize)?;
        let (mut table, mut literals) = (HuffmanTable::new(), vec![0; count]);
        table.load_description(&mut streams)?;
        match size_format {
            0 => table.decode_stream(BackwardReader::new(streams)?, &mut literals)?,
            _ => table.decode_four_streams(streams, &mut literals)?,
        }
        return Some(literals);
    }
    let (header_bytes, type_bits) = [(1, 3), (2, 4), (1, 3), (3, 4)][size_format as usize];
    let count = (split_integer(block, header_bytes)? >> type_bits) as usize;
    require(count <= max_count)?;
    match literals_type {
        RAW_LITERALS => Some(block.split_off(..count)?.to_vec()),
        RLE_LITERALS => Some(vec![*block.split_off_first()?; count]),
        // The fourth type reuses the code of a previous block.
        _ => None,
    }
}

/// Returns the weights of all symbols but the last one.
fn decode_weights(bytes: &mut &[u8]) -> Option<Vec<u8>> {
    let (header, mut weights) = (usize::from(*bytes.split_off_first()?), Vec::with_capacity(256));
    if let Some(count @ 1..) = header.checked_sub(127) {
        let pairs = bytes.split_off(..count.div_ceil(2))?;
        weights.extend(pairs.iter().flat_map(|pair| [pair >> 4, pair & 15]).take(count));
        return Some(weights);
    }
    let (mut stream, mut table) = (bytes.split_off(..header)?, fse::Table::new());
    table.load_description(&mut stream, &WEIGHT_CODES, MAX_WEIGHT_ACCURACY_LOG)?;
    let mut reader = BackwardReader::new(stream)?;
    let mut state = table.read_first_state(&mut reader);
    let mut other_state = table.read_first_state(&mut reader);
    require(!reader.has_overflowed())?;
    // Two states alternate, until the stream has too few bits for a successor.
    while !reader.has_overflowed() {
        require(weights.len() < 254)?;
        weights.push(state.base as u8);
        reader.refill_window();
        (state, other_state) = (other_state, table.read_next_state(state, &mut reader));
    }
    weights.push(state.base as u8);
    Some(weights)
}

/// For each value of the next [`MAX_CODE_BITS`] of a stream: the length of their first code, and its symbol.
struct HuffmanTable([[u8; 2]; 1 << MAX_CODE_BITS]);

impl HuffmanTable {
    fn new() -> Self {
        Self([[0; 2]; _])
    }

    /// Removes the description of a complete prefix code from the start of `bytes`.
    fn load_description(&mut self, bytes: &mut &[u8]) -> Option<()> {
        let mut weights = decode_weights(bytes)?;
        let total: u32 = weights.iter().map(|weight| 1 << weight >> 1).sum();
        let longest_bits = total.checked_ilog2()? as u8 + 1;
        require(longest_bits <= MAX_CODE_BITS)?;
        let remainder = (1 << longest_bits) - total;
        require(remainder.is_power_of_two())?;
        weights.push(remainder.ilog2() as u8 + 1);
        require(weights.contains(&1))?;
        // Codes are assigned in the order of increasing weights, and then of symbols.
        let count_rows = |weight: u8| 1 << weight >> 1 << (MAX_CODE_BITS - longest_bits);
        let mut starts = [0usize; MAX_CODE_BITS as usize + 2];
        for &weight in &weights {
            starts[usize::from(weight) + 1] += count_rows(weight);
        }
        for weight in 1..starts.len() {
            starts[weight] += starts[weight - 1];
        }
        for (symbol, &weight) in weights.iter().enumerate() {
            let start = &mut starts[usize::from(weight)];
            self.0[*start..][..count_rows(weight)].fill([longest_bits + 1 - weight, symbol as u8]);
            *start += count_rows(weight);
        }
        Some(())
    }

    #[inline(always)]
    fn read_symbol(&self, reader: &mut BackwardReader) -> u8 {
        let [bit_count, symbol] = self.0[reader.peek_bits(MAX_CODE_BITS)];
        reader.skip_bits(bit_count);
        symbol
    }

    fn decode_stream(&self, mut reader: BackwardReader, literals: &mut [u8]) -> Option<()> {
        for group in literals.chunks_mut(SYMBOLS_PER_WINDOW) {
            reader.refill_window();
            group.fill_with(|| self.read_symbol(&mut reader));
        }
        require(reader.is_finished())
    }

    /// Interleaves the streams, since each symbol of one stream depends on the previous one.
    fn decode_four_streams(&self, mut bytes: &[u8], literals: &mut [u8]) -> Option<()> {
        require(literals.len() >= MIN_FOUR_STREAM_LITERALS)?;
        let mut lengths = bytes.split_off(..6)?;
        let mut split_stream =
            || BackwardReader::new(bytes.split_off(..split_integer(&mut lengths, 2)? as usize)?);
        let mut readers =
            [split_stream()?, split_stream()?, split_stream()?, BackwardReader::new(bytes)?];
        let (count, part_bytes) = (literals.len(), literals.len().div_ceil(4));
        let ranges = [0, 1, 2, 3].map(|it| it * part_bytes..count.min((it + 1) * part_bytes));
        let mut parts = literals.get_disjoint_mut(ranges).ok()?;
        let group_count = parts[3].len() / SYMBOLS_PER_WINDOW;
        let [first, second, third, fourth] =
            parts.each_mut().map(|part| part.as_chunks_mut::<SYMBOLS_PER_WINDOW>().0);
        for (((first, second), third), fourth) in
            first.iter_mut().zip(second).zip(third).zip(fourth)
        {
            readers.iter_mut().for_each(BackwardReader::refill_window);
            for index in 0..SYMBOLS_PER_WINDOW {
                first[index] = self.read_symbol(&mut readers[0]);
                second[index] = self.read_symbol(&mut readers[1]);
                third[index] = self.read_symbol(&mut readers[2]);
                fourth[index] = self.read_symbol(&mut readers[3]);
            }
        }
        readers.into_iter().zip(parts).try_for_each(|(reader, part)| {
            self.decode_stream(reader, &mut part[group_count * SYMBOLS_PER_WINDOW..])
        })
    }
}
