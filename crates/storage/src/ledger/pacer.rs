//! Limits the rate of a background thread, and stops it.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, RecvTimeoutError};

use crate::{ArchiveError, StorageError};

/// Short enough not to delay a log append that queues behind the read in the device.
pub(super) const BACKGROUND_READ_BYTES: usize = 256 << 10;

pub(super) enum Interruption {
    Stopped,
    Failed(StorageError),
}

impl From<StorageError> for Interruption {
    fn from(error: StorageError) -> Self {
        Self::Failed(error)
    }
}

impl From<ArchiveError> for Interruption {
    fn from(error: ArchiveError) -> Self {
        Self::Failed(error.into())
    }
}

/// The channel is closed to stop the thread.
#[derive(Clone)]
pub(super) struct StopSignal(pub Receiver<Infallible>);

impl StopSignal {
    pub fn sleep(&self, duration: Duration) -> Result<(), Interruption> {
        match self.0.recv_timeout(duration) {
            Err(RecvTimeoutError::Timeout) => Ok(()),
            Err(RecvTimeoutError::Disconnected) => Err(Interruption::Stopped),
        }
    }
}

pub(super) struct Pacer {
    pub bytes_per_second: u64,
    pub total_bytes: u64,
    bytes_since_sleep: usize,
    sleep_end: Instant,
}

impl Pacer {
    pub fn new(bytes_per_second: u64, now: Instant) -> Self {
        Self { bytes_per_second, total_bytes: 0, bytes_since_sleep: 0, sleep_end: now }
    }

    /// Returns how long to sleep, once per `BACKGROUND_READ_BYTES`. The time of the reads counts
    /// toward that, and a slow read earns no burst afterward.
    pub fn record_read(&mut self, read_bytes: usize, now: Instant) -> Option<Duration> {
        self.total_bytes += read_bytes as u64;
        self.bytes_since_sleep += read_bytes;
        if self.bytes_since_sleep < BACKGROUND_READ_BYTES {
            return None;
        }
        let bytes = std::mem::take(&mut self.bytes_since_sleep) as f64;
        let interval = Duration::from_secs_f64(bytes / self.bytes_per_second as f64);
        self.sleep_end = now.max(self.sleep_end + interval);
        Some(self.sleep_end - now)
    }

    pub fn limit_rate(&mut self, read_bytes: usize, stop: &StopSignal) -> Result<(), Interruption> {
        self.record_read(read_bytes, Instant::now()).map_or(Ok(()), |duration| stop.sleep(duration))
    }
}
