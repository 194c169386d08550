//! Limits what a view logs besides entries: its blocks, and its batches that have only rejoin records.
//! The leader keeps within the limits, and a follower ends the view at twice the limits (V1).

use std::time::Duration;

use nuvale_types::{Batch, ControlRecord};

use crate::Timestamp;
use crate::epoch_config::EpochConfig;

/// How many batches of rejoin records a view may have at once, per node...
const BURST_BATCHES_PER_NODE: u32 = 4;
/// ...and how many more per node and second.
const BATCHES_PER_NODE_AND_SECOND: u32 = 20;
/// How far ahead of a follower's view a leader's blocks may be, as after a pause of the follower.
const BURST_BLOCK_COUNT: u32 = 4096;

#[derive(Clone, Debug)]
pub(crate) struct OverheadMeter {
    started_at: Timestamp,
    block_interval: Duration,
    node_count: u32,
    block_count: u32,
    batch_count: u32,
}

pub(crate) fn has_only_rejoin_records(batch: &Batch) -> bool {
    let is_rejoin = |record: &ControlRecord| matches!(record, ControlRecord::Rejoin(_));
    batch.submissions().is_empty() && batch.header().control_records.iter().all(is_rejoin)
}

impl OverheadMeter {
    pub fn new(config: &EpochConfig, now: Timestamp) -> Self {
        let (block_interval, node_count) =
            (config.settings.block_interval, config.quorums().node_count as u32);
        Self { started_at: now, block_interval, node_count, block_count: 0, batch_count: 0 }
    }

    pub fn record_block(&mut self) {
        self.block_count = self.block_count.saturating_add(1);
    }

    pub fn record_batch(&mut self, batch: &Batch) {
        self.batch_count = self.batch_count.saturating_add(has_only_rejoin_records(batch).into());
    }

    /// How long a view must have lasted to have `batch_count` batches of rejoin records.
    fn get_batch_duration(&self, batch_count: u32) -> Duration {
        let excess_count = batch_count.saturating_sub(BURST_BATCHES_PER_NODE * self.node_count);
        Duration::from_secs(excess_count.into()) / (BATCHES_PER_NODE_AND_SECOND * self.node_count)
    }

    /// The earliest time at which the leader may propose `batch`.
    pub fn get_allowed_time(&self, batch: &Batch) -> Timestamp {
        match has_only_rejoin_records(batch) {
            true => self.started_at + self.get_batch_duration(self.batch_count.saturating_add(1)),
            false => Timestamp::ZERO,
        }
    }

    /// Whether the view has logged more than twice of what an honest leader proposes until `now`.
    pub fn is_exceeded(&self, now: Timestamp) -> bool {
        let block_duration =
            self.block_interval * (self.block_count / 2).saturating_sub(BURST_BLOCK_COUNT);
        now < self.started_at + block_duration.max(self.get_batch_duration(self.batch_count / 2))
    }
}
