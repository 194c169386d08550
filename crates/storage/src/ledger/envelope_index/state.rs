//! Which runs and memtables cover which positions, and the search across them.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use nuvale_types::EnvelopeFormat;
use parking_lot::{RwLock, RwLockReadGuard};

use super::memtable::Memtable;
use super::posting::Term;
use super::run::{PageCache, PageSource, Run};
use crate::StorageError;
use crate::ledger::commit_backlog::CommitBacklog;
use crate::ledger::pacer::Interruption;
use crate::ledger::run_file::{self, select_runs};

/// 16 MiB. Further pages come from the kernel's cache or the disk.
const CACHED_PAGE_COUNT: usize = 4_096;
/// An active memtable of this many postings (64 MiB, and a hash table) is dropped, and later derived from the log.
const MAX_POSTING_COUNT: usize = 1 << 21;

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
        let frozen = self.frozen.as_ref().map(|memtable| &memtable.positions);
        self.gaps = run_file::list_gaps(&self.runs, frozen, self.active.positions.start);
    }
}

pub(in crate::ledger) struct EnvelopeIndex {
    pub backlog: CommitBacklog,
    /// Never held during I/O.
    pub(super) tables: RwLock<Tables>,
    pub(super) cache: PageCache,
}

impl EnvelopeIndex {
    /// Covers no position below `size` yet.
    pub fn new(size: u64, format: EnvelopeFormat) -> Self {
        let active = Memtable::new(size);
        let mut tables = Tables { runs: Arc::default(), frozen: None, active, gaps: Vec::new() };
        tables.update_gaps();
        Self {
            backlog: CommitBacklog::new(size, format),
            tables: RwLock::new(tables),
            cache: PageCache::new(CACHED_PAGE_COUNT),
        }
    }

    pub fn get_format(&self) -> EnvelopeFormat {
        self.backlog.get_format()
    }

    /// Any thread may call it, so no search waits for another thread to wake.
    pub fn index_backlog(&self) {
        let mut tables = self.tables.write();
        let (blocks, checkpoint, format) = self.backlog.take_blocks();
        let size = checkpoint.size;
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

    /// The length of the runs' files.
    pub fn count_run_bytes(&self) -> u64 {
        run_file::count_run_bytes(&self.tables.read().runs)
    }

    pub fn scrub_runs(
        &self,
        limit_rate: impl FnMut(usize) -> Result<(), Interruption>,
    ) -> Result<(), Interruption> {
        let runs = self.tables.read().runs.iter().map(Arc::downgrade).collect();
        run_file::scrub_runs(runs, limit_rate)
    }
}

fn keep_lowest(positions: &mut Vec<u64>, max_count: usize) {
    positions.sort_unstable();
    positions.dedup();
    positions.truncate(max_count);
}
