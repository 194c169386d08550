//! J1: captures snapshots at heights that are the same on every node.

use std::collections::VecDeque;
use std::sync::Arc;

use nuvale_execution::{Commit, CommittedState, JoinSnapshot, RECENT_BLOCK_COUNT, Recovered};
use nuvale_types::Block;

/// How many snapshots are captured after the last request. Without a joining node there are none.
pub(super) const CAPTURE_COUNT: usize = 8;

/// Follows the node's commits.
#[derive(Clone, Debug)]
pub struct SnapshotRecorder {
    height_interval: u64,
    state: CommittedState,
    /// The last committed blocks of the epoch, lowest first.
    chain: VecDeque<Arc<Block>>,
    remaining_capture_count: usize,
    captured: Vec<JoinSnapshot>,
}

impl SnapshotRecorder {
    /// A snapshot is captured at each multiple of this height. It is part of the peer protocol.
    pub const HEIGHT_INTERVAL: u64 = 256;

    pub fn new(recovered: &Recovered, height_interval: u64) -> Self {
        Self {
            height_interval,
            state: recovered.state.clone(),
            chain: recovered.list_committed_blocks().into(),
            remaining_capture_count: 0,
            captured: Vec::new(),
        }
    }

    pub fn state(&self) -> &CommittedState {
        &self.state
    }

    pub fn apply_commit(&mut self, commit: &Commit) {
        for (index, block) in commit.blocks.iter().enumerate() {
            if self.chain.len() >= RECENT_BLOCK_COUNT as usize {
                self.chain.pop_front();
            }
            self.chain.push_back(block.full_block.block.clone());
            // C3: nodes end an epoch at different blocks after its last leaf.
            if self.remaining_capture_count > 0
                && block.full_block.id.height.0.is_multiple_of(self.height_interval)
                && block.execution.seal.is_none()
            {
                self.remaining_capture_count -= 1;
                self.capture_state(self.state.clone().apply_uncertified(&commit.blocks[..=index]));
            }
        }
        self.state.apply_commit(commit);
        if commit.ends_epoch() {
            self.chain.clear();
        }
    }

    /// Returns the snapshots since the previous call, and then that of the tip, on which the nodes
    /// of an idle ledger agree.
    pub(super) fn take_snapshots(&mut self) -> Vec<JoinSnapshot> {
        self.remaining_capture_count = CAPTURE_COUNT;
        self.capture_state(self.state.clone());
        std::mem::take(&mut self.captured)
    }

    pub(super) fn stop_capturing(&mut self) {
        (self.remaining_capture_count, self.captured) = (0, Vec::new());
    }

    fn capture_state(&mut self, state: CommittedState) {
        self.captured.extend(JoinSnapshot::new(state, self.chain.make_contiguous()));
    }
}
