//! How recently the newest known epoch was the ledger's current one.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant, SystemTime};

use nuvale_types::VerifiedCertificate;
use parking_lot::Mutex;

/// An epoch's `max_faulty` is assumed to bound its faulty nodes for this long after its end.
const EPOCH_LEASE_DURATION: Duration = Duration::from_secs(1);

/// A reading of both clocks. `Instant` stops while the machine is suspended, and `SystemTime` can step back.
#[derive(Clone, Copy)]
pub(crate) struct ClockReading(Instant, SystemTime);

impl ClockReading {
    pub fn read_clocks() -> Self {
        Self(Instant::now(), SystemTime::now())
    }

    /// Whether `certificate` is dated within the lease's duration of this time, or between this time and now.
    /// A date beyond that indicates a wrong clock, and proves nothing.
    pub fn is_covered_by(self, certificate: &VerifiedCertificate) -> bool {
        let times = self.1 - EPOCH_LEASE_DURATION..SystemTime::now() + EPOCH_LEASE_DURATION;
        certificate.get_time().is_some_and(|time| times.contains(&SystemTime::from(time)))
    }

    pub fn precedes_certificate(self, certificate: &VerifiedCertificate) -> bool {
        self.is_covered_by(certificate)
            && certificate.get_time().is_some_and(|time| self.1 <= SystemTime::from(time))
    }
}

#[derive(Default)]
pub(crate) struct EpochLease {
    /// The start of the last query in which a quorum had no newer epoch. It holds for later epochs too.
    start: Mutex<Option<ClockReading>>,
    /// Until the first confirmation, the newest known epoch may have ended at any time before the process started.
    is_initialized: AtomicBool,
    /// Locked while a request of the process renews the lease.
    pub renewal_lock: tokio::sync::Mutex<()>,
}

impl EpochLease {
    pub fn is_initialized(&self) -> bool {
        self.is_initialized.load(Ordering::Acquire)
    }

    pub fn mark_initialized(&self) {
        self.is_initialized.store(true, Ordering::Release);
    }

    pub fn record_confirmation(&self, started_at: ClockReading) {
        let mut start = self.start.lock();
        if start.is_none_or(|start| start.0 < started_at.0) {
            *start = Some(started_at);
        }
    }

    pub fn covers_time(&self, time: ClockReading) -> bool {
        self.start.lock().is_some_and(|start| {
            time.0 < start.0 + EPOCH_LEASE_DURATION && time.1 < start.1 + EPOCH_LEASE_DURATION
        })
    }
}

#[cfg(test)]
mod tests {
    use nuvale_execution::fixtures::ChainBuilder;
    use nuvale_types::fixtures::build_committee;

    use super::*;

    /// The client's clock is 12 s behind, so it reads the time of a certificate that is 12 s old.
    #[test]
    fn known_issue_a_slow_clock_takes_no_old_certificate_for_a_recent_one() {
        let old_time = SystemTime::now() - Duration::from_secs(12);
        let mut chain = ChainBuilder::new(build_committee(4, 1));
        chain.timestamp_ms =
            old_time.duration_since(SystemTime::UNIX_EPOCH).unwrap().as_millis() as u64;
        let certificate = chain.commit_batches(Vec::new()).certificate;
        let reading = ClockReading(Instant::now(), old_time);
        nuvale_test_support::expect_failure(!reading.is_covered_by(&certificate));
    }

    #[test]
    fn the_lease_expires_on_either_clock() {
        let (lease, start) = (EpochLease::default(), ClockReading::read_clocks());
        assert!(!lease.covers_time(start));
        lease.record_confirmation(start);
        assert!(lease.covers_time(start));
        assert!(!lease.covers_time(ClockReading(start.0 + EPOCH_LEASE_DURATION, start.1)));
        assert!(!lease.covers_time(ClockReading(start.0, start.1 + EPOCH_LEASE_DURATION)));
    }
}
