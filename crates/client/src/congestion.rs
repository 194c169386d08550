//! Spaces the cycles of a follower or a keyed writer while short requests queue.
//!
//! Each cycle costs `max_faulty + 1` requests, whatever it carries. Clients that repeat it at once keep the
//! processors saturated, and every hop then waits in a queue. See `journal/envelope-load.md`.

use std::time::Duration;

use nuvale_flow::MovingAverage;

const INTERVAL_PER_QUEUEING_DELAY: u32 = 8;
/// Also bounds what a slow node can add.
const MAX_INTERVAL: Duration = Duration::from_millis(40);
/// The base moves this fraction of the way to a longer sample, so that it follows a change of nodes.
const BASE_RISE_DIVISOR: u32 = 256;

#[derive(Default)]
pub(crate) struct Congestion {
    /// The duration of a request that meets no queue.
    base_duration: Option<Duration>,
    queueing_delay: MovingAverage<8>,
}

impl Congestion {
    /// `duration` is that of a request which no node holds.
    pub fn record_request(&mut self, duration: Duration) {
        let base = self.base_duration.unwrap_or(duration).min(duration);
        let delay = (duration - base).min(MAX_INTERVAL);
        self.base_duration = Some(base + delay / BASE_RISE_DIVISOR);
        self.queueing_delay.record_duration(delay);
    }

    /// The least time from the start of one cycle to the start of the next.
    pub fn get_interval(&self) -> Duration {
        (INTERVAL_PER_QUEUEING_DELAY * self.queueing_delay.get_duration()).min(MAX_INTERVAL)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_delay_above_the_round_trip_lengthens_the_interval() {
        let mut congestion = Congestion::default();
        let intervals = [50, 60, 50].map(|duration_ms| {
            (0..50).for_each(|_| congestion.record_request(Duration::from_millis(duration_ms)));
            congestion.get_interval().as_millis()
        });
        assert_eq!(intervals, [0, 40, 0]);
    }
}
