//! Finds all parts of a log in a data directory, a backup or an archive, for a reader.

use std::path::Path;

use nuvale_types::{Header, Height};

use super::snapshot_file::list_snapshot_paths;
use crate::layout::{JOINED_NAME_SUFFIX, LogPart, get_nested_directory};
use crate::{LogItem, LogOffset, LogReader, RecordKind, StorageError, StoredBlock};

impl LogReader {
    /// Opens the parts of a data directory's log in the order of their blocks. The second, if the node has
    /// joined, may repeat the last blocks of the first. Fails if there is a gap between them.
    pub fn open_all(data_directory: &Path) -> Result<Vec<Self>, StorageError> {
        let history = Self::open(data_directory)?;
        let joined = match Self::open_part(data_directory, LogPart::Joined) {
            Err(StorageError::NoLog(_)) => Self::open(&get_nested_directory(data_directory)),
            joined => joined,
        };
        let has_snapshot = list_snapshot_paths(data_directory).iter().any(|path| path.exists());
        let joined = match joined {
            Err(StorageError::NoLog(_)) if has_snapshot => {
                return Err(StorageError::MissingJoinedLog(data_directory.into()));
            }
            Err(StorageError::NoLog(_)) => return Ok(vec![history]),
            joined => joined?,
        };
        let is_complete = history.is_continued_by(&joined)?;
        is_complete.then(|| vec![history, joined]).ok_or(StorageError::MissingHistory)
    }

    /// Like [`LogReader::open_all`] for each copy in the archive at `url`. A copy ends at a gap.
    pub fn open_archived_copies(url: &str) -> Result<Vec<(String, Vec<Self>)>, StorageError> {
        let get_name = |url: &str| url.rsplit_once('-').unwrap_or_default().0.to_owned();
        let (mut joined, histories): (Vec<_>, Vec<_>) = (Self::open_archive(url)?.into_iter())
            .partition(|(url, _)| LogPart::from_copy_name(url) == LogPart::Joined);
        if histories.is_empty() {
            return Err(StorageError::MissingHistory);
        }
        let mut copies = Vec::new();
        for (url, history) in histories {
            let copy_count = copies.len();
            for (joined_url, log) in std::mem::take(&mut joined) {
                let is_continued = get_name(&joined_url) == get_name(&url) + JOINED_NAME_SUFFIX
                    && history.is_continued_by(&log)?;
                match is_continued {
                    true => {
                        copies.push((format!("{url} and {joined_url}"), vec![history.clone(), log]))
                    }
                    false => joined.push((joined_url, log)),
                }
            }
            if copies.len() == copy_count {
                copies.push((url, vec![history]));
            }
        }
        Ok(copies)
    }

    pub(super) fn find_first_header(&self) -> Result<Option<Header>, StorageError> {
        self.scan(LogOffset::START).find_map(decode_header).transpose()
    }

    /// Whether this log reaches the height of the parent of the first block of `joined`.
    fn is_continued_by(&self, joined: &Self) -> Result<bool, StorageError> {
        let first = joined.find_first_header()?;
        let find_last = |index| self.scan_segment(index).filter_map(decode_header).last();
        let last = self.get_segment_range()?.rev().find_map(find_last).transpose()?;
        Ok(first.zip(last).is_some_and(|(first, last)| {
            let ends_epoch =
                first.height == Height(1) && last.checkpoint == first.prepared.checkpoint;
            ends_epoch || (last.epoch, last.height.next()) >= (first.epoch, first.height)
        }))
    }
}

fn decode_header(item: Result<LogItem, StorageError>) -> Option<Result<Header, StorageError>> {
    match item {
        Ok(LogItem::Record(record)) if record.kind == RecordKind::Block => {
            StoredBlock::decode(record.body).ok().map(|stored| Ok(stored.block.header))
        }
        item => item.err().map(Err),
    }
}
