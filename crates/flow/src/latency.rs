//! The latency estimator of the writer and the ingress.

use std::time::Duration;

use crate::{MovingAverage, Timestamp};

/// The minimum covers the current period and the previous one. Periods start at multiples of this.
const MINIMUM_PERIOD: Duration = Duration::from_secs(10);
/// A sample counts as at most this multiple of the average, so that an outage barely moves it.
const MAX_SAMPLE_FACTOR: u32 = 3;
/// Disks and timers put the average this far above the minimum without any load.
const JITTER_MARGIN: Duration = Duration::from_micros(1500);

/// Separates the latency that distance and disks cause from the latency that load adds.
#[derive(Clone, Copy, Debug, Default)]
pub struct LatencyEstimator {
    average: MovingAverage<8>,
    period_index: u64,
    minimum: Option<Duration>,
    previous_minimum: Option<Duration>,
}

impl LatencyEstimator {
    /// Returns whether the sample starts a period.
    pub fn record_sample(&mut self, sample: Duration, now: Timestamp) -> bool {
        let limit = MAX_SAMPLE_FACTOR * self.get_average().max(Duration::from_millis(1));
        self.average.record_duration(if self.minimum.is_some() {
            sample.min(limit)
        } else {
            sample
        });
        let period_index = now.as_secs() / MINIMUM_PERIOD.as_secs();
        let is_new_period = std::mem::replace(&mut self.period_index, period_index) != period_index;
        if is_new_period {
            self.previous_minimum = self.minimum.take();
        }
        self.minimum = Some(self.minimum.map_or(sample, |minimum| minimum.min(sample)));
        is_new_period
    }

    /// Zero before the first sample.
    pub fn get_average(&self) -> Duration {
        self.average.get_duration()
    }

    /// The latency without load. Zero before the first sample.
    pub fn get_minimum(&self) -> Duration {
        self.minimum.into_iter().chain(self.previous_minimum).min().unwrap_or_default()
    }

    pub fn get_queueing_delay(&self) -> Duration {
        self.get_average().saturating_sub(self.get_minimum() + JITTER_MARGIN)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record_samples(estimator: &mut LatencyEstimator, sample_ms: u64, count: usize, now_s: u64) {
        for _ in 0..count {
            estimator.record_sample(Duration::from_millis(sample_ms), Timestamp::from_secs(now_s));
        }
    }

    #[test]
    fn lasting_rise_is_queueing_until_the_minimum_expires() {
        let mut estimator = LatencyEstimator::default();
        record_samples(&mut estimator, 40, 100, 0);
        assert_eq!(estimator.get_queueing_delay(), Duration::ZERO);
        record_samples(&mut estimator, 50, 100, 10);
        assert_eq!(estimator.get_queueing_delay().as_millis(), 8);
        record_samples(&mut estimator, 50, 1, 20);
        assert_eq!(estimator.get_queueing_delay(), Duration::ZERO);
    }

    #[test]
    fn outage_barely_moves_the_average() {
        let mut estimator = LatencyEstimator::default();
        record_samples(&mut estimator, 8, 1, 0);
        record_samples(&mut estimator, 5000, 1, 5);
        assert_eq!(estimator.get_average(), Duration::from_millis(10));
    }
}
