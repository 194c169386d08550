//! What the replay of the log has left for one run of the node to do.

use nuvale_storage::Storage;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StartMode {
    pub history_task: HistoryTask,
    /// Whether the last part of the log takes no appends, so that an `IdleReplica` runs.
    pub is_idle: bool,
    /// J7: whether that part continues the `resume` of a signed loss, so that the node must join.
    pub is_state_unconfirmed: bool,
    /// J3: set for such a part and for a placeholder, which any snapshot of at least this size replaces.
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
    pub fn new(storage: &Storage) -> Self {
        let Storage { ledger, deferred_replays, recovered, .. } = storage;
        let history_task = match deferred_replays[..] {
            _ if ledger.has_log_gaps() => HistoryTask::RepairLogGaps,
            [] => HistoryTask::Backfill,
            _ => HistoryTask::ReplayDeferredParts,
        };
        let min_snapshot_size = deferred_replays.last().and_then(|replay| replay.min_snapshot_size);
        let is_state_unconfirmed = storage.is_state_unconfirmed();
        let min_snapshot_size = min_snapshot_size
            .max(is_state_unconfirmed.then_some(recovered.state.frontier().size()));
        let is_idle = min_snapshot_size.is_some() || ledger.has_gap_in_last_part();
        Self { history_task, is_idle, is_state_unconfirmed, min_snapshot_size }
    }
}
