//! The local record of which files are in the archive. Its size does not grow with their number.

use std::ops::Range;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_types::LedgerId;

use crate::file_id::{FileId, get_file_pages, split_by_file};
use crate::index::TableId;
use crate::log::LogId;
use crate::{StorageError, file};

const MANIFEST_MAGIC: [u8; 8] = *b"NUVALARC";
/// Two copies, because no archived byte can be authenticated without the secret.
const MANIFEST_PATHS: [&str; 2] = ["archive.manifest", "log/archive.manifest"];

/// Files whose numbers are consecutive. The numbers of a table's file are those of its pages.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
enum Series {
    Segments,
    Table(TableId),
    Snapshots,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct FileSet {
    /// Sorted. Ranges of one series neither overlap nor touch.
    ranges: Vec<(Series, Range<u64>)>,
}

fn get_numbers(file: FileId) -> (Series, Range<u64>) {
    let get_range = |index: u32| index.into()..u64::from(index) + 1;
    match file {
        FileId::Segment(index) => (Series::Segments, get_range(index)),
        FileId::Table { id, first_page } => (Series::Table(id), get_file_pages(first_page)),
        FileId::Snapshot(index) => (Series::Snapshots, get_range(index)),
    }
}

impl FileSet {
    pub fn contains(&self, file: FileId) -> bool {
        let (series, numbers) = get_numbers(file);
        let index = (self.ranges)
            .partition_point(|(other, range)| (*other, range.end) <= (series, numbers.start));
        let found = self.ranges.get(index);
        found.is_some_and(|(other, range)| *other == series && range.start <= numbers.start)
    }

    pub fn insert(&mut self, file: FileId) {
        self.ranges.push(get_numbers(file));
        self.ranges.sort_by_key(|(series, range)| (*series, range.start));
        self.ranges.dedup_by(|next, previous| {
            let is_merged = next.0 == previous.0 && next.1.start <= previous.1.end;
            if is_merged {
                previous.1.end = previous.1.end.max(next.1.end);
            }
            is_merged
        });
    }

    /// In ascending order.
    pub fn iter_files(&self) -> impl Iterator<Item = FileId> + '_ {
        self.ranges.iter().flat_map(|(series, range)| -> Box<dyn Iterator<Item = FileId>> {
            let range = range.clone();
            match *series {
                Series::Segments => Box::new(range.map(|index| FileId::Segment(index as u32))),
                Series::Snapshots => Box::new(range.map(|index| FileId::Snapshot(index as u32))),
                Series::Table(id) => {
                    Box::new(split_by_file(range).map(move |it| FileId::from_page(id, it.start)))
                }
            }
        })
    }

    /// The index that follows the highest segment.
    pub fn get_segment_end(&self) -> u32 {
        let last = self.ranges.iter().rfind(|(series, _)| *series == Series::Segments);
        last.map_or(0, |(_, range)| range.end.try_into().unwrap_or(u32::MAX))
    }
}

impl FromIterator<FileId> for FileSet {
    fn from_iter<Files: IntoIterator<Item = FileId>>(files: Files) -> Self {
        let mut set = Self::default();
        files.into_iter().for_each(|file| set.insert(file));
        set
    }
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Manifest {
    pub ledger_id: LedgerId,
    pub log_id: LogId,
    /// Lets the readers of a data directory find the archive without the node's settings.
    pub url: String,
    /// The prefix of this log's objects, below the URL.
    pub copy_name: String,
    pub tag_secret: [u8; 32],
    pub files: FileSet,
    pub archived_bytes: u64,
    /// The row of each epoch's first block, in the index from which the table files came.
    pub first_block_rows: Vec<u64>,
}

impl Manifest {
    /// Returns `None` if the directory has never had an archive.
    pub fn read(data_directory: &Path) -> Result<Option<Self>, StorageError> {
        let mut result = Ok(None);
        for path in MANIFEST_PATHS.map(|name| data_directory.join(name)) {
            let bytes = match file::read_envelope_file(&path) {
                Err(_) if !path.exists() => continue,
                bytes => bytes?,
            };
            match file::decode_envelope(MANIFEST_MAGIC, &bytes, &path)? {
                None => result = Err(StorageError::DamagedManifest(path)),
                manifest => return Ok(manifest),
            }
        }
        result
    }

    /// Archived block rows are valid for a rebuilt index only if both end each epoch at one block.
    pub fn check_block_rows(&self, first_block_rows: &[u64]) -> Result<(), StorageError> {
        match self.first_block_rows.iter().zip(first_block_rows).position(|(old, new)| old != new) {
            None => Ok(()),
            Some(epoch) => Err(StorageError::UnusableArchive(format!(
                "the archived index starts epoch {epoch} at another block than the log"
            ))),
        }
    }

    pub fn write(&self, data_directory: &Path) -> Result<(), StorageError> {
        let bytes = file::encode_envelope(MANIFEST_MAGIC, self);
        (MANIFEST_PATHS.iter())
            .try_for_each(|name| file::write_atomically(&data_directory.join(name), &bytes))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    fn build_file(number: u32) -> FileId {
        match number % 3 {
            0 => FileId::Segment(number / 3),
            1 => FileId::from_page(TableId::Blocks, u64::from(number) * 300),
            _ => FileId::Snapshot(number / 3),
        }
    }

    proptest! {
        #[test]
        fn a_file_set_equals_a_plain_set(numbers in prop::collection::vec(0..60u32, 0..60)) {
            let expected: BTreeSet<_> = numbers.iter().copied().map(build_file).collect();
            let set: FileSet = numbers.into_iter().map(build_file).collect();
            prop_assert!(set.iter_files().eq(expected.iter().copied()));
            for file in (0..60).map(build_file) {
                prop_assert_eq!(set.contains(file), expected.contains(&file));
            }
        }
    }

    #[test]
    fn consecutive_files_take_one_range() {
        let set: FileSet = (0..1000).map(FileId::Segment).collect();
        assert_eq!((set.ranges.len(), set.get_segment_end()), (1, 1000));
    }
}
