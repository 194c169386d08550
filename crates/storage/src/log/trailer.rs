//! Makes the truncation of a crashed node's last segment visible (R5).
//!
//! Before a write, the file is durably extended to hold one more record header after it, the *trailer*.
//! No crash shortens a file, so a file that ends within a record or its trailer has been truncated.

use std::fs::File;

use super::record::RecordHeader;
use super::{LogOffset, RECORD_HEADER_BYTES, SegmentDirectory};
use crate::StorageError;
use crate::error::IoContext;
use crate::file::{self, align_up};
use crate::file_id::FileId;
use crate::space::ignore_full_disk;

/// Exists while the last segment must have a trailer. Releases up to 0.4.0 wrote none.
const MARKER_NAME: &str = "log.trailer";

/// The minimum length of an unsealed segment whose records end at `end`.
pub(super) fn compute_length_with_trailer(end: LogOffset) -> u64 {
    align_up(end.advance(RECORD_HEADER_BYTES).byte.into())
}

impl SegmentDirectory {
    /// Durably replaces the bytes of a segment from `end` on with the trailer.
    pub(super) fn reset_trailer(&self, end: LogOffset) -> Result<(), StorageError> {
        let (start, length) = (u64::from(end.byte), compute_length_with_trailer(end));
        let segment = self.open_for_writing(end.segment)?;
        // A truncation within a page needs space on a copy-on-write file system.
        if !segment.is_durable(start, &vec![0; (length - start) as usize])? {
            file::remove_file(&self.tiers.get_path(MARKER_NAME))?;
            segment.truncate(start)?;
        }
        if segment.get_length()? != length {
            segment.truncate(length)?;
        }
        segment.sync()?;
        // The appender repeats it before its first write.
        ignore_full_disk(self.create_trailer_marker())
    }

    /// The last segment must have its trailer.
    pub(super) fn create_trailer_marker(&self) -> Result<(), StorageError> {
        let path = self.tiers.get_path(MARKER_NAME);
        if !file::is_present(&path)? {
            File::create(&path).context("create", &path)?;
            file::sync_parent(&path)?;
        }
        Ok(())
    }

    /// Describes the truncation if the segment whose valid records end at `log_end` lacks its trailer.
    pub fn find_missing_trailer(&self, log_end: LogOffset) -> Result<Option<String>, StorageError> {
        let length = self.tiers.find_local_bytes(FileId::Segment(log_end.segment))?;
        let has_marker = file::is_present(&self.tiers.get_path(MARKER_NAME))?;
        let Some(length) = length.filter(|_| has_marker) else { return Ok(None) };
        let bytes = self.read(log_end, RECORD_HEADER_BYTES)?;
        let header = RecordHeader::parse(self.log_id, log_end, &bytes);
        let written_end = header.map_or(log_end, |header| header.extent.get_end());
        let min_length = u64::from(written_end.byte) + RECORD_HEADER_BYTES as u64;
        Ok((length < min_length).then(|| {
            let path = self.get_path(log_end.segment);
            format!("{} has {length} bytes, expected at least {min_length}", path.display())
        }))
    }
}
