//! The local record of which files are in the archive. Its size does not grow with their number.

use std::ops::Range;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_types::LedgerId;
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;

use super::{Archive, Branch};
use crate::envelope::FileKind;
use crate::file_id::{FileId, LOG_DIRECTORY, get_file_pages, split_by_file};
use crate::index::TableId;
use crate::layout::LogPart;
use crate::log::LogId;
use crate::{StorageError, file};

const MANIFEST_FILE_KIND: FileKind = FileKind::new(b"NUVALARC", 1);
/// Two copies, because no archived byte can be authenticated without the secret.
const MANIFEST_PATHS: [&str; 2] = ["archive.manifest", "log/archive.manifest"];
/// A third copy. A backup copies names in descending order, so it copies this one after the segments.
const TRAILING_MANIFEST_PATH: &str = "log/0.manifest";

/// Files whose numbers are consecutive. The numbers of a table's file are those of its pages.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
enum Series {
    Segments,
    Table(TableId),
    Snapshots,
}

/// Files, each with the branch that holds it.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct FileSet {
    /// Sorted. Ranges of one series do not overlap, and touch only if their branches differ.
    ranges: Vec<(Series, Range<u64>, Branch)>,
}

fn get_numbers(file: FileId) -> (Series, Range<u64>) {
    let get_range = |index: u32| index.into()..u64::from(index) + 1;
    match file {
        FileId::Segment(index) => (Series::Segments, get_range(index)),
        FileId::Table { id, first_page } => (Series::Table(id), get_file_pages(first_page)),
        FileId::Snapshot(index) => (Series::Snapshots, get_range(index)),
    }
}

fn iter_range(
    (series, range, _): (Series, Range<u64>, Branch),
) -> Box<dyn Iterator<Item = FileId> + Send> {
    match series {
        Series::Segments => Box::new(range.map(|index| FileId::Segment(index as u32))),
        Series::Snapshots => Box::new(range.map(|index| FileId::Snapshot(index as u32))),
        Series::Table(id) => {
            Box::new(split_by_file(range).map(move |it| FileId::from_page(id, it.start)))
        }
    }
}

impl FileSet {
    /// Each of `last_files`, which are of different series, and the files that precede it.
    pub fn from_last_files(last_files: impl IntoIterator<Item = FileId>) -> Self {
        let numbers = last_files.into_iter().map(get_numbers);
        let mut ranges =
            Vec::from_iter(numbers.map(|(series, last)| (series, 0..last.end, Branch::ROOT)));
        ranges.sort_by_key(|(series, ..)| *series);
        Self { ranges }
    }

    pub fn is_empty(&self) -> bool {
        self.ranges.is_empty()
    }

    pub fn contains(&self, file: FileId) -> bool {
        self.find_branch(file).is_some()
    }

    pub fn find_branch(&self, file: FileId) -> Option<Branch> {
        let (series, numbers) = get_numbers(file);
        let index = (self.ranges)
            .partition_point(|(other, range, _)| (*other, range.end) <= (series, numbers.start));
        let (other, range, branch) = self.ranges.get(index)?;
        (*other == series && range.start <= numbers.start).then_some(*branch)
    }

    /// A file that is in the set keeps its branch.
    pub fn insert(&mut self, file: FileId, branch: Branch) {
        if self.contains(file) {
            return;
        }
        let (series, numbers) = get_numbers(file);
        self.ranges.push((series, numbers, branch));
        self.ranges.sort_by_key(|(series, range, _)| (*series, range.start));
        self.ranges.dedup_by(|next, previous| {
            let is_merged =
                (next.0, next.1.start, next.2) == (previous.0, previous.1.end, previous.2);
            if is_merged {
                previous.1.end = next.1.end;
            }
            is_merged
        });
    }

    pub fn remove_file(&mut self, file: FileId) {
        let (series, numbers) = get_numbers(file);
        self.remove_numbers(series, &numbers);
    }

    pub fn remove_all(&mut self, other: &Self) {
        other.ranges.iter().for_each(|(series, numbers, _)| self.remove_numbers(*series, numbers));
    }

    fn remove_numbers(&mut self, series: Series, numbers: &Range<u64>) {
        for (other, Range { start, end }, branch) in std::mem::take(&mut self.ranges) {
            let removed = if other == series { numbers } else { &(0..0) };
            let parts = [start..end.min(removed.start), start.max(removed.end)..end].into_iter();
            self.ranges.extend(parts.filter(|it| !it.is_empty()).map(|it| (other, it, branch)));
        }
    }

    pub fn filter_files(&self, is_kept: impl Fn(&FileId) -> bool) -> Self {
        let add_branch = |file| Some((file, self.find_branch(file)?));
        self.iter_files().filter(is_kept).filter_map(add_branch).collect()
    }

    /// In ascending order.
    pub fn iter_files(&self) -> impl Iterator<Item = FileId> + '_ {
        self.ranges.iter().cloned().flat_map(iter_range)
    }

    /// Starts at a random file and wraps around, so that frequent restarts leave no part unvisited.
    pub fn iter_files_from_random(&self) -> impl Iterator<Item = FileId> + use<> {
        let mut ranges = self.ranges.clone();
        let get_file_numbers = |series, number: u64| match series {
            Series::Table(_) => get_file_pages(number),
            _ => number..number + 1,
        };
        let file_counts = ranges.iter().map(|(series, range, _)| {
            let last = get_file_numbers(*series, range.end - 1);
            (range.end - range.start) / (last.end - last.start)
        });
        if let Ok(weights) = WeightedIndex::new(file_counts) {
            ranges.rotate_left(weights.sample(&mut rand::rng()));
            let (series, range, branch) = ranges[0].clone();
            let start = get_file_numbers(series, rand::random_range(range.clone())).start;
            ranges[0].1.start = start;
            ranges.push((series, range.start..start, branch));
        }
        ranges.into_iter().flat_map(iter_range)
    }

    /// The branch of the highest segment.
    pub fn get_last_branch(&self) -> Branch {
        let last = FileId::Segment(self.get_segment_end().saturating_sub(1));
        self.find_branch(last).unwrap_or(Branch::ROOT)
    }

    /// The index that follows the highest segment.
    pub fn get_segment_end(&self) -> u32 {
        let last = self.ranges.iter().rfind(|(series, ..)| *series == Series::Segments);
        last.map_or(0, |(_, range, _)| range.end.try_into().unwrap_or(u32::MAX))
    }
}

impl FromIterator<(FileId, Branch)> for FileSet {
    fn from_iter<Files: IntoIterator<Item = (FileId, Branch)>>(files: Files) -> Self {
        let mut set = Self::default();
        files.into_iter().for_each(|(file, branch)| set.insert(file, branch));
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
    /// Receives the files that are not yet archived.
    pub branch: Branch,
    pub tag_secret: [u8; 32],
    pub files: FileSet,
    pub archived_bytes: u64,
    /// The row of each epoch's first block, in the index from which the table files came.
    pub first_block_rows: Vec<u64>,
}

impl Manifest {
    /// Returns `None` if the directory has never had an archive.
    pub fn read(data_directory: &Path, part: LogPart) -> Result<Option<Self>, StorageError> {
        let mut result = Ok(None);
        for path in MANIFEST_PATHS.map(|name| part.get_path(data_directory, name)) {
            let Some(bytes) = file::find_envelope_file(&path)? else { continue };
            match MANIFEST_FILE_KIND.decode::<Self>(&bytes, &path)? {
                None => result = Err(StorageError::DamagedManifest(path)),
                Some(manifest) => {
                    return manifest.add_evicted_segments(data_directory, part).map(Some);
                }
            }
        }
        result
    }

    /// Adds the segments that were evicted while a backup was copied. It adds no later one, because the
    /// archive may have more of the backup's last segment than the backup has.
    fn add_evicted_segments(
        mut self,
        data_directory: &Path,
        part: LogPart,
    ) -> Result<Self, StorageError> {
        let path = part.get_path(data_directory, TRAILING_MANIFEST_PATH);
        let Some(bytes) = file::find_envelope_file(&path)? else { return Ok(self) };
        let start = self.files.get_segment_end();
        let Some(newer) = MANIFEST_FILE_KIND
            .decode::<Self>(&bytes, &path)?
            .filter(|it| it.copy_name == self.copy_name && it.files.get_segment_end() > start)
        else {
            return Ok(self);
        };
        let local = FileId::list_local(data_directory, part, LOG_DIRECTORY)?;
        let last_local = local.last().and_then(|file| file.as_segment()).unwrap_or(0);
        let is_missing = |index: &u32| local.binary_search(&FileId::Segment(*index)).is_err();
        let last_missing = (start..newer.files.get_segment_end().min(last_local)).rfind(is_missing);
        let Some(last_missing) = last_missing else { return Ok(self) };
        for file in (start..=last_missing).map(FileId::Segment) {
            self.branch = newer.files.find_branch(file).unwrap_or(self.branch);
            self.files.insert(file, self.branch);
        }
        Ok(Self { url: newer.url, archived_bytes: newer.archived_bytes, ..self })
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

    pub fn write(&self, data_directory: &Path) -> Result<ManifestFiles, StorageError> {
        let files = self.encode_files(data_directory);
        files.paths.iter().try_for_each(|path| file::write_atomically(path, &files.bytes))?;
        Ok(files)
    }

    pub(super) fn encode_files(&self, data_directory: &Path) -> ManifestFiles {
        let (_, part) = LogPart::split_copy_name(&self.copy_name);
        let names = MANIFEST_PATHS.into_iter().chain([TRAILING_MANIFEST_PATH]);
        let paths = Vec::from_iter(names.map(|name| part.get_path(data_directory, name)));
        ManifestFiles { paths, bytes: MANIFEST_FILE_KIND.encode(self) }
    }
}

/// The copies of a manifest in a data directory.
pub(crate) struct ManifestFiles {
    paths: Vec<PathBuf>,
    bytes: Vec<u8>,
}

impl Archive {
    pub(super) fn write_manifest(
        &self,
        manifest: &Manifest,
        data_directory: &Path,
    ) -> Result<(), StorageError> {
        let mut files = self.manifest_files.lock();
        *files = Some(manifest.write(data_directory)?);
        Ok(())
    }

    /// Restores each damaged copy of the manifest that this process uses. Returns their number.
    pub fn restore_manifest_files(&self) -> Result<u64, StorageError> {
        let Some(ManifestFiles { paths, bytes }) = &*self.manifest_files.lock() else {
            return Ok(0);
        };
        paths.iter().map(|path| file::restore_content(path, bytes).map(u64::from)).sum()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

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
        fn a_file_set_equals_a_map(numbers in prop::collection::vec((0..60u32, 0..2u32), 0..60)) {
            let build_entry = |(number, id)| (build_file(number), Branch { id, ..Branch::ROOT });
            let files = numbers.into_iter().map(build_entry);
            let expected: BTreeMap<_, _> = files.clone().rev().collect();
            let set: FileSet = files.collect();
            prop_assert!(set.iter_files().eq(expected.keys().copied()));
            let mut rotated: Vec<_> = set.iter_files_from_random().collect();
            rotated.sort();
            prop_assert!(rotated.iter().eq(expected.keys()));
            for file in (0..60).map(build_file) {
                let mut smaller = set.clone();
                smaller.remove_file(file);
                prop_assert!(smaller.iter_files().eq(set.iter_files().filter(|it| *it != file)));
                prop_assert_eq!(set.find_branch(file), expected.get(&file).copied());
            }
        }
    }

    #[test]
    fn consecutive_files_take_one_range() {
        let set: FileSet = (0..1000).map(|index| (FileId::Segment(index), Branch::ROOT)).collect();
        assert_eq!((set.ranges.len(), set.get_segment_end()), (1, 1000));
    }
}
