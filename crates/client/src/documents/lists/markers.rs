//! The white space that marks the lines of a list.

use nuvale_types::Digest;

/// Precedes the first line.
pub const START_MARKER: &[u8] = b" \t ";
/// Replaces [`START_MARKER`] in a list whose lines have no common index, such as an inbox.
pub const UNINDEXED_START_MARKER: &[u8] = b" \t  ";
/// Replaces the last brace of the last line.
pub const END_MARKER: &[u8] = b" \t }";
/// Precedes each receipt of a statement.
pub const STATEMENT_MARKER: &[u8] = b"\t\t ";
/// Precedes the last line, and each line after a gap. The number of earlier lines of the list
/// follows in binary, with a space for 0 and a tab for 1.
const COUNT_MARKER: &[u8] = b"\t \t";
/// The start marker of an inbox. The first position of the request follows in binary.
pub const INBOX_START_MARKER: &[u8] = b" \t  \t";
/// Precedes each line that has neither a start nor a count marker. The number of earlier lines follows in binary.
pub const ORDINAL_MARKER: &[u8] = b"\t\t\t";

/// The digits of a link marker, and the tab that keeps it from ending like an [`END_MARKER`].
const LINK_MARKER_BYTES: usize = 25;

/// Precedes the last brace or the end marker of each later line of a list without indexes. It names the list's first
/// line, so that the rest of another list cannot continue this one.
pub type LinkMarker = [u8; LINK_MARKER_BYTES];

pub fn compute_link_marker(first_line: &[u8]) -> LinkMarker {
    let start = first_line.iter().position(|byte| *byte == b'{').unwrap_or(0);
    let Digest(digest) = Digest::hash_parts(&[first_line[start..].trim_ascii_end()]);
    let is_set = |index: usize| digest[index / 8] << (index % 8) & 0x80 != 0;
    std::array::from_fn(
        |index| if index == LINK_MARKER_BYTES - 1 || is_set(index) { b'\t' } else { b' ' },
    )
}

fn parse_link_marker(line: &[u8]) -> Option<LinkMarker> {
    let line = line.trim_ascii_end();
    let marker = line.strip_suffix(END_MARKER).or(line.strip_suffix(b"}"))?.last_chunk()?;
    marker.iter().all(|byte| matches!(byte, b' ' | b'\t')).then_some(*marker)
}

pub fn format_count_marker(preceding_count: u64) -> Vec<u8> {
    format_marker(COUNT_MARKER, preceding_count)
}

pub fn format_marker(marker: &[u8], value: u64) -> Vec<u8> {
    let bits = (0..u64::BITS - value.leading_zeros()).rev();
    let digits = bits.map(|bit| if value >> bit & 1 == 1 { b'\t' } else { b' ' });
    marker.iter().copied().chain(digits).collect()
}

#[derive(Clone, Copy)]
pub struct Markers {
    pub is_start: bool,
    pub is_unindexed_start: bool,
    /// Present if the line has a count marker.
    pub preceding_count: Option<u64>,
    /// The value of an [`INBOX_START_MARKER`].
    pub inbox_start: Option<u64>,
    /// The value of an [`ORDINAL_MARKER`].
    pub ordinal: Option<u64>,
    pub link: Option<LinkMarker>,
    pub is_end: bool,
    pub is_of_statement: bool,
}

impl Markers {
    pub fn parse_line(line: &[u8]) -> Self {
        let line = line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(line);
        let parse_digits = |text: &[u8]| {
            let digits = text.iter().take_while(|byte| matches!(byte, b' ' | b'\t'));
            digits.fold(0, |count, digit| count << 1 | u64::from(*digit == b'\t'))
        };
        Self {
            is_start: line.starts_with(START_MARKER),
            is_unindexed_start: line.starts_with(UNINDEXED_START_MARKER),
            preceding_count: line.strip_prefix(COUNT_MARKER).map(parse_digits),
            inbox_start: line.strip_prefix(INBOX_START_MARKER).map(parse_digits),
            ordinal: line.strip_prefix(ORDINAL_MARKER).map(parse_digits),
            link: parse_link_marker(line),
            is_end: line.trim_ascii_end().ends_with(END_MARKER),
            is_of_statement: line.starts_with(STATEMENT_MARKER),
        }
    }
}
