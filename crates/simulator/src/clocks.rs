//! Sets the hosts' wall clocks, and acts as clients that read by time.

use std::time::Duration;

use nuvale_consensus::Input;

use crate::host::Event;
use crate::{HostIndex, Simulation};

const HOUR_MS: i64 = 3600 * 1000;
const CLOSE_REQUEST_INTERVAL: Duration = Duration::from_millis(200);

impl Simulation {
    /// The error lasts until the next call, through restarts and the liveness phase.
    pub fn set_clock_error(&mut self, index: HostIndex, error_ms: i64) {
        self.hosts[index].set_clock_error(error_ms, &mut self.environment);
        let scenario = &self.environment.scenario;
        let max_wrong_count = scenario.get_max_faulty().saturating_sub(scenario.byzantine_count);
        self.environment.checker.clocks.record_error(index, error_ms, max_wrong_count);
    }

    /// Suspends all machines: their wall clocks advance by `duration_ms`, and the simulation's time does not.
    pub fn suspend_hosts(&mut self, duration_ms: u64) {
        for index in 0..self.hosts.len() {
            self.hosts[index].suspension_ms += duration_ms;
            self.set_clock_error(index, self.hosts[index].clock_error_ms + duration_ms as i64);
        }
    }

    /// T1: as when a client waits for `until_ms`, for one second.
    pub fn request_close(&mut self, index: HostIndex, until_ms: u64) {
        for repetition in 0..5 {
            let time = self.environment.now + repetition * CLOSE_REQUEST_INTERVAL;
            self.hosts[index].schedule_event(time, Event::Input(Input::RequestClose { until_ms }));
        }
    }

    /// Of the longest committed chain.
    pub fn get_closed_until_ms(&self) -> u64 {
        self.environment.checker.block_times.get_closed_until_ms()
    }

    /// T3: the block time of each position, as far as they are final.
    pub fn get_block_times_ms(&self) -> &[u64] {
        &self.environment.checker.block_times.leaf_times_ms
    }

    /// B6: as when a client waits for the next commit.
    pub fn request_block(&mut self, index: HostIndex) {
        self.hosts[index].schedule_event(self.environment.now, Event::Input(Input::RequestBlock));
    }

    /// Any clocks may be wrong, unless a node is Byzantine. They then count toward `f`. Clients wait for
    /// ranges that end at the true time and at each wrong one.
    pub(crate) fn set_random_clock_errors(&mut self, target: HostIndex) {
        let (mut hosts, mut error_ms) = (self.choose_hosts(), self.draw_clock_error_ms());
        hosts.remove(&target);
        self.request_close(target, self.get_wall_time_ms());
        let is_error_shared = self.environment.random.draw_bool(0.7);
        for index in [target].into_iter().chain(hosts) {
            let scenario = &self.environment.scenario;
            let fault_count = scenario.byzantine_count
                + self.environment.checker.clocks.count_other_wrong_clocks(index);
            if scenario.byzantine_count == 0 || fault_count < scenario.get_max_faulty() {
                self.set_clock_error(index, error_ms);
            }
            self.request_close(index, self.get_wall_time_ms().saturating_add_signed(error_ms));
            if !is_error_shared {
                error_ms = self.draw_clock_error_ms();
            }
        }
        if self.environment.checker.clocks.has_exceeded_fault_model {
            self.environment.coverage.record_event("clocks: more than f wrong");
        }
    }

    /// The errors lie around the limits of B1 to B4, and far beyond them.
    fn draw_clock_error_ms(&mut self) -> i64 {
        let random = &mut self.environment.random;
        random.choose_from([0, 600, 2_000, 6_000, 10_000, 18_000, HOUR_MS, 720 * HOUR_MS])
            * random.choose_from([1, -1])
    }
}

#[cfg(test)]
mod tests {
    use crate::{Fault, Scenario, Simulation, StatePart};

    #[test]
    fn only_a_byzantine_node_limits_the_wrong_clocks() {
        for (byzantine_count, has_lost_state) in [(0, false), (0, true), (1, false)] {
            let faults = vec![Fault::StateLoss, Fault::WrongClocks];
            let mut simulation =
                Simulation::new(Scenario { faults, byzantine_count, ..Scenario::new(4, 0) });
            if has_lost_state {
                simulation.wipe_host(0, StatePart::Both);
            }
            (0..20).for_each(|index| simulation.set_random_clock_errors(index % 4));
            let clocks = &simulation.environment.checker.clocks;
            assert_eq!(clocks.has_exceeded_fault_model, byzantine_count == 0);
        }
    }
}
