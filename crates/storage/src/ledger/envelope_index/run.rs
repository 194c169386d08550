//! Reads a run: the immutable file with the sorted postings of one range of positions.

use std::fs::File;
use std::io::ErrorKind;
use std::ops::{Range, RangeInclusive};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use nuvale_files::is_media_error;
use nuvale_types::encoding::decode_prefix;
use parking_lot::RwLock;
use quick_cache::sync::Cache;

use super::page::{self, CONTENT_BYTES, RunHeader, RunVersion};
use super::posting::{Posting, Term};
use crate::StorageError;
use crate::error::IoContext;
use crate::file::{PAGE_BYTES, discard_cached_range};

/// One absent key in 16 passes this many of its filter bits.
const RESIDENT_PROBE_COUNT: usize = 3;

/// By the ID of the run, and page number.
pub(super) type PageCache = Cache<(u64, u64), Arc<[u8]>>;

#[derive(Clone, Copy)]
pub(super) struct PageSource<'read> {
    pub cache: &'read PageCache,
    pub may_read_disk: &'read (dyn Fn() -> bool + Sync),
}

/// It holds no descriptor, so the number of runs does not count against the node's limit.
pub(super) struct Run {
    id: u64,
    pub version: RunVersion,
    pub path: PathBuf,
    pub positions: Range<u64>,
    pub header: RunHeader,
    is_damaged: AtomicBool,
    /// All pages of the filter, if the run is among the newest.
    resident_filter: RwLock<Option<Vec<u8>>>,
}

pub(super) fn get_run_path(directory: &Path, positions: &Range<u64>) -> PathBuf {
    directory.join(format!("{:015}-{:015}.run", positions.start, positions.end))
}

pub(super) fn parse_run_path(path: &Path) -> Option<Range<u64>> {
    let (start, end) = path.file_name()?.to_str()?.strip_suffix(".run")?.split_once('-')?;
    Some(start.parse().ok()?..end.parse().ok()?)
}

/// Returns `None` if the file is missing, short, unreadable or altered there.
fn read_checked_pages(
    version: RunVersion,
    path: &Path,
    positions: &Range<u64>,
    pages: Range<u64>,
) -> Result<Option<Vec<u8>>, StorageError> {
    let mut bytes = vec![0; (pages.end - pages.start) as usize * PAGE_BYTES];
    let offset = pages.start * PAGE_BYTES as u64;
    match File::open(path).and_then(|file| file.read_exact_at(&mut bytes, offset)) {
        Err(error)
            if is_media_error(&error)
                || matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof) =>
        {
            return Ok(None);
        }
        result => result.context("read", path)?,
    }
    let is_intact = pages.zip(bytes.chunks(PAGE_BYTES)).all(|(number, page)| {
        let (content, checksum) = page.split_at(CONTENT_BYTES);
        checksum == page::compute_page_checksum(version, positions, number, content)
    });
    Ok(is_intact.then_some(bytes))
}

impl Run {
    pub fn new(
        version: RunVersion,
        path: PathBuf,
        positions: Range<u64>,
        header: RunHeader,
    ) -> Self {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        let id = NEXT_ID.fetch_add(1, Ordering::Relaxed);
        Self {
            id,
            version,
            path,
            positions,
            header,
            is_damaged: AtomicBool::new(false),
            resident_filter: RwLock::default(),
        }
    }

    /// Returns `None` unless `path` is a run with an intact header.
    pub fn open(path: &Path) -> Result<Option<Self>, StorageError> {
        let Some(positions) = parse_run_path(path) else { return Ok(None) };
        for version in [RunVersion::FullTerms, RunVersion::ShortTerms] {
            if let Some(page) = read_checked_pages(version, path, &positions, 0..1)? {
                let header = decode_prefix(&mut &page[..]).ok();
                return Ok(header.map(|header| Self::new(version, path.into(), positions, header)));
            }
        }
        Ok(None)
    }

    fn get_stored_term(&self, term: Term) -> Term {
        match self.version {
            RunVersion::ShortTerms => term.truncate_bits(),
            RunVersion::FullTerms => term,
        }
    }

    pub fn is_damaged(&self) -> bool {
        self.is_damaged.load(Ordering::Relaxed)
    }

    pub fn get_tree_pages(&self) -> Range<u64> {
        page::get_filter_pages(self.header.key_count).end..self.header.page_count
    }

    /// Bypasses the cache.
    pub fn read_pages(&self, pages: Range<u64>) -> Result<Vec<u8>, StorageError> {
        read_checked_pages(self.version, &self.path, &self.positions, pages.clone())?.ok_or_else(
            || {
                self.is_damaged.store(true, Ordering::Relaxed);
                StorageError::DamagedIndex { path: self.path.clone(), page: pages.start }
            },
        )
    }

    /// Reads `pages` from the device, and leaves them out of the kernel's cache.
    pub fn check_stored_pages(&self, pages: Range<u64>) -> Result<(), StorageError> {
        let discard_pages = || {
            let bytes = pages.start * PAGE_BYTES as u64..pages.end * PAGE_BYTES as u64;
            File::open(&self.path).map(|file| discard_cached_range(&file, bytes)).ok();
        };
        discard_pages();
        self.read_pages(pages.clone()).map(|_| discard_pages())
    }

    fn get_page(&self, source: PageSource, page: u64) -> Result<Arc<[u8]>, StorageError> {
        if let Some(content) = source.cache.get(&(self.id, page)) {
            return Ok(content);
        }
        (source.may_read_disk)().then_some(()).ok_or(StorageError::Interrupted)?;
        let content = Arc::<[u8]>::from(self.read_pages(page..page + 1)?);
        source.cache.insert((self.id, page), content.clone());
        Ok(content)
    }

    pub fn get_filter_bytes(&self) -> usize {
        page::get_filter_pages(self.header.key_count).count() * PAGE_BYTES
    }

    /// Loads or releases the filter's copy in memory.
    pub fn set_filter_residency(&self, is_resident: bool) -> Result<(), StorageError> {
        if self.resident_filter.read().is_some() != is_resident {
            let read_filter = || self.read_pages(page::get_filter_pages(self.header.key_count));
            let filter = is_resident.then(read_filter).transpose()?;
            *self.resident_filter.write() = filter;
        }
        Ok(())
    }

    fn slice_filter_page<'filter>(&self, filter: &'filter [u8], key_hash: u64) -> &'filter [u8] {
        let key_count = self.header.key_count;
        let index =
            page::get_filter_page(key_count, key_hash) - page::get_filter_pages(key_count).start;
        &filter[index as usize * PAGE_BYTES..]
    }

    /// Appends one value for each of `terms`, which is false only if the run lacks it. It reads no page.
    pub fn test_resident_filter(&self, terms: &[Term], results: &mut Vec<bool>) {
        let (filter, key_count) = (self.resident_filter.read(), self.header.key_count);
        let filter = filter.as_deref().filter(|_| key_count > 0);
        results.extend(terms.iter().map(|term| {
            filter.zip(self.get_stored_term(*term).find_key_hash()).is_none_or(|(filter, hash)| {
                let content = self.slice_filter_page(filter, hash);
                // Without a branch, the cache misses of all keys overlap.
                let bits = page::iter_filter_bits(hash).take(RESIDENT_PROBE_COUNT);
                bits.fold(true, |is_set, (index, mask)| is_set & (content[index] & mask != 0))
            })
        }));
    }

    /// False only if the run lacks `term`.
    fn may_have_term(&self, source: PageSource, term: Term) -> Result<bool, StorageError> {
        let Some(hash) = term.find_key_hash() else { return Ok(self.header.posting_count > 0) };
        if self.header.key_count == 0 {
            return Ok(false);
        }
        let number = page::get_filter_page(self.header.key_count, hash);
        let has_bits = |content: &[u8]| {
            page::iter_filter_bits(hash).all(|(index, mask)| content[index] & mask != 0)
        };
        if let Some(filter) = self.resident_filter.read().as_deref() {
            return Ok(has_bits(self.slice_filter_page(filter, hash)));
        }
        Ok(has_bits(&self.get_page(source, number)?))
    }

    /// Calls `accept` with the first `max_count` of `positions` of each of `terms`, which are of one group.
    /// It may return a lower end for `positions`.
    pub fn visit_positions(
        &self,
        source: PageSource,
        terms: &RangeInclusive<Term>,
        positions: &Range<u64>,
        max_count: usize,
        mut accept: impl FnMut(u64) -> Option<u64>,
    ) -> Result<(), StorageError> {
        let terms = self.get_stored_term(*terms.start())..=self.get_stored_term(*terms.end());
        if !self.may_have_term(source, *terms.start())? {
            return Ok(());
        }
        let (mut next_term, mut end) = (Some(*terms.start()), positions.end);
        while let Some(term) = next_term.take() {
            let mut count = 0;
            self.visit_postings(source, Posting { term, position: positions.start }, |posting| {
                let is_match = posting.term == term && posting.position < end && count < max_count;
                if is_match {
                    count += 1;
                    end = accept(posting.position).unwrap_or(end);
                } else if term < *terms.end() {
                    let successor = Term { party: term.party + 1, ..term };
                    next_term = Some(posting.term.max(successor)).filter(|it| terms.contains(it));
                }
                is_match
            })?;
        }
        Ok(())
    }

    /// The highest of `positions` with `term`. `positions` are not empty.
    pub fn find_last_position(
        &self,
        source: PageSource,
        term: Term,
        positions: &Range<u64>,
    ) -> Result<Option<u64>, StorageError> {
        let bound = Posting { term: self.get_stored_term(term), position: positions.end - 1 };
        if !self.may_have_term(source, bound.term)? {
            return Ok(None);
        }
        let content = self.get_page(source, self.find_leaf_page(source, bound)?)?;
        let postings = page::iter_postings(self.version, &content, self.positions.start);
        let last = postings.take_while(|posting| *posting <= bound).last();
        let is_match = |it: &Posting| it.term == bound.term && positions.contains(&it.position);
        Ok(last.filter(is_match).map(|posting| posting.position))
    }

    /// The leaf with the last posting up to `posting`, or else the first leaf.
    fn find_leaf_page(&self, source: PageSource, posting: Posting) -> Result<u64, StorageError> {
        let mut number = self.header.page_count - 1;
        while let Some(child) =
            page::find_child_page(self.version, &self.get_page(source, number)?, posting)
        {
            number = child;
        }
        Ok(number)
    }

    /// Calls `accept` with each posting from `first` on, until it returns false.
    fn visit_postings(
        &self,
        source: PageSource,
        first: Posting,
        mut accept: impl FnMut(Posting) -> bool,
    ) -> Result<(), StorageError> {
        for number in self.find_leaf_page(source, first)?..self.header.page_count {
            let content = self.get_page(source, number)?;
            let postings = page::iter_postings(self.version, &content, self.positions.start);
            if !postings.skip_while(|posting| *posting < first).all(&mut accept) {
                break;
            }
        }
        Ok(())
    }
}
