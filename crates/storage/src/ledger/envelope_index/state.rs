//! Which runs and memtables cover which positions, and the search across them.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use nuvale_execution::ExecutedBlock;
use nuvale_types::EnvelopeFormat;
use parking_lot::{Mutex, RwLock, RwLockReadGuard};

use super::memtable::Memtable;
use super::posting::Term;
use super::run::{PageCache, PageSource, Run};
use crate::StorageError;
use crate::file::PAGE_BYTES;
use crate::ledger::pacer::{BACKGROUND_READ_BYTES, Interruption};

/// 16 MiB. Further pages come from the kernel's cache or the disk.
const CACHED_PAGE_COUNT: usize = 4_096;
/// An active memtable of this many postings (64 MiB, and a hash table) is dropped, and later derived from the log.
const MAX_POSTING_COUNT: usize = 1 << 21;
const SCRUBBED_PAGE_COUNT: u64 = (BACKGROUND_READ_BYTES / PAGE_BYTES) as u64;

/// The committed blocks with envelopes that no memtable has yet.
struct Backlog {
    blocks: Vec<Arc<ExecutedBlock>>,
    batch_bytes: usize,
    /// Of the ledger.
    size: u64,
    format: EnvelopeFormat,
}

pub(super) struct Tables {
    /// Ascending and disjoint. Each describes the present log.
    pub runs: Arc<Vec<Arc<Run>>>,
    /// It is being written as a run.
    pub frozen: Option<Arc<Memtable>>,
    pub active: Memtable,
    /// The ranges below `active` that nothing covers, in ascending order.
    pub gaps: Vec<Range<u64>>,
}

impl Tables {
    /// The newest is first. Both follow all runs.
    fn iter_memtables(&self) -> impl Iterator<Item = &Memtable> {
        [&self.active].into_iter().chain(self.frozen.as_deref())
    }

    pub fn update_gaps(&mut self) {
        let mut ranges = Vec::from_iter(self.runs.iter().map(|run| run.positions.clone()));
        ranges.extend(self.iter_memtables().map(|memtable| memtable.positions.clone()));
        ranges.push(0..0);
        ranges.sort_unstable_by_key(|range| (range.start, range.end));
        let gaps = ranges.array_windows().map(|[left, right]| left.end..right.start);
        self.gaps = gaps.filter(|gap| !gap.is_empty()).collect();
    }
}

pub(in crate::ledger) struct EnvelopeIndex {
    /// Held only briefly, because the committer takes it.
    backlog: Mutex<Backlog>,
    /// Never held during I/O.
    pub(super) tables: RwLock<Tables>,
    cache: PageCache,
}

impl EnvelopeIndex {
    /// Covers no position below `size` yet.
    pub fn new(size: u64, format: EnvelopeFormat) -> Self {
        let active = Memtable::new(size);
        let mut tables = Tables { runs: Arc::default(), frozen: None, active, gaps: Vec::new() };
        tables.update_gaps();
        Self {
            backlog: Mutex::new(Backlog { blocks: Vec::new(), batch_bytes: 0, size, format }),
            tables: RwLock::new(tables),
            cache: PageCache::new(CACHED_PAGE_COUNT),
        }
    }

    pub fn get_format(&self) -> EnvelopeFormat {
        self.backlog.lock().format
    }

    /// `size` and `format` follow `blocks`. Reads no payload. Returns the length of the backlog's batches.
    pub(super) fn queue_blocks(
        &self,
        blocks: &[Arc<ExecutedBlock>],
        size: u64,
        format: EnvelopeFormat,
    ) -> usize {
        let mut backlog = self.backlog.lock();
        for block in blocks {
            if block.iter_appended().any(|(_, submission)| submission.has_envelope_prefix()) {
                backlog.batch_bytes += block.full_block.get_batch_bytes();
                backlog.blocks.push(block.clone());
            }
        }
        (backlog.size, backlog.format) = (size, format);
        backlog.batch_bytes
    }

    /// Any thread may call it, so no search waits for another thread to wake.
    pub(super) fn index_backlog(&self) {
        let mut tables = self.tables.write();
        let mut backlog = self.backlog.lock();
        let (blocks, size, format) =
            (std::mem::take(&mut backlog.blocks), backlog.size, backlog.format);
        backlog.batch_bytes = 0;
        drop(backlog);
        let submissions = blocks.iter().flat_map(|block| block.iter_appended());
        for (first_position, submission) in submissions.filter(|it| it.1.has_envelope_prefix()) {
            for (position, stored) in (first_position.0..).zip(submission.iter_payloads()) {
                tables.active.push_entry(&format, position, submission.stream(), stored);
            }
        }
        tables.active.positions.end = size;
        if tables.active.count_postings() > MAX_POSTING_COUNT {
            tables.active = Memtable::new(size);
            tables.update_gaps();
        }
        // The last reference to a block may free megabytes.
        drop(tables);
    }

    /// Fails unless the index covers all of `positions`, which are committed.
    fn lock_covering_tables(
        &self,
        positions: &Range<u64>,
    ) -> Result<RwLockReadGuard<'_, Tables>, StorageError> {
        let mut tables = self.tables.read();
        if tables.active.positions.end < positions.end {
            drop(tables);
            self.index_backlog();
            tables = self.tables.read();
        }
        let overlaps =
            |range: &Range<u64>| range.start < positions.end && positions.start < range.end;
        if tables.active.positions.end < positions.end || tables.gaps.iter().any(overlaps) {
            return Err(StorageError::IncompleteEnvelopeIndex);
        }
        Ok(tables)
    }

    /// The first `max_count` of `positions` that have one of `terms`, which are of one group.
    pub(super) fn list_first_positions(
        &self,
        terms: RangeInclusive<Term>,
        positions: Range<u64>,
        max_count: usize,
        may_read_disk: &(dyn Fn() -> bool + Sync),
    ) -> Result<Vec<u64>, StorageError> {
        if positions.is_empty() {
            return Ok(Vec::new());
        }
        let tables = self.lock_covering_tables(&positions)?;
        let recent = Vec::from_iter(
            (tables.iter_memtables())
                .flat_map(|it| it.iter_positions(terms.clone(), positions.clone())),
        );
        let runs = tables.runs.clone();
        drop(tables);

        let (mut found, source) = (Vec::new(), PageSource { cache: &self.cache, may_read_disk });
        for run in select_runs(&runs, &positions) {
            run.visit_positions(source, &terms, &positions, max_count, |position| {
                found.push(position);
                (found.len() > 2 * max_count).then(|| keep_lowest(&mut found, max_count))?;
                // The remaining parties' postings from there on cannot be among the first.
                found.last().copied().filter(|_| found.len() == max_count)
            })?;
            keep_lowest(&mut found, max_count);
            if found.len() == max_count {
                return Ok(found);
            }
        }
        found.extend(recent);
        keep_lowest(&mut found, max_count);
        Ok(found)
    }

    /// For each of `terms`, the last of `positions` that has it.
    pub(super) fn find_last_positions(
        &self,
        terms: &[Term],
        positions: Range<u64>,
        may_read_disk: &(dyn Fn() -> bool + Sync),
    ) -> Result<Vec<Option<u64>>, StorageError> {
        if positions.is_empty() {
            return Ok(vec![None; terms.len()]);
        }
        let tables = self.lock_covering_tables(&positions)?;
        let search_memtables = |&term: &Term| {
            (tables.iter_memtables())
                .find_map(|it| it.iter_positions(term..=term, positions.clone()).next())
        };
        let (mut found, runs) =
            (Vec::from_iter(terms.iter().map(search_memtables)), tables.runs.clone());
        drop(tables);

        let source = PageSource { cache: &self.cache, may_read_disk };
        let mut may_have_terms = Vec::with_capacity(terms.len());
        for run in select_runs(&runs, &positions).iter().rev() {
            run.test_resident_filter(terms, &mut may_have_terms);
            for ((term, last), may_have_term) in
                terms.iter().zip(&mut found).zip(may_have_terms.drain(..))
            {
                if may_have_term && last.is_none() {
                    *last = run.find_last_position(source, *term, &positions)?;
                }
            }
        }
        Ok(found)
    }

    /// The length of the runs' files.
    pub fn count_run_bytes(&self) -> u64 {
        let runs = self.tables.read().runs.clone();
        runs.iter().map(|run| run.header.page_count * PAGE_BYTES as u64).sum()
    }

    /// Reads every run, and calls `limit_rate` with the length of each read. A damaged run is derived again.
    pub fn scrub_runs(
        &self,
        mut limit_rate: impl FnMut(usize) -> Result<(), Interruption>,
    ) -> Result<(), Interruption> {
        // A strong reference would keep the file of a merged run for the whole pass.
        let runs = Vec::from_iter(self.tables.read().runs.iter().map(Arc::downgrade));
        for weak_run in runs {
            let mut start = 0;
            while let Some(run) = weak_run.upgrade().filter(|run| start < run.header.page_count) {
                let end = run.header.page_count.min(start + SCRUBBED_PAGE_COUNT);
                let result = run.check_stored_pages(start..end);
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
}

/// Those of `runs` that overlap `positions`.
fn select_runs<'runs>(runs: &'runs [Arc<Run>], positions: &Range<u64>) -> &'runs [Arc<Run>] {
    let first_index = runs.partition_point(|run| run.positions.end <= positions.start);
    &runs[first_index..runs.partition_point(|run| run.positions.start < positions.end)]
}

fn keep_lowest(positions: &mut Vec<u64>, max_count: usize) {
    positions.sort_unstable();
    positions.dedup();
    positions.truncate(max_count);
}
