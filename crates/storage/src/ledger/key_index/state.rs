//! Which runs and memtables cover which positions, and the search across them.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_types::envelope::{KEYED_STREAM_ID, KeyDigest};
use nuvale_types::{Digest, EnvelopeFormat, MemberId};
use parking_lot::{Mutex, RwLock, RwLockWriteGuard};
use smallvec::SmallVec;

use super::filter::{SHARD_COUNT, Shard, TagSet, get_shard_index};
use super::memtable::Memtable;
use super::retention::Retention;
use super::run::{Record, Run, RunHeader, RunWriter, Seed};
use crate::StorageError;
use crate::ledger::commit_backlog::CommitBacklog;
use crate::ledger::pacer::Interruption;
use crate::ledger::run_file::{self, select_runs, subtract_ranges};

/// An active memtable with more keys (130 MB) is dropped, and later derived from the log.
const MAX_KEY_COUNT: usize = 3 << 20;
/// The cache misses of this many keys overlap.
const PROBED_KEY_COUNT: usize = 32;
/// Lookups wait for this many insertions into the filter, which take about 30 µs.
const INSERTED_RECORD_COUNT: usize = 64;

/// J6: positions of a signed loss.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct LostKeys {
    pub positions: Range<u64>,
    /// No other member has a key there.
    pub member_ids: BTreeSet<MemberId>,
}

pub(super) struct Tables {
    /// Set once the runs are loaded. No run is written before.
    pub seed: Option<Seed>,
    /// Ascending and disjoint. Each describes the present log.
    pub runs: Vec<Arc<Run>>,
    /// Each has all records of `runs` with its terms. Without one, a search reads every run.
    pub shards: [Option<Arc<Shard>>; SHARD_COUNT],
    /// It is being written as a run. It follows all runs, like `active`.
    pub frozen: Option<Arc<Memtable>>,
    pub active: Memtable,
    /// The ranges below `active` that nothing covers, in ascending order.
    pub gaps: Vec<Range<u64>>,
    pub lost_keys: Vec<LostKeys>,
}

impl Tables {
    pub fn update_gaps(&mut self) {
        let frozen = self.frozen.as_ref().map(|memtable| &memtable.positions);
        self.gaps = run_file::list_gaps(&self.runs, frozen, self.active.positions.start);
    }

    /// The parts of `positions` in which `member_id` may have keys that the index lacks.
    fn list_member_gaps(&self, member_id: MemberId, positions: &Range<u64>) -> Vec<Range<u64>> {
        if self.gaps.last().is_none_or(|gap| gap.end <= positions.start) {
            return Vec::new();
        }
        let gaps = subtract_ranges(&self.gaps, &[0..positions.start, positions.end..u64::MAX]);
        let losses = self.lost_keys.iter().filter(|it| !it.member_ids.contains(&member_id));
        subtract_ranges(&gaps, &Vec::from_iter(losses.map(|it| it.positions.clone())))
    }

    /// Calls `accept` with the index of each of `terms` that a run may have, and with its shard and tags.
    fn probe_filter(&self, terms: &[u128], mut accept: impl FnMut(usize, Option<&Shard>, TagSet)) {
        type List<Item> = SmallVec<[Item; PROBED_KEY_COUNT]>;
        let find_shard = |term: u128| self.shards[get_shard_index(term)].as_deref();
        let load_group = |&term: &u128| find_shard(term).map(|shard| shard.load_group(term));
        let groups = List::from_iter(terms.iter().map(|it| load_group(it).unwrap_or_default()));
        let buckets = List::from_iter(groups.iter().map(|(group, it)| group.get_entries(*it)));
        for (&term, entries) in terms.iter().zip(&buckets) {
            find_shard(term).inspect(|shard| shard.prefetch_entries(entries));
        }
        for (index, (&term, entries)) in terms.iter().zip(buckets).enumerate() {
            match find_shard(term).map_or(TagSet::MAX, |it| it.match_entries(term, entries)) {
                0 => {}
                tags => accept(index, find_shard(term), tags),
            }
        }
    }
}

pub(super) struct SearchResult {
    /// For each key, its last position in the index, which may be outside the searched ones. An error is that of
    /// a run which may have the key.
    pub last_positions: Vec<Result<Option<u64>, ()>>,
    /// The searched positions in which the member may have further keys, in ascending order.
    pub gaps: Vec<Range<u64>>,
}

pub(in crate::ledger) struct KeyIndex {
    /// All parts of the log share it, so a join keeps the runs.
    pub(super) directory: PathBuf,
    pub backlog: CommitBacklog,
    /// Never held during I/O.
    pub(super) tables: RwLock<Tables>,
    /// Held to change a shard, and until the run with its new records is in `tables`.
    pub(super) filter_lock: Mutex<()>,
    /// The time of the last flush. Held during a flush.
    pub(super) flush_time: Mutex<Instant>,
    pub(super) retention: RwLock<Retention>,
}

impl KeyIndex {
    /// Covers no position below `size` yet.
    pub fn new(directory: PathBuf, size: u64, format: EnvelopeFormat) -> Self {
        let mut tables = Tables {
            seed: None,
            runs: Vec::new(),
            shards: [const { None }; SHARD_COUNT],
            frozen: None,
            active: Memtable::new(size, 0),
            gaps: Vec::new(),
            lost_keys: Vec::new(),
        };
        tables.update_gaps();
        Self {
            directory,
            backlog: CommitBacklog::new(size, format),
            tables: RwLock::new(tables),
            filter_lock: Mutex::default(),
            flush_time: Mutex::new(Instant::now()),
            retention: RwLock::default(),
        }
    }

    /// Any thread may call it, so no lookup waits for another thread to wake.
    pub fn index_backlog(&self) {
        let mut tables = self.tables.write();
        let (blocks, checkpoint, format) = self.backlog.take_blocks();
        for (first_position, submission) in blocks.iter().flat_map(|it| it.iter_appended()) {
            let (stream, positions) = (submission.stream(), first_position.0..);
            if submission.read_version().is_some() {
                for (position, digest) in positions.zip(submission.key_digests()) {
                    tables.active.insert_key(stream.member_id, *digest, position);
                }
            } else if stream.stream_id == KEYED_STREAM_ID {
                for (position, stored) in positions.zip(submission.iter_payloads()) {
                    tables.active.insert_entry(&format, stream.member_id, position, stored);
                }
            }
        }
        (tables.active.positions.end, tables.active.root) = (checkpoint.size, checkpoint.root);
        if tables.active.count_keys() > MAX_KEY_COUNT {
            tables.active = Memtable::new(checkpoint.size, 0);
            tables.update_gaps();
        }
        // The last reference to a block may free megabytes.
        drop(tables);
    }

    /// Searches at least `positions`, which are committed. Fails only with [`StorageError::Interrupted`], or in a
    /// part of the history.
    pub(super) fn search_keys(
        &self,
        member_id: MemberId,
        digests: &[KeyDigest],
        positions: &Range<u64>,
        may_read_disk: &(dyn Fn() -> bool + Sync),
    ) -> Result<SearchResult, StorageError> {
        let mut tables = self.tables.read();
        if tables.active.positions.end < positions.end {
            drop(tables);
            self.index_backlog();
            tables = self.tables.read();
        }
        if tables.active.positions.end < positions.end {
            return Err(StorageError::IncompleteKeyIndex);
        }
        let search_memtables = |&digest: &KeyDigest| {
            let mut memtables = [&tables.active].into_iter().chain(tables.frozen.as_deref());
            Ok(memtables.find_map(|memtable| memtable.find_position(member_id, digest)))
        };
        let mut last_positions = Vec::from_iter(digests.iter().map(search_memtables));
        // For each key, the newest run is first.
        let mut candidates = Vec::new();
        for (chunk_index, digests) in digests.chunks(PROBED_KEY_COUNT).enumerate() {
            let Some(seed) = &tables.seed else { break };
            let terms = digests.iter().map(|digest| seed.compute_term(member_id, digest));
            let terms = SmallVec::<[_; PROBED_KEY_COUNT]>::from_iter(terms);
            tables.probe_filter(&terms, |index, shard, tags| {
                let key_index = chunk_index * PROBED_KEY_COUNT + index;
                let is_candidate = |run: &&Arc<Run>| {
                    last_positions[key_index] == Ok(None)
                        && shard.is_none_or(|shard| shard.has_tag(&run.file.positions, tags))
                };
                let runs = select_runs(&tables.runs, positions).iter().rev().filter(is_candidate);
                candidates.extend(runs.map(|run| (key_index, terms[index], run.clone())));
            });
        }
        let gaps = tables.list_member_gaps(member_id, positions);
        drop(tables);

        for (key_index, term, run) in candidates {
            if last_positions[key_index] == Ok(None) {
                last_positions[key_index] = match run.find_position(term, may_read_disk) {
                    Err(StorageError::Interrupted) => return Err(StorageError::Interrupted),
                    result => result.map_err(|error| tracing::debug!(%error, "cannot read a key")),
                };
            }
        }
        Ok(SearchResult { last_positions, gaps })
    }

    pub(super) fn build_run_header(&self, root: Digest, end: u64) -> RunHeader {
        let seed = self.tables.read().seed.expect("the runs are loaded");
        RunHeader { seed, root, record_count: 0, retention: self.retention.read().copy_prefix(end) }
    }

    /// Writes `memtable` as a run, which replaces it if it is the frozen one.
    pub(super) fn write_memtable(&self, memtable: &Memtable) -> Result<(), StorageError> {
        let header = self.build_run_header(memtable.root, memtable.positions.end);
        let records = memtable.list_sorted_records(&header.seed);
        let mut writer = RunWriter::create(&self.directory, memtable.positions.clone(), header)?;
        records.iter().try_for_each(|record| writer.push_record(*record))?;
        let run = writer.finish()?;

        let _filter_lock = self.filter_lock.lock();
        let is_same_shard = |left: &Record, right: &Record| {
            get_shard_index(left.term) == get_shard_index(right.term)
        };
        records.chunk_by(is_same_shard).for_each(|records| self.insert_records(records));
        let mut tables = self.tables.write();
        tables.frozen.take_if(|frozen| frozen.positions == memtable.positions);
        run_file::insert_run(&mut tables.runs, run);
        tables.update_gaps();
        Ok(())
    }

    /// `records` are of one shard. The caller has `filter_lock`, and so the only reference to that shard.
    fn insert_records(&self, mut records: &[Record]) {
        let shard_index = get_shard_index(records[0].term);
        while !records.is_empty() {
            let mut tables = self.tables.write();
            let Some(shared) = &mut tables.shards[shard_index] else { return };
            let shard = Arc::get_mut(shared).expect("no search keeps a shard");
            let next_records = records.iter().take(INSERTED_RECORD_COUNT);
            let count = next_records.take_while(|record| shard.insert_record(**record)).count();
            let full_shard = (count == 0).then(|| shared.clone());
            RwLockWriteGuard::unlock_fair(tables);
            if let Some(full_shard) = full_shard {
                let copy = Arc::new(full_shard.copy_with_space());
                self.tables.write().shards[shard_index] = Some(copy);
            }
            records = &records[count..];
        }
    }

    pub fn count_records(&self) -> u64 {
        self.tables.read().runs.iter().map(|run| run.header.record_count).sum()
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
