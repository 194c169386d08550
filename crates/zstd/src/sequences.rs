//! A block's sequences section, and its execution (RFC 8878, sections 3.1.1.3.2, 3.1.1.4 and 3.1.1.5).

use crate::bits::{BackwardReader, split_integer};
use crate::fse::{Code, State, Table, build_codes};
use crate::require;

/// Most literal runs and matches are shorter, so a copy of this fixed length needs no loop.
const COPY_BYTES: usize = 32;

const PREDEFINED_MODE: u8 = 0;
const RLE_MODE: u8 = 1;
const COMPRESSED_MODE: u8 = 2;

/// The constants of one of a sequence's three fields.
struct Field {
    codes: &'static [Code],
    max_accuracy_log: u8,
    default_counts: &'static [i16],
    default_accuracy_log: u8,
}

#[rustfmt::skip]
const LITERAL_LENGTH: Field = Field {
    codes: &build_codes(0, [
        0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0,
        1, 1, 1, 1, 2, 2, 3, 3, 4, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16,
    ]),
    max_accuracy_log: 9,
    default_counts: &[
        4, 3, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 1, 1, 1,
        2, 2, 2, 2, 2, 2, 2, 2, 2, 3, 2, 1, 1, 1, 1, 1, -1, -1, -1, -1,
    ],
    default_accuracy_log: 6,
};

#[rustfmt::skip]
const OFFSET: Field = Field {
    codes: &build_codes(1, [
        0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15,
        16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28, 29, 30, 31,
    ]),
    max_accuracy_log: 8,
    default_counts: &[
        1, 1, 1, 1, 1, 1, 2, 2, 2, 1, 1, 1, 1, 1, 1, 1,
        1, 1, 1, 1, 1, 1, 1, 1, -1, -1, -1, -1, -1,
    ],
    default_accuracy_log: 5,
};

#[rustfmt::skip]
const MATCH_LENGTH: Field = Field {
    codes: &build_codes(3, [
        0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0,
        1, 1, 1, 1, 2, 2, 3, 3, 4, 4, 5, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16,
    ]),
    max_accuracy_log: 9,
    default_counts: &[
        1, 4, 3, 2, 2, 2, 2, 2, 2, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1,
        1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, -1, -1, -1, -1, -1, -1, -1,
    ],
    default_accuracy_log: 6,
};

const MAX_STATE_BITS: u8 =
    LITERAL_LENGTH.max_accuracy_log + OFFSET.max_accuracy_log + MATCH_LENGTH.max_accuracy_log;

impl Field {
    fn load_table(&self, table: &mut Table, mode: u8, bytes: &mut &[u8]) -> Option<()> {
        match mode {
            PREDEFINED_MODE => {
                table.load_counts(self.default_counts, self.default_accuracy_log, self.codes)
            }
            RLE_MODE => {
                table.load_single_code(*self.codes.get(*bytes.split_off_first()? as usize)?)
            }
            COMPRESSED_MODE => table.load_description(bytes, self.codes, self.max_accuracy_log)?,
            // The fourth mode reuses the table of a previous block.
            _ => return None,
        }
        Some(())
    }
}

/// Fills `content` from `literals` and the sequences, which occupy all of `section`.
pub(crate) fn execute_section(
    mut section: &[u8],
    literals: &[u8],
    content: &mut [u8],
) -> Option<()> {
    let mut output = Output { literals, content, length: 0 };
    if section != [0] {
        let sequence_count = match split_integer(&mut section, 1)? {
            count @ ..128 => count,
            high_byte @ ..255 => (high_byte - 128) << 8 | split_integer(&mut section, 1)?,
            // More sequences than `MAX_CONTENT_BYTES` can hold.
            _ => return None,
        };
        let modes = *section.split_off_first()?;
        require(sequence_count > 0 && modes & 3 == 0)?;
        let mut tables = [Table::new(), Table::new(), Table::new()];
        LITERAL_LENGTH.load_table(&mut tables[0], modes >> 6, &mut section)?;
        OFFSET.load_table(&mut tables[1], modes >> 4 & 3, &mut section)?;
        MATCH_LENGTH.load_table(&mut tables[2], modes >> 2 & 3, &mut section)?;
        execute_sequences(BackwardReader::new(section)?, &tables, sequence_count, &mut output)?;
    }
    output.append_literals(output.literals.len())?;
    require(output.length == output.content.len())
}

#[inline(always)]
fn execute_sequences(
    mut reader: BackwardReader,
    [literal_table, offset_table, match_table]: &[Table; 3],
    mut sequence_count: u64,
    output: &mut Output,
) -> Option<()> {
    let mut literal_state = literal_table.read_first_state(&mut reader);
    let mut offset_state = offset_table.read_first_state(&mut reader);
    let mut match_state = match_table.read_first_state(&mut reader);
    let mut recent_offsets = [1, 4, 8];
    loop {
        // Three values that exceed the window exceed `MAX_CONTENT_BYTES`, whatever their bits are.
        reader.refill_window();
        let mut read_value =
            |state: State| state.base as usize + reader.read_bits(state.extra_bits);
        let offset_value = read_value(offset_state);
        let match_length = read_value(match_state);
        let literal_length = read_value(literal_state);
        recent_offsets = update_recent_offsets(recent_offsets, offset_value, literal_length);
        output.append_literals(literal_length)?;
        output.append_match(recent_offsets[0], match_length)?;
        sequence_count -= 1;
        if sequence_count == 0 {
            return require(reader.is_finished());
        }
        let used_bits = offset_state.extra_bits + match_state.extra_bits + literal_state.extra_bits;
        if used_bits > BackwardReader::WINDOW_BITS - MAX_STATE_BITS {
            reader.refill_window();
        }
        literal_state = literal_table.read_next_state(literal_state, &mut reader);
        match_state = match_table.read_next_state(match_state, &mut reader);
        offset_state = offset_table.read_next_state(offset_state, &mut reader);
    }
}

/// The first item of the result is the sequence's offset. No item of the argument is 0.
#[inline(always)]
fn update_recent_offsets(
    [first, second, third]: [usize; 3],
    offset_value: usize,
    literal_length: usize,
) -> [usize; 3] {
    if offset_value > 3 {
        return [offset_value - 3, first, second];
    }
    match offset_value + usize::from(literal_length == 0) {
        1 => [first, second, third],
        2 => [second, first, third],
        3 => [third, first, second],
        _ => [first - 1, first, second],
    }
}

/// Copies may write up to [`COPY_BYTES`] past `length`. No match reads those bytes into the result.
struct Output<'bytes> {
    /// The literals that no sequence has used yet.
    literals: &'bytes [u8],
    content: &'bytes mut [u8],
    length: usize,
}

impl Output<'_> {
    #[inline(always)]
    fn append_literals(&mut self, count: usize) -> Option<()> {
        let target = &mut self.content[self.length..];
        match (self.literals.first_chunk::<COPY_BYTES>(), target.first_chunk_mut()) {
            (Some(source), Some(target)) if count <= COPY_BYTES => *target = *source,
            _ => target.get_mut(..count)?.copy_from_slice(self.literals.get(..count)?),
        }
        (self.literals, self.length) = (&self.literals[count..], self.length + count);
        Some(())
    }

    #[inline(always)]
    fn append_match(&mut self, offset: usize, count: usize) -> Option<()> {
        let (start, end) = (self.length.checked_sub(offset)?, self.length + count);
        if offset >= COPY_BYTES && end + COPY_BYTES <= self.content.len() {
            while self.length < end {
                let source = self.length - offset;
                self.content.copy_within(source..source + COPY_BYTES, self.length);
                self.length += COPY_BYTES;
            }
            self.length = end;
            return Some(());
        }
        require(offset > 0 && end <= self.content.len())?;
        // A match that overlaps its source repeats it, so each copy can be twice as long as the last.
        while self.length < end {
            let step = (self.length - start).min(end - self.length);
            self.content.copy_within(start..start + step, self.length);
            self.length += step;
        }
        Some(())
    }
}
