//! Authenticated reads of byte ranges.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use aws_lc_rs::constant_time::verify_slices_are_equal;
use bytes::Bytes;
use quick_cache::sync::Cache;

use super::bucket::{MIN_RETRY_DELAY, ObjectPart, PendingRequest, retry_request};
use super::failing_object::FailureTracker;
use super::tags::{CHUNK_BYTES, TAG_BYTES};
use super::{Archive, ArchiveError, ArchiveFault, Branch};
use crate::file_id::FileId;

/// 16 MiB, so that reads of neighboring entries and pages share a request.
const CACHED_CHUNK_COUNT: usize = 256;
/// A short read can cross one boundary.
const MAX_CACHED_READ_CHUNKS: u64 = 2;
/// After a read that fails or takes longer than this, the archive counts as degraded.
const SLOW_READ_DURATION: Duration = Duration::from_secs(1);
const MAX_DEGRADED_READS: usize = 4;

pub(super) type ChunkCache = Cache<(FileId, u64), Bytes>;
pub(super) type PendingChunks = PendingRequest<ObjectPart>;

pub(super) fn build_chunk_cache() -> ChunkCache {
    Cache::new(CACHED_CHUNK_COUNT)
}

/// Keeps a degraded archive from blocking all the threads that also read the local disk.
#[derive(Default)]
pub(super) struct ReadGate {
    is_degraded: AtomicBool,
    read_count: AtomicUsize,
}

impl ReadGate {
    /// Returns `None` without calling `read` if the limit is reached.
    fn run_read<T, E>(&self, read: impl FnOnce() -> Result<T, E>) -> Option<Result<T, E>> {
        let is_admitted = self.read_count.fetch_add(1, Ordering::Relaxed) < MAX_DEGRADED_READS
            || !self.is_degraded.load(Ordering::Relaxed);
        let start = Instant::now();
        let result = is_admitted.then(read).inspect(|result| {
            let is_degraded = result.is_err() || start.elapsed() > SLOW_READ_DURATION;
            self.is_degraded.store(is_degraded, Ordering::Relaxed);
        });
        self.read_count.fetch_sub(1, Ordering::Relaxed);
        result
    }
}

impl Archive {
    /// Reads `length` bytes, or fewer at the end of the file.
    pub fn read(
        self: &Arc<Self>,
        file: FileId,
        offset: u64,
        length: usize,
    ) -> Result<Bytes, ArchiveError> {
        let end = offset + length.max(1) as u64;
        let chunks = offset / CHUNK_BYTES as u64..end.div_ceil(CHUNK_BYTES as u64);
        let is_cacheable = chunks.end - chunks.start <= MAX_CACHED_READ_CHUNKS;
        let cached = chunks.clone().map(|index| self.chunk_cache.get(&(file, index)));
        let bytes = match cached.collect::<Option<Vec<_>>>().as_deref() {
            Some([chunk]) => chunk.clone(),
            Some(chunks) => chunks.concat().into(),
            None => self.read_chunks(file, chunks.clone()).inspect(|bytes| {
                for (index, chunk) in chunks.zip(bytes.chunks(CHUNK_BYTES)).filter(|_| is_cacheable)
                {
                    self.chunk_cache.insert((file, index), Bytes::copy_from_slice(chunk));
                }
            })?,
        };
        let start = (offset % CHUNK_BYTES as u64) as usize;
        Ok(bytes.slice(start.min(bytes.len())..(start + length).min(bytes.len())))
    }

    pub(super) fn read_chunks(
        self: &Arc<Self>,
        file: FileId,
        chunks: Range<u64>,
    ) -> Result<Bytes, ArchiveError> {
        let offset = chunks.start * CHUNK_BYTES as u64;
        let read = || {
            let result = self.request_chunks(file, chunks).wait_for_result();
            result.map_err(|error| self.classify_throttling(file, error))
        };
        let result = self.read_gate.run_read(read).unwrap_or_else(|| {
            let detail = format!("{MAX_DEGRADED_READS} reads are already waiting for it");
            Err(self.bucket.build_error(ArchiveFault::Slow, &self.copy_name, detail))
        });
        Ok(result.inspect_err(|error| self.report_read_error(file, offset, error))?.bytes)
    }

    /// For a start that defers its replay at once. A duration of 0 would mean a running node, for which
    /// an object is missing even if its prefix cannot be listed.
    pub fn limit_retries_to_one(&self) {
        *self.read_retry_duration.lock() = MIN_RETRY_DELAY;
    }

    /// The caller reports an error that it uses, after [`Self::classify_throttling`].
    pub(super) fn request_chunks(
        self: &Arc<Self>,
        file: FileId,
        chunks: Range<u64>,
    ) -> PendingChunks {
        let (archive, max_duration) = (self.clone(), *self.read_retry_duration.lock());
        self.bucket.spawn_request(async move {
            let tracker = FailureTracker::default();
            let fetch_chunks = || async {
                let result = archive.fetch_chunks(file, chunks.clone()).await;
                if result.as_ref().is_err_and(|error| error.fault == ArchiveFault::Missing) {
                    match archive.find_empty_prefix_error().await {
                        Ok(None) => {}
                        // A failed listing must not keep a running node from restoring the object. Its
                        // archiver checks the owner first.
                        Err(_) if max_duration.is_zero() => {}
                        Ok(Some(error)) | Err(error) => return Err(error),
                    }
                }
                match result {
                    Err(error) if max_duration == Duration::MAX => {
                        Err(tracker.classify_failure(&archive, (file, &chunks), error).await)
                    }
                    result => result,
                }
            };
            retry_request(max_duration, fetch_chunks, |error| archive.report_retry(error)).await
        })
    }

    /// With a key, the result has all of `chunks`, or ends with the file's true last chunk.
    pub(super) async fn fetch_chunks(
        &self,
        file: FileId,
        chunks: Range<u64>,
    ) -> Result<ObjectPart, ArchiveError> {
        let branch = self.files.read().find_branch(file).unwrap_or(Branch::ROOT);
        let [name, tags_name] = self.get_object_names(file, branch);
        let get_range = |unit: usize| chunks.start * unit as u64..chunks.end * unit as u64;
        let request = self.bucket.read_range(&name, get_range(CHUNK_BYTES));
        let Some(key) = &self.tag_key else { return request.await };
        let (mut part, tags) =
            tokio::try_join!(request, self.bucket.read_range(&tags_name, get_range(TAG_BYTES)))?;
        self.status.lock().downloaded_bytes_total += part.bytes.len() as u64;
        self.apply_correction(file, get_range(CHUNK_BYTES).start, &mut part.bytes);

        let chunk_count = part.object_bytes.div_ceil(CHUNK_BYTES as u64);
        let (mut contents, mut stored_tags) =
            (part.bytes.chunks(CHUNK_BYTES), tags.bytes.chunks(TAG_BYTES));
        for index in chunks.start..chunk_count.clamp(chunks.start + 1, chunks.end) {
            let content = contents.next().unwrap_or_default();
            let tag = key.compute_tag(file, index, index + 1 == chunk_count, content);
            let stored_tag = stored_tags.next().unwrap_or_default();
            if verify_slices_are_equal(tag.as_ref(), stored_tag).is_err() {
                let fault = match tags.object_bytes == chunk_count * TAG_BYTES as u64 {
                    true => ArchiveFault::Altered,
                    false => ArchiveFault::Truncated,
                };
                let (start, length) = (index * CHUNK_BYTES as u64, part.object_bytes);
                let detail = format!("the chunk at byte {start} of {length} has no valid tag");
                return Err(self.bucket.build_error(fault, &name, detail));
            }
        }
        Ok(part)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_admitted_reads(gate: &ReadGate, max_count: usize) -> usize {
        let nest_read = || Ok::<_, ()>(1 + count_admitted_reads(gate, max_count - 1));
        if max_count == 0 { 0 } else { gate.run_read(nest_read).map_or(0, Result::unwrap) }
    }

    #[test]
    fn concurrent_reads_are_limited_after_a_failure() {
        let gate = ReadGate::default();
        assert_eq!(count_admitted_reads(&gate, 16), 16);
        gate.run_read(|| Err::<(), _>(()));
        assert_eq!(count_admitted_reads(&gate, 16), MAX_DEGRADED_READS);
    }
}
