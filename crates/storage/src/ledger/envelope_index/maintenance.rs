//! The thread that loads, writes, merges and repairs the runs. No failure of it stops the node: a search
//! that needs an uncovered position is refused.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use nuvale_types::StreamKey;

use super::memtable::Memtable;
use super::merge::{FINAL_POSTING_COUNT, Merge};
use super::run::Run;
use super::run_writer::RunWriter;
use crate::StorageError;
use crate::file_id::INDEX_DIRECTORY;
use crate::ledger::pacer::{BACKGROUND_READ_BYTES, StopSignal};
use crate::ledger::run_file::{self, select_merged_runs};
use crate::ledger::{Leaf, Ledger};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// After a failure, which may be that of an unreachable archive.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// A memtable becomes a run at this many postings or positions, which bounds what a restart reads again.
const FLUSH_COUNT: usize = 1 << 19;
const MERGE_STEP_POSTINGS: usize = 1 << 16;

pub(in crate::ledger) struct Maintenance {
    ledger: Arc<Ledger>,
    /// All parts of the log share it, so a join keeps the runs.
    directory: PathBuf,
    flush_interval: Duration,
    flushed_at: Instant,
    is_loaded: bool,
    /// Each was started while the earlier ones were in progress, and precedes them.
    merges: Vec<Merge>,
    /// The start of a gap, as far as it has been read.
    backfill: Option<Memtable>,
    /// The last full memtable, because new memory costs a page fault per 4 KiB while searches are locked out.
    spare_memtable: Option<Memtable>,
    /// Their files are removed once no search uses them.
    replaced_runs: Vec<Arc<Run>>,
}

impl Maintenance {
    pub fn new(ledger: Arc<Ledger>, flush_interval: Duration) -> Self {
        Self {
            directory: ledger.space().directory.join(INDEX_DIRECTORY).join("envelopes"),
            ledger,
            flush_interval,
            flushed_at: Instant::now(),
            is_loaded: false,
            merges: Vec::new(),
            backfill: None,
            spare_memtable: None,
            replaced_runs: Vec::new(),
        }
    }

    pub fn run(mut self, stop: &StopSignal) {
        type Step = fn(&mut Maintenance) -> Result<bool, StorageError>;
        let steps: [Step; 4] =
            [Self::flush_if_due, Self::remove_runs, Self::fill_gap, Self::merge_runs];
        let (mut retry_times, mut delay) = (steps.map(|_| Instant::now()), Duration::ZERO);
        while stop.sleep(delay).is_ok() {
            delay = POLL_INTERVAL;
            if self.ledger.envelopes.get_format().find_start().is_none() {
                continue;
            }
            if !self.is_loaded
                && let Err(error) = self.load_runs()
            {
                tracing::warn!(%error, "cannot load the envelope index yet");
                delay = RETRY_INTERVAL;
                continue;
            }
            for (step, retry_time) in steps.iter().zip(&mut retry_times) {
                match (Instant::now() >= *retry_time).then(|| step(&mut self)) {
                    Some(Ok(true)) => delay = Duration::ZERO,
                    Some(Err(error)) => {
                        tracing::debug!(%error, "cannot update the envelope index yet");
                        *retry_time = Instant::now() + RETRY_INTERVAL;
                    }
                    Some(Ok(false)) | None => {}
                }
            }
        }
        self.flush_interval = Duration::ZERO;
        if self.is_loaded
            && let Err(error) = self.flush_if_due()
        {
            tracing::debug!(%error, "the next start derives the newest envelopes from the log");
        }
    }

    fn load_runs(&mut self) -> Result<(), StorageError> {
        let size = self.ledger.envelopes.tables.read().active.positions.start;
        let runs = self.ledger.load_runs(&self.directory, size, Run::open)?;
        let mut tables = self.ledger.envelopes.tables.write();
        tables.runs = runs.into();
        tables.update_gaps();
        self.is_loaded = true;
        Ok(())
    }

    fn write_memtable(&mut self, memtable: &Memtable) -> Result<(), StorageError> {
        self.ledger.check_run_space(0)?;
        let root = self.ledger.get_reader().compute_checkpoint(memtable.positions.end)?.root;
        let mut writer = RunWriter::create(&self.directory, memtable.positions.clone(), root)?;
        memtable.list_sorted_postings().into_iter().try_for_each(|it| writer.push_posting(it))?;
        self.install_run(writer.finish()?);
        Ok(())
    }

    /// Replaces the runs and the frozen memtable within the positions of `run`.
    fn install_run(&mut self, run: Run) {
        let mut tables = self.ledger.envelopes.tables.write();
        let frozen = tables.frozen.take_if(|memtable| memtable.positions == run.file.positions);
        self.replaced_runs.extend(run_file::insert_run(Arc::make_mut(&mut tables.runs), run));
        tables.update_gaps();
        drop((tables, frozen));
    }

    fn flush_if_due(&mut self) -> Result<bool, StorageError> {
        let index = &self.ledger.envelopes;
        index.index_backlog();
        let mut tables = index.tables.write();
        let Range { start, end } = tables.active.positions;
        let is_due = tables.active.count_postings().max((end - start) as usize) >= FLUSH_COUNT
            || (start < end && self.flushed_at.elapsed() >= self.flush_interval);
        if is_due && tables.frozen.is_none() {
            let mut successor =
                self.spare_memtable.take().unwrap_or_else(|| tables.active.create_successor());
            successor.reset(end);
            tables.frozen = Some(std::mem::replace(&mut tables.active, successor).into());
            self.flushed_at = Instant::now();
        }
        let Some(frozen) = tables.frozen.clone() else { return Ok(false) };
        drop(tables);
        // A start deletes a run that ends after the log.
        let timeout = self.flush_interval.min(run_file::CERTIFICATE_TIMEOUT);
        self.ledger.log.wait_until_recoverable(frozen.positions.end, timeout)?;
        self.write_memtable(&frozen)?;
        self.spare_memtable =
            Arc::into_inner(frozen).filter(|it| it.count_postings() >= FLUSH_COUNT);
        Ok(true)
    }

    /// The positions of a damaged run become a gap.
    fn remove_runs(&mut self) -> Result<bool, StorageError> {
        let runs = self.ledger.envelopes.tables.read().runs.clone();
        for run in runs.iter().filter(|run| run.file.is_damaged()) {
            self.merges.retain(|merge| !merge.positions.contains(&run.file.positions.start));
            self.ledger.remove_damaged_run(&run.file)?;
            let mut tables = self.ledger.envelopes.tables.write();
            Arc::make_mut(&mut tables.runs).retain(|other| !Arc::ptr_eq(other, run));
            tables.update_gaps();
        }
        run_file::remove_unused_runs(&mut self.replaced_runs);
        Ok(false)
    }

    fn select_gap(&self) -> Option<Range<u64>> {
        let first_position = self.ledger.envelopes.get_format().find_start()?.0;
        let gaps = self.ledger.envelopes.tables.read().gaps.clone();
        self.ledger.select_readable_gap(&gaps, first_position)
    }

    /// Reads one page of a gap from the log.
    fn fill_gap(&mut self) -> Result<bool, StorageError> {
        let Some(gap) = self.select_gap() else { return Ok(false) };
        let is_continued =
            |it: &Memtable| it.positions.start == gap.start && it.positions.end <= gap.end;
        let memtable = self.backfill.take().filter(is_continued);
        let memtable = self.backfill.insert(memtable.unwrap_or_else(|| Memtable::new(gap.start)));
        let Range { start, end } = memtable.positions;
        if end < gap.end && memtable.count_postings().max((end - start) as usize) < FLUSH_COUNT {
            let (reader, format) = (self.ledger.get_reader(), self.ledger.envelopes.get_format());
            let leaves =
                reader.read_leaves(end..gap.end, 4 * BACKGROUND_READ_BYTES, |_, _| true)?;
            memtable.positions.end += leaves.len() as u64;
            for (position, leaf) in (end..).zip(leaves) {
                if let Leaf::Entry(entry) = leaf {
                    let stream =
                        StreamKey { member_id: entry.member_id, stream_id: entry.stream_id };
                    memtable.push_entry(&format, position, stream, &entry.payload);
                }
            }
            return Ok(true);
        }
        let memtable = self.backfill.take().expect("it was inserted above");
        self.write_memtable(&memtable)
            .inspect_err(|_| self.backfill = Some(memtable))
            .map(|()| true)
    }

    /// Starts a merge if one is due, and takes a step of the newest.
    fn merge_runs(&mut self) -> Result<bool, StorageError> {
        let runs = self.ledger.envelopes.tables.read().runs.clone();
        let is_available = |run: &Arc<Run>| {
            !run.has_short_terms()
                && run.header.posting_count < FINAL_POSTING_COUNT
                && self
                    .merges
                    .iter()
                    .all(|merge| !merge.positions.contains(&run.file.positions.start))
        };
        // A crash may lose the last commits, and with them the last run. That must not be a long one.
        let sequences = runs[..runs.len().saturating_sub(1)].chunk_by(|left, right| {
            left.file.positions.end == right.file.positions.start
                && is_available(left)
                && is_available(right)
        });
        let inputs = sequences.rev().find_map(|runs| {
            let counts = Vec::from_iter(runs.iter().map(|run| run.header.posting_count));
            let inputs = &runs[select_merged_runs(&counts)?];
            let byte_count = 2 * run_file::count_run_bytes(inputs);
            self.ledger.check_run_space(byte_count).is_ok().then_some(inputs)
        });
        if let Some(inputs) = inputs {
            self.merges.push(Merge::start(&self.directory, inputs)?);
        }
        let Some(mut merge) = self.merges.pop() else { return Ok(false) };
        self.ledger.check_run_space(0)?;
        match merge.merge_postings(MERGE_STEP_POSTINGS)? {
            true => self.install_run(merge.finish()?),
            false => self.merges.push(merge),
        }
        Ok(true)
    }
}
