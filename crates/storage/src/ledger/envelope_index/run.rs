//! Reads a run: the immutable file with the sorted postings of one range of positions.

use std::ops::{Range, RangeInclusive};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use nuvale_types::Digest;
use quick_cache::sync::Cache;

use super::page::{self, RunHeader};
use super::posting::{Posting, Term};
use crate::StorageError;
use crate::ledger::run_file::{RunFile, RunVersion, StoredRun};

/// By the ID of the run, and page number.
pub(super) type PageCache = Cache<(u64, u64), Arc<[u8]>>;

#[derive(Clone, Copy)]
pub(super) struct PageSource<'read> {
    pub cache: &'read PageCache,
    pub may_read_disk: &'read (dyn Fn() -> bool + Sync),
}

pub(super) struct Run {
    id: u64,
    pub file: RunFile,
    pub header: RunHeader,
}

impl StoredRun for Run {
    fn get_file(&self) -> &RunFile {
        &self.file
    }

    fn count_pages(&self) -> u64 {
        self.header.page_count
    }

    fn get_root(&self) -> Digest {
        self.header.root
    }
}

impl Run {
    pub fn new(file: RunFile, header: RunHeader) -> Self {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        Self { id: NEXT_ID.fetch_add(1, Ordering::Relaxed), file, header }
    }

    /// Returns `None` unless `path` is a run with an intact header.
    pub fn open(path: &Path) -> Result<Option<Self>, StorageError> {
        for version in [RunVersion::FullTerms, RunVersion::ShortTerms] {
            if let Some((file, header)) = RunFile::open(version, path)? {
                return Ok(Some(Self::new(file, header)));
            }
        }
        Ok(None)
    }

    pub fn has_short_terms(&self) -> bool {
        self.file.version == RunVersion::ShortTerms
    }

    /// Yields nothing unless the page with `content` is a leaf.
    pub fn iter_postings<'page>(
        &self,
        content: &'page [u8],
    ) -> impl Iterator<Item = Posting> + use<'page> {
        page::iter_postings(self.file.version, content, self.file.positions.start)
    }

    fn get_stored_term(&self, term: Term) -> Term {
        if self.has_short_terms() { term.truncate_bits() } else { term }
    }

    pub fn get_tree_pages(&self) -> Range<u64> {
        page::get_filter_pages(self.header.key_count).end..self.header.page_count
    }

    fn get_page(&self, source: PageSource, page: u64) -> Result<Arc<[u8]>, StorageError> {
        if let Some(content) = source.cache.get(&(self.id, page)) {
            return Ok(content);
        }
        (source.may_read_disk)().then_some(()).ok_or(StorageError::Interrupted)?;
        let content = Arc::<[u8]>::from(self.file.read_pages(page..page + 1)?);
        source.cache.insert((self.id, page), content.clone());
        Ok(content)
    }

    /// False only if the run lacks `term`.
    fn may_have_term(&self, source: PageSource, term: Term) -> Result<bool, StorageError> {
        let Some(hash) = term.find_key_hash() else { return Ok(self.header.posting_count > 0) };
        if self.header.key_count == 0 {
            return Ok(false);
        }
        let number = page::get_filter_page(self.header.key_count, hash);
        let content = self.get_page(source, number)?;
        Ok(page::iter_filter_bits(hash).all(|(index, mask)| content[index] & mask != 0))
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
        let postings = self.iter_postings(&content);
        let last = postings.take_while(|posting| *posting <= bound).last();
        let is_match = |it: &Posting| it.term == bound.term && positions.contains(&it.position);
        Ok(last.filter(is_match).map(|posting| posting.position))
    }

    /// The leaf with the last posting up to `posting`, or else the first leaf.
    fn find_leaf_page(&self, source: PageSource, posting: Posting) -> Result<u64, StorageError> {
        let mut number = self.header.page_count - 1;
        while let Some(child) =
            page::find_child_page(self.file.version, &self.get_page(source, number)?, posting)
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
            let postings = self.iter_postings(&content);
            if !postings.skip_while(|posting| *posting < first).all(&mut accept) {
                break;
            }
        }
        Ok(())
    }
}
