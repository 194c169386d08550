//! The exponentially weighted moving average.

use std::time::Duration;

/// Each sample moves the average by `1 / WEIGHT` of its distance. The first sample sets it.
#[derive(Clone, Copy, Debug, Default)]
pub struct MovingAverage<const WEIGHT: u32>(Option<u64>);

impl<const WEIGHT: u32> MovingAverage<WEIGHT> {
    /// An average that starts at zero and not at its first sample.
    pub const ZERO: Self = Self(Some(0));

    pub fn record_value(&mut self, sample: u64) {
        let sum =
            u128::from(WEIGHT - 1) * u128::from(self.0.unwrap_or(sample)) + u128::from(sample);
        self.0 = Some((sum / u128::from(WEIGHT)) as u64);
    }

    pub fn record_duration(&mut self, sample: Duration) {
        self.record_value(sample.as_nanos().try_into().unwrap_or(u64::MAX));
    }

    pub fn has_samples(&self) -> bool {
        self.0.is_some()
    }

    /// Zero before the first sample.
    pub fn get_value(&self) -> u64 {
        self.0.unwrap_or(0)
    }

    /// Zero before the first sample.
    pub fn get_duration(&self) -> Duration {
        Duration::from_nanos(self.get_value())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn first_sample_sets_the_average_unless_it_starts_at_zero() {
        for (mut average, expected) in
            [(MovingAverage::<4>::default(), [80, 64]), (MovingAverage::ZERO, [20, 19])]
        {
            let values = [80, 16].map(|sample| {
                average.record_value(sample);
                average.get_value()
            });
            assert_eq!(values, expected);
        }
    }

    #[test]
    fn longest_duration_does_not_overflow() {
        let mut average = MovingAverage::<16>::default();
        average.record_duration(Duration::MAX);
        average.record_duration(Duration::MAX);
        assert_eq!(average.get_value(), u64::MAX);
    }
}
