//! Finds out from the log alone what is stored at an offset, to check what the index says about it.

use super::record::RecordHeader;
use super::{MAX_RECORD_BYTES, RECORD_HEADER_BYTES, SegmentDirectory};
use crate::file::PAGE_BYTES;
use crate::{Extent, LogOffset, RawRecord, RecordKind, StorageError};

const SEARCH_WINDOW_BYTES: u32 = 64 << 10;

impl SegmentDirectory {
    /// Whether a seal ends within the last page before `file_end`.
    pub fn has_final_seal(&self, file_end: LogOffset) -> Result<bool, StorageError> {
        let length = PAGE_BYTES + RECORD_HEADER_BYTES;
        let start = LogOffset { byte: file_end.byte.saturating_sub(length as u32), ..file_end };
        let bytes = self.read(start, length)?;
        let parse_record =
            |index| RawRecord::parse(self.log_id, start.advance(index), &bytes.slice(index..));
        Ok((0..bytes.len())
            .rev()
            .find_map(parse_record)
            .is_some_and(|it| it.kind == RecordKind::Seal))
    }

    /// The last intact record, other than padding, that has a byte within `extent`. It searches
    /// backward up to the nearest valid record header that precedes `extent`.
    pub fn find_intact_record(&self, extent: Extent) -> Result<Option<RawRecord>, StorageError> {
        let lowest_byte = extent.offset.byte.saturating_sub(MAX_RECORD_BYTES as u32);
        let mut end = extent.get_end();
        while end.byte > lowest_byte {
            let start = LogOffset { byte: end.byte.saturating_sub(SEARCH_WINDOW_BYTES), ..end };
            let length = (end.byte - start.byte) as usize;
            let bytes = self.read(start, length + RECORD_HEADER_BYTES)?;
            let parse_header =
                |index| RecordHeader::parse(self.log_id, start.advance(index), &bytes[index..]);
            for header in (0..length.min(bytes.len())).rev().filter_map(parse_header) {
                let Extent { offset, length } = header.extent;
                if header.extent.get_end() > extent.offset
                    && let Some(record) =
                        RawRecord::parse(self.log_id, offset, &self.read(offset, length as usize)?)
                    && record.kind != RecordKind::Padding
                {
                    return Ok(Some(record));
                }
                if offset <= extent.offset {
                    return Ok(None);
                }
            }
            end = start;
        }
        Ok(None)
    }
}
