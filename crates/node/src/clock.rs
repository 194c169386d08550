use std::time::{Duration, Instant, SystemTime};

use nuvale_consensus::Timestamp;
use rustix::time::{ClockId, clock_gettime};

/// Unlike the monotonic time, it includes suspensions.
fn read_boot_time() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().unwrap_or_default()
}

/// The wall-clock time at start plus monotonic time since, so that no timer notices a correction.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    started_at: Instant,
    start_time: Timestamp,
    start_boot_time: Duration,
}

impl Clock {
    pub fn start() -> Self {
        let start_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Self { started_at: Instant::now(), start_time, start_boot_time: read_boot_time() }
    }

    pub fn read_time(&self) -> Timestamp {
        self.start_time + self.read_uptime()
    }

    /// How far the wall clock has been moved ahead since the start, by a correction or a suspension.
    pub fn measure_wall_offset_ms(&self) -> i64 {
        let wall_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        wall_time.as_millis() as i64 - self.read_time().as_millis() as i64
    }

    /// The total since the start. The uptime's two reads enclose those of the boot time, so a preemption adds nothing.
    pub fn measure_suspension(&self) -> Duration {
        read_boot_time().saturating_sub(self.start_boot_time).saturating_sub(self.read_uptime())
    }

    pub fn read_uptime(&self) -> Duration {
        self.started_at.elapsed()
    }

    pub fn to_instant(self, time: Timestamp) -> Instant {
        self.started_at + time.saturating_sub(self.start_time)
    }
}
