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

/// Calls `handle_record` with the kind and the body of each intact record in `path`. Returns false if the file
/// may hide one: it has an unreadable page, data without any record, or more bytes than a segment.
pub fn scan_segment_file(
    path: &Path,
    mut handle_record: impl FnMut(RecordKind, Bytes),
) -> Result<bool, StorageError> {
    let disk = Disk::new(&StorageOptions::default());
    let file = match PagedFile::open(path.into(), OFlags::RDONLY, &disk) {
        // A running node has evicted it.
        Err(error) if error.is_not_found() => return Ok(true),
        file => file?,
    };
    let file_bytes = find_metadata(path)?.map_or(0, |metadata| metadata.len());
    let Ok(file_bytes) = u32::try_from(file_bytes) else { return Ok(false) };
    let (mut start, mut has_data, mut has_record) = (LogOffset::START, false, false);
    loop {
        let remaining_bytes = file_bytes.saturating_sub(start.byte) as usize;
        let read_bytes = remaining_bytes.min(STEP_BYTES + RECORD_HEADER_BYTES + MAX_RECORD_BYTES);
        let bytes = file.read(start.byte.into(), read_bytes)?;
        if bytes.is_empty() {
            return Ok((has_record || !has_data) && disk.get_unreadable_page_count() == 0);
        }
        let (mut index, end) = (0, bytes.len().min(STEP_BYTES));
        while index < end
            && let Some(zero_count) = bytes[index..end].iter().position(|byte| *byte != 0)
        {
            (index, has_data) = (index + zero_count, true);
            let Some(header) = parse_record(start.advance(index), &bytes[index..]) else {
                index += 1;
                continue;
            };
            let body_start = index + RECORD_HEADER_BYTES;
            (index, has_record) = (index + header.extent.length as usize, true);
            handle_record(header.kind, bytes.slice(body_start..index));
        }
        start = start.advance(index.max(end));
    }
}

/// Ignores an empty body, whose checksum proves nothing, except in the first record: a history's last segment has no other.
fn parse_record(offset: LogOffset, bytes: &[u8]) -> Option<RecordHeader> {
    let header = RecordHeader::parse_unverified(offset, bytes)?;
    let body = bytes.get(RECORD_HEADER_BYTES..header.extent.length as usize)?;
    let is_plausible = !body.is_empty() || offset == LogOffset::START;
    (is_plausible && compute_checksum(body) == header.body_checksum).then_some(header)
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
        assert!(scan_segment_file(file.path(), |_, body| lengths.push(body.len())).unwrap());
        assert_eq!(lengths, [1000, 2000]);
    }
}
