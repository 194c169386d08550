//! Splits a byte stream into lines, in bounded memory.
//!
//! A line ends with LF or CRLF. A leading UTF-8 byte order mark and empty lines are skipped. All
//! other bytes are preserved. A line with a NUL byte is not text, and is refused.

use std::io::{self, Read};

use bytes::Bytes;

use crate::Line;

const READ_BUFFER_BYTES: usize = 1 << 20;
const UTF8_BYTE_ORDER_MARK: &[u8] = b"\xEF\xBB\xBF";
const UTF16_BYTE_ORDER_MARKS: [&[u8]; 2] = [b"\xFF\xFE", b"\xFE\xFF"];

#[derive(Debug, thiserror::Error)]
pub enum LineError {
    #[error("line {line_number} is longer than the limit of {max_line_bytes} bytes")]
    TooLong { line_number: u64, max_line_bytes: usize },
    #[error(
        "line {line_number} has a NUL byte, as UTF-16, compressed and binary files do; \
         decompress the input or save it as UTF-8"
    )]
    NulByte { line_number: u64 },
    #[error("line {line_number} is too long for the available memory, after {byte_count} bytes")]
    OutOfMemory { line_number: u64, byte_count: usize },
    #[error("the input starts with a UTF-16 byte order mark; save it as UTF-8")]
    Utf16,
    #[error("the input has CR line ends and no LF; save it with LF or CRLF line ends")]
    CarriageReturnLineEnds,
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Yields each line as soon as its line end has been read. Lines share the read buffers.
pub struct LineReader<R> {
    input: R,
    max_line_bytes: usize,
    read_buffer: Box<[u8]>,
    unconsumed: Bytes,
    line_count: u64,
    is_finished: bool,
}

impl<R: Read> LineReader<R> {
    pub fn new(input: R, max_line_bytes: usize) -> Self {
        Self {
            input,
            max_line_bytes,
            read_buffer: vec![0; READ_BUFFER_BYTES].into(),
            unconsumed: Bytes::new(),
            line_count: 0,
            is_finished: false,
        }
    }

    /// Returns the next line with its line end, or a prefix that is too long for any line.
    fn read_raw_line(&mut self) -> Result<Bytes, LineError> {
        let max_raw_bytes = UTF8_BYTE_ORDER_MARK.len() + self.max_line_bytes + b"\r".len();
        let mut line = Vec::new();
        loop {
            let end = memchr::memchr(b'\n', &self.unconsumed).map(|index| index + 1);
            let part = self.unconsumed.split_to(end.unwrap_or(self.unconsumed.len()));
            if end.is_some() && line.is_empty() {
                return Ok(part);
            }
            line.try_reserve(part.len()).map_err(|_| LineError::OutOfMemory {
                line_number: self.line_count,
                byte_count: line.len(),
            })?;
            line.extend_from_slice(&part);
            if end.is_none() {
                let is_too_long = line.len() > max_raw_bytes;
                let length =
                    if is_too_long { 0 } else { self.input.read(&mut self.read_buffer)? };
                self.unconsumed = Bytes::copy_from_slice(&self.read_buffer[..length]);
                self.is_finished = length == 0;
            }
            if end.is_some() || self.is_finished {
                return Ok(line.into());
            }
        }
    }

    fn read_line(&mut self) -> Result<Option<Line>, LineError> {
        while !self.is_finished {
            self.line_count += 1;
            let (raw_line, line_number) = (self.read_raw_line()?, self.line_count);
            let mut content = raw_line.strip_suffix(b"\n").unwrap_or(&raw_line);
            if line_number == 1
                && UTF16_BYTE_ORDER_MARKS.iter().any(|mark| content.starts_with(mark))
            {
                return Err(LineError::Utf16);
            }
            if memchr::memchr(0, content).is_some() {
                return Err(LineError::NulByte { line_number });
            }
            if line_number == 1 {
                if self.is_finished && content.trim_ascii_end().contains(&b'\r') {
                    return Err(LineError::CarriageReturnLineEnds);
                }
                content = content.strip_prefix(UTF8_BYTE_ORDER_MARK).unwrap_or(content);
            }
            content = content.strip_suffix(b"\r").unwrap_or(content);
            let max_line_bytes = self.max_line_bytes;
            if content.len() > max_line_bytes {
                return Err(LineError::TooLong { line_number, max_line_bytes });
            }
            if !content.is_empty() {
                return Ok(Some(Line {
                    number: line_number,
                    content: raw_line.slice_ref(content),
                }));
            }
        }
        Ok(None)
    }
}

impl<R: Read> Iterator for LineReader<R> {
    type Item = Result<Line, LineError>;

    fn next(&mut self) -> Option<Self::Item> {
        self.read_line().inspect_err(|_| self.is_finished = true).transpose()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn split_lines(input: impl Read) -> Result<Vec<(u64, Bytes)>, LineError> {
        LineReader::new(input, 8).map(|line| line.map(|line| (line.number, line.content))).collect()
    }

    #[test]
    fn byte_order_mark_line_ends_and_empty_lines_are_dropped() {
        let input: &[u8] = b"\xEF\xBB\xBF12345678\r\n\r\n\n \xFF\r\t\nlast";
        let expected =
            [(1, "12345678".into()), (4, Bytes::from_static(b" \xFF\r\t")), (5, "last".into())];
        for split_index in 0..input.len() {
            let (first_read, second_read) = input.split_at(split_index);
            assert_eq!(split_lines(first_read.chain(second_read)).unwrap(), expected);
        }
    }

    #[test]
    fn an_endless_line_is_refused_after_the_preceding_lines() {
        let mut reader = LineReader::new(b"first\n".chain(io::repeat(b'x')), 8);
        assert_eq!(reader.next().unwrap().unwrap().content, "first");
        assert!(matches!(reader.next(), Some(Err(LineError::TooLong { line_number: 2, .. }))));
        assert!(reader.next().is_none());
    }

    #[test]
    fn utf16_without_a_byte_order_mark_and_gzip_are_refused_at_the_first_line() {
        for input in [&b"a\0\n\0"[..], b"\0a\0\n", b"\x1F\x8B\x08\0\0\0\0\0\0\x03\n"] {
            assert!(matches!(split_lines(input), Err(LineError::NulByte { line_number: 1 })));
        }
    }

    #[test]
    fn ambiguous_encodings_are_refused() {
        assert!(matches!(split_lines(&b"\xFF\xFEa\0\n\0"[..]), Err(LineError::Utf16)));
        assert!(matches!(split_lines(&b"a\rb\r"[..]), Err(LineError::CarriageReturnLineEnds)));
    }
}
