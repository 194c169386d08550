//! What the replay of the log has left for one run of the node to do.

use nuvale_storage::{DeferredReplay, Ledger};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StartMode {
    pub history_task: HistoryTask,
    /// Whether the last part of the log takes no appends, so that an `IdleReplica` runs.
    pub is_idle: bool,
    /// J3: set if that part is a placeholder, which any snapshot of at least this size replaces.
    pub min_snapshot_size: Option<u64>,
}

/// The task of the `history` thread. The first two end with a restart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HistoryTask {
    /// R5: waits for the damaged blocks at which a replay has stopped. The node does not join meanwhile.
    RepairLogGaps,
    /// Builds the indexes that an unreachable archive has deferred.
    ReplayDeferredParts,
    /// J4: fetches the blocks before the snapshots, if there are any.
    Backfill,
}

impl StartMode {
    pub fn new(ledger: &Ledger, deferred_replays: &[DeferredReplay]) -> Self {
        let history_task = match deferred_replays {
            _ if ledger.has_log_gaps() => HistoryTask::RepairLogGaps,
            [] => HistoryTask::Backfill,
            _ => HistoryTask::ReplayDeferredParts,
        };
        let min_snapshot_size = deferred_replays.last().and_then(|replay| replay.min_snapshot_size);
        let is_idle = min_snapshot_size.is_some() || ledger.has_gap_in_last_part();
        Self { history_task, is_idle, min_snapshot_size }
    }
}
