//! C13: how recently the newest known epoch was the ledger's current one. The client's clock only measures durations.

use std::time::{Duration, Instant, SystemTime};

use nuvale_types::VerifiedCertificate;
use parking_lot::Mutex;

/// How long a confirmation holds, and how old a certificate may be.
const EPOCH_LEASE_DURATION: Duration = Duration::from_secs(1);
/// No client relies on an epoch this long after its end: the lease, the 2 s by which a header may be ahead (B3), and
/// 500 ms for each of the two honest clocks that have checked the header and stated the nodes' time.
pub(crate) const MAX_EPOCH_LEASE_DURATION: Duration = Duration::from_secs(4);
/// The client's clock drifts from the nodes' by a few hundredths of a second in this time.
const MAX_NODE_TIME_AGE: Duration = Duration::from_secs(600);

/// A reading of both clocks. `Instant` stops while the machine is suspended, and `SystemTime` can step back.
#[derive(Clone, Copy)]
pub(crate) struct ClockReading(Instant, SystemTime);

impl ClockReading {
    pub fn read_clocks() -> Self {
        Self(Instant::now(), SystemTime::now())
    }

    /// By the clock that has advanced more.
    fn measure_since(self, earlier: Self) -> Duration {
        let wall_duration = self.1.duration_since(earlier.1).unwrap_or_default();
        self.0.duration_since(earlier.0).max(wall_duration)
    }
}

#[derive(Default)]
pub(crate) struct EpochLease {
    /// The start of the last request that showed no newer epoch. It holds for later epochs too.
    start: Mutex<Option<ClockReading>>,
    /// A reading, and a time that the nodes' clocks had then not passed.
    node_time: Mutex<Option<(ClockReading, SystemTime)>>,
    /// Locked while a request of the process renews the lease.
    pub renewal_lock: tokio::sync::Mutex<()>,
}

impl EpochLease {
    pub fn record_confirmation(&self, started_at: ClockReading) {
        let mut start = self.start.lock();
        if start.is_none_or(|start| start.0 < started_at.0) {
            *start = Some(started_at);
        }
    }

    /// `times_ms` are the answers of a quorum of the current epoch, which was asked after `started_at`. An older
    /// release states none.
    pub fn record_node_times(
        &self,
        started_at: ClockReading,
        mut times_ms: Vec<Option<u64>>,
        max_faulty: usize,
    ) {
        times_ms.sort_unstable_by_key(|it| std::cmp::Reverse(it.unwrap_or(u64::MAX)));
        let elapsed = times_ms.get(max_faulty).copied().flatten().map(Duration::from_millis);
        let time = elapsed.and_then(|it| SystemTime::UNIX_EPOCH.checked_add(it));
        *self.node_time.lock() = time.map(|time| (started_at, time));
    }

    pub fn covers_time(&self, time: ClockReading) -> bool {
        self.start.lock().is_some_and(|start| time.measure_since(start) < EPOCH_LEASE_DURATION)
    }

    /// Whether `certificate` is dated within the lease's duration of `time`, or between that and now, by the nodes'
    /// clocks. A date beyond that indicates a wrong clock, and proves nothing.
    pub fn is_recent_certificate(
        &self,
        time: ClockReading,
        certificate: &VerifiedCertificate,
    ) -> bool {
        let Some((read_at, node_time)) = *self.node_time.lock() else { return false };
        let [start, end] = [time, ClockReading::read_clocks()].map(|it| it.measure_since(read_at));
        let times =
            node_time + start - EPOCH_LEASE_DURATION..node_time + end + EPOCH_LEASE_DURATION;
        end < MAX_NODE_TIME_AGE
            && certificate.get_time().is_some_and(|time| times.contains(&SystemTime::from(time)))
    }
}

#[cfg(test)]
mod tests {
    use nuvale_execution::fixtures::ChainBuilder;
    use nuvale_types::fixtures::build_committee;

    use super::*;

    /// The client's clock shows the time of each certificate. Two of the nodes state one that suits the oldest.
    #[test]
    fn only_the_nodes_clocks_make_a_certificate_recent() {
        let client_time_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        let node_time_ms = client_time_ms + 12_000;
        let [old, recent, ahead] =
            [client_time_ms, node_time_ms, node_time_ms + 3_600_000].map(|it| {
                let mut chain = ChainBuilder::new(build_committee(7, 1));
                chain.timestamp_ms = it;
                chain.commit_batches(Vec::new()).certificate
            });
        let (lease, time) = (EpochLease::default(), ClockReading::read_clocks());
        let list_verdicts =
            |time| [&old, &recent, &ahead].map(|it| lease.is_recent_certificate(time, it));
        assert_eq!(list_verdicts(time), [false; 3]);
        let times_ms = [client_time_ms, client_time_ms, node_time_ms, node_time_ms, node_time_ms];
        lease.record_node_times(time, times_ms.map(Some).into(), 2);
        assert_eq!(list_verdicts(time), [false, true, false]);
        let later = 2 * EPOCH_LEASE_DURATION;
        assert_eq!(list_verdicts(ClockReading(time.0 + later, time.1)), [false; 3]);
        assert_eq!(list_verdicts(ClockReading(time.0, time.1 + later)), [false; 3]);
        // The three honest nodes are of an older release.
        let times_ms = [Some(client_time_ms), Some(client_time_ms), None, None, None];
        lease.record_node_times(time, times_ms.into(), 2);
        assert_eq!(list_verdicts(time), [false; 3]);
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
