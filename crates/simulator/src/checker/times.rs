//! B3: while at most `f` nodes are faulty or have wrong clocks, no committed block is dated before its
//! parent or ahead of the true time.

use std::collections::BTreeSet;

use nuvale_consensus::{MAX_CLOCK_OFFSET_MS, Timestamp};
use nuvale_execution::Commit;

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

impl Checker {
    pub fn check_block_times(
        &self,
        commit: &Commit,
        true_time: Timestamp,
    ) -> Result<(), Violation> {
        // C6 reads no clock, so a recovery may commit a faulty survivor's block with any time.
        if self.clocks.has_exceeded_fault_model || commit.certificate.header.is_recovery() {
            return Ok(());
        }
        commit.blocks.iter().try_for_each(|block| {
            let header = &block.full_block.block.header;
            let parent_ms = self.headers.get(&header.parent).map_or(0, |it| it.timestamp_ms);
            let expected_ms = parent_ms..=true_time.as_millis() as u64 + MAX_AHEAD_MS;
            let (block, actual_ms) = (block.full_block.id, header.timestamp_ms);
            match expected_ms.contains(&actual_ms) {
                true => Ok(()),
                false => Err(Violation::WrongBlockTime { block, actual_ms, expected_ms }),
            }
        })
    }
}
