//! The log of a data directory, whose node may be running, or of an archive.

use std::path::{Path, PathBuf};

use nuvale_storage::{LogItem, LogOffset, LogReader, RawRecord, RecordKind, StorageError};
use nuvale_types::encoding::decode;
use nuvale_types::{Digest, LedgerId};

use super::{Content, Item, Items};
use crate::throttle::LengthProbe;
use crate::{AuditCheckpoint, AuditError};

#[derive(Clone)]
pub struct DirectorySource {
    pub(crate) path: PathBuf,
    log: LogReader,
    pub(crate) is_archive: bool,
    /// Continues `log`, if the node has joined from a snapshot.
    joined: Option<Box<Self>>,
}

impl DirectorySource {
    pub fn open(data_directory: &Path, ledger_id: LedgerId) -> Result<Self, StorageError> {
        Self::from_logs(data_directory.to_owned(), &LogReader::open_all(data_directory)?, ledger_id)
    }

    /// One source for each node's log in the archive at `url`.
    pub fn open_archive(url: &str, ledger_id: LedgerId) -> Result<Vec<Self>, StorageError> {
        let logs = LogReader::open_archived_copies(url)?.into_iter();
        logs.map(|(url, logs)| {
            Ok(Self { is_archive: true, ..Self::from_logs(url.into(), &logs, ledger_id)? })
        })
        .collect()
    }

    fn from_logs(
        path: PathBuf,
        logs: &[LogReader],
        ledger_id: LedgerId,
    ) -> Result<Self, StorageError> {
        let (log, later) = logs.split_first().expect("a copy has a log");
        let joined = (!later.is_empty()).then(|| Self::from_logs(path.clone(), later, ledger_id));
        let (log, joined) = (log.clone(), joined.transpose()?.map(Box::new));
        match log.ledger_id() {
            actual if actual == ledger_id => Ok(Self { path, log, is_archive: false, joined }),
            actual => Err(StorageError::WrongLedger { path, actual, expected: ledger_id }),
        }
    }

    /// This part of the log, and then each later one.
    fn iter_parts(&self) -> impl Iterator<Item = &Self> {
        std::iter::successors(Some(self), |source| source.joined.as_deref())
    }

    fn get_last_log(&self) -> &LogReader {
        &self.iter_parts().last().unwrap_or(self).log
    }

    pub(super) fn get_name(&self) -> String {
        self.path.display().to_string()
    }

    pub(super) fn get_log_id(&self) -> u64 {
        self.log.log_id()
    }

    /// Sums the segments from the one that is being written now, which has at most one after it.
    pub(super) fn build_length_probe(&self) -> Result<LengthProbe, AuditError> {
        let log = self.get_last_log().clone();
        let first = log.get_segment_range()?.end.saturating_sub(2);
        Ok(Box::new(move || Some((first..).map_while(|index| log.find_segment_bytes(index)).sum())))
    }

    pub(super) fn read_after(&self, start: &AuditCheckpoint) -> Result<Option<Items>, AuditError> {
        let Some(certificate) = start.state.certificate() else {
            return self.read_from(LogOffset::START).map(Some);
        };
        let digest = certificate.committed_block().digest;
        let hint = start.block_offsets.get(&self.log.log_id()).map_or(LogOffset::START, |it| *it);
        let parts: Vec<_> = self.iter_parts().collect();
        // The hint precedes the block if another copy was longer at the time.
        for (start, end) in [(hint, None), (LogOffset::START, Some(hint))] {
            for source in parts.iter().rev() {
                if let Some(offset) = source.find_block(digest, start, end)? {
                    // A block follows its parent in the log, so no descendant precedes this offset.
                    return source.read_from(offset).map(Some);
                }
            }
        }
        Ok(None)
    }

    /// Whether this is an archive whose last segment has only blocks before the last one of `start`.
    pub(crate) fn is_archive_before(&self, start: &AuditCheckpoint) -> Result<bool, StorageError> {
        if !self.is_archive {
            return Ok(false);
        }
        let (log, mut last_slot) = (self.get_last_log(), None);
        for item in log.scan_segment(log.get_segment_range()?.end.saturating_sub(1)).into_headers()
        {
            let (_, header) = item?;
            last_slot = last_slot.max(Some((header.epoch, header.height)));
        }
        let certificate = start.state.certificate();
        let slot = certificate.map(|it| (it.header.epoch, it.committed_block().height));
        Ok(last_slot.is_some() && last_slot < slot)
    }

    /// Searches from `start` to `end`, and hashes only headers.
    fn find_block(
        &self,
        digest: Digest,
        start: LogOffset,
        end: Option<LogOffset>,
    ) -> Result<Option<LogOffset>, StorageError> {
        for item in self.log.scan_existing_segments(start)?.into_headers() {
            let (offset, header) = item?;
            if end.is_some_and(|end| offset >= end) {
                break;
            }
            if header.compute_digest() == digest {
                return Ok(Some(offset));
            }
        }
        Ok(None)
    }

    fn read_from(&self, start: LogOffset) -> Result<Items, AuditError> {
        let log = self.log.clone();
        let segment_end = log.get_segment_range()?.end;
        let absent_segments = [log.list_missing_segments()?, vec![segment_end]].concat();
        let lacks_continuation = move |record: &RawRecord| {
            let end = record.extent.get_end();
            end.is_history_end()
                || (record.kind == RecordKind::Seal && absent_segments.contains(&(end.segment + 1)))
        };
        let segment_count = f64::from(segment_end.max(1));
        let segment_bytes = log.get_total_bytes()?.max(1) as f64 / segment_count;
        let convert_item = move |item| {
            let (offset, content) = match item {
                LogItem::Record(record) if lacks_continuation(&record) => {
                    (record.extent.offset, Content::MissingContinuation)
                }
                LogItem::Record(record) => (record.extent.offset, decode_record(record)?),
                LogItem::Damage(damage) => {
                    (damage.start, Content::Damage(damage, log.read_damaged_block(&damage)))
                }
                LogItem::TornTail(offset) => (offset, Content::TornTail),
            };
            let within_segment = (f64::from(offset.byte) / segment_bytes).min(1.0);
            let fraction = (f64::from(offset.segment) + within_segment) / segment_count;
            Some(Item { content, offset: Some(offset), sender: None, fraction })
        };
        let items = self.log.scan_existing_segments(start)?;
        let items = items
            .filter_map(move |item| item.map(&convert_item).map_err(AuditError::from).transpose());
        let later = self.joined.as_ref().map(|joined| joined.read_from(LogOffset::START));
        Ok(Box::new(items.chain(later.transpose()?.into_iter().flatten())))
    }
}

/// Returns `None` for a record that is no part of the ledger.
fn decode_record(record: RawRecord) -> Option<Content> {
    let content = match record.kind {
        RecordKind::Block => Ok(Content::EncodedBlock(record.body)),
        RecordKind::Certificate => decode(&record.body).map(Content::Certificate),
        RecordKind::LastVote | RecordKind::Padding | RecordKind::Seal => return None,
    };
    Some(content.unwrap_or_else(Content::Malformed))
}
