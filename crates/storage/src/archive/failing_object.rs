//! Tells one object that gives only server errors from an outage.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::sequential::BACKGROUND_PART_BYTES;
use super::{Archive, ArchiveError, ArchiveFault, CHUNK_BYTES};
use crate::file_id::FileId;

/// An object counts as lost once it alone has failed for this many times the bucket's timeout.
const FAILURE_TIMEOUT_COUNT: u32 = 6;

/// Follows the attempts of one read.
#[derive(Default)]
pub(super) struct FailureTracker {
    first_isolated_failure_time: Mutex<Option<Instant>>,
}

impl FailureTracker {
    /// Returns `error`, as damage if the read of `chunks` has failed for long while other reads worked.
    pub async fn classify_failure(
        &self,
        archive: &Archive,
        (file, chunks): (FileId, &Range<u64>),
        error: ArchiveError,
    ) -> ArchiveError {
        // A start can do without a segment or a snapshot, but not without a table file.
        let is_isolated = error.fault.is_transient()
            && !matches!(file, FileId::Table { .. })
            && archive.can_read_other_segment(file, chunks.end - chunks.start).await;
        let mut start = self.first_isolated_failure_time.lock();
        *start = is_isolated.then(|| start.unwrap_or_else(Instant::now));
        let max_duration = archive.get_max_failure_duration();
        if start.is_none_or(|start| start.elapsed() < max_duration) {
            return error;
        }
        let detail = format!("only this object has failed for {max_duration:?}: {}", error.detail);
        ArchiveError { fault: ArchiveFault::Missing, detail, ..error }
    }
}

impl Archive {
    /// Call it after a throttled background read of `file` at `offset`. Some stores answer 503 for an
    /// object that they have lost.
    pub fn record_throttled_read(self: &Arc<Self>, file: FileId, offset: u64) {
        let (archive, chunk_count) = (self.clone(), (BACKGROUND_PART_BYTES / CHUNK_BYTES) as u64);
        let request = async move { Ok(archive.can_read_other_segment(file, chunk_count).await) };
        if self.bucket.spawn_request(request).wait_for_result().unwrap_or(false) {
            let part_index = offset / BACKGROUND_PART_BYTES as u64;
            self.throttled_files.lock().entry(file).or_insert((part_index, Instant::now()));
        } else {
            self.throttled_files.lock().remove(&file);
        }
    }

    /// Call it after a successful background read of `file` at `offset`. Only the throttled part shows
    /// progress, because a store may have lost that part alone.
    pub fn record_successful_read(&self, file: FileId, offset: u64) {
        let (mut files, part_index) =
            (self.throttled_files.lock(), offset / BACKGROUND_PART_BYTES as u64);
        if files.get(&file).is_some_and(|(index, _)| *index == part_index) {
            files.remove(&file);
        }
    }

    /// Returns `error`, as a server error if `file` alone has been throttled for long.
    pub(super) fn classify_throttling(&self, file: FileId, error: ArchiveError) -> ArchiveError {
        let duration = self.throttled_files.lock().get(&file).map(|(_, start)| start.elapsed());
        match error.fault {
            ArchiveFault::Throttled if duration >= Some(self.get_max_failure_duration()) => {
                ArchiveError { fault: ArchiveFault::Unavailable, ..error }
            }
            _ => error,
        }
    }

    fn get_max_failure_duration(&self) -> Duration {
        self.bucket.timeout.saturating_mul(FAILURE_TIMEOUT_COUNT)
    }

    /// The read is as long as the failed one, because a proxy may cut off only long responses.
    async fn can_read_other_segment(&self, file: FileId, chunk_count: u64) -> bool {
        let last_index = self.get_files().get_segment_end().saturating_sub(1);
        for other in [0, last_index].map(FileId::Segment) {
            if other != file && self.fetch_chunks(other, 0..chunk_count).await.is_ok() {
                return true;
            }
        }
        false
    }
}
