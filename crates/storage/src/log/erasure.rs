//! Zeroes the records that another continuation of the log has left in a segment.

use std::ops::Range;

use super::{Log, LogOffset};
use crate::StorageError;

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
