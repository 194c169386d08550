//! Finds all parts of a log in a data directory, a backup or an archive, for a reader.

use std::path::Path;

use nuvale_types::{Header, Height};

use super::snapshot_file::{list_snapshot_paths, read_encoded_snapshot};
use crate::layout::{LogPart, get_nested_directory};
use crate::{LogItem, LogOffset, LogReader, RecordKind, StorageError, file};

pub struct OpenedLogPart {
    pub log: LogReader,
    /// Of the snapshot that a joined part continues, if a copy is intact. It is not verified.
    pub encoded_snapshot: Option<Vec<u8>>,
}

impl LogReader {
    /// Opens the parts of a data directory's log in the order of their blocks. Each may repeat the last
    /// blocks of the previous one. Fails if there is a gap between two.
    pub fn open_all(data_directory: &Path) -> Result<Vec<Self>, StorageError> {
        Self::open_all_with_archive_urls(data_directory, &[])
    }

    /// Like [`LogReader::open_all`]. If the archive has moved, it is searched at `archive_urls`.
    pub fn open_all_with_archive_urls(
        data_directory: &Path,
        archive_urls: &[String],
    ) -> Result<Vec<Self>, StorageError> {
        let parts = Self::open_all_with_snapshots(data_directory, archive_urls)?;
        let logs = Vec::from_iter(parts.into_iter().map(|part| part.log));
        for pair in logs.windows(2) {
            pair[0].is_continued_by(&pair[1])?.then_some(()).ok_or(StorageError::MissingHistory)?;
        }
        Ok(logs)
    }

    /// Like [`LogReader::open_all_with_archive_urls`], and accepts gaps.
    pub fn open_all_with_snapshots(
        data_directory: &Path,
        archive_urls: &[String],
    ) -> Result<Vec<OpenedLogPart>, StorageError> {
        let log = Self::open_part(data_directory, LogPart::First, archive_urls)?;
        let mut logs = vec![OpenedLogPart { log, encoded_snapshot: None }];
        let mut parts = LogPart::list_joined(data_directory)?;
        parts.insert(LogPart::Joined(1));
        for part in parts {
            let log = match Self::open_part(data_directory, part, archive_urls) {
                Err(StorageError::NoLog(_)) if part == LogPart::Joined(1) => Self::open_part(
                    &get_nested_directory(data_directory),
                    LogPart::First,
                    archive_urls,
                ),
                log => log,
            };
            let [path, copy_path] = list_snapshot_paths(data_directory, part);
            let has_snapshot = file::is_present(&path)? || file::is_present(&copy_path)?;
            match log {
                Err(StorageError::NoLog(_)) if has_snapshot => {
                    return Err(StorageError::MissingJoinedLog(data_directory.into()));
                }
                Err(StorageError::NoLog(_)) => {}
                log => logs.push(OpenedLogPart {
                    log: log?,
                    encoded_snapshot: read_encoded_snapshot(data_directory, part)?,
                }),
            }
        }
        Ok(logs)
    }

    pub(super) fn find_first_header(&self) -> Result<Option<Header>, StorageError> {
        Ok(self.scan(LogOffset::START).into_headers().next().transpose()?.unzip().1)
    }

    pub fn is_continued_by(&self, joined: &Self) -> Result<bool, StorageError> {
        Ok(self.find_continuation(joined)?.is_some())
    }

    /// The first block of `joined`, if this log reaches the height of its parent.
    pub(super) fn find_continuation(&self, joined: &Self) -> Result<Option<Header>, StorageError> {
        let Some(last) = self.find_last_header(self.get_segment_range()?.end)? else {
            return Ok(None);
        };
        // A start that has lost the first blocks logs them again, after a few of their descendants.
        let segment_end =
            if joined.has_lost_first_block()? { joined.get_segment_range()?.end } else { 2 };
        let start = joined.scan(LogOffset::START).stop_at(LogOffset::from_segment(segment_end));
        let mut headers = start.into_headers().map(|item| item.map(|(_, header)| header));
        headers
            .find(|first| first.as_ref().map_or(true, |it| reaches_parent(&last, it)))
            .transpose()
    }

    /// Whether a repair has replaced damage before the first block. Any later segment may repeat what it held.
    pub fn has_lost_first_block(&self) -> Result<bool, StorageError> {
        for item in self.scan_segment(0) {
            if let LogItem::Record(record) = item?
                && matches!(record.kind, RecordKind::Block | RecordKind::Padding)
            {
                return Ok(record.kind == RecordKind::Padding);
            }
        }
        Ok(false)
    }

    /// Of the segments below `segment_end`.
    pub(super) fn find_last_header(
        &self,
        segment_end: u32,
    ) -> Result<Option<Header>, StorageError> {
        let find_last = |index| self.scan_segment(index).into_headers().last();
        Ok((0..segment_end).rev().find_map(find_last).transpose()?.unzip().1)
    }
}

/// Whether a log that ends with `last` reaches the height of the parent of `first`.
pub(super) fn reaches_parent(last: &Header, first: &Header) -> bool {
    let ends_epoch = first.height == Height(1) && last.checkpoint == first.prepared.checkpoint;
    ends_epoch || (last.epoch, last.height.next()) >= (first.epoch, first.height)
}
