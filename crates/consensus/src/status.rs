//! What a replica reports about itself.

use std::time::Duration;

use nuvale_types::{Epoch, NodeId, View};

use crate::{ClockOffsets, Timestamp};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NodeState {
    /// R1: it answers only requests for its status and for epoch proofs.
    CatchingUp,
    /// It serves clients, and has lost state or has not voted since it started.
    Rejoining,
    /// It has voted since it started and can sign a report.
    Active,
    /// It serves clients, and the configuration gives it no vote.
    Standby,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Status {
    pub state: NodeState,
    /// R3: the node votes and can report, and is rejoining only because its peers end no view for it.
    pub is_voting_at_view_bound: bool,
    pub epoch: Epoch,
    pub view: View,
    pub leader_id: NodeId,
    pub committed_size: u64,
    /// Entries in validated blocks that are not committed yet.
    pub uncommitted_entry_count: u64,
    /// Whether a block waits for its batches or its parent.
    pub has_pending_blocks: bool,
    /// How many entries the highest known certificate commits beyond `committed_size`.
    pub lag_entry_count: u64,
    /// The memory of the batches that wait for a commit.
    pub pool_bytes: usize,
    /// When the oldest batch arrived whose entries wait for a commit.
    pub oldest_batch_at: Option<Timestamp>,
    /// The time from a batch's arrival to its commit, averaged.
    pub commit_latency: Duration,
    /// B1. Empty while this node knows at most `2f` clocks.
    pub clock_offsets_ms: ClockOffsets,
}

impl Status {
    /// B1: the median of the clocks while that of `node_id` shows `wall_time_ms`.
    pub fn find_median_time_ms(&self, node_id: NodeId, wall_time_ms: i64) -> Option<u64> {
        Some(wall_time_ms.saturating_sub(*self.clock_offsets_ms.get(&node_id)?).max(0) as u64)
    }
}
