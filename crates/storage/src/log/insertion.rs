//! R5: inserts records into a segment that has no damaged bytes for them. Later segments keep their offsets.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;

use super::trailer::compute_length_with_trailer;
use super::{
    LogItem, LogOffset, LogScanner, RecordContent, RecordKind, SegmentDirectory, read_end_file,
    write_end_file,
};
use crate::StorageError;
use crate::error::IoContext;
use crate::temporary_path::TemporaryPath;

/// Writes the replacement of a segment.
pub(crate) struct SegmentCopy<'copy> {
    segments: &'copy SegmentDirectory,
    path: &'copy Path,
    file: BufWriter<File>,
    end: LogOffset,
}

impl SegmentCopy<'_> {
    /// `encode` appends the bytes for the given offset.
    pub fn push_bytes(
        &mut self,
        encode: impl FnOnce(LogOffset, &mut Vec<u8>) -> Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        let mut bytes = Vec::new();
        encode(self.end, &mut bytes)?;
        self.end = self.end.advance(bytes.len());
        self.file.write_all(&bytes).context("write", self.path)
    }

    pub fn push_record(&mut self, content: &RecordContent) -> Result<(), StorageError> {
        let log_id = self.segments.log_id;
        self.push_bytes(|offset, bytes| {
            content.encode(log_id, offset, offset.byte, bytes);
            Ok(())
        })
    }

    fn push_zeros(&mut self, length: usize) -> Result<(), StorageError> {
        self.push_bytes(|_, bytes| {
            bytes.resize(length, 0);
            Ok(())
        })
    }

    /// Appends the records of one segment from `start` on. Zeros replace damaged bytes, so they stay damage.
    fn copy_records(&mut self, start: LogOffset) -> Result<(), StorageError> {
        let (segments, mut copied_end) = (self.segments, start);
        let scanner = LogScanner::new(segments.clone(), start);
        for item in scanner.stop_at(LogOffset::from_segment(start.segment + 1)) {
            let record = match item? {
                LogItem::Record(record) => record,
                LogItem::Damage(damage) if damage.start.byte > 0 => {
                    segments.save_damaged_bytes(damage.start, damage.end)?;
                    continue;
                }
                LogItem::Damage(_) | LogItem::TornTail(_) => continue,
            };
            let extent = record.extent;
            let content = match (record.kind, record.decode()) {
                (_, Ok(Some(record))) => RecordContent::Record(record),
                (RecordKind::Seal, _) => RecordContent::Seal,
                (_, Ok(None)) => RecordContent::Padding { body_bytes: record.body.len() },
                (_, Err(_)) => {
                    segments.save_damaged_bytes(extent.offset, Some(extent.get_end().byte))?;
                    continue;
                }
            };
            self.push_zeros((extent.offset.byte - copied_end.byte) as usize)?;
            self.push_record(&content)?;
            copied_end = extent.get_end();
        }
        Ok(())
    }
}

impl SegmentDirectory {
    /// Atomically replaces the segment of `offset` with one that has the records of `push_records` there. The log
    /// must be read-only, and no index may locate a record of that segment from `offset` on.
    pub fn insert_records(
        &self,
        offset: LogOffset,
        push_records: impl FnOnce(&mut SegmentCopy<'_>) -> Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        self.keep_unreadable_file(offset.segment)?;
        let target = self.get_path(offset.segment);
        let reservation = TemporaryPath::reserve(&target);
        let (path, start) = (reservation.path(), LogOffset { byte: 0, ..offset });
        let file = BufWriter::new(File::create(path).context("create", path)?);
        let mut copy = SegmentCopy { segments: self, path, file, end: start };
        copy.push_bytes(|_, bytes| {
            bytes.extend_from_slice(&self.read(start, offset.byte as usize)?);
            bytes.resize(offset.byte as usize, 0);
            Ok(())
        })?;
        push_records(&mut copy)?;
        let inserted_bytes = (copy.end.byte - offset.byte) as usize;
        copy.copy_records(offset)?;
        copy.push_zeros(
            (compute_length_with_trailer(copy.end) - u64::from(copy.end.byte)) as usize,
        )?;
        (copy.file.flush().and_then(|()| copy.file.get_ref().sync_data()))
            .context("write", path)?;
        nuvale_files::rename_durably(path, &target).context("rename", path)?;
        // The recorded end shows a truncation only if it moves with the records.
        match read_end_file(&self.tiers)?.filter(|it| it.log_id == self.log_id) {
            Some(end) if end.offset.segment == offset.segment && end.offset > offset => {
                write_end_file(self, end.offset.advance(inserted_bytes))
            }
            _ => Ok(()),
        }
    }
}
