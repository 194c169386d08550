//! Sequential reading of a log, which tells a torn last write from damage (R5).

use std::fmt;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use nuvale_types::{Header, LedgerId};

use super::record::{RECORD_HEADER_BYTES, RecordHeader};
use super::{DamagedBlock, LogOffset, RawRecord, RecordKind, SegmentDirectory, StoredBlock};
use crate::archive::{Archive, CHUNK_BYTES, Manifest, SequentialReader};
use crate::disk::Disk;
use crate::file_id::FileId;
use crate::layout::LogPart;
use crate::tiers::{Tier, Tiers};
use crate::{StorageError, StorageOptions};

const DEFAULT_READ_BYTES: usize = 4 << 20;

/// Reads a log in both tiers without locking or changing it. The node may be running.
#[derive(Clone, Debug)]
pub struct LogReader {
    segments: SegmentDirectory,
}

impl LogReader {
    /// Opens the part that starts at genesis. [`LogReader::open_all`] opens the whole log.
    pub fn open(data_directory: &Path) -> Result<Self, StorageError> {
        Self::open_part(data_directory, LogPart::First, &[])
    }

    pub(crate) fn open_part(
        data_directory: &Path,
        part: LogPart,
        archive_urls: &[String],
    ) -> Result<Self, StorageError> {
        let disk = Disk::new(&StorageOptions::default());
        let manifest = Manifest::read(data_directory, part)?;
        let archive =
            manifest.as_ref().map(|it| Archive::open_moved(it, archive_urls)).transpose()?;
        let tiers = Tiers::new(Some(data_directory), disk, archive).with_part(part);
        let tiers = tiers.into_shared(manifest.as_ref());
        let segments = SegmentDirectory::open_existing(tiers, manifest.as_ref())?;
        Ok(Self { segments: segments.ok_or_else(|| StorageError::NoLog(data_directory.into()))? })
    }

    /// Opens each node's log in the archive at `url`, and returns it with its own URL. Records are
    /// checked against their checksums only, which whoever can write to the archive can recompute.
    pub fn open_archive(url: &str) -> Result<Vec<(String, Self)>, StorageError> {
        let disk = Disk::new(&StorageOptions::default());
        let open_copy = |archive: Arc<Archive>| {
            let (url, tiers) = (archive.get_url(), Tiers::new(None, disk.clone(), Some(archive)));
            match SegmentDirectory::open_existing(tiers, None)? {
                Some(segments) => Ok((url, Self { segments })),
                None => Err(StorageError::NoLog(url.into())),
            }
        };
        Archive::discover_copies(url)?.into_iter().map(open_copy).collect()
    }

    /// Of a log from [`LogReader::open_archive`], the segments below `segment_end`.
    pub(crate) fn truncate_archived(&self, segment_end: u32) -> Self {
        let Tiers { disk, archive, .. } = &*self.segments.tiers;
        let archive = archive.as_ref().map(|archive| archive.truncate_segments(segment_end));
        let mut truncated = self.clone();
        truncated.segments.tiers = Tiers::new(None, disk.clone(), archive).into();
        truncated
    }

    pub fn ledger_id(&self) -> LedgerId {
        self.segments.ledger_id
    }

    /// Identifies this node's log and its copies. An offset is valid only for one log ID.
    pub fn log_id(&self) -> u64 {
        self.segments.log_id.0
    }

    /// From 0 up to and including the highest segment. A segment in between may be missing.
    pub fn get_segment_range(&self) -> Result<Range<u32>, StorageError> {
        let end = self.segments.list_segments()?.last().map_or(0, |last| last.saturating_add(1));
        Ok(0..end.max(self.segments.tiers.get_archived_files().get_segment_end()))
    }

    /// How far the log was durable when its node last wrote `log.end`, if the copy has that file.
    pub fn find_recorded_end(&self) -> Result<Option<LogOffset>, StorageError> {
        if !self.segments.tiers.has_data_directory() {
            return Ok(None);
        }
        let end = super::read_end_file(&self.segments.tiers)?;
        Ok(end.filter(|end| end.log_id == self.segments.log_id).map(|end| end.offset))
    }

    /// The segments below the end of [`LogReader::get_segment_range`] that are in neither tier.
    pub fn list_missing_segments(&self) -> Result<Vec<u32>, StorageError> {
        let (range, local) = (self.get_segment_range()?, self.segments.list_segments()?);
        let (tiers, mut missing) = (&self.segments.tiers, Vec::new());
        for index in range.filter(|index| local.binary_search(index).is_err()) {
            let file = FileId::Segment(index);
            if tiers.find_archive(file).is_none()
                && matches!(tiers.locate_file(file)?, Tier::Missing)
            {
                missing.push(index);
            }
        }
        Ok(missing)
    }

    /// The total length of the local segment files, with preallocated space.
    pub fn get_total_bytes(&self) -> Result<u64, StorageError> {
        let indexes = self.segments.list_segments()?.into_iter();
        Ok(indexes.filter_map(|index| self.find_segment_bytes(index)).sum())
    }

    /// The length of one local segment file, with preallocated space, for estimates of progress.
    pub fn find_segment_bytes(&self, index: u32) -> Option<u64> {
        self.segments.tiers.find_local_bytes(FileId::Segment(index)).ok()?
    }

    /// Scans to the end of the log from `start`: [`LogOffset::START`], the offset of a record, or
    /// a saved [`LogScanner::offset`].
    pub fn scan(&self, start: LogOffset) -> LogScanner {
        LogScanner::new(self.segments.clone(), start)
    }

    /// Like [`LogReader::scan`], and ends with the segments that exist now, even if the node runs.
    pub fn scan_existing_segments(&self, start: LogOffset) -> Result<LogScanner, StorageError> {
        Ok(self.scan(start).stop_at(LogOffset::from_segment(self.get_segment_range()?.end)))
    }

    /// Decodes the first record within `damage` despite its checksum, to locate the damage.
    pub fn read_damaged_block(&self, damage: &Damage) -> Option<DamagedBlock> {
        DamagedBlock::read(&self.segments, damage.start)
    }

    /// Scans one segment. Several segments can be scanned in parallel.
    pub fn scan_segment(&self, index: u32) -> LogScanner {
        let end = LogOffset::from_segment(index.saturating_add(1));
        self.scan(LogOffset::from_segment(index)).stop_at(end)
    }
}

#[derive(Clone, Debug)]
pub enum LogItem {
    Record(RawRecord),
    /// The scan continues after it.
    Damage(Damage),
    /// The last write is incomplete from this offset on. It is the last item.
    TornTail(LogOffset),
}

impl LogItem {
    /// The offset and the header of a well-formed block record.
    pub fn decode_header(self) -> Option<(LogOffset, Header)> {
        let Self::Record(RawRecord { kind: RecordKind::Block, extent, body, .. }) = self else {
            return None;
        };
        Some((extent.offset, StoredBlock::decode(body).ok()?.block.header))
    }
}

/// Bytes that had been durable and are now invalid.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Damage {
    /// Its byte is 0 if the damage is in the segment header.
    pub start: LogOffset,
    /// The next valid byte, or `None` if the rest of the segment is invalid.
    pub end: Option<u32>,
    pub cause: DamageCause,
}

impl fmt::Display for Damage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "the log is damaged at {}: {}", self.start, self.cause)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DamageCause {
    #[error("a record is missing or has an invalid checksum")]
    InvalidRecord,
    #[error("the segment file is missing")]
    MissingSegment,
    #[error("the segment header has an invalid checksum")]
    InvalidSegmentHeader,
    #[error("the segment belongs to another ledger or node")]
    ForeignSegment,
    #[error("the file holds segment {actual_index}")]
    MisplacedSegment { actual_index: u32 },
}

/// Yields the items of a log in order. It ends after an error.
pub struct LogScanner {
    window: Window,
    offset: LogOffset,
    stop_offset: Option<LogOffset>,
    /// Everything below it is known to have been durable.
    durable_end: LogOffset,
    /// Whether the header of the current segment is valid, once it has been checked.
    is_header_valid: Option<bool>,
    is_finished: bool,
}

impl LogScanner {
    pub(crate) fn new(segments: SegmentDirectory, offset: LogOffset) -> Self {
        Self {
            window: Window::new(segments, DEFAULT_READ_BYTES),
            offset,
            stop_offset: None,
            durable_end: LogOffset::START,
            is_header_valid: None,
            is_finished: false,
        }
    }

    pub(crate) fn stop_at(self, end: LogOffset) -> Self {
        Self { stop_offset: Some(end), ..self }
    }

    pub(crate) fn with_durable_end(self, durable_end: LogOffset) -> Self {
        Self { durable_end, ..self }
    }

    pub(crate) fn with_read_bytes(mut self, read_bytes: usize) -> Self {
        self.window.read_bytes = read_bytes;
        self
    }

    /// The caller has read `bytes` at the scan's offset, together with an intact record of that segment.
    pub(crate) fn with_first_bytes(mut self, bytes: Bytes) -> Self {
        (self.window.start, self.window.bytes) = (self.offset, bytes);
        Self { is_header_valid: Some(true), ..self }
    }

    /// Yields [`LogItem::decode_header`] of each block.
    pub fn into_headers(self) -> impl Iterator<Item = Result<(LogOffset, Header), StorageError>> {
        self.filter_map(|item| item.map(LogItem::decode_header).transpose())
    }

    /// Where the next item starts. After the last item, where the log ends.
    pub fn offset(&self) -> LogOffset {
        self.offset
    }

    fn read_item(&mut self) -> Result<Option<LogItem>, StorageError> {
        if self.stop_offset.is_some_and(|end| self.offset >= end) {
            return Ok(None);
        }
        if self.is_header_valid.is_none() {
            let cause = self.window.segments.check_header(self.offset.segment)?;
            if cause == Some(DamageCause::MissingSegment)
                && self.offset >= self.durable_end
                && !self.has_later_records()?
            {
                return Ok(None);
            }
            self.is_header_valid = Some(cause.is_none());
            if let Some(cause) = cause {
                let start = LogOffset { byte: 0, ..self.offset };
                let end = Some(LogOffset::START.byte);
                return Ok(Some(LogItem::Damage(Damage { start, end, cause })));
            }
        }
        match self.window.read_record(self.offset)? {
            Some(record) => Ok(Some(self.accept_record(record))),
            None => self.classify_invalid_bytes(),
        }
    }

    fn accept_record(&mut self, record: RawRecord) -> LogItem {
        self.move_to((record.kind != RecordKind::Seal).then(|| record.extent.get_end().byte));
        LogItem::Record(record)
    }

    /// Moves to `byte` of this segment, or else to the next segment.
    fn move_to(&mut self, byte: Option<u32>) {
        match byte {
            Some(byte) => self.offset.byte = byte,
            None => {
                self.offset = LogOffset::from_segment(self.offset.segment + 1);
                self.is_header_valid = None;
            }
        }
    }

    /// A write starts only after the one before it is durable. So invalid bytes are damage exactly
    /// if a later write exists, and otherwise the end of the log. An unreadable page may hide one.
    fn classify_invalid_bytes(&mut self) -> Result<Option<LogItem>, StorageError> {
        let start = self.offset;
        self.window.has_skipped_nonzero_bytes = false;
        self.window.clear();
        let disk = self.window.segments.tiers.disk.clone();
        let unreadable_count = disk.get_unreadable_page_count();
        let next_record = self.window.find_record(start)?;
        let end = next_record.as_ref().map(|record| record.extent.offset.byte);
        let is_damage = start < self.durable_end
            || self.is_header_valid == Some(false)
            || self.has_later_write(next_record)?
            || self.has_later_records()?
            || disk.get_unreadable_page_count() > unreadable_count;
        if !is_damage {
            self.is_finished = true;
            let is_torn = end.is_some() || self.window.has_skipped_nonzero_bytes;
            return Ok(is_torn.then_some(LogItem::TornTail(start)));
        }
        // A running node may have written both since `start` was read.
        self.window.clear();
        if let Some(record) = self.window.read_record(start)? {
            return Ok(Some(self.accept_record(record)));
        }
        self.move_to(end);
        Ok(Some(LogItem::Damage(Damage { start, end, cause: DamageCause::InvalidRecord })))
    }

    /// Whether `next_record` or a record after it was written after the bytes at the offset.
    fn has_later_write(
        &mut self,
        mut next_record: Option<RawRecord>,
    ) -> Result<bool, StorageError> {
        while let Some(record) = next_record {
            if record.write_start > self.offset.byte {
                return Ok(true);
            }
            next_record = self.window.find_record(record.extent.get_end())?;
        }
        Ok(false)
    }

    /// Whether a later segment is more than a valid header and preallocated space. That was so
    /// for each segment that is archived.
    fn has_later_records(&self) -> Result<bool, StorageError> {
        let segments = &self.window.segments;
        if self.offset.segment < segments.tiers.get_archived_files().get_segment_end() {
            return Ok(true);
        }
        // Only the replay of a start is unbounded. An audit must notice a gap of any length.
        let first = if self.stop_offset.is_none() { self.offset.segment } else { 0 };
        for index in segments.list_segments_from(first)? {
            let mut window = Window::new(segments.clone(), self.window.read_bytes);
            if index > self.offset.segment
                && (segments.check_header(index)?.is_some()
                    || window.find_record(LogOffset::from_segment(index))?.is_some())
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

impl Iterator for LogScanner {
    type Item = Result<LogItem, StorageError>;

    fn next(&mut self) -> Option<Self::Item> {
        if self.is_finished {
            return None;
        }
        let item = self.read_item().transpose();
        self.is_finished |= !matches!(item, Some(Ok(_)));
        item
    }
}

/// The bytes of the last read.
struct Window {
    segments: SegmentDirectory,
    read_bytes: usize,
    start: LogOffset,
    bytes: Bytes,
    has_skipped_nonzero_bytes: bool,
    /// Of the last archived segment that was read.
    archived: Option<SequentialReader>,
}

impl Window {
    fn new(segments: SegmentDirectory, read_bytes: usize) -> Self {
        let (start, bytes) = (LogOffset::START, Bytes::new());
        Self {
            segments,
            read_bytes,
            start,
            bytes,
            has_skipped_nonzero_bytes: false,
            archived: None,
        }
    }

    fn clear(&mut self) {
        self.bytes = Bytes::new();
    }

    /// The bytes from `offset` on: at least `length`, unless the segment ends first.
    fn read(&mut self, offset: LogOffset, length: usize) -> Result<Bytes, StorageError> {
        if offset.segment == self.start.segment
            && let Some(skipped) = offset.byte.checked_sub(self.start.byte)
            && skipped as usize + length <= self.bytes.len()
        {
            return Ok(self.bytes.slice(skipped as usize..));
        }
        let file = FileId::Segment(offset.segment);
        self.archived.take_if(|reader| reader.file != file);
        self.bytes = match self.segments.tiers.locate_file(file)? {
            Tier::Archived(archive) if self.read_bytes > CHUNK_BYTES => {
                let open = || SequentialReader::new(archive.clone(), file, self.read_bytes);
                self.archived.get_or_insert_with(open).read(offset.byte.into(), length)?
            }
            // A short scan of the archive uses its cache, and requests nothing ahead.
            _ => self.segments.read(offset, length.max(self.read_bytes))?,
        };
        self.start = offset;
        Ok(self.bytes.clone())
    }

    fn read_record(&mut self, offset: LogOffset) -> Result<Option<RawRecord>, StorageError> {
        let log_id = self.segments.log_id;
        let bytes = self.read(offset, RECORD_HEADER_BYTES)?;
        let Some(header) = RecordHeader::parse(log_id, offset, &bytes) else { return Ok(None) };
        Ok(RawRecord::parse(log_id, offset, &self.read(offset, header.extent.length as usize)?))
    }

    /// The first valid record of the segment at or after `offset`.
    fn find_record(&mut self, mut offset: LogOffset) -> Result<Option<RawRecord>, StorageError> {
        loop {
            let bytes = self.read(offset, RECORD_HEADER_BYTES)?;
            // Unlike `any`, this fold is vectorized, and preallocated space is long.
            let is_nonzero = bytes.iter().fold(0, |all, byte| all | byte) != 0;
            self.has_skipped_nonzero_bytes |= is_nonzero;
            let candidate_count = bytes.len().saturating_sub(RECORD_HEADER_BYTES - 1);
            if candidate_count == 0 {
                return Ok(None);
            }
            for index in 0..if is_nonzero { candidate_count } else { 0 } {
                let candidate = offset.advance(index);
                if RecordHeader::parse(self.segments.log_id, candidate, &bytes[index..]).is_some()
                    && let Some(record) = self.read_record(candidate)?
                {
                    return Ok(Some(record));
                }
            }
            offset = offset.advance(candidate_count);
        }
    }
}
