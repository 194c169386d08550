//! The snapshots that wait until the log is durable up to their end.
//!
//! Only a written snapshot releases segments to the archiver. The commits of a catch-up can be further ahead
//! of the log's writes than the disk has space, so an earlier snapshot must free the space for the newest.

use crate::LogOffset;
use crate::snapshot::Snapshot;

/// Bounds the memory. The unwritten log has about 64 MiB, so only short segments reach this.
const MAX_SNAPSHOT_COUNT: usize = 32;

#[derive(Default)]
pub(super) struct PendingSnapshots {
    /// Oldest first.
    snapshots: Vec<Snapshot>,
    /// Whether the next snapshot replaces the last.
    is_last_replaceable: bool,
}

impl PendingSnapshots {
    pub fn push_snapshot(&mut self, snapshot: Snapshot, releases_segment: bool) {
        if std::mem::replace(&mut self.is_last_replaceable, !releases_segment) {
            self.snapshots.pop();
        }
        self.snapshots.push(snapshot);
        if self.snapshots.len() > MAX_SNAPSHOT_COUNT {
            // Removing the one with the closest neighbors keeps the distances even.
            let get_segment = |index: usize| self.snapshots[index].replay_offset.segment;
            let index = (1..MAX_SNAPSHOT_COUNT)
                .min_by_key(|index| get_segment(index + 1).abs_diff(get_segment(index - 1)));
            self.snapshots.remove(index.expect("the range is not empty"));
        }
    }

    pub fn find_first_log_end(&self) -> Option<LogOffset> {
        self.snapshots.iter().map(|snapshot| snapshot.log_end).min()
    }

    /// Removes the snapshots that end at or before `durable_end`, and returns the newest of them.
    pub fn take_durable_snapshot(&mut self, durable_end: LogOffset) -> Option<Snapshot> {
        let index = self.snapshots.iter().rposition(|snapshot| snapshot.log_end <= durable_end)?;
        self.snapshots.drain(..=index).next_back()
    }
}
