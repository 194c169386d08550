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
    pub fn start(segments: Arc<OpenSegments>, options: &StorageOptions) -> Self {
        let segment_bytes = options.segment_bytes.into();
        let worker =
            Worker::spawn("log-preallocate", crossbeam_channel::bounded(1), move |requests| {
                for request in requests {
                    // Appends work without preallocation, and report a full disk themselves.
                    if let Err(error) = prepare_space(&segments, segment_bytes, &request) {
                        tracing::debug!(%error, "log preallocation failed");
                    }
                }
            });
        Self {
            worker,
            distance_bytes: 0,
            last_request_time: Instant::now(),
            bytes_since_request: 0,
        }
    }

    /// Requests more space once half of the prepared distance is used.
    pub fn handle_write(&mut self, log_end: LogOffset, written_bytes: u64) {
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
        let request = Request { log_end, distance_bytes: self.distance_bytes };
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
    for (index, end) in [(index, end), (index + 1, end.saturating_sub(segment_bytes))] {
        if end == 0 {
            continue;
        }
        let Some(segment) = segments.open_unless_sealed(index)? else { continue };
        let (length, end) = (segment.get_length()?, align_up(end.min(segment_bytes)));
        if length < end {
            segment.allocate(length, end - length)?;
        }
    }
    Ok(())
}
