//! Tells one object that gives only server errors from an outage.

use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::bucket::PendingRequest;
use super::sequential::BACKGROUND_PART_BYTES;
use super::{Archive, ArchiveError, ArchiveFault, CHUNK_BYTES};
use crate::file_id::FileId;

/// An object counts as lost once it alone has failed for this many times the bucket's timeout.
const FAILURE_TIMEOUT_COUNT: u32 = 6;
const PART_CHUNK_COUNT: u64 = (BACKGROUND_PART_BYTES / CHUNK_BYTES) as u64;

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

/// A part of an object that alone was throttled, and that no background read has read since.
pub(super) struct ThrottledPart {
    index: u64,
    start_time: Instant,
    /// The next verification may be months later, and must not take two short throttles for a long one.
    _probe: PendingRequest<()>,
}

/// Reads part `part_index` of `file` after each `interval`, until that read has no transient fault.
async fn probe_throttled_part(
    archive: Weak<Archive>,
    file: FileId,
    part_index: u64,
    interval: Duration,
) -> Result<(), ArchiveError> {
    let chunks = part_index * PART_CHUNK_COUNT..(part_index + 1) * PART_CHUNK_COUNT;
    loop {
        tokio::time::sleep(interval).await;
        let Some(archive) = archive.upgrade() else { return Ok(()) };
        let result = archive.fetch_chunks(file, chunks.clone()).await;
        if !result.is_err_and(|error| error.fault.is_transient()) {
            archive.throttled_files.lock().remove(&file);
            return Ok(());
        }
    }
}

impl Archive {
    /// Call it after a throttled background read of `file` at `offset`. Some stores answer 503 for an
    /// object that they have lost.
    pub fn record_throttled_read(self: &Arc<Self>, file: FileId, offset: u64) {
        let archive = self.clone();
        let request =
            async move { Ok(archive.can_read_other_segment(file, PART_CHUNK_COUNT).await) };
        if self.bucket.spawn_request(request).wait_for_result().unwrap_or(false) {
            let index = offset / BACKGROUND_PART_BYTES as u64;
            let probe =
                probe_throttled_part(Arc::downgrade(self), file, index, self.bucket.timeout);
            self.throttled_files.lock().entry(file).or_insert_with(|| ThrottledPart {
                index,
                start_time: Instant::now(),
                _probe: self.bucket.spawn_request(probe),
            });
        } else {
            self.throttled_files.lock().remove(&file);
        }
    }

    /// Call it after a successful background read of `file` at `offset`. Only the throttled part shows
    /// progress, because a store may have lost that part alone.
    pub fn record_successful_read(&self, file: FileId, offset: u64) {
        let (mut files, part_index) =
            (self.throttled_files.lock(), offset / BACKGROUND_PART_BYTES as u64);
        if files.get(&file).is_some_and(|part| part.index == part_index) {
            files.remove(&file);
        }
    }

    /// Returns `error`, as a server error if `file` alone has been throttled for long.
    pub(super) fn classify_throttling(&self, file: FileId, error: ArchiveError) -> ArchiveError {
        let duration = self.throttled_files.lock().get(&file).map(|part| part.start_time.elapsed());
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
