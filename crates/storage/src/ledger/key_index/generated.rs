//! A key index without a ledger, for tests and measurements.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use nuvale_types::envelope::KeyDigest;
use nuvale_types::fixtures::build_configuration;
use nuvale_types::{Digest, EpochChain, MemberId};
use rand::RngExt;

use super::memtable::Memtable;
use super::run::{Record, RunWriter, Seed};
use super::state::KeyIndex;
use crate::ledger::pacer::Interruption;
use crate::ledger::run_file::insert_run;

/// All keys are of member 0. Each method panics if it cannot use the disk.
pub struct GeneratedKeyIndex(pub(super) KeyIndex);

fn expect_success<T>(result: Result<T, Interruption>) -> T {
    match result {
        Err(Interruption::Failed(error)) => panic!("{error}"),
        result => result.ok().expect("nothing stops a generated index"),
    }
}

impl GeneratedKeyIndex {
    /// Covers none of the first `size` positions yet.
    pub fn new(directory: &Path, size: u64) -> Self {
        let epochs = EpochChain::new(build_configuration(4, 1)).expect("the fixture is valid");
        let index = KeyIndex::new(directory.into(), size, epochs.get_envelope_format());
        index.tables.write().seed = Some(Seed::generate());
        Self(index)
    }

    /// Adds a run with about one random key per position, and not to the filter.
    pub fn generate_run(&self, positions: Range<u64>) {
        let header = self.0.build_run_header(Digest::ZERO, positions.end);
        let mut writer = RunWriter::create(&self.0.directory, positions.clone(), header).unwrap();
        let mut random = rand::rng();
        let mean_distance = u128::MAX as f64 / (positions.end - positions.start) as f64;
        let mut term = 0_u128;
        // Uniform terms in ascending order have exponential distances.
        while let Some(next_term) =
            term.checked_add((-(1.0 - random.random::<f64>()).ln() * mean_distance) as u128 + 1)
        {
            term = next_term ^ u128::from(random.random::<u64>());
            let position = random.random_range(positions.clone());
            writer.push_record(Record { term, position }).unwrap();
        }
        let run = writer.finish().unwrap();
        let mut tables = self.0.tables.write();
        insert_run(&mut tables.runs, run);
        tables.update_gaps();
    }

    /// Flushes a memtable with one of `digests` at each position from `start` on.
    pub fn flush_keys(&self, start: u64, digests: &[KeyDigest]) {
        let mut memtable = Memtable::new(start, digests.len());
        memtable.positions.end += digests.len() as u64;
        (start..)
            .zip(digests)
            .for_each(|(it, digest)| memtable.insert_key(MemberId(0), *digest, it));
        self.0.write_memtable(&memtable).unwrap();
    }

    /// Adds `digests` to the active memtable, at position 0.
    pub fn insert_recent_keys(&self, digests: &[KeyDigest]) {
        let mut tables = self.0.tables.write();
        digests.iter().for_each(|digest| tables.active.insert_key(MemberId(0), *digest, 0));
    }

    pub fn build_filter(&self) {
        self.0.tables.write().shards.fill(None);
        expect_success(self.0.build_missing_shards(&|| Ok(())));
    }

    pub fn merge_runs(&self, indexes: Range<usize>) {
        let inputs = self.0.tables.read().runs[indexes].to_vec();
        let replaced: Vec<Arc<_>> = expect_success(self.0.merge_runs(&inputs, &mut |_| Ok(())));
        replaced.iter().for_each(|run| std::fs::remove_file(&run.file.path).unwrap());
    }

    pub fn count_records(&self) -> u64 {
        self.0.count_records()
    }

    /// Calls `record_read` before each read of the disk.
    pub fn find_positions(
        &self,
        digests: &[KeyDigest],
        size: u64,
        record_read: &(dyn Fn() + Sync),
    ) -> Vec<Option<u64>> {
        let may_read_disk = || {
            record_read();
            true
        };
        let result = self.0.search_keys(MemberId(0), digests, &(0..size), &may_read_disk).unwrap();
        result.last_positions.into_iter().map(|it| it.expect("the runs are intact")).collect()
    }
}
