//! What the envelope index and the key index share. Each consists of *runs*: immutable files of checksummed
//! pages, which derive from one range of positions.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_execution::merge_ranges;
use nuvale_files::is_media_error;
use nuvale_types::Digest;
use nuvale_types::encoding::{decode_prefix, encode};

use super::Ledger;
use super::pacer::{BACKGROUND_READ_BYTES, Interruption};
use crate::StorageError;
use crate::directory_guard::check_data_directory;
use crate::error::IoContext;
use crate::file::{self, PAGE_BYTES, compute_checksum, discard_cached_range};

/// How long the write of a run waits for the log to get the certificate of its last commit.
pub(super) const CERTIFICATE_TIMEOUT: Duration = Duration::from_secs(1);
/// A page ends with its checksum.
pub(super) const CONTENT_BYTES: usize = PAGE_BYTES - 4;
pub(super) const BACKGROUND_PAGE_COUNT: u64 = (BACKGROUND_READ_BYTES / PAGE_BYTES) as u64;
/// A longer sync would delay the log appends that queue behind it in the device.
const SYNC_PAGE_COUNT: u64 = 512;
/// An item is written once more each time that its run becomes this many times longer.
const MERGED_RUN_COUNT: usize = 8;
/// Shorter runs count as equally long.
const MIN_ITEM_COUNT: u64 = 1 << 12;

/// Part of every checksum, so that a run of an unknown version is derived again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum RunVersion {
    /// The envelope index of release 0.8.0, which also has keys. Such runs are only searched.
    ShortTerms = 1,
    FullTerms = 3,
    Keys = 4,
}

/// It holds no descriptor, so the number of runs does not count against the node's limit.
pub(super) struct RunFile {
    pub version: RunVersion,
    pub path: PathBuf,
    pub positions: Range<u64>,
    is_damaged: AtomicBool,
}

pub(super) trait StoredRun {
    fn get_file(&self) -> &RunFile;
    fn count_pages(&self) -> u64;
    /// Of the ledger's first `positions.end` leaves. It shows whether the run describes the present log.
    fn get_root(&self) -> Digest;
}

fn parse_run_path(path: &Path) -> Option<Range<u64>> {
    let (start, end) = path.file_name()?.to_str()?.strip_suffix(".run")?.split_once('-')?;
    Some(start.parse().ok()?..end.parse().ok()?)
}

impl RunFile {
    /// Returns `None` unless `path` is a run of `version` with an intact header.
    pub fn open<Header: BorshDeserialize>(
        version: RunVersion,
        path: &Path,
    ) -> Result<Option<(Self, Header)>, StorageError> {
        let Some(positions) = parse_run_path(path) else { return Ok(None) };
        let file = Self { version, path: path.into(), positions, is_damaged: false.into() };
        match file.read_pages(0..1) {
            Err(StorageError::DamagedIndex { .. }) => Ok(None),
            page => Ok(decode_prefix(&mut &page?[..]).ok().map(|header| (file, header))),
        }
    }

    pub fn is_damaged(&self) -> bool {
        self.is_damaged.load(Ordering::Relaxed)
    }

    /// Covers the page's address too, so that a misplaced page is invalid.
    fn compute_page_checksum(&self, page: u64, content: &[u8]) -> [u8; 4] {
        let Range { start, end } = self.positions;
        let fields = (self.version as u32, start, end, page, compute_checksum(content));
        compute_checksum(&encode(&fields)).to_le_bytes()
    }

    /// Marks the run as damaged if its file is missing, short, unreadable or altered there.
    pub fn read_pages(&self, pages: Range<u64>) -> Result<Vec<u8>, StorageError> {
        let mut bytes = vec![0; (pages.end - pages.start) as usize * PAGE_BYTES];
        let offset = pages.start * PAGE_BYTES as u64;
        let is_read = match File::open(&self.path)
            .and_then(|it| it.read_exact_at(&mut bytes, offset))
        {
            Err(error)
                if is_media_error(&error)
                    || matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof) =>
            {
                false
            }
            result => result.context("read", &self.path).map(|()| true)?,
        };
        let is_intact = |(number, page): (u64, &[u8])| {
            let (content, checksum) = page.split_at(CONTENT_BYTES);
            checksum == self.compute_page_checksum(number, content)
        };
        if is_read && pages.clone().zip(bytes.chunks(PAGE_BYTES)).all(is_intact) {
            return Ok(bytes);
        }
        self.is_damaged.store(true, Ordering::Relaxed);
        Err(StorageError::DamagedIndex { path: self.path.clone(), page: pages.start })
    }

    /// Reads `pages` from the device, and leaves them out of the kernel's cache.
    fn check_stored_pages(&self, pages: Range<u64>) -> Result<(), StorageError> {
        let discard_pages = || {
            let bytes = pages.start * PAGE_BYTES as u64..pages.end * PAGE_BYTES as u64;
            File::open(&self.path).map(|file| discard_cached_range(&file, bytes)).ok();
        };
        discard_pages();
        self.read_pages(pages.clone()).map(|_| discard_pages())
    }
}

/// Writes the pages after the header in order. Dropping it before [`RunFileWriter::finish`] removes its file.
pub(super) struct RunFileWriter {
    run: RunFile,
    file: File,
    temporary_path: PathBuf,
    pub next_page: u64,
    unwritten: Vec<u8>,
}

impl RunFileWriter {
    pub fn create(
        version: RunVersion,
        directory: &Path,
        positions: Range<u64>,
    ) -> Result<Self, StorageError> {
        if !file::is_directory(directory)? {
            file::create_directory(directory)?;
        }
        let path = directory.join(format!("{:015}-{:015}.run", positions.start, positions.end));
        let temporary_path = path.with_extension("tmp");
        Ok(Self {
            run: RunFile { version, path, positions, is_damaged: false.into() },
            file: file::create_readable_file(&temporary_path)?,
            temporary_path,
            next_page: 1,
            unwritten: Vec::new(),
        })
    }

    fn append_page(&mut self, page: u64, content: &[u8]) {
        assert!(content.len() <= CONTENT_BYTES, "a page has {} bytes", content.len());
        let start = self.unwritten.len();
        self.unwritten.extend_from_slice(content);
        self.unwritten.resize(start + CONTENT_BYTES, 0);
        self.unwritten.extend(self.run.compute_page_checksum(page, &self.unwritten[start..]));
    }

    fn write_pages(&mut self, end_page: u64) -> Result<(), StorageError> {
        let offset = end_page * PAGE_BYTES as u64 - self.unwritten.len() as u64;
        let result = self.file.write_all_at(&self.unwritten, offset);
        result.map(|()| self.unwritten.clear()).context("write", &self.temporary_path)
    }

    pub fn push_page(&mut self, content: &[u8]) -> Result<(), StorageError> {
        self.append_page(self.next_page, content);
        self.next_page += 1;
        if self.next_page.is_multiple_of(BACKGROUND_PAGE_COUNT) {
            self.write_pages(self.next_page)?;
        }
        if self.next_page.is_multiple_of(SYNC_PAGE_COUNT) {
            self.file.sync_data().context("write", &self.temporary_path)?;
        }
        Ok(())
    }

    /// The run is durable when this returns.
    pub fn finish(mut self, header: &impl BorshSerialize) -> Result<RunFile, StorageError> {
        self.write_pages(self.next_page)?;
        self.append_page(0, &encode(header));
        self.write_pages(1)?;
        self.file.sync_data().context("write", &self.temporary_path)?;
        let RunFile { version, path, positions, .. } = &self.run;
        fs::rename(&self.temporary_path, path).context("rename", &self.temporary_path)?;
        file::sync_parent(path)?;
        let (version, path, positions) = (*version, path.clone(), positions.clone());
        Ok(RunFile { version, path, positions, is_damaged: false.into() })
    }
}

impl Drop for RunFileWriter {
    fn drop(&mut self) {
        fs::remove_file(&self.temporary_path).ok();
    }
}

impl Ledger {
    /// Returns the runs of a prefix of the first `size` leaves in ascending order, and durably removes all others.
    /// Call it before any is written. So `directory` never has runs of two histories, and the root of the last
    /// run vouches for the earlier ones.
    pub(super) fn load_runs<Run: StoredRun>(
        &self,
        directory: &Path,
        mut size: u64,
        open_run: impl Fn(&Path) -> Result<Option<Run>, StorageError>,
    ) -> Result<Vec<Arc<Run>>, StorageError> {
        let mut paths = match file::list_directory(directory) {
            Err(error) if error.is_not_found() => Vec::new(),
            paths => paths?,
        };
        // The directory may be a mount point with `lost+found`, or have files of other programs.
        paths.retain(|path| parse_run_path(&path.with_extension("run")).is_some());
        let mut candidates = Vec::new();
        for path in &paths {
            candidates.extend(open_run(path)?);
        }
        // A crash may have left the inputs of a merge beside its result.
        candidates.sort_unstable_by_key(|run| {
            let Range { start, end } = run.get_file().positions;
            (end, u64::MAX - start)
        });
        let mut runs = Vec::<Arc<Run>>::new();
        for run in candidates.into_iter().rev() {
            let Range { start, end } = run.get_file().positions;
            let has_root = || match self.get_reader().compute_checkpoint(end) {
                Err(StorageError::MissingHistory) => Ok(false),
                checkpoint => checkpoint.map(|it| it.root == run.get_root()),
            };
            if end <= size && (!runs.is_empty() || has_root()?) {
                size = start;
                runs.push(run.into());
            }
        }
        runs.reverse();
        for path in paths.iter().filter(|path| runs.iter().all(|it| it.get_file().path != **path)) {
            file::remove_file(path)?;
        }
        Ok(runs)
    }

    /// Fails unless a run of `byte_count` leaves the log's reserve free.
    pub(super) fn check_run_space(&self, byte_count: u64) -> Result<(), StorageError> {
        let spare_bytes = self.space().find_spare_bytes(1);
        let has_space = spare_bytes.is_none_or(|spare_bytes| spare_bytes >= byte_count as i64);
        (has_space.then_some(()).ok_or(ErrorKind::StorageFull))
            .context("keep a reserve in", &self.space().directory)
    }

    /// At once, because the run's replacement may get the same name.
    pub(super) fn remove_damaged_run(&self, run: &RunFile) -> Result<(), StorageError> {
        tracing::warn!(path = ?run.path, "found damage: deriving the run again from the log");
        file::remove_file(&run.path)?;
        self.status.lock().found_damage_total += 1;
        Ok(())
    }

    /// The newest part of the ascending `gaps` from `start` on that the log can supply.
    pub(super) fn select_readable_gap(
        &self,
        gaps: &[Range<u64>],
        start: u64,
    ) -> Option<Range<u64>> {
        let gaps = subtract_ranges(gaps, std::slice::from_ref(&(0..start)));
        gaps.last()?;
        subtract_ranges(&gaps, &self.list_history_gaps()).pop()
    }
}

/// Removes the files of those of `replaced_runs` that no search uses. The next start removes what remains.
pub(super) fn remove_unused_runs(replaced_runs: &mut Vec<Arc<impl StoredRun>>) {
    for run in replaced_runs.extract_if(.., |run| Arc::strong_count(run) == 1) {
        check_data_directory();
        fs::remove_file(&run.get_file().path).ok();
    }
}

/// Adds `run` to the ascending `runs`, and returns those that it replaces.
pub(super) fn insert_run<Run: StoredRun>(runs: &mut Vec<Arc<Run>>, run: Run) -> Vec<Arc<Run>> {
    let Range { start, end } = run.get_file().positions;
    let [start, end] = [start, end]
        .map(|position| runs.partition_point(|it| it.get_file().positions.start < position));
    runs.splice(start..end, [run.into()]).collect()
}

/// Those of the ascending `runs` that overlap `positions`.
pub(super) fn select_runs<'runs, Run: StoredRun>(
    runs: &'runs [Arc<Run>],
    positions: &Range<u64>,
) -> &'runs [Arc<Run>] {
    let runs = &runs[runs.partition_point(|it| it.get_file().positions.end <= positions.start)..];
    &runs[..runs.partition_point(|it| it.get_file().positions.start < positions.end)]
}

/// The positions of `ranges` that none of `removed_ranges` has. Both lists and the result are ascending and disjoint.
pub(super) fn subtract_ranges(
    ranges: &[Range<u64>],
    removed_ranges: &[Range<u64>],
) -> Vec<Range<u64>> {
    let mut remaining = Vec::new();
    for &Range { mut start, end } in ranges {
        for removed in removed_ranges.iter().filter(|it| it.start < end && !it.is_empty()) {
            remaining.extend(Some(start..removed.start).filter(|it| !it.is_empty()));
            start = start.max(removed.end);
        }
        remaining.extend(Some(start..end).filter(|it| !it.is_empty()));
    }
    remaining
}

/// The ranges below `end` that neither one of `runs` nor `frozen` has.
pub(super) fn list_gaps(
    runs: &[Arc<impl StoredRun>],
    frozen: Option<&Range<u64>>,
    end: u64,
) -> Vec<Range<u64>> {
    let covered = runs.iter().map(|run| &run.get_file().positions).chain(frozen).cloned();
    subtract_ranges(std::slice::from_ref(&(0..end)), &merge_ranges(covered))
}

/// The length of the files of `runs`.
pub(super) fn count_run_bytes(runs: &[Arc<impl StoredRun>]) -> u64 {
    runs.iter().map(|run| run.count_pages() * PAGE_BYTES as u64).sum()
}

/// Reads each of `runs`, and calls `limit_rate` with the length of each read. A damaged run is derived again.
/// A strong reference would keep the file of a merged run for the whole pass.
pub(super) fn scrub_runs(
    runs: Vec<Weak<impl StoredRun>>,
    mut limit_rate: impl FnMut(usize) -> Result<(), Interruption>,
) -> Result<(), Interruption> {
    for weak_run in runs {
        let mut start = 0;
        while let Some(run) = weak_run.upgrade().filter(|run| start < run.count_pages()) {
            let end = run.count_pages().min(start + BACKGROUND_PAGE_COUNT);
            let result = run.get_file().check_stored_pages(start..end);
            drop(run);
            match result {
                Err(StorageError::DamagedIndex { .. }) => break,
                result => result?,
            }
            limit_rate((end - start) as usize * PAGE_BYTES)?;
            start = end;
        }
    }
    Ok(())
}

/// The indexes of the runs to merge next, given the item counts of adjacent runs. A *tier* reaches to the
/// last run that is within a factor of 4 of the longest remaining one, so no short run stays between long ones.
pub(super) fn select_merged_runs(item_counts: &[u64]) -> Option<Range<usize>> {
    let mut start = 0;
    while let Some(longest) = item_counts[start..].iter().max() {
        let is_in_tier = |count: &u64| 4 * MIN_ITEM_COUNT.max(*count) > *longest;
        let end = 1 + item_counts.iter().rposition(is_in_tier).expect("the longest is in it");
        if end - start >= MERGED_RUN_COUNT {
            return Some(start..start + MERGED_RUN_COUNT);
        }
        start = end;
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_run_count_and_the_rewrites_stay_logarithmic() {
        let patterns: [fn(u64) -> u64; 3] =
            [|_| 1 << 19, |index| index % 2 * 500_000, |index| (index * 7919 % 1000).pow(2)];
        for get_count in patterns {
            let (mut counts, mut rewritten_count, mut max_run_count) = (Vec::new(), 0, 0);
            for index in 0..4096 {
                counts.push(get_count(index));
                while let Some(indexes) = select_merged_runs(&counts) {
                    let sum: u64 = counts[indexes.clone()].iter().sum();
                    counts.splice(indexes, [sum]);
                    rewritten_count += sum;
                }
                max_run_count = max_run_count.max(counts.len());
            }
            assert!(max_run_count <= 42, "{max_run_count}");
            assert!(rewritten_count <= 7 * counts.iter().sum::<u64>(), "{rewritten_count}");
        }
    }

    #[test]
    fn a_subtraction_keeps_exactly_the_other_positions() {
        let list_ranges = |bits: u64| {
            let positions = (0..8).filter(|it| bits >> it & 1 == 1);
            merge_ranges(positions.map(|it| it..it + 1))
        };
        for (left, right) in (0..256).flat_map(|left| (0..256).map(move |right| (left, right))) {
            let remaining = subtract_ranges(&list_ranges(left), &list_ranges(right));
            assert_eq!(remaining, list_ranges(left & !right));
        }
    }
}
