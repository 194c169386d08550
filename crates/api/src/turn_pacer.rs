//! Makes a single-threaded runtime that serves many connections run in turns.
//!
//! Waking a thread costs its waker and itself about as much as a short read does. A thread that sleeps between
//! turns is woken once for all that has arrived. One with few connections never sleeps, because their clients
//! may wait for each response. See `journal/read-path.md`.

use std::cell::RefCell;
use std::time::{Duration, Instant};

use tokio::runtime::Builder;

const PERIOD: Duration = Duration::from_millis(20);
/// A period in which this many connections were active makes the next one paced.
const MIN_CONNECTION_COUNT: u32 = 12;

thread_local!(static PACER: RefCell<TurnPacer> = TurnPacer::new(Instant::now()).into());

struct TurnPacer {
    period_start: Instant,
    /// One bit for each connection index, modulo 64.
    active_connections: u64,
    is_paced: bool,
    turn_start: Instant,
    sleep_duration: Duration,
}

impl TurnPacer {
    fn new(now: Instant) -> Self {
        let sleep_duration = Duration::ZERO;
        Self {
            period_start: now,
            active_connections: 0,
            is_paced: false,
            turn_start: now,
            sleep_duration,
        }
    }

    /// Returns the time until the next turn.
    fn end_turn(&mut self, interval: Duration, now: Instant) -> Duration {
        if now >= self.period_start + PERIOD {
            let connection_count = std::mem::take(&mut self.active_connections).count_ones();
            (self.period_start, self.is_paced) = (now, connection_count >= MIN_CONNECTION_COUNT);
        }
        self.turn_start = if self.is_paced { now.max(self.turn_start + interval) } else { now };
        self.sleep_duration += self.turn_start - now;
        self.turn_start - now
    }
}

/// The runtime's busy duration then includes [`get_sleep_duration`].
pub fn pace_turns(builder: &mut Builder, interval: Duration) -> &mut Builder {
    builder.on_thread_park(move || {
        std::thread::sleep(PACER.with_borrow_mut(|pacer| pacer.end_turn(interval, Instant::now())));
    })
}

/// Call it on the runtime's thread for each request.
pub fn record_request(connection_index: usize) {
    PACER.with_borrow_mut(|pacer| pacer.active_connections |= 1 << (connection_index % 64));
}

/// The total of the calling thread.
pub fn get_sleep_duration() -> Duration {
    PACER.with_borrow(|pacer| pacer.sleep_duration)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_sleeps_only_after_a_period_with_many_connections() {
        let (mut now, interval) = (Instant::now(), Duration::from_millis(1));
        let mut pacer = TurnPacer::new(now);
        let delays = [1, MIN_CONNECTION_COUNT, MIN_CONNECTION_COUNT - 1].map(|count| {
            (pacer.active_connections, now) = ((1 << count) - 1, now + PERIOD);
            assert_eq!(pacer.end_turn(interval, now), Duration::ZERO);
            pacer.end_turn(interval, now + interval / 4)
        });
        assert_eq!(delays, [Duration::ZERO, 3 * interval / 4, Duration::ZERO]);
    }
}
