//! Joins the lines of a file into documents, and those into groups that are verified in parallel.

use std::io;

use bytes::Bytes;

use super::trim_line;

/// The longest document. It leaves room for the proofs of thousands of epochs.
pub const MAX_DOCUMENT_BYTES: usize = 256 << 20;
/// A group ends at either of these limits.
const MAX_GROUP_BYTES: usize = 16 << 20;
const MAX_GROUP_DOCUMENTS: usize = 8192;

/// A line without its line end, or the lines of one pretty-printed document.
pub struct Line {
    /// Counts from 1, empty lines included.
    pub number: u64,
    pub content: Bytes,
}

impl AsRef<[u8]> for Line {
    fn as_ref(&self) -> &[u8] {
        &self.content
    }
}

/// Returns the next documents of `lines`, or `None` at the end. Skips blank lines.
///
/// A line that has only `{` starts a document that ends at the matching `}`. Any other line is a
/// whole document, so that a truncated line invalidates no later one.
pub fn read_document_group<E: From<io::Error>>(
    lines: &mut impl Iterator<Item = Result<Line, E>>,
) -> Result<Option<Vec<Line>>, E> {
    let (mut group, mut byte_count) = (Vec::new(), 0);
    while byte_count < MAX_GROUP_BYTES
        && group.len() < MAX_GROUP_DOCUMENTS
        && let Some(mut line) = lines.next().transpose()?
    {
        match trim_line(&line.content) {
            b"" => continue,
            b"{" => line.content = join_object_lines(lines)?,
            _ => {}
        }
        byte_count += line.content.len();
        group.push(line);
    }
    Ok((!group.is_empty()).then_some(group))
}

/// Reads the rest of an object. Its limit and a lack of memory are errors, because the object may be valid.
fn join_object_lines<E: From<io::Error>>(
    lines: &mut impl Iterator<Item = Result<Line, E>>,
) -> Result<Bytes, E> {
    let (mut text, mut depth) = (b"{".to_vec(), 1_usize);
    while depth > 0
        && let Some(Line { number, content }) = lines.next().transpose()?
    {
        let build_error = |kind, limit: &str| {
            io::Error::new(kind, format!("the document with line {number} is too long for {limit}"))
        };
        if text.len() + content.len() >= MAX_DOCUMENT_BYTES {
            let limit = format!("the limit of {MAX_DOCUMENT_BYTES} bytes");
            return Err(build_error(io::ErrorKind::FileTooLarge, &limit).into());
        }
        text.try_reserve(content.len() + 1)
            .map_err(|_| build_error(io::ErrorKind::OutOfMemory, "the available memory"))?;
        depth = depth.saturating_add_signed(count_braces(&content));
        text.push(b'\n');
        text.extend_from_slice(&content);
    }
    Ok(text.into())
}

/// The opening braces of `line` less its closing ones, outside its strings. No string spans lines.
fn count_braces(line: &[u8]) -> isize {
    let (mut count, mut is_in_string, mut bytes) = (0, false, line.iter());
    while let Some(byte) = bytes.next() {
        match (byte, is_in_string) {
            (b'"', _) => is_in_string = !is_in_string,
            (b'\\', true) => drop(bytes.next()),
            (b'{', false) => count += 1,
            (b'}', false) => count -= 1,
            _ => {}
        }
    }
    count
}
