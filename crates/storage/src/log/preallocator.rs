//! Allocates the space ahead of the log's end, so that an append neither creates nor extends a file.

use std::sync::Arc;
use std::time::Instant;

use super::LogOffset;
use super::open_segments::OpenSegments;
use crate::file::align_up;
use crate::worker::Worker;
use crate::{StorageError, StorageOptions};

/// The prepared distance covers this much time at the current append rate, within the two limits.
const LOOKAHEAD_SECONDS: f64 = 0.3;
const MIN_DISTANCE_BYTES: u64 = 512 << 10;
const MAX_DISTANCE_BYTES: u64 = 64 << 20;

struct Request {
    log_end: LogOffset,
    distance_bytes: u64,
}

pub(super) struct Preallocator {
    worker: Worker<Request>,
    distance_bytes: u64,
    last_request_time: Instant,
    bytes_since_request: u64,
}

impl Preallocator {
    pub fn start(
        segments: Arc<OpenSegments>,
        options: &StorageOptions,
    ) -> Result<Self, StorageError> {
        let segment_bytes = options.segment_bytes.into();
        let worker =
            Worker::spawn("log-preallocate", crossbeam_channel::bounded(1), move |requests| {
                for request in requests {
                    // Appends work without preallocation, and report a full disk themselves.
                    if let Err(error) = prepare_space(&segments, segment_bytes, &request) {
                        tracing::debug!(%error, "log preallocation failed");
                    }
                }
            })?;
        Ok(Self {
            worker,
            distance_bytes: 0,
            last_request_time: Instant::now(),
            bytes_since_request: 0,
        })
    }

    /// Requests more space once half of the prepared distance is used, up to `budget_bytes` after `log_end`.
    pub fn handle_write(&mut self, log_end: LogOffset, written_bytes: u64, budget_bytes: u64) {
        self.bytes_since_request += written_bytes;
        if self.bytes_since_request < self.distance_bytes / 2 {
            return;
        }
        let rate = self.bytes_since_request as f64 / self.last_request_time.elapsed().as_secs_f64();
        // Growth is limited to doubling, so that one burst allocates little.
        self.distance_bytes = ((rate * LOOKAHEAD_SECONDS) as u64)
            .min(2 * self.distance_bytes)
            .clamp(MIN_DISTANCE_BYTES, MAX_DISTANCE_BYTES);
        (self.last_request_time, self.bytes_since_request) = (Instant::now(), 0);
        let request = Request { log_end, distance_bytes: self.distance_bytes.min(budget_bytes) };
        // A full queue means that the disk is busy, and the next request covers this one.
        self.worker.sender.try_send(request).ok();
    }
}

fn prepare_space(
    segments: &OpenSegments,
    segment_bytes: u64,
    request: &Request,
) -> Result<(), StorageError> {
    let LogOffset { segment: index, byte } = request.log_end;
    let end = u64::from(byte) + request.distance_bytes;
    let next = (LogOffset::from_segment(index + 1), end.saturating_sub(segment_bytes));
    for (start, end) in [(request.log_end, end), next] {
        if end == 0 {
            continue;
        }
        let Some(segment) = segments.open_unless_sealed(start.segment)? else { continue };
        let length = segments.check_length(&segment, start)?;
        let end = align_up(end.min(segment_bytes));
        if length < end {
            segment.allocate(length, end - length)?;
            // Records the new length for the next check.
            segments.check_length(&segment, start)?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use nuvale_types::LedgerId;

    use super::*;
    use crate::layout::LogPart;
    use crate::log::SegmentDirectory;

    #[test]
    fn preallocation_does_not_hide_a_truncation() {
        let (root, options) = (tempfile::tempdir().unwrap(), StorageOptions::default());
        let (directory, _) =
            SegmentDirectory::open(root.path(), LogPart::First, LedgerId::ZERO, &options).unwrap();
        let segments = OpenSegments::new(directory);
        let request = Request { log_end: LogOffset::START, distance_bytes: 64 << 10 };
        prepare_space(&segments, 1 << 20, &request).unwrap();
        assert!(segments.truncated_segments.lock().is_empty());
        segments.get_or_open(0).unwrap().truncate(4096).unwrap();
        prepare_space(&segments, 1 << 20, &request).unwrap();
        assert!(segments.truncated_segments.lock().contains_key(&0));
    }
}
