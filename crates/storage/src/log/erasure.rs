//! Zeroes the records that another continuation of the log has left in a segment, and unreadable
//! preallocated pages.

use std::ops::Range;

use super::{Log, LogOffset};
use crate::StorageError;
use crate::file::align_up;

/// Appends pause for one step at a time.
const STEP_BYTES: usize = 1 << 20;

impl Log {
    /// Zeroes `offsets`, as far as they are in the file of their first segment.
    pub fn erase_bytes(&self, offsets: Range<LogOffset>) -> Result<(), StorageError> {
        self.erase_in_steps(offsets, false)
    }

    /// Zeroes the bytes of segment `index` that follow the end of the log, and no concurrent append.
    pub fn erase_bytes_after_end(&self, index: u32) -> Result<(), StorageError> {
        self.erase_in_steps(
            LogOffset::from_segment(index)..LogOffset::from_segment(index + 1),
            true,
        )
    }

    /// Zeroes the unreadable pages of segment `index` that are wholly after the end of the log, so that the
    /// disk remaps them. Returns whether there was one.
    pub fn erase_unreadable_pages(&self, index: u32) -> Result<bool, StorageError> {
        let start = self.get_durable_end().max(LogOffset::from_segment(index));
        let mut start = LogOffset { byte: align_up(start.byte.into()) as u32, ..start };
        let (disk, mut has_erased) = (&self.segments.tiers.disk, false);
        while start.segment == index {
            let initial_count = disk.get_unreadable_page_count();
            let end = start.advance(self.segments.read(start, STEP_BYTES)?.len());
            if end == start {
                break;
            }
            if disk.get_unreadable_page_count() > initial_count {
                self.erase_in_steps(start..end, true)?;
                has_erased = true;
            }
            start = end;
        }
        Ok(has_erased)
    }

    fn erase_in_steps(
        &self,
        Range { mut start, end }: Range<LogOffset>,
        skips_durable_bytes: bool,
    ) -> Result<(), StorageError> {
        let end = end.min(LogOffset { byte: u32::MAX, ..start });
        loop {
            let mut appender = self.appender.lock();
            if skips_durable_bytes {
                start = start.max(appender.get_durable_end());
            }
            if start >= end {
                return Ok(());
            }
            let bytes =
                self.segments.read(start, STEP_BYTES.min((end.byte - start.byte) as usize))?;
            if bytes.is_empty() {
                return Ok(());
            }
            if bytes.iter().any(|byte| *byte != 0) {
                appender.overwrite_bytes(start, &vec![0; bytes.len()])?;
            }
            start = start.advance(bytes.len());
        }
    }
}
