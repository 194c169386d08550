//! Sets the rate of a catch-up to what the appends leave of the peers' disks, links and processors.
//! See `journal/catch-up.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use nuvale_types::NodeId;

use crate::Settings;

/// A node gains at least this much on the ledger's growth, whatever its peers report.
const MIN_BYTES_PER_SECOND: f64 = 25e6;
const INITIAL_BYTES_PER_SECOND: f64 = 100e6;
/// Per report. Peers are asked in turn, so a third of them cannot keep the rate from rising.
const INCREASE_FACTOR: f64 = 1.15;
const DECREASE_FACTOR: f64 = 0.8;
/// A peer's commit latency may rise to this multiple of its lowest, or to `commit_allowance`.
const LATENCY_FACTOR: f64 = 1.5;

#[derive(Clone, Debug)]
pub struct CatchUpRate {
    bytes_per_second: f64,
    min_latencies: BTreeMap<NodeId, Duration>,
    /// The peer that was asked last, until it has reported.
    pub asked_peer: Option<NodeId>,
    /// Whether the rate has delayed a request since the last report.
    pub is_exhausted: bool,
}

impl Default for CatchUpRate {
    fn default() -> Self {
        Self {
            bytes_per_second: INITIAL_BYTES_PER_SECOND,
            min_latencies: BTreeMap::new(),
            asked_peer: None,
            is_exhausted: false,
        }
    }
}

impl CatchUpRate {
    /// In addition to the ledger's growth.
    pub fn get_bytes_per_second(&self, settings: &Settings) -> u64 {
        settings.catch_up_bytes_per_second.unwrap_or(self.bytes_per_second as u64)
    }

    pub fn record_commit_latency(&mut self, peer: NodeId, latency: Duration, settings: &Settings) {
        if self.asked_peer.take_if(|asked| *asked == peer).is_none() {
            return;
        }
        let min_latency = self.min_latencies.entry(peer).or_insert(latency);
        *min_latency = latency.min(*min_latency);
        // The lowest latency may already be that of a backlog, as after an outage.
        let limit = min_latency.mul_f64(LATENCY_FACTOR).min(settings.min_view_timeout);
        if latency > limit.max(settings.commit_allowance) {
            self.bytes_per_second =
                (self.bytes_per_second * DECREASE_FACTOR).max(MIN_BYTES_PER_SECOND);
        } else {
            self.raise_if_exhausted();
        }
        self.is_exhausted = false;
    }

    pub fn raise_if_exhausted(&mut self) {
        if std::mem::take(&mut self.is_exhausted) {
            self.bytes_per_second *= INCREASE_FACTOR;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SettingsOverrides;

    /// The rate in MB/s after six peers have each reported 5 ms, and then `latencies_ms` ten times.
    fn adapt_rate(latencies_ms: [u64; 6], is_exhausted: bool) -> u64 {
        let settings = Settings::derive(7, &SettingsOverrides::default());
        let mut rate = CatchUpRate::default();
        for (round, latencies_ms) in [[5; 6]].into_iter().chain([latencies_ms; 10]).enumerate() {
            for (peer, latency_ms) in (1..).map(NodeId).zip(latencies_ms) {
                (rate.asked_peer, rate.is_exhausted) = (Some(peer), is_exhausted && round > 0);
                rate.record_commit_latency(peer, Duration::from_millis(latency_ms), &settings);
                // Nobody has asked for this one.
                rate.record_commit_latency(peer, Duration::from_secs(1), &settings);
            }
        }
        rate.get_bytes_per_second(&settings) / 1_000_000
    }

    #[test]
    fn the_rate_rises_while_it_is_used_although_two_peers_report_a_false_latency() {
        assert!(adapt_rate([10, 10, 10, 10, 999, 999], true) > 300);
        assert_eq!(adapt_rate([10; 6], false), 100);
    }

    #[test]
    fn the_rate_falls_to_its_minimum_while_commits_are_slow() {
        assert_eq!(adapt_rate([30; 6], true), 25);
    }
}
