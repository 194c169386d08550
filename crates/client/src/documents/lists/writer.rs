//! Adds the markers to a list that is written in parts.

use std::ops::Range;

use nuvale_types::Position;

use super::markers::{
    END_MARKER, INBOX_START_MARKER, LinkMarker, ORDINAL_MARKER, START_MARKER,
    UNINDEXED_START_MARKER, compute_link_marker, format_count_marker, format_marker,
};

/// The last bytes of every line.
const LINE_SUFFIX: &[u8] = b"}\n";

/// Whole lines of a list.
pub struct ListPart {
    pub text: Vec<u8>,
    /// The sequence numbers of its receipts, or the positions of its leaves.
    pub indexes: Range<u64>,
}

/// Its output ends within a line until [`ListWriter::finish`], so a list that its writer abandons is invalid
/// JSON even to a reader that knows no markers.
#[derive(Default)]
pub struct ListWriter {
    /// The newest line unless it is the first, after the [`LINE_SUFFIX`] of the line before it.
    held_text: Vec<u8>,
    line_count: u64,
    next_index: u64,
    ignores_indexes: bool,
    inbox_start: Option<Position>,
    /// Set once a list without indexes has its first line.
    link: Option<LinkMarker>,
}

impl ListWriter {
    /// For receipts of several streams, or in any order. Only their number is checked.
    pub fn without_indexes() -> Self {
        Self { ignores_indexes: true, ..Self::default() }
    }

    /// For the entries of an inbox from position `start` on. Such a list can continue a truncated one.
    pub fn for_inbox(start: Position) -> Self {
        Self { inbox_start: Some(start), ..Self::default() }
    }

    /// Returns the text to write.
    pub fn push_part(&mut self, part: &ListPart) -> Vec<u8> {
        if part.text.is_empty() {
            return Vec::new();
        }
        let mut text = std::mem::take(&mut self.held_text);
        let mut follows_gap = !self.ignores_indexes && self.next_index < part.indexes.start;
        let mut line_start = 0;
        for line_end in memchr::memchr_iter(b'\n', &part.text) {
            text.extend(match (self.line_count, self.inbox_start) {
                (0, Some(start)) => format_marker(INBOX_START_MARKER, start.0),
                (0, None) if self.ignores_indexes => UNINDEXED_START_MARKER.to_vec(),
                (0, None) => START_MARKER.to_vec(),
                (count, None) if follows_gap => format_count_marker(count),
                (count, _) => format_marker(ORDINAL_MARKER, count),
            });
            let line = &part.text[line_start..=line_end];
            text.extend(&line[..line.len() - LINE_SUFFIX.len()]);
            text.extend(self.link.iter().flatten().chain(LINE_SUFFIX));
            if self.line_count == 0 && (self.ignores_indexes || self.inbox_start.is_some()) {
                self.link = Some(compute_link_marker(line));
            }
            (line_start, follows_gap) = (line_end + 1, false);
            self.line_count += 1;
        }
        self.next_index = part.indexes.end;
        let last_line_end = text.len() - 1;
        let line_end = memchr::memrchr(b'\n', &text[..last_line_end]).unwrap_or(last_line_end);
        self.held_text = text.split_off(line_end + 1 - LINE_SUFFIX.len());
        text
    }

    /// Returns the rest of the text. An empty list has none.
    pub fn finish(self) -> Vec<u8> {
        let Some(text) = self.held_text.strip_suffix(LINE_SUFFIX) else { return Vec::new() };
        let (previous_suffix, last_line) = text.split_at(text.len().min(LINE_SUFFIX.len()));
        let last_line = last_line.trim_ascii_start();
        let marker = last_line.starts_with(b"{").then(|| format_count_marker(self.line_count - 1));
        [previous_suffix, &marker.unwrap_or_default(), last_line, END_MARKER, b"\n"].concat()
    }
}
