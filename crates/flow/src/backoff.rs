//! Exponential backoff.

use std::time::Duration;

use rand::{Rng, RngExt};

/// A delay that starts at `first` and doubles with each level, up to `limit`.
#[derive(Clone, Copy, Debug)]
pub struct Backoff {
    first: Duration,
    limit: Duration,
}

impl Backoff {
    pub const fn new(first: Duration, limit: Duration) -> Self {
        Self { first, limit }
    }

    pub fn get_delay(self, level: u32) -> Duration {
        self.first.saturating_mul(2u32.saturating_pow(level)).min(self.limit)
    }

    /// Between half of [`Backoff::get_delay`] and all of it.
    pub fn draw_delay(self, level: u32, random: &mut impl Rng) -> Duration {
        self.get_delay(level).mul_f64(random.random_range(0.5..1.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_doubles_up_to_the_limit() {
        let backoff = Backoff::new(Duration::from_millis(5), Duration::from_millis(30));
        let delays_ms = [0, 1, 2, 3, u32::MAX].map(|level| backoff.get_delay(level).as_millis());
        assert_eq!(delays_ms, [5, 10, 20, 30, 30]);
    }
}
