//! The invariants of block times. With any clocks, no leaf after a close record is dated before that record's
//! time (T4). While at most `f` nodes are faulty or have wrong clocks, block times do not decrease, and neither
//! they nor certificates are ahead of the true time (B3). With an echo round, no header is ahead when it commits (B4).

use std::collections::{BTreeMap, BTreeSet};

use nuvale_consensus::{MAX_CLOCK_OFFSET_MS, Timestamp};
use nuvale_execution::{Commit, ExecutedBlock};
use nuvale_types::{BlockTimeCalculator, Committee, ControlRecord, Epoch, Height};

use super::{Checker, Violation};
use crate::HostIndex;

const MAX_AHEAD_MS: u64 = 2_000 + MAX_CLOCK_OFFSET_MS;

#[derive(Default)]
pub(crate) struct Clocks {
    /// The hosts whose clocks have ever been wrong.
    wrong_hosts: BTreeSet<HostIndex>,
    pub has_exceeded_fault_model: bool,
}

impl Clocks {
    pub fn record_error(&mut self, host: HostIndex, error_ms: i64, max_wrong_count: usize) {
        if error_ms.unsigned_abs() > MAX_CLOCK_OFFSET_MS {
            self.wrong_hosts.insert(host);
        }
        self.has_exceeded_fault_model |= self.wrong_hosts.len() > max_wrong_count;
    }

    pub fn count_other_wrong_clocks(&self, host: HostIndex) -> usize {
        self.wrong_hosts.iter().filter(|other| **other != host).count()
    }
}

/// The times of the longest chain that any host has committed. It derives `closed_until` from the batches, and
/// not from a host's state.
#[derive(Default)]
pub(crate) struct BlockTimes {
    calculator: BlockTimeCalculator,
    /// `closed_until` after each block, up to the one that seals its epoch.
    closed_until_ms: BTreeMap<(Epoch, Height), u64>,
    sealed_epoch: Option<Epoch>,
    /// `closed_until` after the block of each leaf.
    leaf_bounds_ms: Vec<u64>,
    /// The final block time of each leaf that has one.
    pub leaf_times_ms: Vec<u64>,
    last_time_ms: u64,
}

impl BlockTimes {
    pub fn get_closed_until_ms(&self) -> u64 {
        self.closed_until_ms.last_key_value().map_or(0, |(_, until_ms)| *until_ms)
    }

    /// `max_time_ms` is `None` beyond the fault model.
    fn check_block(
        &mut self,
        block: &ExecutedBlock,
        committee: &Committee,
        max_time_ms: Option<u64>,
    ) -> Result<(), Violation> {
        let header = &block.full_block.block.header;
        let key = (header.epoch, header.height);
        if self.sealed_epoch < Some(header.epoch) && !self.closed_until_ms.contains_key(&key) {
            self.append_block(block, committee, max_time_ms)?;
        }
        let actual_ms = block.execution.close_state.until_ms;
        match self.closed_until_ms.get(&key) {
            Some(&expected_ms) if expected_ms != actual_ms => Err(Violation::WrongClosedUntil {
                block: block.full_block.id,
                actual_ms,
                expected_ms,
            }),
            _ => Ok(()),
        }
    }

    fn append_block(
        &mut self,
        block: &ExecutedBlock,
        committee: &Committee,
        max_time_ms: Option<u64>,
    ) -> Result<(), Violation> {
        let (header, batches) = (&block.full_block.block.header, &block.full_block.batches);
        let unsealed = batches.iter().take_while(|batch| {
            let records = &batch.header().control_records;
            records.iter().all(|record| matches!(record, ControlRecord::Rejoin(_)))
        });
        let closes_ms = unsealed.filter_map(|batch| batch.find_close_time_ms(committee));
        let until_ms = closes_ms.fold(self.get_closed_until_ms(), u64::max);
        self.closed_until_ms.insert((header.epoch, header.height), until_ms);
        self.leaf_bounds_ms.resize(header.checkpoint.size as usize, until_ms);
        self.sealed_epoch =
            block.execution.seal.as_ref().map(|_| header.epoch).or(self.sealed_epoch);

        // The blocks of the empty ledger date no leaf.
        for dated in self.calculator.push_header(header, Some(0)).iter().filter(|it| it.size > 0) {
            let actual_ms = dated.time_ms.expect("the checker has every header");
            let positions = self.leaf_times_ms.len()..dated.size as usize;
            if let Some(position) =
                positions.clone().find(|it| actual_ms < self.leaf_bounds_ms[*it])
            {
                return Err(Violation::ChangedTimeRange(position as u64));
            }
            self.leaf_times_ms.resize(positions.end, actual_ms);
            let previous_ms = std::mem::replace(&mut self.last_time_ms, actual_ms);
            if let Some(expected_ms) = max_time_ms.map(|max_ms| previous_ms..=max_ms)
                && !expected_ms.contains(&actual_ms)
            {
                return Err(Violation::WrongTime { height: dated.height, actual_ms, expected_ms });
            }
        }
        Ok(())
    }
}

impl Checker {
    pub fn check_block_times(
        &mut self,
        commit: &Commit,
        true_time: Timestamp,
    ) -> Result<(), Violation> {
        let certified = &commit.certificate.header;
        let committee = self.get_committee(certified.epoch).clone();
        let max_time_ms = (!self.clocks.has_exceeded_fault_model)
            .then_some(true_time.as_millis() as u64 + MAX_AHEAD_MS);
        let headers = commit.blocks.iter().map(|block| &block.full_block.block.header);
        // C6 rebuilds a chain from logged blocks, which need no lock.
        let locked = headers.filter(|_| committee.has_echo_round() && !certified.is_recovery());
        let latest = locked.fold(certified, |latest, header| {
            std::cmp::max_by_key(latest, header, |header| header.timestamp_ms)
        });
        if let Some(max_ms) = max_time_ms.filter(|max_ms| latest.timestamp_ms > *max_ms) {
            let (height, actual_ms) = (latest.height, latest.timestamp_ms);
            return Err(Violation::WrongTime { height, actual_ms, expected_ms: 0..=max_ms });
        }
        let mut blocks = commit.blocks.iter();
        blocks.try_for_each(|block| self.block_times.check_block(block, &committee, max_time_ms))
    }
}

#[cfg(test)]
mod tests {
    use nuvale_execution::fixtures::Branch;
    use nuvale_types::fixtures::{build_committee, sign_close_record};

    use super::*;

    /// Checks a block that closes the time before 50, and then one entry per time.
    fn check_chain(times_ms: [u64; 3], max_time_ms: Option<u64>) -> Result<(), Violation> {
        let committee = build_committee(4, 1);
        let branch = Branch::new(committee.clone()).set_timestamp(50);
        let branch = branch.add_close_record(&sign_close_record(&committee, 50));
        let branch = (times_ms.into_iter())
            .fold(branch, |branch, time_ms| branch.set_timestamp(time_ms).add_entries(&["entry"]));
        let mut times = BlockTimes::default();
        branch.blocks.iter().try_for_each(|block| times.check_block(block, &committee, max_time_ms))
    }

    #[test]
    fn the_checker_finds_a_changed_range_always_and_a_wrong_time_within_the_fault_model() {
        assert_eq!(check_chain([50, 60, 70], Some(70)), Ok(()));
        assert_eq!(check_chain([50, 49, 70], None), Err(Violation::ChangedTimeRange(1)));
        for times_ms in [[60, 55, 70], [50, 71, 71]] {
            assert_eq!(check_chain(times_ms, None), Ok(()));
            assert!(matches!(check_chain(times_ms, Some(70)), Err(Violation::WrongTime { .. })));
        }
    }
}
