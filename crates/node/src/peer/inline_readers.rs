//! The *inline* payload connections, which the consensus thread reads itself while they have little traffic.
//!
//! Waking a payload thread for a few short batches costs several times as much as verifying them. A connection
//! returns to its payload thread before it could delay votes: at a long frame, which stays undecoded, or once
//! the reads exceed their share of the consensus thread's time. See `journal/block-cost.md`.

use std::time::{Duration, Instant};

use nuvale_api::event_loop::{Readiness, Registry};
use rustix::time::{ClockId, clock_gettime};

use super::{PeerInputs, PeerReaders, Reader};

/// Above the tokens of the control connections, and below those of the enclave.
const FIRST_TOKEN: usize = 1 << 29;
/// The reads may take the reciprocal of this as their share of the time...
const TIME_SHARE_DIVISOR: u32 = 4;
/// ...and exceed that share by this much.
const MAX_EXCESS_DURATION: Duration = Duration::from_millis(2);

/// When the past reads will have been within their share.
struct TimeBudget(Instant);

impl TimeBudget {
    /// Returns whether the reads exceed the budget, which is then full again.
    fn record_read(&mut self, started_at: Instant, cpu_time: Duration) -> bool {
        let end = self.0.max(started_at) + TIME_SHARE_DIVISOR * cpu_time;
        let is_exceeded = end > started_at + TIME_SHARE_DIVISOR * MAX_EXCESS_DURATION;
        self.0 = if is_exceeded { started_at } else { end };
        is_exceeded
    }
}

/// Unlike the elapsed time, it does not grow while the thread is preempted.
fn read_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("a CPU time is not negative")
}

pub struct InlineReaders {
    readers: PeerReaders,
    budget: TimeBudget,
}

impl InlineReaders {
    pub fn new() -> Self {
        let readers = PeerReaders::with_first_token(FIRST_TOKEN);
        Self { readers, budget: TimeBudget(Instant::now()) }
    }

    pub fn add_reader(&mut self, reader: Box<Reader>, registry: &Registry) {
        self.readers.add_reader(reader, registry);
    }

    /// Returns false if `readiness` is of another socket.
    pub fn handle_readiness(&mut self, readiness: Readiness) -> bool {
        let is_inline = (FIRST_TOKEN..2 * FIRST_TOKEN).contains(&readiness.token.0);
        if is_inline {
            self.readers.handle_readiness(readiness);
        }
        is_inline
    }

    /// See [`PeerReaders::get_deadline`].
    pub fn get_deadline(&self) -> Option<Instant> {
        self.readers.get_deadline()
    }

    pub fn read_connections(&mut self, registry: &Registry, deliver: impl FnMut(PeerInputs)) {
        let Some(started_at) = self.get_deadline() else { return };
        let start_cpu_time = read_thread_cpu_time();
        self.readers.read_connections(deliver);
        if self.budget.record_read(started_at, read_thread_cpu_time() - start_cpu_time) {
            self.readers.record_load();
        }
        self.readers.move_readers(registry, Reader::return_to_payload_thread);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_exceed_the_budget_only_above_their_share_of_the_time() {
        let find_excess_index = |cpu_time_us| {
            let start_time = Instant::now();
            let mut budget = TimeBudget(start_time);
            // An idle time saves up no more than `MAX_EXCESS_DURATION`.
            (1000..2000).position(|time_ms| {
                let started_at = start_time + Duration::from_millis(time_ms);
                budget.record_read(started_at, Duration::from_micros(cpu_time_us))
            })
        };
        assert_eq!([250, 500, 2001].map(find_excess_index), [None, Some(7), Some(0)]);
    }
}
