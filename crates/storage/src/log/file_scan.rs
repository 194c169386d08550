//! J5: finds the records of one segment file by the checksums of their bodies alone.
//!
//! That needs no segment header, log ID or file name. A payload in a damaged block can imitate such a record,
//! so the result may only be a reason to keep the file.

use std::path::Path;

use bytes::Bytes;
use rustix::fs::OFlags;

use super::record::RecordHeader;
use super::{LogOffset, MAX_RECORD_BYTES, RECORD_HEADER_BYTES, RecordKind};
use crate::disk::{Disk, PagedFile};
use crate::file::{compute_checksum, find_metadata};
use crate::{StorageError, StorageOptions};

/// Each read has these bytes, and the rest of any record that starts in them.
const STEP_BYTES: usize = 64 << 20;

pub enum ScannedItem {
    /// The kind and the body of an intact record.
    Record(RecordKind, Bytes),
    /// Nonzero bytes outside every intact record, such as those of a damaged or torn one.
    UnparsedBytes,
}

/// Calls `handle_item` in the order of the bytes of `path`. Returns false if the file has an unreadable page, or
/// more bytes than a segment.
pub fn scan_segment_file(
    path: &Path,
    mut handle_item: impl FnMut(ScannedItem),
) -> Result<bool, StorageError> {
    let disk = Disk::new(&StorageOptions::default());
    let file = match PagedFile::open(path.into(), OFlags::RDONLY, &disk) {
        // A running node has evicted it.
        Err(error) if error.is_not_found() => return Ok(true),
        file => file?,
    };
    let file_bytes = find_metadata(path)?.map_or(0, |metadata| metadata.len());
    let Ok(file_bytes) = u32::try_from(file_bytes) else { return Ok(false) };
    let (mut start, mut is_unparsed, mut empty_record_end) = (LogOffset::START, false, 0);
    loop {
        let remaining_bytes = file_bytes.saturating_sub(start.byte) as usize;
        let read_bytes = remaining_bytes.min(STEP_BYTES + RECORD_HEADER_BYTES + MAX_RECORD_BYTES);
        let bytes = file.read(start.byte.into(), read_bytes)?;
        if bytes.is_empty() {
            return Ok(disk.get_unreadable_page_count() == 0);
        }
        let (mut index, end) = (0, bytes.len().min(STEP_BYTES));
        while index < end
            && let Some(zero_count) = bytes[index..end].iter().position(|byte| *byte != 0)
        {
            index += zero_count;
            let (offset, body_start) = (start.advance(index), index + RECORD_HEADER_BYTES);
            match parse_record(offset, &bytes[index..]) {
                Some(header) if header.extent.length as usize > RECORD_HEADER_BYTES => {
                    (index, is_unparsed) = (index + header.extent.length as usize, false);
                    handle_item(ScannedItem::Record(header.kind, bytes.slice(body_start..index)));
                    continue;
                }
                // The checksum of an empty body proves nothing, so a record may start within this one.
                Some(header) => empty_record_end = header.extent.get_end().byte,
                None if is_unparsed || offset.byte < empty_record_end => {}
                None => {
                    is_unparsed = true;
                    handle_item(ScannedItem::UnparsedBytes);
                }
            }
            index += 1;
        }
        start = start.advance(index.max(end));
    }
}

fn parse_record(offset: LogOffset, bytes: &[u8]) -> Option<RecordHeader> {
    let header = RecordHeader::parse_unverified(offset, bytes)?;
    let body = bytes.get(RECORD_HEADER_BYTES..header.extent.length as usize)?;
    (compute_checksum(body) == header.body_checksum).then_some(header)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::log::{LogId, RecordContent};

    #[test]
    fn records_across_and_after_the_end_of_a_read_are_found_once() {
        let mut bytes = vec![0; STEP_BYTES - 100];
        for body_bytes in [1000, 2000] {
            let offset = LogOffset { segment: 7, byte: bytes.len() as u32 };
            RecordContent::Padding { body_bytes }.encode(LogId(9), offset, offset.byte, &mut bytes);
        }
        let (file, mut lengths) = (tempfile::NamedTempFile::new().unwrap(), Vec::new());
        std::fs::write(&file, bytes).unwrap();
        let record_length = |item| lengths.push(find_body_length(item));
        assert!(scan_segment_file(file.path(), record_length).unwrap());
        assert_eq!(lengths, [Some(1000), Some(2000)]);
    }

    #[test]
    fn a_damaged_record_is_unparsed_and_an_empty_one_is_not() {
        let mut bytes = vec![0; LogOffset::START.byte as usize];
        for body_bytes in [100, 0, 200, 300, 0] {
            let offset = LogOffset { segment: 7, byte: bytes.len() as u32 };
            RecordContent::Padding { body_bytes }.encode(LogId(9), offset, offset.byte, &mut bytes);
            *bytes.last_mut().unwrap() ^= u8::from(body_bytes == 200);
        }
        let (file, mut lengths) = (tempfile::NamedTempFile::new().unwrap(), Vec::new());
        std::fs::write(&file, bytes).unwrap();
        scan_segment_file(file.path(), |item| lengths.push(find_body_length(item))).unwrap();
        assert_eq!(lengths, [Some(100), None, Some(300)]);
    }

    fn find_body_length(item: ScannedItem) -> Option<usize> {
        match item {
            ScannedItem::Record(_, body) => Some(body.len()),
            ScannedItem::UnparsedBytes => None,
        }
    }
}
