use std::time::{Duration, Instant, SystemTime};

use nuvale_consensus::Timestamp;

/// The wall-clock time at start plus monotonic time since, so that no timer notices a correction.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    started_at: Instant,
    start_time: Timestamp,
}

impl Clock {
    pub fn start() -> Self {
        let start_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Self { started_at: Instant::now(), start_time }
    }

    pub fn read_time(&self) -> Timestamp {
        self.start_time + self.read_uptime()
    }

    /// How far the wall clock has been moved ahead since the start, by a correction or a suspension.
    pub fn measure_wall_offset_ms(&self) -> i64 {
        let wall_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        wall_time.as_millis() as i64 - self.read_time().as_millis() as i64
    }

    pub fn read_uptime(&self) -> Duration {
        self.started_at.elapsed()
    }

    pub fn to_instant(self, time: Timestamp) -> Instant {
        self.started_at + time.saturating_sub(self.start_time)
    }
}
