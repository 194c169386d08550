//! Detects that a connection delivers frames more slowly than its peer sends them.

use std::time::Duration;

use crate::Timestamp;

/// The progress of a connection on which every read has left a frame incomplete.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Backlog {
    /// Since the previous report.
    pub received_bytes: usize,
    /// Whether the last read has completed every frame, which ends the backlog.
    pub is_drained: bool,
}

impl Backlog {
    /// The least time to the first report, and between reports. A fast link completes a frame sooner.
    pub const REPORT_INTERVAL: Duration = Duration::from_millis(2);
}

#[derive(Clone, Copy, Debug, Default)]
pub struct BacklogMeter {
    report_at: Option<Timestamp>,
    received_bytes: usize,
    has_reported: bool,
}

impl BacklogMeter {
    /// Takes each read that has returned `bytes` above 0. Returns the report that is due.
    pub fn record_read(
        &mut self,
        bytes: usize,
        is_drained: bool,
        now: Timestamp,
    ) -> Option<Backlog> {
        self.received_bytes += bytes;
        let backlog = Backlog { received_bytes: self.received_bytes, is_drained };
        if is_drained {
            return std::mem::take(self).has_reported.then_some(backlog);
        }
        let report_at = now + Backlog::REPORT_INTERVAL;
        if now < *self.report_at.get_or_insert(report_at) {
            return None;
        }
        *self = Self { report_at: Some(report_at), received_bytes: 0, has_reported: true };
        Some(backlog)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_frame_that_stays_incomplete_is_reported() {
        let mut meter = BacklogMeter::default();
        let reads =
            [(0, false), (1, true), (5, false), (6, false), (7, false), (8, true), (20, true)];
        let reported_bytes = reads.map(|(time_ms, is_drained)| {
            let backlog = meter.record_read(100, is_drained, Duration::from_millis(time_ms));
            backlog.map_or(0, |backlog| backlog.received_bytes)
        });
        assert_eq!(reported_bytes, [0, 0, 0, 0, 300, 100, 0]);
    }
}
